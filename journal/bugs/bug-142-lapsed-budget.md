# Excluded members could get a reader disconnected

## How it showed

[The repeated checks](../repeated-checks.md) left it as a lead. In a test, 34 excluded members asked for a large old round, and read nothing. The server hung up on a member in good standing.

## Cause

All members shared one budget for old rounds that wait to be read. So excluding or removing a member did not end its power over that budget.

## Fix

Members who are not in good standing have a budget of their own, of 64 MiB.

## Cost

Up to 64 MiB more memory. Members in good standing still share theirs, and the largest copy goes first.

## Test

`TestMembersInBadStandingDisconnectNoOther` failed before the fix.
