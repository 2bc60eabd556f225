# A waiting server refused the true newest round

Mended. The operator's word is now compared with the ledger, and not only with the archive.

## How it showed

An independent tester made two stalls that no true word could end.

- The power failed when only server 7 had published a round, and server 7 stayed away. The six refused that round as one that they lacked.
- Three homes were lost, and all seven restarted. The three had fetched the whole log, but refused the newest round. They took `resume none`.

## Cause

Two fixes met. [The word](bug-300-start-by-timer.md) had to name the newest round in the archive. [A server that has started](bug-325-restored-withholding.md) hands out no round until the log runs, and the log was waiting for the word.

## Options

| option | why not |
| --- | --- |
| Let waiting servers give each other rounds | A restored one would hand out a text that it had withheld. It does not help if only the missing server has the round. |
| Tell operators to give the archive's round | The server would check its own number against itself. |
| Ask the ledger | Chosen. The word is about where the log ends, and a waiting server does fetch the log. |

## Fix

The word may name any round from the newest that the archive or the ledger knows to be published, to the newest that is final in the ledger. A final round has only one possible record, so it cannot be signed in two ways.

## What is left

A mirror that missed the last round before the cut cannot fetch it from waiting servers. They refuse its older round. The operators must then ask another mirror, or the missing servers' operators.

## Test

`TestTheWordMayNameARoundThatOnlyAMissingServerPublished` and `TestThreeEmptyHomesTakeTheWordAfterAPowerCut` both failed before the fix.
