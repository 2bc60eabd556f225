# Two censors can thin a round if forwards are lost and too few servers notice

This is what the fix of [bug 145](bug-145-unaware-server.md) leaves. **It is mended in part.** It needs a network that works against a third server, beside the two censors.

## How it showed

In the simulation, no forward reached server 5, and no sender could tell. Two censors held all but two of 8 clients. The round was published with 6. It was not shown with real servers.

## Cause

Server 5 counts as a holder only if three servers name it. A real sender notices a silent loss after 20 s without an acknowledgement, which can be after the close.

There is a second way, which was found by reading. Server 5 votes, and then drops out of the log. The log then needs the censors, who can keep the third name out until the others stop waiting.

## What was tried

A server names each peer to which it has lost forwards, and waits for the others to do so. That mends the cases in which three senders know.

Otherwise four servers hold a submission, and three do not but vouch.
The others see just the same when a member has spoilt its packets for three honest servers, and two liars claim to hold it. To abort the first round is to let them abort the second.

- A sender could name a peer that is only slow to acknowledge. A burst of members could then have an honest server named, and two liars could [abort the round](bug-211-broken-link.md).
- Server 5 could fetch the submission before it is admitted. But a network that drops its forwards can drop those replies too.
- The wait for names could have no limit. Two silent liars could then hold a round open for good.

## The fix, for one broken link

Batches have since replaced forwards, and a server knows which entries it lacks. It still vouches beside two, since those may lie. So a dealing at such an entry stayed at four passes.

Nobody need be named. Three holders can give server 5 its roots, and its pass then means what it always did. If the holders are two liars and too few others, no roots come, and nothing changes.
So after the deadline a server [bypasses](../../docs/protocol/round.md#bypassing-an-entry) an entry that has not replied.

The first design asked 2 s after each roster, again and again. A model that reviewed it showed that this would load every rush of dealings, and let liars use up a server's quota of answers. So there is one request for each entry and round.

## The fix, for whole tables, long rounds and many dealings

- **Fragments** are rebuilt from the three other passers', for claims that lack only this server's pass. A review had refused to do that for any pending claim: a liar could spend the lenders' links and budgets just when admitted claims need them.
  Now each success admits the claim, which a liar could have had repaired anyway. The requests have their own slots and a total for each entry, and lenders do not count them in the budget for repairs.
  This also covers an entry that has lost a body after three peers pulled it.
- **Long rounds** bypass whenever the server says Able, and so before an item lapses.
- **Over 4,096 dealings** take more requests. A bypass also begins at the deadline for a roster that is old by then, which doubles its time.

A second review asked for a new look at each claim until the wait ends, since liars can hold back the fourth pass. It asked for one more answer at most, and for a bound on the bytes. Those are built.
It also asked that repairs have strict priority. Liars can keep a repair going at all times, and would so switch the bypass off. So beside a repair a bypass has one request for each entry, against the repairs' twelve.

Our first lender gave each fragment once. A lying entry that also has the victim's body could have used that up, so it is once for each of three entries.

## Cost

Nothing while entries reply. Otherwise about 550 bytes from each of five peers for each pending dealing. With whole tables, a lying entry and members can make a server fetch three fragments for each of 128 claims, and for a 32nd of the crowd.
The close's time limits are as they were. These figures are calculated.

## What is left

**Two broken links at one server.** Say that 5 reaches neither 1 nor 2, the item has the passes of 1 to 4, and 6 and 7 censor. In another run 1 and 2 lie and ignore 5, and a member has spoilt its upload for the honest 6 and 7.
Servers 3, 4 and 5 see the same in both, and the log can be the same. Admitting the item gives up the second round, since two honest holders cannot repair. Aborting lets two liars abort any round.
So no rule for vouching or naming mends this. Server 5 must get its own part from 1 or 2, through a tunnel that 3 or 4 carries. That needs a new message, and was not built.

**Junk ahead of the victim.** Members' items look like the victim's until they are rebuilt. So enough of them use up any bound: over 32,768 dealings, or over the total for fragments.

## Test

`TestCensorsGainNothingByLossesThatNobodyNotices` published 6 of 8 without the first fix, and `TestCensorsGainNothingByAServerThatIsCutOffFromAnEntry` did with whole tables without the second. Its case of two holders is still marked `unnoticed-loss`.
With real servers in virtual time, `TestTwoCensorsBesideABrokenLinkKeepNoWholeTableOut` published 18 of 20 without it.
The files `bypass_test.go` in `internal/round` and `internal/whole` have long rounds, many dealings, and the bounds.
