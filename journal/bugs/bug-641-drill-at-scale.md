# The drill could not make the load of 200,000 clients

**Result:** it runs fronts, absent members and a crowd that arrives, on one machine or many.

## How it showed

With 50,000 clients each swarm took 315 to 400 KB a client. A server could hold 15,000 connections, and one loopback address has 28,232 ports for each server.
Every part kept every client's absences, and wrote one number for each receipt. A run on many machines took one command for each part.

## What was done, and what else was considered

| problem | chosen | not chosen |
| --- | --- | --- |
| A folder in memory holds a sealed outbox, which cannot be compressed | a client that will not start again keeps none, though it still seals it. All share one copy of the federation's file | files on disk, which would write gigabytes a round beside the servers' logs |
| The collector doubles the heap | `GOGC=50` and fewer threads, where a machine has over two swarms | the same in small drills, which would change what the starved ones measure |
| Ports | 250 source addresses. The port is chosen at `connect`, since `bind` would keep it from every other destination | more ports for each server, which no real one has |
| Fronts on other machines | the dialler acts as DNS does | a balancer, which needs two files a client, and would be what is measured |
| A `cut` with fronts | the fronts are paused. To a client that is the same: the kernel accepts, and nothing moves | a relay, which runs out of files at 10,000 clients |
| 5,000,000 members | each server fills its founding ledger at its start. Only the clients' public keys are copied, at 32 bytes each | enrolling them, which takes 17 minutes at 5,000 a second; or copying seven ledgers to every machine |
| Many machines | `machine` starts what the prepared folder has for its name | a coordinator, which would be one more thing to fail, and a way to command machines |
| The history of receipts | a count for each 10 ms | |

The plan of `breaking` takes 1.3 s to derive. A made-up history of its size, with 66,000 posts and 120 swarms, is checked and reported in 5 s.

## Runs

Each was played once, on three cores of a machine that was busy with other work. The times say little.

- **`city`, with 10,500 clients** and three fronts a server. A client took about 165 KB, the swarm's own memory included. The first six periods published 9,296 to 9,446 clients.
  Then the whole test suite began on the same cores. The swarms ran up to 60 s late, and the crowd fell to 2,400 and did not come back. It was stopped by hand.
  A second run had four periods, and the limit on dials that is described below. After the kill, rounds were published with 7,593, 8,311 and 9,026 of about 9,300 clients. Then the crowd was whole again.
- **`breaking`, with 5,000,000 members and 2,900 clients,** as 16 machines on loopback. Every promise held, and no round aborted. A server with its fronts took 0.9 GB.
  While one server lied, the busiest took in 270 to 450 MB a round in place of 12, and grew to 2.0 GB. The median wait for receipts rose from 1.7 s to 11 s.
  That liar logs rosters without batches for every third member, present or not. That is the likely cause, but it was not shown.
- **`visitors`** aborted no round, and published every post once. It failed `visits_admitted` 704 times.

## What went wrong

- The first run with fronts waited five minutes for a crowd. The copy of the prepared folder had lost its permissions, so no front would start. A process that ends in the warm-up now ends the drill.
- A swarm that was short of CPU stayed so. It seemed to spend all on handshakes that timed out in its own run queue. Now only 32 dials begin for each pass of the scheduler.
  Two runs of 3,000 clients at a period of 15 s shared three cores, once. With that limit the crowd was whole by round 15. Without it, round 17 had 661 clients.
  The warm-up is also paced by the cores, which was not measured by itself. Both apply only where over 10,000 clients are enrolled beforehand, so no older drill changes.
- `fronts` passed while every link broke each 30 s, because clients got over it at once. It now counts the links in the fronts' logs.

## The marks that stay

Nine drills have a mark for `nobody_shut_out`. None showed its bug in two runs of CI. But in the second, each had a client that waited over half a period for its receipts, which is all that a late upload has. So they stay.

## Tests

The drill `fronts`, `TestAFrontCheatsAsItsServerDoes`, and the tests of `drill/run` and `drill/workload`.
