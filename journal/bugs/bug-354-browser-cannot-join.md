# A browser that could not join blamed the connection

## How it showed

During a stall, and with servers named by IPv6 addresses, the page said "Check your connection".

## Cause

The loader had one sentence for every error that it did not know. And the grammar of a content security policy has no IPv6 address, so the page's own policy blocked those servers.

## Fix

The loader says when too few servers work. A link names only three servers, and a test showed that a stall can be just those three. The page cannot tell that from a blocked network, so it names both.

`newsroom page` warns of one or two servers at IPv6 addresses, and refuses more. A policy that allowed every host would have worked, but would let a bug in the page send a post anywhere.

## Cost

A federation that has only IPv6 addresses needs host names before it can have a page.

## Tests

`TestJoiningDuringAStallDoesNotBlameTheConnection` and `TestServersThatNoPolicyCanNameAreReported`.
