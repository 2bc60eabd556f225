# Records, and their readers

**The rounds form a transparency log with one leaf each, so a saved round verifies offline, and the last round is all the state that the log needs.** Five servers co-sign each one.
The archive is two append-only files, and opens in 1 ms.

A reader asks three servers at once, so two liars delay it by under a second. The servers' pages are drawn in three lanes, so a flood takes at most three cores for that.

**An operator can erase one post from its own server, and the round still verifies.** A notice with the post's hash takes its place. Two liars cannot use notices to censor.

Timings are from one core of a machine that was busy with other work, so read them as ratios.

- [Rounds as a transparency log](#rounds-as-a-transparency-log)
- [The archive](#the-archive)
- [Compressing the newest round](#compressing-the-newest-round)
- [Reading from servers that may lie](#reading-from-servers-that-may-lie)
- [Serving readers who may be hostile](#serving-readers-who-may-be-hostile)
- [Withholding a post](#withholding-a-post)

## Rounds as a transparency log

### One round is all the state the log needs

A server must compute the next checkpoint, a reader wants to know that the log only grows, and a saved round must verify offline. The usual
answer is a store of tree hashes and consistency proofs on request. But each of our checkpoints covers exactly one more leaf than the last, and the
inclusion proof of a tree's last leaf is the list of complete subtrees before it. So round N's proof and leaf give round N+1's proof in three lines.
`record.Draft` is therefore pure, the archive keeps no tree, and a follower checks consistency with no extra request. `TestTreeAgainstTlog` holds it
against `x/mod`'s tlog for 140 sizes, and Torchwood's client reads the tiles across the 256 boundary.

The posts are one flat hash, not a Merkle tree. A tree would allow a short proof of one post, but the reader who matters most, the client, must see
the whole list before it sends a post again. It became [a hash of the posts' hashes](outbox.md#choices-in-the-brief) later.

### Signature lines by hand

`transparency-dev/formats` can sign cosignatures, but reads the clock to do it, and `note.Open` skips lines that it does not know. We want a pure
package and one spelling: otherwise a server could pad the checkpoint it gives one client. So the two lines are written out in `checkpoint.go`, and the
libraries are the judges in tests: for all 127 sets of signers, their policy parser and our `Verify` agree.

Cosignatures are Ed25519, though C2SP now recommends ML-DSA-44. Five of those are 12 KB before base64, for every client in every round, and the ledger
and receipts rest on Ed25519 anyway. A forged signature is only useful once a quantum computer exists; recorded seeds are useful afterwards, and those
are sealed with ML-KEM.

### What a client checks

Each co-signer adds a log signature and a cosignature. Only the second counts towards five. Parsing and verifying a round of 1,000 full posts:

| | time | garbage |
| --- | --- | --- |
| first version, cosignatures only | 0.78 ms | 906 KB |
| cosignatures only, hash buffer sized in advance (kept) | 0.58 ms | 391 KB |
| both lines | 0.86 ms | 408 KB |

A client has 4 ms a round for everything, so it skips the log signatures. Servers and mirrors must not: a liar could pair a good cosignature with a false
log signature, and every generic client would then reject a checkpoint that we had accepted. Hence `Verify` and `VerifyForLog`.

An empty round is 10.6 KB, of which 8.5 KB are the seven sealing keys, repeated in every record. Sending only changed keys would save 3% of a client's
traffic at capacity, and more in quiet rounds, but a client that had been away would need a second kind of request. It was not tried then, and [was done later](#leaving-out-the-sealing-keys).

### JSON that cannot show one thing and prove another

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

**A damaged archive was nobody's business,** as [a new user](testing.md#following-the-guides-as-a-newcomer) found.
With 64 bytes overwritten in the middle of `data/archive/rounds`, the server started, answered
readers with status 500 for that round, and `lanternwall status` said "All is well". Damage was never served, and a test showed that, but nothing told the
one person who could mend it. Reading the whole archive at each start would find it, but that can be 200 GB a year. So the archive remembers that a read
failed its checksum, and `status` says what to do. Damage that nobody has read is still unknown, and there is no metric or alert for it.

The second such pass left two things as they were.
When a server answers 500 for a damaged round, `read` advises checking the connection, or naming a server with `--server`, even
if one was named. A malformed `?wait=x` gets 200, not 400, if the round is already out.

## Compressing the newest round

This came before [the short download](outbox.md#what-a-client-receives), which sends posts only to clients that read, and leaves out unchanged keys in another way.

Every client fetched every round, and a busy round's posts were a fifth to a third of what it paid. They are text, public, and the same for
everyone, so compressing them leaks nothing. A server now deflates the newest round once, and sends that to its clients.

1,500 clients, 900 posts a round, the two versions side by side, two runs each:

| a client, a round | plain (435d0a7) | deflated |
| --- | --- | --- |
| download | 64.7, 64.7 KB | 41.5, 42.4 KB |
| CPU | 3.9, 4.2 ms | 4.8, 5.2 ms |

The drill's texts are random letters and shrink by 42%; a thousand pieces of this journal shrink by 57%. The price is nearly a millisecond,
which takes a client from about its target of 4 ms to well over it. We kept the compression because bytes come second among our numbers, and
a millisecond in 30 s is not among them. Zstandard would probably decode faster, but it would be one more library that a source must trust.
Bounding the output was not enough: [an independent reading](budgets.md#padded-rounds) found that 4 MB of empty blocks held a client up for over half a second, so the
input is bounded too. The sealing keys, 8.5 KB of every round and most of a quiet one, do not compress, and could be left out when unchanged.

### Leaving out the sealing keys

We then did (29b6edc), with no change to the record and no new message. DEFLATE takes a preset dictionary, and we use the first 9 KiB of the last round on the same
connection, which hold the keys. A client that has just connected gets them whole. We had thought of naming keys by hash in the terms, but then a client would need a
way to ask for one that it lacks, and an entry could see which it lacked.

Servers replace a key every ten rounds, so this should save about 7.5 KB of 8.5. A client's download in `smoke` is now 5.3 KB a round, which is less than the keys alone were.

## Reading from servers that may lie

Signatures stop forgery, but not silence or staleness. The tests run seven real handlers on a simulated clock, with two neighbours down, silent, stale,
denying, redirecting, endless or forging, and always quicker than the honest ones.

- **Waiting for the next round.** A server that withholds looks exactly like one with nothing new, so no time-out can tell them apart. The reader keeps
  three long polls open. With two, the test's round came 10.1 s late, a whole poll; with three it is under a second in every case. Seven would download each round
  up to seven times. The polls start 250 ms apart, beginning with the last server that delivered, so catching up uses one server.
- **The newest round.** Round 0 verifies for ever, so the first good answer means nothing. The reader takes the highest of five, and refuses to go by two.
- **The wrong round.** With the check of the round's number taken out, the stale server's round 0 was returned as round 1, correctly signed.

At 7c67781 [a new user](testing.md#following-the-guides-as-a-newcomer) found that `mirror` never said that it was done. It only ever waited for the next round. It now asks for the newest round until it has that, and says so.

## Serving readers who may be hostile

Anyone can ask for a page, and any member can write what it shows.

### What a request may cost

The pages are served by the process that must finish rounds. On rounds of 1,000 full posts, on one busy core:

| request | first version | now |
| --- | --- | --- |
| front page | 4.7 ms | 0.08 ms |
| feed (1 MB) | 44 ms | 1.6 ms |
| a round's page | 24 ms | 16 ms, unchanged code |
| a search that finds nothing | 53 ms | 41 ms, unchanged code |

The last two rows show the noise. I had assumed that the front page was cheap enough to render for each reader. But every open page asks for it at the moment
a round is published: 1,500 of them are 7 s of work, and the queue gives up after 5. The front page and the feed are now kept for a second.

Requests run in three lanes (data, pages, scans), one at a time in each, so a flood takes at most three cores for making replies, and searches cannot starve
followers. The first version had one memory budget for slow readers; stuck downloads of the feed could then have blocked large rounds, so each lane has its own. There
is no defence against someone holding all 2,000 connections, because we keep nothing by address. That stops one server's pages, not its rounds.
The web port has since become [a lobby](browser.md#the-way-in-to-a-server), with [limits on strangers](budgets.md#strangers).

Search has no index. It scans a bounded stretch and links to the next: a day of a quiet bulletin, 25 minutes of a full one. Searching a year of a full one that
way is hopeless; a newsroom that needs to should index `read --json`.

### Hostile text

Stripping control characters would make two different posts look alike, and hide that something was tried. So they are spelled out, as `<U+202E>`. The two joiners stay,
because Persian and emoji need them; that leaves a way to hide bits in a post, as do variation selectors. More than four combining marks in a row are spelled out too. JSON
keeps the exact text, but escapes what Go's encoder would pass to a terminal (C1 controls, direction overrides).

The live page has no code that handles posts: the script waits for a round and swaps in the server's new rendering. The feed is written with `encoding/xml`, and is
read back by feedparser with its sanitiser off.

Screenshots changed three things: on a phone the figures and chart lay below every post, and now come first; "co-signed by 6 of 7" broke across lines; and the highlight
of a linked post was cut short at the end of a list.

### Fuzzing

The seven targets of the record, the archive, hostile text and the web handler each ran for ten minutes on one core (1.9 to 9.3 million inputs), and found nothing.
Three at first spent most of their time minimising inputs, and were run again with `-fuzzminimizetime 10x`.

## Withholding a post

An operator who was ordered to stop serving a post could only switch the server off. The archive was append-only, a rebuilt archive fetched the post again, and rounds were served as cacheable for a year.
The leaf already depended on each text only through its hash, so no signature had to change. Nothing here was measured for speed.

### What a notice lets a liar do

Before, a verified round had all its texts, so a server could take one from anybody. Now a liar can send a true round with false notices.

| Attack | Answer | Test |
| --- | --- | --- |
| Two liars collect three honest signatures, and send everyone the round less a post. Each honest server publishes that, stops its own work and erases its seeds. The text is gone for good, and its author believes that it is out. | A copy with notices is ignored until five servers have reported the round. | `TestALiarsNoticeNeitherDestroysATextNorStalls` |
| A liar answers first while a server catches up, and fills its archive with notices. | Such a copy waits a second for a complete one. Whatever is still lacking is asked for, of each peer separately, without end. | the same, and `TestWithholding` |
| A liar puts its own words, or the unlawful text, in the reason. | Nobody keeps another's reason. | `TestCatchingUpKeepsOnlyItsOwnNotices` |
| A liar sends a reader a notice before any honest server has the round. | A reader that is waiting needs three copies. | `TestTwoNoticesDoNotEndAWait` |
| An entry sends a client a notice, to delay it. | The client settles the round at once, and looks for the text afterwards. | `TestANoticeDelaysNothingAndTheTextIsFound` |

The first answer has a price. An honest server that withheld a round at once could leave a slow peer with no copy that it accepts. So `withhold` refuses until five have the round, unless the server is stopped.

We did not let the client wait for a complete copy. When it has a record decides whether a post may go again in the next round, and an entry must not be able to choose that.

### Erasing

A notice can be longer than its post, and a found text longer than its notice. We considered three ways, and built only the last.

| Way | Why not, or why |
| --- | --- |
| Rewrite the whole file of rounds | Up to 200 GB for each year, and as much free space, for one post. |
| Append the new round, and change its line in the index | That line can be torn by a crash, in the middle of the index. It would need a journal. |
| Give the round a file of its own, and then overwrite its old place | Renaming a file is already safe against a crash. Before the rename the old round stands, and after it the new. |

A crash between the two steps leaves the text in a place that is no longer read. The list is written first and is applied at every start, which finishes the job.

### The list

It is a file in the home folder, which the server looks at each second. A request to the private port would have needed a signature, since that port has no password, and a mirror has neither port nor key.
With a file, a server and a mirror behave alike, running or stopped. The command reads the archive's files to see that the text has gone, and does not take the server's word.

### What withholding leaves open

- Opening an archive reads every round that has a file of its own. Liars can add one a second at most, and only while honest peers are slower than that.
- A mirror's reader takes the first copy and asks the rest. A mirror of one server can do no better than that server.
- No drill has a liar that sends notices. The tests above play those attacks one at a time.

[The reading of the newest code](testing.md#the-newest-code) found no attack here. It tried destroying a text by a notice, also across a change of era,
telling a post's sender by how it looks for texts, and putting a liar's reason on an honest site or terminal.
