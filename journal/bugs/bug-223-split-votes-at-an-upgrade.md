# An upgrade could split the votes on a thin round

## How it showed

A reviewer of [bug 27](bug-27-thin-round.md)'s fix suspected it, by reading. A test of one server then showed it.
An older program has audited a round whose crowd has fallen. All seven are stopped when three or four votes to publish are in the log.
The upgraded servers vote *too few*. Neither verdict can get five votes, and an audited round is never given up. So it is stuck until five operators void it.

## Cause

The rule on fallen crowds was applied to a round that an older program had begun to decide by its own rule.

## Fix

A server leaves that rule aside if the round is audited, and three servers have voted for other verdicts. *Too few* can then no longer get five votes.
Under one program this never applies, because no honest server audits a fallen crowd. Two liars can supply neither the five Audited nor the three votes.

Leaving the rule aside for every audited round would be worse. A server that had yet to see the fifth Audited would vote *too few*, and the others would not.

## Cost

None that was measured. With fewer than three old votes, such a round is still aborted after its tags were opened.
A server that looks before it has the block with the third old vote still votes *too few*. If three do, the round needs its operators as before.
Two liars can add their votes to one honest old vote, and so have such a round opened. The older program had opened its tags, and would have opened its texts.

## Test

`TestAnUpgradeDoesNotSplitTheVotesOnAThinRound` failed before the fix.

A tester then upgraded seven real servers from `lanternwall/2`, after a crowd fell from 26 to 2. With three or four old votes the round was published, and with two it ended as *too few*.
Without the fix, three old votes left it stuck.
