# Two short stalls in one round left clients out of it

**Found by** a model that wrote none of the code, with real programs at the usual period. Two servers' disks were full throughout. The other five were stalled from 20 to 15 s before the deadline, and from 7 to 2.5 s. Rounds were published with 31 to 39 of 42 clients.

**Cause.** [Bug 1285](bug-1285-busy-past-the-deadline.md) left a client one last try. It hung up on the servers that were stalled, so it missed the 8 s in which they served. Its last try met the second stall, which servers do not count.

**Fix.** Any timetable of dials can be matched by stalls. But a server says when it recovers, to those who are connected. So a client keeps two such links beside its entry, and one of the three is to a sound server.

| option | why not |
| --- | --- |
| A server that was stalled in the last quarter does not vouch to the end | We built it, and its test passed. Its review asked who can cause a stall. Six blocks of lag are one, so members who load one server could abort any round beside two liars |
| The same, for stalls of some least length | A stall of any length can meet a last try |
| Halve the time that is left at each refusal | Up to four dials at each overloaded server, and four stalls still beat it |

**Cost.** In a stall of all servers a client takes three seats until its deadline, where it took one. Servers with seats for under three sevenths of the crowd can then fill, and lose that time too. So a stall of over about 3 s may abort their round. That is from reading.

**Tests.** `TestTwoBriefStallsCostNoRound` failed before the fix. `TestAStallTakesThreeSeatsOfAClientUntilTheDeadline` bounds the cost.
