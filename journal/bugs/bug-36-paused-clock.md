# After its machine was paused, a client said "Connected" and never took part again

## How it showed

The review of b1f8cdc found it.

A virtual machine was paused for 25 s or more, and its connection lived. The client was then in 3 of 207 rounds, and reported no problem.
One lying entry could do the same to a client whose clock was slow.

## Cause

The client compared clocks only on a new connection. Each record came before its own cut-off for that round, so it never sent anything, and never dialled.

## Fix

Five servers sign the time at which each round closed. If that time is in the client's future by more than a thirtieth of a period, the client discards its samples and asks the servers for their time.
The clock still moves only on the word of three servers.

## Cost

Six handshakes, at most once in four periods, and only when the clock is wrong.

A record cannot show an error that is smaller than the record's own delay. Nor does it show a clock that has drifted ahead, until records seem late.
Such a client still takes part, and is corrected at its next new connection, or by [the hourly check](bug-113-small-clock-errors.md).

## Test

`TestAClientComesBackAfterItsMachineWasPaused`, `TestOneLiarCannotKeepAWrongClockWrong` and `TestAShortPauseIsCorrected`, in `client`. All failed before the fix.
The pause is modelled in virtual time. No real machine was paused.
