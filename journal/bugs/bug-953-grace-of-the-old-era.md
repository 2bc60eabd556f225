# The time to cancel was two periods of an era that was over

## How it showed

A model that wrote none of the code suspected it, by reading. A test showed it: after the period was doubled, a client that started gave its owner one round.

## Cause

The end of that time was fixed at the start, from the folder's copy of the federation.

## Fix

Each new era works it out again from the same start, and never shortens it.

## Cost

None.

## Test

`TestTheTimeToCancelIsTwoPeriodsOfTheNewEra`.
