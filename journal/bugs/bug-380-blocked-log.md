# A log that nobody read froze a server

## How it showed

The pipe of a server's standard error was full. The server stopped taking part, and `/healthz` hung. It caught up once the pipe was read.
A mirror froze in the same way, and a client at its first line. A pipe whose reader had gone killed each of them, by SIGPIPE.

## Cause

Each line was written by the goroutine that logged it, under the handler's lock. A handler's panic went to the default logger, which wrote there too.

## Options

- A pipe that does not block. That flag is shared with other processes, and does nothing for a file on a stuck disk.
- A queue that drops the newest lines. The last line is the one that tells the present state, so it should stay.
- A queue that drops the oldest. Chosen. Only this one was built.

## Fix

`internal/sys/logqueue` holds up to 1 MiB for each output. A line that the output refuses counts as dropped. The next line that is written comes after one that gives the count, in the log's own format.
All three programs use it for both outputs, and ignore SIGPIPE. At an exit, or a restart in place, each output gets two seconds.

## Cost

A process that is killed or panics can lose the lines of its last moment. The runtime's own report of a panic still waits for the pipe.

## Test

`TestOutputThatIsNotReadStopsNothing` runs each program with a full pipe and a closed one. `TestAStuckOutputHoldsUpNothingAndItsLossesAreCounted` and `TestLinesThatAFullDiskRefusedAreCounted` check the count.
