# `vote` implied that voting again renews a vote

## How it showed

A tester noticed by reading that a repeated vote printed "Each lasts a week". The first vote still lapsed on its own day.

## Cause

The ledger ignores a second vote for the same motion, so that repeating a command does no harm.

## Fix

The command now says that a vote lasts a week from when it was first cast, and cannot be renewed. The ledger is unchanged.

## Cost

An operator whose vote has lapsed must cast it again, as before.

## Test

`cmd/lanternwall/testdata/operators.txtar` checks the sentence.
