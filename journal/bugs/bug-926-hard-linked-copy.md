# `withhold` erased a copy that was made of links

A model that wrote none of the code found it on the real programs. An operator kept evidence with `cp -al`, and withheld a post. The whole round became zeros in the copy.

## Cause

Erasing writes in place, and never looked at a file's count of links.

## Fix

Nothing in `archive/rounds` is erased while it has another name, and `withhold` refuses before it changes anything. A file apart or a record that has another name is replaced without being overwritten.
Keys and roots are still overwritten under every name, since no copy of them should last.

Copying `rounds` to break the link was rejected. It may have hundreds of gigabytes.

## Cost

The operator must delete the link first. A post that is added to the list by hand meanwhile is not served, but is not erased either. The log and `status` [say so](bug-872-hard-link-stops-server.md). Windows does not report links.

## Test

`TestWithholdingSparesACopyMadeOfLinks` and `TestWithholdChangesNothingInAnArchiveThatHasALinkedCopy`.
