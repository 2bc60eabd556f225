# A client sent a head between an offer and its body

## How it showed

A developer of the first fixes found it.

In a test with a server that is behind, the client sent it an Offer, then a Head, and then the upload. The test's server expected the upload, and panicked.
A real server would hang up, and the client would have spent one of its three uploads.

## Cause

An offer may be sent on a link before its first Status has come. The Head is the reply to that Status.

## Fix

No Head is sent while an offer is under way.

## Cost

That connection shows the server no head. The next one does.

## Test

`TestNothingComesBetweenAnOfferAndItsBody`.
