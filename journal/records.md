# Rounds as a transparency log

Timings are from one core of a machine that was busy with other work, so read them as ratios.

## One round is all the state the log needs

A server must compute the next checkpoint, a reader wants to know that the log only grows, and a saved round must verify offline. The usual
answer is a store of tree hashes and consistency proofs on request. But each of our checkpoints covers exactly one more leaf than the last, and the
inclusion proof of a tree's last leaf is the list of complete subtrees before it. So round N's proof and leaf give round N+1's proof in three lines.
`record.Draft` is therefore pure, the archive keeps no tree, and a follower checks consistency with no extra request. `TestTreeAgainstTlog` holds it
against `x/mod`'s tlog for 140 sizes, and Torchwood's client reads the tiles across the 256 boundary.

The posts are one flat hash, not a Merkle tree. A tree would allow a short proof of one post, but the reader who matters most, the client, must see
the whole list before it sends a post again.

## Signature lines by hand

`transparency-dev/formats` can sign cosignatures, but reads the clock to do it, and `note.Open` skips lines that it does not know. We want a pure
package and one spelling: otherwise a server could pad the checkpoint it gives one client. So the two lines are written out in `checkpoint.go`, and the
libraries are the judges in tests: for all 127 sets of signers, their policy parser and our `Verify` agree.

Cosignatures are Ed25519, though C2SP now recommends ML-DSA-44. Five of those are 12 KB before base64, for every client in every round, and the ledger
and receipts rest on Ed25519 anyway. A forged signature is only useful once a quantum computer exists; recorded seeds are useful afterwards, and those
are sealed with ML-KEM.

## What a client checks

Each co-signer adds a log signature and a cosignature. Only the second counts towards five. Parsing and verifying a round of 1,000 full posts:

| | time | garbage |
| --- | --- | --- |
| first version, cosignatures only | 0.78 ms | 906 KB |
| cosignatures only, hash buffer sized in advance (kept) | 0.58 ms | 391 KB |
| both lines | 0.86 ms | 408 KB |

A client has 4 ms a round for everything, so it skips the log signatures. Servers and mirrors must not: a liar could pair a good cosignature with a false
log signature, and every generic client would then reject a checkpoint that we had accepted. Hence `Verify` and `VerifyForLog`.

An empty round is 10.6 KB, of which 8.5 KB are the seven sealing keys, repeated in every record. Sending only changed keys would save 3% of a client's
traffic at capacity, and more in quiet rounds, but a client that had been away would need a second kind of request. Not tried.

## JSON that cannot show one thing and prove another

People will look at a saved round with `jq`, and check it with `verify`. Go matches field names in any case, so `"posts":["a lie"],"Posts":[the truth]`
would verify and show the lie; so would an edited `signers` or `status`. The parser now encodes what it understood and compares that with the input as plain
JSON values. With the comparison taken out, `TestJSONShowsOnlyWhatWasSigned` accepts those files. The price is that no field can be added without a new
version, which is why the sentence explaining an abort is not in the JSON.

## The archive

A year is a million rounds. Two append-only files were compared with the obvious file for each round (a throw-away test around `durable.WriteFile`), for
3,000 rounds of 10.9 KB:

| | append, with verifying | disk | files a year | look through a day |
| --- | --- | --- | --- | --- |
| rounds and index (kept) | 1.4 ms | 32.6 MB | 2 | 1 ms, from the index |
| a file each | 1.7 ms | 36.1 MB | 1,051,200 | every round: 61 ms even from one file |

Speed of writing did not decide it. The index did: it holds each leaf, so tiles, the chart and searches of a quiet bulletin never open a round. That is why
the leaf carries the number of posts. Opening takes 1 ms, as it reads only the newest round.

Not done: damage in the middle of the file is detected and never served, but not repaired. The operator removes the folder, and it is fetched again.

## Fuzzing

The seven targets of the record, the archive, hostile text and the web handler each ran for ten minutes on one core (1.9 to 9.3 million inputs), and found nothing.
Three at first spent most of their time minimising inputs, and were run again with `-fuzzminimizetime 10x`.

## Compressing the newest round

Every client fetches every round, and a busy round's posts are a fifth to a third of what it pays. They are text, public, and the same for
everyone, so compressing them leaks nothing. A server now deflates the newest round once, and sends that to its clients.

1,500 clients, 900 posts a round, the two versions side by side, two runs each:

| a client, a round | plain (435d0a7) | deflated |
| --- | --- | --- |
| download | 64.7, 64.7 KB | 41.5, 42.4 KB |
| CPU | 3.9, 4.2 ms | 4.8, 5.2 ms |

The drill's texts are random letters and shrink by 42%; a thousand pieces of this journal shrink by 57%. The price is nearly a millisecond,
which takes a client from about its target of 4 ms to well over it. We kept the compression because bytes come second among our numbers, and
a millisecond in 30 s is not among them. Zstandard would probably decode faster, but it would be one more library that a source must trust.
Bounding the output was not enough: an independent reading found that 4 MB of empty blocks held a client up for over half a second, so the
input is bounded too. The sealing keys, 8.5 KB of every round and most of a quiet one, do not compress, and could be left out when unchanged.

## Leaving out the sealing keys

We then did (29b6edc), with no change to the record and no new message. DEFLATE takes a preset dictionary, and we use the first 9 KiB of the last round on the same
connection, which hold the keys. A client that has just connected gets them whole. We had thought of naming keys by hash in the terms, but then a client would need a
way to ask for one that it lacks, and an entry could see which it lacked.

Servers replace a key every ten rounds, so this should save about 7.5 KB of 8.5. A client's download in `smoke` is now 5.3 KB a round, which is less than the keys alone were.
