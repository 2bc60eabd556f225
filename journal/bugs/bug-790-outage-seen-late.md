# A round could act on a block before the outage that it ended was counted

Mended. A server could vouch, or vote to give up, in spite of an outage.

## How it showed

A test of `internal/round` failed in 9% of runs under `-race -short -cpu 1`. It has virtual time, but the race detector shuffles the order in which goroutines wake.

## Cause

A block wakes the manager and the rounds at once. Only the manager noted that the block had ended an outage, so a round that woke first saw the old span of health.
It takes a log that is silent while the server is still in touch, and then an outage.

The server then gave its first Vouch. Or it voted to give up a round that had not had a whole period since the outage.
The second Vouch read the same span; no test shows a wrong one.

## Options

| option | why not |
| --- | --- |
| Count the block just before the first Vouch | That was the first fix. It left the vote to give up. |
| Count it where the block is applied | That runs inside the log's engine, and would have to ask the engine whether it has caught up. |
| A second signal, from the manager | The second Vouch waits for other things, and would still read the old span. |

## Fix

Rounds read the span only through `Host.healthySpan`, which counts the last block first.
`TestAnOutageCountsBeforeTheManagerHasSeenItsEnd` makes the manager wake last. Without either fix, both of its cases fail.
