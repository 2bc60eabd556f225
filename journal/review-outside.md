# A hostile reading of the newest code

**Four attacks worked, and all four are closed.** Two of them let one of the seven groups read posts. None was in the cryptography of a round.
They were where trust begins: in founding a federation, in joining one, and in reading its file.

The reader had written none of the code. This was a short reading, with experiments only where something looked wrong. "Held" below means that
it found no attack, and no more than that.

## What broke

Each test was seen to fail on the code as it was.

| attack | who can do it | cure | test |
| --- | --- | --- | --- |
| Found the federation alone, and let the others in afterwards | the opener of a ceremony, or whoever assembles the file | A founding file may have no succession | `TestADishonestOpenerInstallsNothing`, `TestTheFoundingFingerprintDoesNotVouchForLaterCards` |
| Print a false fingerprint below the true one | the opener | After the fingerprint, only words from the file are printed | `TestAnOpenerWritesNothingBelowTheFingerprint` |
| Have a newsroom's page join another federation | one lying server, with any site that the source visits | The page is written for one federation's ID | `TestInBrowsers`, "a link to another federation" |
| Send a file that takes half a minute to refuse | one lying server, or anyone on the path | Unknown keys are refused before the decoder runs | `TestStrangeKeysNeverReachTheDecoder` |

### One fingerprint for seven federations

Operators compare a fingerprint, and each looks for their own card. That was sound until servers could be replaced. The fingerprint covers only the *founding*
cards, and the search for one's own card looks at the *present* ones.

So an opener could make up seven founders, and have them sign successions. It could send each operator a different file, with that operator beside six keys of the
opener's under the right names. All would read out the same fingerprint. The screen also showed a table of eras, but nothing said that this was wrong.

A ceremony now refuses such a file. `federation accept` refuses it too, unless the folder has that federation already or the operator gives the era's fingerprint.
The two features were each sound alone. That has [happened before](ratchet.md#what-went-wrong).

### A false fingerprint

An opener chooses each seat's name and address in its reports, and could send them after the file. Padded with spaces, an address wraps and begins a line that
looks like ours. The opener must guess the terminal's width, and an attentive operator would see two fingerprints.

### A link to another federation

A link's invitation names its federation, and the page joined it without a click. The page's policy allows only the seven servers' URLs. But one of those may
be a liar's, and it can serve a federation whose seven keys are all its own. A source who later opened the true link would be told that the browser had already joined.

The test shows that the page joined a federation that it was not written for. We did not build the liar that plays seven servers at one URL.
The program is different: there the source pastes an invitation, and must trust whoever gave it.

### A file that is slow to refuse

The TOML decoder's work grows with the square of the number of keys. A file may be 1 MB, and its signatures can be checked only after it is decoded.

| 1 MB of | before | after |
| --- | ---: | ---: |
| different keys | 36 s | 0.18 s |
| different tables | 38 s | 0.18 s |
| the worst of 18 hostile shapes | | 0.25 s |
| (the longest line of true successions) | | 0.13 s |

A server asks every peer for that file while it is stalled or changing era, and waits for those calls before it enters the next. A client asks whenever a server names a later era,
or shows the wrong key. A reader asks whenever a round does not verify. So one liar could have held up every change of servers for half a minute,
and frozen a browser's only thread. We timed the parser, and did not play this against running servers. The file had a fuzz test, but fuzzing makes short inputs and does not watch the clock.

## What held

| part | what was tried, by reading |
| --- | --- |
| Roots and chains | A key or nonce used twice after a crash, a restore or a clone: roots are never on disk, nonces are random, and seeds are salted and bound to the round. A root that outlives a key. A liar that posts another's sealing key, or a useless one. Sizes that depend on the post |
| The skipped signature | Planting a chain for a victim needs 15 roots, and two servers lack one. The stamp covers the whole header. The chain's name covers the federation. Nothing later checks a signature that was skipped, so a client cannot split the servers with a bad one |
| The blank certificate | Only the key in it is used, and the handshake proves that key |
| Members | An old holder's chain against a number's new holder: the rest of 32 rounds is long enough. Saving a ticket's signature for later. Two liars giving a client a false number |
| Succession | Votes and signatures replayed in another era, a bequest that changes after the freeze, a retired key coming back, an old holder's address outranking a newcomer's |
| Withheld posts | Destroying a text by a notice, also across a change of era. Telling a post's sender by how it looks for texts. A liar's reason on an honest site or terminal |
| HTTPS and WebSocket | A stranger spending the authority's limits, empty frames, and tunnels that escape the limits on connections |

## Where outside bytes come in

| into | from | what | bound | fuzzed |
| --- | --- | --- | --- | --- |
| server | anyone | TLS handshake | 4,096 strangers, 30 s each | Go's own code |
| server | client, newsroom | messages | 21 KB; 20 a second | `FuzzRead`, `FuzzParseHeader`, `FuzzParseEnrolment` |
| server | client | packets, a whole table | exact sizes; three uploads a round | `FuzzRepeats`, `FuzzUnseal`, `FuzzMalformed` |
| server | anyone | HTTP requests | 8 KB of headers; 2,000 connections | `FuzzRequest` |
| server | anyone | WebSocket frames | framing may exceed data by 256 KB | **no**; a library's code |
| server | peer | forwards and requests | one part; paced; four large replies at once | `FuzzRead`, and those for packets |
| server | peer | sums, shares, lent seeds | the round's sizes | `FuzzParseSum`, `FuzzOpen`, `FuzzCheckLent`, `FuzzLent` |
| server | peer | the log's frames, statements and snapshots | 64 KB a statement, 1 MB a block, 4 MB an answer | `FuzzFrames`, `FuzzParse`, `FuzzCatchUp`, `FuzzRestore` |
| server | peer | rounds and texts | 24.5 MB | `FuzzParseRound` |
| server | peer | the bequest | 467 MB; hashed before it is read | `FuzzRestore` |
| server | its operator | a vote on the private port | 64 KB; signed | `FuzzParse` |
| server | certificate authority | ACME replies | five minutes; **no size of ours** | **no**; a library's code |
| server, client, reader | any server | the federation's file | 1 MB, and now its keys | `FuzzFiles` |
| client | server | messages, updates, receipts | 24.5 MB for a reader; 12 MB of waste; 512 between records | `FuzzRead`, `FuzzDetails`, `FuzzParseBrief`, `FuzzParse` |
| client | server | a new address | 28 at once, then one a period; signed | `FuzzParseAddresses` |
| client | newsroom, link | an invitation | seven URLs | `FuzzParseInvitation` |
| client | other pages | requests to the local page | 4 KB | `FuzzRequest`, `FuzzAnswer` |
| browser | server | WebSocket messages | 32 MB unread | **no** |
| reader, mirror | server | rounds | 24.5 MB | `FuzzParseRound`, `FuzzRoundJSON` |
| operator | opener, guests | the ceremony | 8 KB a request, 2 MB a view | `FuzzMessages` |
| newsroom | server | the fates of invitations | 10,000 a message | `FuzzRead` |

Seven of these fuzz tests were run for 20 to 30 s each, and found nothing. The others were only seen to exist. Each feeds one parser. None feeds a running server a sequence of messages.

## What is left

- A hostile file still costs up to a quarter of a second, and about 100 MB for a moment. A stalled server asks each peer twice a second, so each liar can take a part of one core. A phone was not measured.
- A liar can send a newcomer a false bequest of the full 467 MB, and try again until an honest peer has supplied the true one.
- All newsrooms share one queue for cancellations at each server, so a hostile one can delay the others'.

## Two tests that had been changed

- `blackbox.py` now posts with the guards off. **It is as strict as it was.** Its 16 clients could never meet the default crowd of 100, and its seed, timing and checks are the same. So it does not try the guards under faults.
- `replace.txtar` posts with the guards off, for the same reason. It had also begun to retry its first `join` for three minutes, because that raced the servers' start. **That was weaker:**
  it would have hidden a join that failed among working servers. It now waits until a server is serving, and joins once.

## Not looked at

The algebra of both kinds of table, the audit, repair, the ordering log beyond its pool, the disk formats, the site's pages and search, the local page's scripts, and the release scripts.
Nothing was run under load, and no new attack was added to the drill. Constant time and erasure from memory were not measured.
