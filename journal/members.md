# Members who go away, and members who must go

**Numbers are lent, and keys are remembered.** A member that has been in no round for 90 days of published rounds loses its number. It gets
another by signing with its key. The ledger keeps its key and its invitation for good, in 39 bytes.

## The problem

A verdict names the convicted in a bitmap, which must fit in one statement. That allowed 500,000 numbers, and each enrolment took one for ever.
A federation of 50,000 whose members stay for half a year would have stopped taking sources in its fifth year. That is arithmetic; no run has shown it.
A newsroom could not take back one lost invitation. The only way to shut out one stolen laptop was to suspend its whole newsroom.

## What the ledger remembers

| option | bytes for an expired member | why not |
| --- | --- | --- |
| forget it, and free the invitation | 0 | Whoever finds the old invitation takes the place, and the source is shut out. |
| remember that the serial was used, and take the old enrolment as proof | 1/4 | The invitation's holder, or the newsroom, can sign an enrolment for a second key. The invitation would work twice. |
| give the member a certificate from five servers | 1/4 | It must be checked against retired keys, and a member that left before it was signed has none. |
| **keep the key** | 39 | Chosen. A million invitations make a snapshot 39 MB longer. |

Only the last was built. The state is bounded by the quotas that five operators have voted, and at most by 10,000,000 invitations.

## Coming back

The first plan was for the client to send its enrolment again, which needed no new message. But enrolments are in the log. One liar could have
replayed them all, kept every number taken, and so blocked newcomers. Signing a counter does not help: a liar that calls a client expired can ask
for the next values too. So the member signs a *ticket* that hashes a round's headers, and that is replaced at each sweep.

A client that comes back always gets another number. Keeping the old one where it was still free would have saved two handshakes, and left the
change of number to run first in a federation's fifth year. For the same reason, old numbers are lent again before new ones.

The client believes a new number only from three servers. With its entry's word, two liars could have had it sign headers that nobody would take.

## When a number is safe to lend again

A server skips the signature of a packet whose chain its sealing key knows, and it keeps chains by number. The old holder could therefore have sent
a malformed table in the new holder's name, and had it excluded. A key is named for at most 30 rounds, and two rounds are open at once. So a number
rests until the ledger has forgotten the round 32 after the one that ended its lease. That also covers every round that admitted the old holder.

## Smaller choices

- **Absence is counted in published rounds,** not by the clock. An outage, a run of aborted rounds or a proposer's clock then expires nobody.
- **A removal names the invitation.** A number could change hands between the first vote and the fifth.
- **A lowered quota does not stop a return.** It never removed anyone, and if it did now, cutting a source off would be a way to expel it.
- **Only the newsroom can list its invitations,** and the list does not show who has expired. Either would tell when a source was there.
- **Removals are listed by each server, and are not in the signed record.** Five who could remove in secret could also sign a record without it.
  Any honest server shows the list. A mirror does not.

## Not measured

The largest test with real servers has four members. Nothing was timed with millions in the register, or with thousands returning at once.
