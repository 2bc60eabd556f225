# A restart let an operator void a round that was being widened

**Found by** the review of [narrow reveals](../narrow-reveals.md), by reading.

**Cause.** Only memory knew that the server had accepted a sheet. After a restart it let its operator vote to void, until it had accepted that sheet again.

**Fix.** A server writes the file `widening` in the round's folder before it widens. A later run counts that as having the texts, for the same 120 periods from when it takes the round up.

**Cost.** One write in a round that is widened. If such a round is stuck for good, each restart puts off that server's vote by 120 periods, even if it cannot accept the sheet again.
A server that is killed between accepting a sheet and its next write still forgets it. It then holds nothing that could help to finish the round.

**Tests.** A case of `TestAServerKnowsWhetherItHasTheTexts`, and `TestAServerThatIsWideningHasTheTexts`. Both fail without the fix.
