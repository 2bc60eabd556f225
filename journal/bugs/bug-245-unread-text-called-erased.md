# `withhold` called a text erased that the disk could not read

## How it showed

A tester of the operator's tools suspected it. While both reads and writes of `rounds` failed, `withhold` said that the post was erased. The text was still there when the disk came back.

## Cause

The archive passes over a sector that it can neither read nor write, so that a server can start. The command took such a sector for erased.
On a stopped server it did not look at the disk at all.

## Fix

The command succeeds only if the text's place reads back as zeros, whether the server runs or not. The notice is served either way. The next start, or the command on a stopped server, erases the text once the disk works.

## Cost

With a sector that is bad for good, the command keeps failing for that round, though the post is withheld.

## Test

`TestAnUnreadableOriginalDoesNotCountAsErased` and `TestWithholdBelievesOnlyTheDisk` failed before the fix.
