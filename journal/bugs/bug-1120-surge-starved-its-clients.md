# *surge* blamed the servers for clients whose own process stood still

Found by CI, while the machine's host took up to 42% of its time: a published round lacked 216 of 10,000 clients. On 9 to 12 shared cores it failed in four runs of four.

**Cause.** A widened round beside two liars comes out over half a period after its deadline. Every client then dials two more servers for its record. That cost the two swarms 25 s of CPU, due within 2.5 s.
The clients of a lying entry must dial another server at just that time, and their own process ran 2 to 22 s late. Real clients have a machine each.

The record did not show this, so it now has the server and time of each upload of a client without receipts. In one failed run, 616 of 647 such clients had reached only the liars.

**Fix.** The test was wrong. It excused a starved client that had sent nothing, but took an upload to a liar for one that the servers should have admitted.
Such a client is now excused too, if its process woke late after that upload. One that reached any honest server in time is not. The workload and limits are unchanged.

**Cost.** The rule cannot tell whose queue held a dial. If a swarm is late and the servers are slow to shake hands, it blames the swarm.
Of two failed runs that were judged again, one passes. The one whose swarm was 22 s late still fails, for missing receipts.

**Not built.** Clients that have their receipts could wait until the deadline before they ask others for a late record. That would keep those handshakes away from the turns.
But a lying entry would then leave its client a quarter of a period for two handshakes, which is too little on a slow line.

**Test.** The cases `turnedAway` in drill/check.
