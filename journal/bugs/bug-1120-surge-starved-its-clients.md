# Two liars strand clients whose own process is short of CPU (open)

Found by CI, while the machine's host took up to 42% of its time: a published round lacked 216 of 10,000 clients. On 9 to 12 shared cores it failed in four runs of four.

**Cause.** A widened round beside two liars comes out over half a period after its deadline. Every client then dials two more servers for its record. That cost the two swarms 25 s of CPU, due within 2.5 s.
The clients of a lying entry must dial another server at just that time, and their own process ran 2 to 22 s late. Real clients have a machine each.

The record did not show this, so it now has the server and time of each upload of a client without receipts. In one failed run, 616 of 647 such clients had reached only the liars.

**Not mended.** It is `short-period`: two liars keep clients out, at a period that no real federation can choose. The checker now says when such *stranded* clients account for all who are missing.
*Surge* and *widening* have a mark for that violation alone. Their workloads and limits are unchanged. The record cannot tell whose queue held a dial, so the mark also covers slow servers beside a late swarm.

**Taken back.** We first had the checker excuse those clients in every drill. A second reader showed that one late wake would then hide a client that never leaves a censor.

**Not built.** Clients that have their receipts could wait until the deadline before they ask others for a late record. That would keep those handshakes away from the turns.
But a lying entry would then leave its client a quarter of a period for two handshakes, which is too little on a slow line.

**Test.** The cases `turnedAway` in drill/check.
