# A restored server served a post that it had withheld

## How it showed

A review restored a server from a backup that was older than its `withhold`. It served the text, and `status` said "All is well".

## Cause

The only record of a withholding was `withheld.toml`, on the disk that was restored.

## Options

| where the list lives | result |
| --- | --- |
| In the backup, as before | It fails whenever the backup is not renewed |
| In the peers' reports of gaps | They are unsigned, in memory, and list only 100 |
| In the ledger, signed by its server | Chosen. It outlasts snapshots and eras, and two liars can neither forge nor hide it |

| which list wins | result |
| --- | --- |
| The ledger's | A withholding during a stall would be undone |
| The later entry | A lifting that was stamped by a fast clock would beat a later withholding, made on a restored disk |
| The later entry, but only the operator's file can lift | Chosen. Every mistake errs towards withholding. A backup from before an `--undo` withholds that post again, as it did before |

| what a server serves before its log is current | result |
| --- | --- |
| Everything, unless its disk looks restored | A whole home that is put back looks like a plain restart |
| Notices without reasons | Readers accept a notice that three copies have, so they would be told that a text is gone |
| No text: 503 | Chosen. Clients still get records and digests, so they learn what became of their posts |

## Fix

A Withholding is a statement with a round, a post, a serial and a reason. The ledger keeps the highest serial for each server and post, liftings included, so a replay does nothing.
A liar can name 10,000 posts, 128 a round. That adds at most 1.6 MB to a snapshot. A snapshot without any has its old bytes.

The command works locally at once. It then waits ten seconds for the log, and says whether the withholding is safe against a restore. `status` warns until it is.
An older list has no serials, and enters the log like any change. A replaced server's entries are dropped: its successor decides for itself, and a thief of its key may have filled the list.

## Cost

A server that starts during a stall serves no posts until the log runs. Deleting an entry from the file no longer lifts it.
Whoever steals a server's key can make the real server erase posts. A rebuilt server can store a text for a quarter of a second, unserved, before it erases it.
A mirror has no ledger, and still depends on its file.

## Tests

`TestARestoredServerNeverServesWhatItHadWithheld` asks as a reader, a client and a peer. `TestAWithholdingWorksAtOnceInAStallAndIsLoggedLater` and `TestAnOlderListEntersTheLogByItself`
have the other ways into the log. `TestOnlyTheOperatorsListLiftsAWithholding` has the rule for the two lists, and `TestAFloodOfWithholdingsIsBounded` the limits.
