# A flood's round came out after 32 s

**How it showed.** `flood` has 50,000 clients who all post, beside a liar and a dead server. On one machine of 32 cores, at a load average of up to 160, the first widening took 27.8 s.
The second was the same work, and took 7.0 s. The round that was open during the first lacked 178 clients.

**The cause.** Each server's memory grew by 1.3 to 1.8 GB, and this virtual machine is slow to give out pages that were never touched. For 14 s five servers were nearly idle,
while one grew by 40 MB a second. With two faulty, each honest server is needed. Receipts waited too, so clients dialled more servers, and the swarms that host them then stood still for up to 5 s.
Of the 178, 82 were on thin lines, where 9 would be by chance. Why each one failed was not established.

Three things in the server made it worse.

- **Fresh pages were read before they were written.** A sum starts as zeros, and the kernel first maps a shared page of zeros, and then copies it. That was 13 to 34% of each server's CPU in that minute.
- **The collector allowed 150% of garbage,** and a widening makes garbage of all that it fetches.
- **Chunks were copied under the rounds' lock,** page faults and all, so uploads waited for them.

| touching 256 MB on four threads, two runs | CPU |
| --- | --- |
| reading first | 2.1 and 3.4 s |
| writing first | 0.17 and 1.3 s |
| huge pages | 1.0 and 1.0 s |

**The fix.** Sums are written first, a heap of over 512 MiB gets 40% of garbage, and chunks are copied without the lock. The window has 256 MiB where it had 512, and grows only with the crowd.
Nothing is copied at the close, and a late share is verified in cache.

**Not chosen.** A pool of buffers would make less garbage still. But three tasks may read a share after its slice is done, and a buffer reused too soon would name an honest server as a liar.

**The wrong guess.** The stall lasted half a period, which is how long the drill's liar waits for a coin. I thought that progress hung on the liar. Its traffic showed that it had sent its share 12 s before.

**The cost.** More collections. At 500,000 the window is 1.5 GB: with 512 MiB it would take 25 turns, each with a block and three openings.

**Tests.** No test fails without these changes, since they alter only time and memory. `TestMemoryStaysWithinItsBoundWhateverIsPosted` keeps the bound.
With them, 17,000 clients all posted beside a liar and a dead server, with everything on five cores. The round took 11.9 s, and the peak was 570 MB.
