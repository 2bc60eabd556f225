# A test raced the servers' word that roots are lost

Mended, in the test. The servers were right.

## How it showed

`TestPostsComeOutAgainFromOneSoundDisk` failed once under the race detector: round 5 was `roots_lost`, and not published.

## Cause

The test empties six disks. Six of the client's 21 roots are then gone for good, and its dealing still stands.
In the last quarter of round 5 the servers had tried two repairs, and said Rootless, as the protocol asks.
The test's client deals anew with each post, and keeps no deadline. Usually its dealing replaced the lost one before that quarter. In the failed run it came three seconds late.
The test held back the votes to close for it, but not Rootless, which also goes by the deadline.

## Options

| option | why not |
| --- | --- |
| Let a new dealing withdraw Rootless | A change of protocol for a client that is late for its round. |
| Post again until a round is published | Less strict: any aborted round would pass. |
| Hold Rootless back in every test | No test of real servers would then notice a false one. |

## Fix

This test holds Rootless back until round 5 is out, and demands all that it did before. A second client stays silent.
Once the statements go through, a round must be `roots_lost`, and the second after it must publish a post. No test of real servers had that path.

It passed 20 of 20 runs under the race detector on a busy machine, and is three or four rounds longer.

## A second race in the same test

It later failed once while four operators gave their word in turn. The third server answered that it was not waiting, just after its status had said that it was.
The first two had just joined the log, which probably put it behind their tip for a moment. With 6 s between the words, it took its own in three runs of three.

The tests' operator already repeated a word whose wait had changed. It now does so for this refusal too. Every server must still take the word.
CI also runs the server's tests under the race detector after the other packages, since most of its chance failures were there, on a crowded machine.
