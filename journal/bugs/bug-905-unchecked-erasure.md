# Nobody was told when a sealing key could not be overwritten

## How it showed

By reading, beside bug 318, which mended the same for a retired server's own keys.

## Cause

The keyring used `durable.Shred`, which passes over a failed overwrite.

## Fix

The key is still deleted. The server leaves the empty file `data/keys-not-overwritten`, and `status` tells the operator what to do until they delete it.
Keeping the key's file in order to try again would leave it easier to read, and hold up the next key.

## Cost

On Windows, where no key is overwritten, `status` always says so. Old roots are [bug 1082](bug-1082-roots-not-overwritten.md).

## Test

`TestAKeyThatWasNotOverwrittenIsReported` fails with `durable.Shred`.
