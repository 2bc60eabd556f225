# Status said "All is well" beside peers that were not serving

A model that wrote none of the code found it on the real programs, beside two peers that were `keyless` or `disk-failing`. A restart then aborted rounds.

**Cause and fix.** As in [bug 888](bug-888-unseen-fronts.md). The report's flag covers each state but `serving` and `unconfirmed`, which any busy server has for a moment.

**Cost.** Two requests for each peer when the flag changes.

**Test.** `TestStatusCountsAPeerThatIsNotServing`.
