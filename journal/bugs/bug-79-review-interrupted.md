# `post --kept` said "nothing was changed" after it had sent a post

## How it showed

A tester of the clients found it. Two posts were kept. The owner answered `send` for the first, and pressed Ctrl-C at the second question.
The command said that nothing was changed. The first post then came out a second time. With `erase`, it was gone.

## Cause

The command acted on each answer at once.

## Fix

It acts only once it has every answer.

## Cost

None.

## Test

[The test of kept posts in a terminal](../../internal/ui/page/kept_test.go) now breaks off at the last question first.
