# A restored folder said that a published post would never be published

## How it showed

A tester of [bug 156](bug-156-cancel-offline.md)'s fix followed this lead. A restored folder kept a post for its owner's word. Cancelling it said "It will never be published", although the other copy had published it.

## Cause

Every cancelled post got the same sentences.

## Fix

The page and the `post` command now say that another copy may have published such a post, or may still do so.

## Cost

A folder cannot know that it is a copy before it has reached the servers. Until then it uses the usual sentence. Its page corrects that once the copy is proved.

## Test

`TestCancellingACopiedPostDoesNotPromiseThatItStaysOut` fails without the fix.
