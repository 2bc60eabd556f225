# A rebuilt server said `serving` while it could open no submission

Found by the review of b1f8cdc.

## How it showed

Three servers were rebuilt in turn, each until it said `serving`. That took about 2 s each. The next two rounds admitted nobody, and aborted as *too few* with 1,000 clients connected.

Two more false cases of `serving` were found later, by testers of other fixes. After three servers went back to old disks, one could say it without seeds that it had lost.
And a server that had just been cut off said it for up to 5 s, while its site answered 503.

## Cause

The open rounds name the sealing key that the server lost. Neither its state nor its vote looked at that.

A server noted what it might have lost when it began work on a round. With an old disk, that can be before it has heard any peer.

The state and the site judged by different facts whether the server was up to date.

## Fix

A server without the key says `keyless`, and does not [vouch](bug-27-thin-round.md). If three are keyless, the round aborts as stalled.

It notes again what it may have lost, once its log is current and level with its peers'. It does not say `serving` before that.

It says `serving` only while the site's own test says that it is up to date. Otherwise it says `unconfirmed`, and still takes submissions, because a busy server's reports can be late.

## Cost

A rebuilt server is `serving` after two or three rounds. So is a founder whose key came too late for the first terms. `/healthz` fails for that long.

## Test

`TestARebuiltServerIsNotServingWhileItCanOpenNoSubmission` and `TestAServerThatAnswers503IsNotServing` have real servers.
`TestAServerRepairsWhatWasAdmittedBeforeItReachedTheTip` has one server's rounds. No test plays the three old disks with real servers.
