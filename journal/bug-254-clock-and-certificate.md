# Over HTTPS, a wrong clock kept a client out for good

## How it showed

A tester of the clients found it, with real servers behind nginx. A client whose clock was a year wrong, or a day behind a new certificate, could not `join`.
With `--websocket` it never connected, and blamed the network.

## Cause

The web certificate was checked by the machine's clock. Only the servers behind that certificate can correct the clock.

## Fix

A client checks that certificate's name and signers, but not its dates. The invitation pins the federation's file, and the TLS inside the tunnel pins the servers.
A browser makes its own checks, and says that its clock is wrong. `read` and `mirror` still check dates.

## Cost

Someone on the path with an expired certificate for a server's name can take off the outer layer. They then see what anyone sees of a client port.

## Test

`TestAWrongClockDoesNotKeepAClientOutOfTheTunnel` failed before the fix. It also shows that another name and an unknown signer are still refused.
