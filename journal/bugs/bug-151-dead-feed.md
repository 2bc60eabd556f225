# A round waited for a dead connection behind a proxy

## How it showed

A tester of the promises saw it once, with a proxy between the servers. The proxy went on answering for a dead peer. One round waited 63 s, and its server said `serving`.

## Cause

A round's feed is a call that may rightly be silent for a period or more. Only TCP's keep-alive could end it, and the proxy answered that.

## Fix

A server sends a Pulse every two seconds while it works on any request. The caller hangs up after ten seconds without a byte, and a feed is then asked for again.
Bytes count, and not messages, so a large reply on a slow link is not cut off. A peer that sends pulses at over twice the honest rate loses the connection.

## Cost

One small TLS record every two seconds on each open feed. A peer that is paused for over ten seconds must send its feeds again.

## Test

`TestACallToADeadPeerEndsThoughTCPIsAnswered` hung before the fix. `TestACallToALivePeerOutlastsItsSilence` and `TestALiarCannotSendPulsesWithoutEnd` have the other side.
The run with the proxy was not repeated.
