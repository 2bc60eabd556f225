# An open front page took a proxy's page for news

## How it showed

A tester of the clients found it, in Chromium. A proxy answered with a page of its own, and status 200. The heading stayed "Newest rounds" for 43 rounds.
So it did when a page's headers came late, and its body never.

## Cause

[The page](bug-159-silent-front-page.md) trusted the status, before it had read the body.

## Fix

The heading comes back only with a whole page that has the rounds.

## Cost

None.

## Test

`TestAnOpenPageCallsNothingNewestOnAProxysWord` failed before the fix.

A tester of the fix ran both cases again. The heading had changed after 50 s, and stayed so for 41 rounds. It came back when the proxy's own page went away.
