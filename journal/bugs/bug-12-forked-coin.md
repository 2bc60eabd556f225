# One server on a forked ledger gave two liars every sender of a round

## How it showed

The review of b1f8cdc found it.

In a test, one server's copy of the closing block admitted one more client. Two liars had that server open a false coin. Each claim was then opened twice under one mask, which named 10 senders of 10.

## Cause

A server released shares on the word of its own ledger alone. Two liars can put a quadratic through any three honest shares, so nothing showed that the ledgers differed.

## Fix

Servers tell each other the hash of each fact that a share depends on. No share leaves until five have the same. See [Witnessing](../../docs/protocol/round.md#witnessing).
The facts are the close, the audit, the verdict, and the lists of hashes that checks use. The code is in package `round`, so it serves both kinds of table.

A hash on each share would have kept shares from mixing. But the forked server would still have released its own, and with whole tables one honest share is enough for two liars.

One case is left. An honest server that is on one side, and then forgets and joins the other, can complete five on both. With two liars that is three faults.

## Cost

Up to nine messages of 34 bytes in each feed. Each is awaited once, which is half a round trip before the audit, the tags and the texts. That was not measured.
A server on a fork waits in silence, and does not say why.

## Test

- `TestOneServerOnAForkedLedgerExposesNoSender` plays the attack.
- `TestAServerOnAForkedLedgerReleasesNoShare` forks at the close, the audit and the verdict, for both kinds of table.
- `TestTrapAFactsHashCoversAllOfTheFact` has what is hashed. No test plays a fork in the lists of hashes.
