# A crowd that grows slowly points to the sender of an old post

This is the known issue `growing-crowd`. It has since been [bounded](bug-338-missed-rounds.md), and the rest is open. This file is from before that.

## How it showed

The review of b1f8cdc suspected it, by reading. The simulation then showed it.
Two censors kept 2 clients of 8 out, beside a third server that missed forwards. They let one more in every second round.
The post came out in a round of 8. But its text showed that it was older, and only one of those 8 had been in no round since.

Whoever controls the network can do the same, without any server.

## Cause

A waiting post goes in the first round that admits its client. The rule on [fallen crowds](bug-27-thin-round.md) does not apply, because under a quarter is missing.
Keeping out one suspect is enough to test that suspect.

## What was considered

- **Abort a round that lacks any member.** Clients leave all the time, and the servers cannot tell that from being kept out. No round would be published.
- **Have a client that missed rounds wait again, as a newcomer does.** The attacker then lets one client in every 120 rounds, and learns the same. Every post after an outage would be up to an hour late.
- **Keep such a post, and ask its owner.** That would stop it, if the owner gives the post up. But it would hold the posts of every client that was asleep or cut off, which is the usual cause.
  Clients promise to publish a waiting post without being asked again, so this would be another design.

The attack needs a text that shows its age. [The threat model](../../docs/threat-model.md) states the limit.

## Cost

Nothing was changed for this bug.

## Test

`TestACrowdThatGrowsSlowlyDoesNotPointToAnOldPostsSender` counts the suspects, and wants at least the minimum crowd. It was once replaced by a test that counts none, and is back with the same numbers.
It passes beside a third server that gets no batch, since that server now knows it. Beside one that can open no packet, it leaves 1 suspect of 8. That case is marked `growing-crowd`.
