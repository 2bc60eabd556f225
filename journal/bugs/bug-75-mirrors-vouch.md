# Mirrors that named each other called an old round the newest

## How it showed

A tester of the clients found it. Mirror A copied from server 1 and mirror B. Mirror B copied from server 2 and mirror A. Those two servers were killed.
Two minutes later the bulletin was at round 43, and both mirrors gave round 3 as the newest.

The same tester gave `read --server` a wrong path. It said that round 0 had not been published, and succeeded.

## Cause

From a named source, any 404 counted as fresh word that a round did not exist. So each mirror renewed the other's 30 seconds.

## Fix

A 404 that means "not published yet" has the header `Lanternwall-Age`: how long ago a server knew that. A mirror counts its 30 seconds from then.
From a named source, a 404 without the header is an error. Since [bug 158](bug-158-foreign-404.md) that holds for every source.

## Cost

A new header, and `bulletin.NotPublishedError`. A source that runs an older program, or whose proxy drops the header, can no longer say that a round does not exist.
A mirror behind another mirror asks more often, up to every two seconds.

## Test

`TestMirrorsDoNotVouchForEachOther` and `TestAWrongAddressIsNotAnEmptyBulletin`.
