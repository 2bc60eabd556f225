# `post --kept` dropped the answers after one that failed

## How it showed

A tester suspected it, by reading. In a test, the first of two kept posts had gone meanwhile. The second was not erased, and the command did not say so.

## Cause

The command returned at the first error. It also followed the posts in turn, so the client could forget one meanwhile, as in [bug 40](bug-40-cancel-blocked.md).

## Fix

It acts on every answer, and says at once which post failed. It follows the others together, and then ends with the error.

## Cost

The error is printed twice.

## Test

`TestReviewActsOnEveryAnswerThoughOneFails` failed before the fix.
