# A returning member makes its header with its old number

Not mended: `old-number`.

## How it showed

A model that wrote none of the code kept two real servers from writing while members expired. Those that came back and dialled such a server first kept trying, and the long round was published without them.

## Cause

`uploader.isTimeToBuild` asks only whether the entry disputes the number. The entry may be a stalled server, taken as better than none, whose ledger is from before the expiry.
The three sound servers that call the member expired even clear the header, since `copyFinder.clears` ignores a report's standing.

## The fix to try

None has been tried, for lack of time. Make no header with a number that three servers that are not stalled dispute. It must take three, or two liars could hold a client back.

## Test

`TestAnExpiredMemberMakesNoHeaderOnAStalledEntrysWord`, which is marked. It shows the decision to build, and runs no round.
