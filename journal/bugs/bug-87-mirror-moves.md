# A mirror forgot the servers that had moved

## How it showed

A tester suspected it by reading, and the test below showed it. After a restart, a mirror looked for a server at an address that it had known to be old.

## Cause

It wrote its copy of the federation's file only for a new era.

## Fix

It writes the file whenever it has learned something: before it stores the next round, and when it stops.

## Cost

One small write after each start, and after each refresh of the addresses.

## Test

`TestAMirrorRemembersThatAServerHasMoved`.
