# An outage early in a round of 31 to 60 s left clients out

**Found by** a model that wrote none of the code. At a period of 45 s, five servers were down for 12 s and two stayed stalled. The five were back 25 s before the deadline, and vouched. The round had 48 of 56 clients.

**Cause.** Servers vouch only for the last 22.5 s, but at such a period clients upload before that. A client used its first turn at every server during the outage, and only a first turn ignores a back-off. An earlier outage had left those at 30 to 60 s.

**Fix.** A turn that failed before the time that is vouched for ceases to count. The client then tries that server as it would in a round of 30 s, at a time that follows from its own draw. The rule reads no post.

Servers could vouch from the cut-off instead. That would abort rounds for which there is still time.

**Cost.** At most one more dial at each server that could not be reached, from a client without receipts.

**Test.** `TestAnOutageBeforeTheTimeThatIsVouchedForCostsNoRound` missed the round in 9 of its 32 cases before the fix.
