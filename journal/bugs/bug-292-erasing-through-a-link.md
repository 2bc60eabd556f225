# A change of era emptied the folder that a linked log was in

## How it showed

A tester of [bug 285's fix](bug-285-lost-votes-forgotten-at-an-era.md), which caused it, found it on the real programs. One server's `data/log` was a symbolic link to a folder that had other files too.
After a change of era those files were gone. The program before that fix left them. No guide suggests such a link.

## Cause

That fix lists the log's folder, and removes each entry. Listing follows a link. Until then only the link was removed.

## Fix

A link is removed as it was before. That is one step, so it cannot leave a log without its note of lost votes.

## Cost

As before, the old log stays where the link led, and the new one is in the data folder.

## Test

`TestErasingALogFollowsNoLink` failed before the fix. In the tester's run the other files now stay.
