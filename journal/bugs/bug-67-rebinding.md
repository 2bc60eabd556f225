# A web page could read the private port through an operator's browser

## How it showed

The review of b1f8cdc suspected it, by reading. A request for `/metrics` with the host name `attacker.example` was answered.
A page can point its own name at 127.0.0.1, and then read such replies. No browser was tried. Votes were safe, since they need a signature.

## Cause

The private port did not look at `Host`.

## Fix

On loopback the port answers only to an IP address, to `localhost`, and to the name in `server.toml`.

## Cost

A proxy in front of the port must send one of those names. A port on another address takes any name as before, so that a collector of metrics can reach it.
A server without a seat does not check. Its private port says only why it has none.

## Test

`TestThePrivatePortRefusesAStrangersName` failed before the fix.
