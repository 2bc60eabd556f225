# One failed read kept a recent round from clients

## How it showed

The review of b1f8cdc suspected it, by reading. In a test, the archive failed one read of a recent round. Every later request for that round failed too.

## Cause

The client port's cache kept the error as it keeps a round, until that round was four old.

## Fix

An entry that has failed is made again by the next request.

## Cost

While a read keeps failing, it is tried again for each request. Requests that come together still share one try.

## Test

`TestAFailedReadOfARecentRoundIsNotKept` failed before the fix.
