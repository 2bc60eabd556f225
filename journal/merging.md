# Merging what was written several times

A reader met two coders, three checksummed file formats and several loops that ask peers, and the operators' program linked the drill's
attackers. Now there is one coder and one file format. We expected the merges to save lines, and they did not: each shared package
needs what all its users needed, and comments for strangers. What an auditor saves is a second and third set of rules.

Lines are of Go, with comments and without tests.

| | before | after |
| --- | --- | --- |
| our code in `lanternwall`, when the drill became [a program of its own](../drill/README.md) | 27,399 | 22,471 |
| `ledger`, `wire` and `sys/coder`, when the coders became one | 2,089 | 2,097 |
| `internal/` and `cmd/`, when the file formats became one | 19,825 | 19,861 |

## Two coders

The ledger's coder worked on a slice, and that of `wire` on a stream. [`coder`](../internal/sys/coder/coder.go) works on a stream, so that a table is
still never copied. No byte changed. Parsing and applying a round's holdings took 78 to 83 ms before and 75 to 87 ms after, in three
alternate runs on a busy machine.

One difference nearly slipped through, with the tests of both packages passing. The ledger reads an empty list as nil, and `wire` does not. A
server takes nil to mean that a peer has not spoken, so a peer that sent an empty share would not have been named as a liar. `wire` keeps its rule.

`record` and `order` keep their own encodings. They use lengths of one, two and three bytes, `record` cuts all its texts from one copy,
and most of `order`'s is checks on protocol buffers.

## Three file formats

The spools had a length and a CRC-32C, the log's segments a length and SHA-256, and the archive a CRC-32 in its index. All now use
[one record](../internal/sys/spool/record.go), and the first two one way to append. Each keeps [its own rule](damage.md) for telling a torn write from damage. The log's
checksum went from 256 bits to 32. It guards against a failing disk and not an attacker, and what peers send is checked by hash and signature as before.

The hard part was that a spool must now take records of any length. One bad byte must still lose only its own record, and bytes that
a client chose must never pass for a record. Only the last of these ways was built.

| to find the record after a damaged one | |
| --- | --- |
| look only at multiples of one size, as before | needs one size |
| write each length twice | a bad sector takes both, and with them the rest of the file |
| cut records into cells of one size, each with a mark | copies and pads everything, and the log reads snapshots by offset |
| search byte by byte, with a secret in the checksums | **chosen** |

The checksums start from 32 bits of a hash of the server's key, which a client cannot know. Each place that a client prepares passes
once in four billion times, and is looked at only if that very record is torn or damaged. The length has a checksum of its own, so a false start is cheap:
the search takes 11 ms for each MiB of rubbish. The archive puts a round's number where the secret goes, since its index no longer has the round's checksum.

## What was not merged

The loops outside the server look alike, but each stops by another rule, and that rule is its defence.

| loop | asks | stops at |
| --- | --- | --- |
| `order`, for blocks | one more whenever one fails or is slow | the first that verifies |
| `bulletin`, for a round | the same, but it rests and asks again | the first that verifies, or five that have none |
| `bulletin`, for the newest | all | five answers, and takes the highest |
| `client`, for the federation file | all | all answers, since the quick ones may be hostile |
| `client`, to enrol | all | three that agree |

A search for runs of six like lines found 57 pairs. Nearly all were lists of imports, command definitions, tests or unrolled assembly, and none was worth a function.

## One meaning for each word

"Entry" had three meanings, "chain" four, and nine types were called round. Now an *entry* is the server that a client uploads to. What a
server says in the log is a *statement*, and one client's part of a whole table is a *slip*. A *chain* is the one that seals. A *round* is the
bulletin's, and what CometBFT calls a round is an *attempt*. Older pages of this journal, and two labels inside hashes, keep the old words.
