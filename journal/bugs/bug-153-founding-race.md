# A founding could leave two honest servers out of its first rounds

## How it showed

The review of b1f8cdc suspected it by reading, and a test of the ledger showed it. The first era opened as soon as five servers had sealing keys.
Two liars could propose a block with their own keys and three others. The first two rounds then admitted only clients whom both liars held, so the liars chose the crowd.

## Cause

Only later eras waited for the last two keys.

## Fix

An upgraded ledger waits at the founding too: for seven keys, or for a period after the fifth. Older blocks replay as before.
A server submits its first key only once the ledger is upgraded, so liars cannot get ahead of the rule.

## Cost

A founding takes a block or two more. With a server missing, it takes a period more.

## Test

`TestTheFoundingWaitsForAllSevenKeys` and `TestNoKeyIsSubmittedBeforeTheFoundingWouldWait`.
