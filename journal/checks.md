# Every check has a test that misses it

CI now removes each check on input from outside, one at a time, and requires a test to fail. [CONTRIBUTING.md](../CONTRIBUTING.md#checks)
says how to use it.

| | checks | no test failed | exempt |
| --- | --- | --- | --- |
| the first run, over all but the server | 593 | 366 | |
| the first run over the server and whole tables' part in it | 48 | 33 | |
| at the end, over everything | 853 | 0 | 91 |

The rows do not add up. The code grew meanwhile, and the search changed as described below.

## The problem

A reviewer took five checks out of the server. Its tests passed, and so did the drill `traitors`. The worst was the client's signature on a
forwarded submission: without it, one server could get any honest client excluded. In the client, no test of its own missed the check of a
record's cosignatures, or of a receipt. We had [seen each trap's test fail](traps.md), but only once, and only for the traps that we had thought of.

Most of the misses had one cause. A test's bad input was wrong in several ways, so another check refused it too. The traitor `frame`
had the same fault: each of its forgeries also failed a check that comes before the signature.

## The options

| | |
| --- | --- |
| A list of patches, kept by hand | Not built. Nothing would notice a new check, and each patch breaks when its code moves. |
| A general mutation tester | Not built or measured. It would build and run a package's tests for every change, and the server's take half a minute. |
| Marks in the source | Not built. Whoever forgets the test would forget the mark. |
| **Find checks in the syntax tree, and build once** | Chosen. An overlay gives every check a switch, which the shipped code never has. |

Two things make it cheap. A check notes in which tests it refuses anything, so only those are tried. And the list names the test that
caught it, so CI runs just that one. The whole step took 44 to 59 s in five runs, with 10 or 12 tests at once on a very busy machine.
It used five or six minutes of CPU.

A removal counts as caught only if the test passes with the check, reaches it, and fails without it. A test goes in the list only after
three such failures in a row. Property tests get a fixed seed. A test that hangs does not count.

## The forgery

Once a round, `frame` now makes a whole malformed submission in an honest client's name, with right hashes and packets, and signs it with
its own key. We played `traitors` with whole tables both ways. With the check, every promise held. Without it, four honest clients were
convicted in two rounds, and the drill failed. A run of 60 clients with factored tables and only `frame` gave the same two results.

## What we guessed wrong

- **That each read of a parser is a check.** When one read is removed the next fails in its place, so most of them could never be caught.
  A parser's reads are now one check, and are removed together. 65 of the first 366 were of this kind.
- **That a check is an `if` that returns an error.** One of the five was a wait, and others are counts of servers, or conditions on doing the
  work at all. Each form was added when we read the list beside the code and saw one missing. There will be more: the search knows only
  the forms that it has been taught.
- **That the run would find missing checks.** It found only missing tests. Among them were the signatures on fetched blocks and snapshots of the log,
  the rule that a new client believes three servers and not two, nearly every rule about a snapshot of the ledger, and the least crowd of a factored round.

## What is exempt

Each exemption has its reason in the list. Over a third are short cuts, whose input a later check also refuses. Most of the rest are not
refusals of anything from outside: the search errs on the side of listing too much. Nothing tests that an exemption's reason is true.
