# A seeded simulation of the ledger and the steps after the close

## The problem

The drill runs real processes, so it tries a few dozen schedules an hour and cannot repeat one. The mistakes that break a promise are
rarer than that: a restart between two steps, a replay in just the wrong block. And the drill sees only what clients see. A server
that sends a share it should not have sent looks the same from outside as one that does not.

## What was built

`internal/simulation` runs the real ledger and the real tally for seven servers on one thread of control, the tallies as coroutines.
Submissions are real ones, with real pads and claims, in tables for 1 to 3 posts and crowds of 6 to 64. A schedule is a storm of one to
four periods, then a calm in which a whole round must get published, with every honest client in it, while the two faulty servers go on.

A checker sees every plaintext, and every share before a liar bends it. It counts votes in the log for itself, and works out in plaintext
who must be convicted and how many words each step may open.

| Invariant | What is checked |
| --- | --- |
| 1, what is opened | No share before the close, of another length than the rules give, or different after a restart. Tags are of the sum over exactly the participants, and only with a large enough crowd. No share of a text without a verdict to publish. Every opened text is one client's, and is published if that client is honest |
| 2, no honest client convicted | In every honest vote and every verdict |
| 3, a client's traffic | Not checked: there is no real client here |
| 4, receipts and posts | A bucket has five holdings for each member, and is final. A close leaves out nobody whom five honest servers hold. A post is published or counted as unrecovered, and never twice |
| 5, one record | Closes and verdicts have five votes, in order, and are final. Every opening, vote and record is the checker's own. A tenth of the blocks that a server applies, also after restoring a snapshot, are checked by the hash of its whole ledger |

Between the real parts stands a model of `internal/server`, under 600 lines. It has no sealing, receipts, signed checkpoints or
consensus, and its repair counts holders where the real one moves bytes. A mistake in the real server is not found here.

## Choices

- **Fresh submissions in every schedule, not a shared pool.** We expected 0.4 core-seconds a schedule and thought of caching submissions
  across schedules. It is 0.17, so nothing is shared and each schedule stands on its seed alone.
- **A share counts as opened when it is sent.** Two liars need only one honest share, so checking only the openings that succeed
  would miss the very attack in which they read and then stall.
- **Long runs must reach landmarks.** A run of 1,000 or more fails unless each of 20 situations came up.

## Results

At commit `cac9373`, seeds 1 to 10,000 passed, in 1,707 core-seconds. **No fault was found in the ledger or the tally**, then or in the
first runs. Some of the situations reached, in schedules out of 10,000:

| | | | |
| --- | ---: | --- | ---: |
| a conviction due | 6,210 | restarted during the audit | 2,973 |
| search down to its last step | 1,113 | restarted while opening texts | 136 |
| malformed tables that cancel | 1,646 | a wiped disk | 2,746 |
| overfull | 2,219 | a sum fetched from a peer | 900 |
| unrecovered posts in a round fit to publish | 1,149 | given up | 2,894 |
| too few | 1,566 | given up after the tags were opened | 440 |

## Can the checks fail?

A simulation that passes the first time proves little, so we took out 28 defences, one at a time, and ran seeds 1 to 300.

| Taken out | First seed | How it failed |
| --- | ---: | --- |
| five votes in the ledger (four) | 1 | admitted without five holdings |
| five agreeing shares (four) | 6 | opened a false coin |
| holdings must name the same header | 1 | admitted without five holdings |
| one holding a server and client | 1 | admitted twice |
| no admission after the close (both defences) | 1 | admitted after the close |
| buckets are formed before the close in a block | 3 | closed without a client that five hold |
| exclusion | 2 | admitted an excluded client |
| votes must be alike | 5 | a verdict lacks five votes |
| five to give up (one) | 1 | given up without five votes |
| five to drop a round (one) | 3 | dropped a round that is not published |
| five to suspend a newsroom (two) | 1 | a client kept out in the calm |
| entries' signatures | 1 | a forged entry was accepted |
| give-ups, demand, exclusions in snapshots (three runs) | 34, 55, 10 | a server has its own ledger, or signs its own record |
| the minimum crowd | 2 | a share of tags that must not be sent |
| subtracting the convicted | 5 | tags not of the participants |
| opening only the solved texts | 1 | 2,045 words, not 42 |
| opening the pad only at the tags | 1 | 2,727 words, not 942 |
| searching down to single clients | 5 | tags not of the participants |
| waiting for fragments; for seeds before texts (two runs) | 7, 5 | a share unlike the others' |
| aborting when overfull | 5 | a wrong verdict |
| the audit's test of products | 11 | a wrong verdict |
| twins stay closed | 26 | more posts lost than admitted |
| no texts before the verdict (in the model) | 1 | a share without a verdict |
| resending only on a record (in the model) | 1 | published twice |
| waiting for the convicted clients' fragments | none | the search has just waited for the same ones |

On the first try four went unnoticed, and two of those were the simulation's fault:

- Closing before forming buckets silently dropped the clients of the last block. We checked that everyone admitted deserved it, and not
  the converse. That check was added.
- Repairs were so quick that no server ever reached the texts without its seeds. Half the storms now have slow repairs. This is still the
  weakest spot: one schedule in 300 catches it.
- Counting holdings after the close changed nothing, because the ledger also forms no buckets then. With both taken out it fails.
- The last row is harmless as long as a fragment, once at hand, stays there until a restart.

`TestThreeLiarsBreakAnInvariant` keeps one such proof in the tree.
