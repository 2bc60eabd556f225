# The site gave the wrong errors

Found by a model that wrote none of the code.

## How it showed

A reader who closed its sending side after the request got 503 from an idle server. The feed's 503 was a page of HTML. A malformed `before` or `from` gave 404.

## Cause

Package http ends a request's context at the end of its input, and the site took that for a timeout. The feed shares its queue with the search, and so shared its errors. One error served for a malformed number and a missing round.

## Fix

The waits for a turn and for a confirmation end with the connection, or at their time limits. A long poll still ends with the input, so that readers who have left hold no places. The feed's errors are one line, and a malformed number in a query gives 400, at a desk too.

## Cost

A request whose reader has left still takes its turn, if that comes within 5 s.

## Test

`TestAReaderWhoHasFinishedSendingIsAnswered`, `TestASiteThatIsNotUpToDateCallsNothingNewestOrMissing` and `TestAMalformedNumberInAQueryIsABadRequest`.
