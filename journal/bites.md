# Does each attack bite?

**Result.** With factored tables, each of the 27 cases below does harm once its defence is taken out. `drill/bites/bites.py` repeats them.

## The problem

The drill's attackers were written for whole tables. They spoiled a ciphertext, and a factored submission has none. Its traitors spoiled
fragments and the sums of buckets, which do not exist either. An attack that is turned away at the door, or changes nothing, passes every drill.

## How we checked

Each case builds the drill with a few lines of the product replaced, and plays 40 clients at a period of 5 s. The harm must be something
that honest people suffer: that a culprit went unconvicted does not count. We used a Go overlay, so the product has no switch that turns a defence off.

| attack | defence taken out | what followed |
| --- | --- | --- |
| `garbage`, `one-word`, `wrong-key` | convictions | rounds abort as overfull |
| `stuff`, `two-posts` | the test of the picks | the same |
| `negative` | the test of the products | the same |
| `collide`, `blanket` | the shift | the same |
| `cancel` | the shift | posts are left unrecovered |
| `bad-shares` | seeds are checked against the header | rounds are given up |
| `split` | a server uses only the admitted header | rounds are given up |
| `replay` | seeds and packets are bound to a round and a client | an honest post comes out twice |
| `flood` | a round does not wait for an upload | a round has 14 of 40 clients |
| dropouts | only whole uploads are forwarded, and five must hold one | rounds are given up |
| `kill` | headers and seeds are saved | the restarted server fetches 314 submissions again |
| `lie`: shares | five must agree, not four | rounds are given up |
| `lie`: noise, committed first | checks 6 and 7 | rounds are given up |
| `lie`: six agree | only seven that agree are accepted unchecked | posts are left unrecovered |
| `lie`: any committed false point | the fingerprint | rounds abort as overfull |
| `lie`: a blind error, committed last | a check judges only the first hashes | posts are left unrecovered |
| `lie`: the right table | the rule for naming | an honest server is named |
| `equivocate` | readers want five signers | a reader takes a round signed by two |
| `withhold`: parts | repair | rounds are given up |
| `withhold`: points | checks 6 and 7 | rounds are given up |
| `censor` | clients try other servers | a client misses four rounds in a row |
| `frame` | a forward's signature is checked | an honest client is convicted |
| `pry` | no check before its hashes | the privacy test sees a share that the rules do not name |

Each case was run once or twice, on a machine at a load of 200 to 900. Load alone can abort a round, so we also played the workloads with every
defence in place. Two of those 21 runs failed. In one a round aborted as `stalled`, which no case counts as its harm. The other is told below.

## What has no case

- **`spam`** is a well-formed post. There is no defence to take out.
- **`obstruct`** attacks the log, which is the same for both kinds. [Its own entry](split-lock.md) shows it biting.
- **Abused contributions.** A forged one would only let the liars know the coins, which a history cannot show. A post hidden in one would come out if
  contributions counted as clients, but then honest ones would break the round too. They are played, and have tests of their own for the rules.
- **The faults other than `kill`** are done to a process from outside, whatever its tables.

## Wrong guesses

- We first killed all seven servers to show that seeds must be saved. That round aborted as `stalled` before it needed any, and the checker
  excused the next. The workload `restart` now kills one, and counts what it fetches.
- With checks allowed early, the privacy test hung: a check was spent before there were hashes to judge. It now stops at the first share that is out of turn.
- The dropouts' workload failed with every defence in place. With 30% dropping out, four periods were too few for the last posts. It now has 25.

## Fitting both kinds into CI

A federation uses up to two cores however small its crowd. With cores of their own, 27 drills would have needed about 11 minutes or more on 32.
So a drill now books one and a half times its mean use, and may run on any core. One whose servers flood is kept to its own.
When three such drills ran together on a busy machine, two aborted rounds as `stalled`. In the one that we read, the log was silent for 6 s.
A model of the queue gives 519 s on average and 567 s at worst. Its times, and the shares of the large factored drills, are estimates.
