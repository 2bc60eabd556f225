# A budget for every input

[The threat model](../docs/threat-model.md#what-each-input-can-cost) has the budgets. This file says how each was found and chosen.

## Strangers

What somebody without a key can cost a server.

## Lying servers and hostile members

What somebody with a key can cost a server.

## What a client takes from a server

What one server can cost a client, a reader or a mirror.
