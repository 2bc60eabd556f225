# A restart let liars publish a copied folder's post twice

This is the wrong answer in [bug 197](bug-197-copies-beside-absent.md). The rest of that bug gives a round up, and stays open.

## How it showed

The fix of [bug 180](bug-180-copies-beside-absent.md) listed it as a cost. Two scripts in the simulation then showed it. It was not shown with real servers.

In both, one copy of a folder is admitted to round 4, and the other to round 5. Round 4 is published. The servers restart as round 5 closes, and the post comes out again.

- Two liars do it beside a server that is down.
- One liar does it, if server 5 is absent from round 4 and server 1 from round 5. No round has more than two faulty servers.

Two faulty servers in all are not enough. Each header has five servers that hold it or are absent. The two sets share three, and one of those is an honest holder of both.

## Cause

An auditor compared each header with the client's admission to the round before. It had those admissions only in memory.
The ledger drops a round once it is published, and remembers only each client's last admission.

## Fix

Before a server says Audited for round N, it syncs N's admissions to the file `before` in the folder of N + 1. Before it says Audited for N + 1, it compares the headers with that file, and with the ledger's view of N.

No post comes out of a round without five auditors. The two rounds' auditors share three servers, so one is honest. That server refuses the second round.
If it comes to N + 1 first, then N is not yet published there, and its ledger has the admissions.

## Cost

- One more synced write before each Audited, of eight bytes a client. Its time was not measured.
- No message and no rule of the ledger changes.
- A server that was upgraded between the two audits has no such file. So one round of an upgrade lacks the defence.
- The file has no checksum. Damage to it makes one server miss a copy, or stay out of one audit.

## Test

`TestARestartDoesNotLetTwoLiarsRepeatACopysPost` and `TestOneLiarBesideAbsenteesInTurnCannotRepeatACopysPost` both published the post twice before the fix.
In every schedule, the checker requires the file before each Audited. The defence `simulation/admissions` writes it too late.
