# An open page kept a notice after its client had the text

## How it showed

A tester of the clients found it, in Chromium. After a start the client got a fuller copy of a kept round. A page that was already open went on showing the notice.

## Cause

[Bug 85](bug-85-fuller-copy.md)'s fix filled the kept round, but did not tell the page.

## Fix

The page fetches its rounds afresh whenever a kept round is verified again.

## Cost

Up to two more local requests after each start.

## Test

`TestAnOpenPageFetchesARoundThatIsVerifiedAgain` fails without the fix.
