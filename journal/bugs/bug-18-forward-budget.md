# Colluding members could use up an honest entry's forwards

## How it showed

The review of b1f8cdc found it.

2,000 members each made three uploads to one honest server, for both open rounds. An honest client that then uploaded there got no receipt, and missed the round.

## Cause

A peer read an entry's forwards at three for each member and period. But the entry forwarded three for each member and *round*, and two rounds are open.
A peer that had just started also began with room for only 64, whatever the number of members.

## Fix

An entry forwards one upload for each client and round, and refuses later offers. An honest client never uploads to one server twice.
A client may still begin three uploads, in case its connection breaks.

The peers' limit is unchanged, so a liar gains nothing. It is now three rounds' worth at once, and three times what an honest entry sends in the long run.
A peer counts what an entry has spent, and not what is left. So the whole limit is there after a start, and grows as soon as members join.

## Cost

A client that restarts and offers again to the same entry is refused, unless it is admitted already. It then goes to another server.

An entry's queue for a peer still holds 15,000 forwards. Members can fill it only by uploading faster than that peer can check. That is [bug 143](bug-143-entry-burst.md).

## Test

`TestColludersCannotUseUpAnHonestEntrysForwards` uses seven servers, and takes three minutes. The victim now has its receipt in 0.2 s, where 3.5 s are allowed.
It runs in real time, and needs free cores. It failed once while four other suites, one with browsers, shared its four cores: the log stalled for 4 s, and the control's own server declined its offer.
The quick tests are `TestAnEntryForwardsOneUploadForEachClient` and `TestAPeerMayForwardForThreeRoundsAtOnceAndNoMore`.

Two older tests uploaded twice as one client. `TestForwardSaysHowLongItTook` and `TestAnEntrySkipsOnlyThePeersThatHoldASubmission` now use another client for each upload.
