# After a pause, a server stayed at one height and ignored SIGTERM

## How it showed

A model that wrote none of the code paused a real server while a backlog of the log reached it. The server never made another block, said that it needed no help, and outlived SIGTERM.

## Cause

CometBFT's `Reactor.Stop` first ends the only reader of `statsMsgQueue`, and then waits for the goroutine that writes to it. If the queue was full, `engine.stop` never returned.
Every NewRoundStep goes into that queue, so a backlog or a liar can fill it. A comment of ours knew that the links' readers could be stuck so, and missed that the engine could.

## Fix

`engine.stop` empties that queue, and the queue of peers' messages, until the engine and the links' readers are done. How the queues filled does not matter.
Stopping the state before the reactor would not help, since the reader ends with either.

Apart from that, `lanternwall server` ends 30 seconds after a signal, whatever it still waits for. After two seconds it says that it is stopping.

## Cost

Two more unexported fields of CometBFT are reached by reflection. They are on the list that each upgrade must check.

## Test

`TestAnEngineStopsWithItsQueueFull` holds the engine inside a block, stops it, fills the queue and lets it go. Without the fix no new engine started. A liar's flood itself was not played.
`TestASignalEndsAServerWhoseWorkIsStuck` has the signal.
