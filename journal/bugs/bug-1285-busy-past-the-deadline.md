# A stall of one second left clients out of a published round

**Found by** a model that wrote none of the code. Three servers lost their peers, and one came back after 5.5 s. All said *stalled* for a second, 15 s before the deadline. The round lacked 1 to 5 of 560 clients.

**Cause.** A client that met that stall took each server for busy for half a period, which reached the deadline. It relied on its entry to say when the stall was over, and that entry stayed cut off.

**Fix.** Being busy ends in time for one last try, 4 to 6 s before the deadline by the client's own draw. [Bug 1282](bug-1282-early-outage.md) is of the same kind: a client must try again within any time for which servers vouch.
Halving the time left at each refusal would do that too, but would take up to four dials at each overloaded server.

**Cost.** In an overload, at most one more dial at each server in a round.

**Test.** `TestABriefStallAtTheUploadTimeCostsNoRound` missed the round at 2 of its 48 seeds before the fix. The tester's run, cut to six rounds, then left nobody out. Before, it showed the bug in about half of the rounds with a stall, so that is weak evidence.
