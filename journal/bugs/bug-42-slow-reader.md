# A reader on a slow line failed or hung

## How it showed

The review of b1f8cdc found it. At 256 kbit/s a usual round took 5 s from one server, and failed from all seven. At 128 kbit/s `Wait` had no round after 20 minutes.

## Cause

A reader asks up to seven servers at once, and their replies share its line. Each had 30 s for a MiB, so all timed out together.

Two more limits were found while mending that. A server hung up on a reader that took less than 32 KiB a second.
And the last servers had ten seconds to supply a text, so on a slow line a post could seem withheld.

## Fix

A download now fails only if nothing arrives, for 30 s times the number of sources. A liar that drips is not cut off. The other downloads overtake it.
`Latest` needs more than the first answer, so it gives the last servers twelve minutes after the third, as long as the old limit allowed.
That time, and the ten seconds for a text, grow by seven times what the slowest copy took. A server gives a reader five minutes for each 64 KiB.

We did not hold back further downloads while one makes progress. A reader cannot tell a slow line from a liar that drips, except by asking another server.

## Cost

On a slow line, `Round` and `Latest` can take seven times as long as one download, and `Wait` three times. So a follower needs three times the bulletin's rate to keep up, unless it names one server.
A reader notices a server that stops in mid-reply after 210 s, where it was 30 s. It asks the others meanwhile.
If one server drips and two more are down, `Round` waits for the drip before it calls a round unpublished. That ends when the round comes out: see [bug 93](bug-93-drip-after-outage.md).

## Test

These failed before the fix: `TestASlowLineCarriesARoundFromTheWholeFederation`, `TestLiarsThatTrickleAreOvertakenOnTheSlowestLine`, `TestASlowLineDoesNotMakeAPostWithheld` and `TestARoundIsReadFromTheArchiveAtItsReadersPace`.
`TestTwoBadServers` still wants a round within a second while two liars drip.
