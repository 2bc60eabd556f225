# A post is kept once its client has missed 20 rounds

This bounds [bug 225](bug-225-growing-crowd.md). An attacker who lets clients back in one at a time has 20 rounds to do it, unless the owner sends the post all the same. The rest is open, since 20 is a choice.

## Options

- **Count rounds missed in a row.** A post that misses round N waits for N + 2. So an attacker can admit the client in every other round for ever, and the post never goes.
- **Count for the client.** A post that is written just after a long absence would be kept for nothing.
- **Count for each post, in all.** Chosen.

## Fix

A round counts if it was published and the client has no receipt for it. A round that the client skipped counts too, since it does not learn what became of that one.
A post's count never exceeds its age, so rounds from before it was written add little. The count is kept in milliseconds, because a division may take a time that depends on the post.
The outbox notes the first round not yet counted, so a restart counts none twice.

## Cost

A post no longer goes by itself after ten minutes away. A Go program must handle `Kept`, or its post waits.
The count errs towards asking: receipts are not saved, so a restart can add two rounds, and skipped rounds may have been aborted. A clock that is set back makes a post look younger.

## Test

`TestAPostIsKeptOnceItsClientHasMissedTwentyRounds` has 19 rounds and 20, in four ways, and compares traces. `TestOnlyPublishedRoundsThatAPostHasWaitedThroughCountAsMissed` has what must not count.
`TestASourceThatIsKeptOutForLongIsAskedBeforeItsPostGoes` has real rounds and two censors.
