# A reader lost servers that moved within ten minutes of an outage

## How it showed

A tester of the core found it, with real programs. The servers restarted, and then all seven moved in turn. `read --follow` stopped for good, 3 times in 3.

## Cause

A reader looks for new addresses once in ten minutes for each server that fails. The restart had used up all seven.

## Fix

The limit is for one outage of a server. One that has not failed for 45 s starts afresh.

## Cost

A server that fails now and then can make each reader fetch seven small files every 45 s, and not every ten minutes.

## Test

`TestAReaderFollowsServersThatMoveSoonAfterAnOutage` failed before the fix.
