# An open page called old rounds the newest while its server was behind

## How it showed

A tester suspected it by reading, and the test below showed it. A front page that was left open kept the heading "Newest rounds" while its server answered 503.

## Cause

`live.js` ignored every failure.

## Fix

After a failure the heading says that the server cannot be sure of the newest rounds. The next good answer puts it back.

## Cost

The heading also changes for a few seconds when the reader's own network fails.

## Test

`TestAnOpenPageCallsNothingNewestWhileItsServerDoesNot`.
