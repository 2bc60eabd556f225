# A rebuilt server called itself well while its old passes could still count

**How it showed.** By reading. In a long round a rebuilt server was *repairing* for a minute by the clock, but pending items lapse after a minute of served time.
In an overload no time is served. Two servers could then be rebuilt in turn, and one liar's late pass would admit an item that nobody can open. That aborts the round.

**The fix.** A server is repairing while a roster from before its start has a pending item, and until it has the seeds of any that are then admitted.
That also covers an old disk that still has its key, and a restart just after a rebuild. A liar can so keep a restarted server repairing for a minute of served time.

**What was rejected.** The server's Able could wait for served time too. But beside two servers that are down, none is served until it says Able, so the round would be lost.

**The test** is `TestTrapARebuiltServerIsRepairingWhileAnOldPassCanCount`.
