# How a client chooses servers, and when it gives up on one

The entry is trusted with nothing, so a client must get round two bad ones within a round. But whatever one client does when a server is
slow, 50,000 do in the same second. Every figure here is from the real client against scripted servers in virtual time
(`client/world_test.go`), at a period of 30 s, unless it says otherwise.

## An order of preference, not a current entry

The obvious client has an entry, and picks another when that one fails. Thinking through a stall showed what is wrong with it: honest
servers say "stalled" and are left, liars never say so, and so every client ends up with a liar and has no reason to move again.
Restarts do the same more slowly.

| option | after a stall in which two liars claim to be well |
| --- | --- |
| stay with any server that works | 4 of 4 clients are still with a liar two rounds later |
| draw a new entry now and then | not built: at a rate that is cheap, say once an hour, the herd lasts that long |
| **a private random order; always use the first fit server** | 4 of 4 are back with their own first choice |

The order also replaced three other things: the list of shunned servers (shunning moves one to the end), the choice of whom to offer
to next, and rebalancing after a restart. Its cost is one dial every period or two to a first choice that is still down.

## Offers are cheap and bodies are not

At first I meant to use one timeout, a seventh of a period, for everything. At the drills' periods of 5 s that is 2 s, and a client
whose moment is at 0.6 and whose entry is paused would always miss the round. An offer is 1.4 KB, so the wait for an answer is half
as long, and the first server's answer still counts if it comes late. Only an upload earns the whole wait. With that wait taken out, a
block of 4 s costs three uploads and not one, and so does a thin uplink.

The kernel can take a whole upload into its buffer at once, which on a 512 kbit/s line would start the wait for receipts 4.5 s early,
more than the whole wait. So the send buffer is held to 64 KiB. That is reasoning; I did not measure it, and through a proxy it does not help.

In the `crashes` drill (800 clients, 5 s, every benign fault in pairs, on a machine at a load of 230), no submission missed its round.
In a `bench` run starved of CPU, where up to 4,125 of 10,000 clients missed a round, there were at most 1.06 uploads for each
participant: overload did not feed on itself.

## What went wrong

- **Follow between an offer and its body.** On a fresh connection the client offered before the greeting came, and answered the
  greeting with Follow, which the server read where it expected a ciphertext. It hit those who reconnect at their moment, such as
  dropouts. The first run of the scripted servers found it, as the drill was showing a crowd that decayed from 269 to 208.
- **A client that nobody will serve.** "After any other answer, try another" had a suspended client shake hands 330 times in ten
  periods, and a newsroom's thousands would have done so together. Later passes of a round now keep to the back-off: 66.
- **Back-off outlasting the fault.** A client whose network went in mid-upload and came back at the deadline was sometimes still
  backing off at its next moment. Without the record it could not retry, and its post lost a second round: 8 times in 200. With no
  connection at all it now tries again just after each deadline: 0 in 200. At a period of 5 s this changes nothing (61 in 200 both
  ways), because there the record itself comes after the earlier moments.
- **Censors that answer late.** Two that each answered just in time, and then kept the body, used up the 12 s after a late moment. I had
  seen that and left it; the work on hostile servers showed it costing a round. A server's turn is now counted from its offer.
- **An entry could spend the client's data** by repeating old records for ever. A link now has an allowance.

## What is left

A server that takes the body and drops it costs its clients a second upload in every round, and is never shunned, since no round is
missed. Shunning it sooner would also shun honest servers for being slow once, which is the herding again. A thin uplink cannot be
told from a server that reads slowly on purpose, so an upload that needs more than half of the time left gets a competitor.

## Cost

600 clients in one process against real servers, at capacity 1,000 with 600 posts a round, on cores shared with other load: 6.6 ms of CPU
a client and round, where 4 is the aim. Building the submission was 66% of it (4.3 ms, against 2.25 ms alone on a quiet core), checking the
record and the receipt 15%, and the rules above under 2%. Each client held two goroutines and about 115 KB, its folder in memory included.
