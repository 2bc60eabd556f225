# A server answered readers before it had caught up

## How it showed

The review of b1f8cdc found it.

A server came back with an old or empty disk. It said that published rounds had "not been published yet", gave an old round as `latest`, and listed no removals.
The removals were also wrong after a plain restart, while the log was replayed. With three old disks up, `read` called round 8 the newest when round 12 was out.
Once, a wiped server told clients that it was not stalled while it lacked a round that it had served.

## Cause

The site never saw the server's state. The state would not have been enough either. It allowed six missing blocks and one missing round, and a server that heard from nobody counted as caught up.

## Fix

There is one rule, in [Answering](../../docs/protocol/recovery.md#answering). A server that is not up to date answers 503 wherever it would say "newest" or "does not exist". It still serves the rounds that it has.
It takes no clients until it has first been up to date. A client no longer believes a stalled server about a suspension.
A mirror is up to date while the servers have lately said that there is no later round.
`bulletin` has a new error, `ErrUnsure`. `read` then prints the rounds that it can get, and says that it cannot be sure.

Two things are as they were, on purpose. `CaughtUp` needs no fresh report, and a running server takes uploads while it lacks one round.
Both decide whether a server works on rounds. Making them stricter would let a late report or a slow co-signature turn clients away.

A review found three faults in this fix.

- Two fresh reports made a log current, and two liars could supply them. A server that was cut off from the rest then called an old round the newest for as long as they liked. It now takes four.
- A final round that was never co-signed kept a restarted server `catching-up`, and its operator could not vote. The status now has `awaits_round`, and such a server votes.
- Old blocks could [end a stall](bug-49-serving-after-partition.md).

## Cost

- A server takes clients one block later after a start, and only once it has the round that is being co-signed.
- The front page, the feed and `read --last` fail on a server that hears fewer than four peers, or that has restarted during an outage. They also fail on a mirror that has been cut off for 30 seconds. The page links to the rounds that are there.
- A mirror makes about five more small requests every ten seconds.
- An answer can still be some seconds old: see [the API's guide](../../docs/api.md#a-server-that-is-not-up-to-date). `/federation.toml` is served as it is, since servers and members need it to catch up.

So with three servers down, no server names the newest round, and `read` ends with an error after it has printed every round.
`TestDemoSurvivesItsOwnAdvice` now expects that error. Four sound servers look just like two that are cut off and two liars.

None of this was timed.

## Test

With seven servers: `TestAServerThatIsCatchingUpGivesNoStaleAnswer`, `TestAWipedServerDoesNotDenyARemoval`, `TestAServerThatLacksOnlyTheNewestRoundHasNotCaughtUp` and `TestOnlyAServerThatHearsOthersNamesTheNewestRound`.
After the review: `TestTwoLiarsCannotKeepACutOffLogCurrent` and `TestAServerThatAwaitsARoundCanVote`.
For the parts: `TestALogIsCurrentOnlyWithANewBlockAndFreshReports`, `TestASiteThatIsNotUpToDateCallsNothingNewestOrMissing`, `TestAMirrorNamesTheNewestRoundOnlyWhileItKnowsIt`,
`TestServersThatAreCatchingUpLeaveAReaderUnsure`, `TestReadShowsWhatThereIsAndSaysThatItIsUnsure` and `TestAStalledServerIsNotBelievedAboutASuspension`.

`TestAServerThatAwaitsARoundCanVote` failed once on crowded cores. It saw that the server could vote, and then expected a single try to work.
A pause of three seconds between the two makes the peers' reports stale, and the server rightly refuses. We showed that by stopping the process. The test now tries again after that refusal only.
