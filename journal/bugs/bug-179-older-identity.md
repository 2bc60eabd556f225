# Putting back an older `identity` file forgot the proxy

## How it showed

A tester of the clients' fixes followed this lead. A source chose a proxy after joining, and later put back a copy of `identity`, as the guide allows. The client then connected directly, without a warning.

## Cause

Only `identity` remembered the proxy.

## Fix

The outbox notes whether the client last ran with a proxy. If it did, and `identity` names none, the client does not start until it is given `--proxy`.

## Cost

The outbox uses one more bit of its flags. A folder that is restored whole is as it was then, with or without a proxy.

## Test

`TestAnOlderIdentityCannotForgetTheProxy` fails without the fix.
