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

Someone on the path with an expired certificate for a server's name can take off the outer layer. So can someone with the key of an expired authority.
They then see what anyone sees of a client port, and the request for the federation's file.

## Test

`TestAWrongClockDoesNotKeepAClientOutOfTheTunnel` failed before the fix. It also shows that another name and an unknown signer are still refused.

A tester of the fix ran the first case again, behind nginx. Clients that were a day or a year wrong joined, or published with `--websocket`.
A SOCKS proxy then took off the outer layer. It could do so with an expired certificate, a future one, or one from an expired authority.
It could not with another name, an unknown signer, a signer that is no authority, or a certificate for clients only.
With the layer off, an altered federation file was refused, and so were tunnels that led to the wrong server.
