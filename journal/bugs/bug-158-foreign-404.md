# A proxy's own 404 passed for an empty bulletin

## How it showed

A tester of the clients found it, with real programs. A reader's proxy answered every request with 404. With 26 rounds out, `read` said that round 0 had not been published, and succeeded.
A mirror called an old round the newest for as long as it lasted.

## Cause

A bulletin's 404 has the header `Lanternwall-Age`. That was required of a named source, but not of the federation's servers. One proxy can answer for all seven.

## Fix

It is required of every source.

## Cost

A proxy in front of a server must pass that header on. Otherwise readers count the server as failing.

## Test

`TestAProxysOwn404IsNotAnEmptyBulletin` fails without the fix. The servers that `TestAReaderFollowsServersThatMoveOneAfterAnother` imitates now send the header, as real ones do.
