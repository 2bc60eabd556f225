# The page kept an ID that showed which post was its owner's

## How it showed

Five clients posted in one round. Their posts came out, and their texts were erased. Each client's `identity` and its page's state then showed which of the five posts was its own.
That worked for ten minutes, in which the page should say only that something was published. A reviewer of [bug 6's fix](bug-06-old-folder.md) found it.

## Cause

That fix made a nonce a hash of the key, the post's ID and the round. Nonces are public, so the ID became a secret.
But the page named each post by its ID, and kept the name for ten minutes after the post had ended.

## Fix

The page names each post by a random name of its own. Only package `view` knows the ID, and it forgets that when the post is published or cancelled.
A hash of the ID would not do, since 64 bits can be searched.

## Cost

A post's name on the page changes when the client restarts. Nothing relied on it.
A program that uses package `client` still gets the ID, and must not keep it. Like the text, it may linger in memory that has been freed.

## Test

`TestNoPostsIDOutlastsItsText` failed before the fix. Two tests of kept posts named them by their IDs, and now take them by their places.
