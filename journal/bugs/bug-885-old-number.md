# A returning member makes its header with its old number

## How it showed

A model that wrote none of the code kept two real servers from writing while members expired. Those that came back and dialled such a server first kept trying, and the long round was published without them.

## Cause

`uploader.isTimeToBuild` asks only whether the entry disputes the number. The entry may be a stalled server, taken as better than none, whose ledger is from before the expiry.
The three sound servers that call the member expired even clear the header, since `copyFinder.clears` ignores a report's standing.

## Fix

A report that disputes the number clears no round. A returning client needs three that clear, so an honest server that is up to date has agreed with its number. Five others can clear, so two liars cannot hold it back.

The first idea was to make no header while three servers dispute the number. That leaves out a lying entry that the client asks first, with its accomplice and one honest server.

A newcomer's first number is [bug 1222](bug-1222-false-first-number.md).

## Cost

No bytes. Two liars who dispute a right number cost a returning client two more dials.

## Test

`TestAnExpiredMemberMakesNoHeaderOnAStalledEntrysWord` fails without the fix, for a stalled entry and for two liars. It shows the decision to build, and runs no round. The run with real servers was not repeated.
