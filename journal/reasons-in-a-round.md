# Why a round's small rules are as they are

[The protocol's page on rounds](../docs/protocol/round.md) gives each rule, and only its main reason. This file has the other reasons, under that page's headings.
They are arguments, and not measurements. Read the one for a rule before you simplify it.

## Submitting, and the entry

- **A server that becomes stalled tells its clients in 32 groups,** over a quarter of a pace. So a client may never hear of a short stall.
- **A backlog of 512 KiB** is about 11,000 dealings, or 42,000 bare claims.
- **An entry asks the ledger what it has named,** after each block, and compares that with the allowance before that block. It may have forgotten rosters in a restart.

## Fetching and answering

- **Each peer has one request open.** So no peer can hold up another's batches.
- **A server goes on asking the entry while a dealing is pending,** even if it has the body. Packets come only from the entry.
- **An item that fails blames nobody,** because either the client or the entry may have spoiled it. It costs the batch's other items nothing.
- **Receipts go in the feed.** So every server has all of them, and a client can get them from any.
- **Product shares do not go in the feed,** because they can be too long to keep.

## Witnessing

- **A later reveal's fact covers the shape, the sheet and G.** So a server that differs on any of them is never witnessed.
- **A different hash is not reported as a lie,** because an honest server on a fork would send one.

## Closing

- **A server votes only once it has published the round two before.** That record told clients the terms.
- **Five servers must vouch.** A dealing takes five to admit, and two of any three may be censors.
- **The ledger asks for three votes that name at most two servers.** One of those is honest, and has heard five vouch. If there are not three, an honest server has not heard that.
- **A queue of handshakes counts only soon after the server's own trouble.** Any stranger can make such a queue.
- **Rosters are submitted again every second at the deadline,** since the log drops one that the ledger refuses for a moment.
- **After a slow log, a server must not be swamped.** A slow log sends the whole crowd to more servers, and a censor's victim could be lost among them.
- **The wait for second Vouches is T/2, then T/6, then four blocks.** That gives an honest peer time to judge, and to get its answers into the log.

## Overload

- **Spare callers take turns with the others.** So a client that has no connection does not wait behind a crowd that is only trying a second server.
- **A client holds on to four servers.** Late receipts would send every client to more of them, and a handshake costs a server many times what a claim does.
- **It gives no further turn while three say that they took its claim,** because one of them is honest.
- **A server that is behind with batches knows it,** because the ledger lists them. So the close waits, and then the round is stalled. It is not published thin.

## Absent servers

- **Bare factored claims need no such rule.** Two liars can vouch, and then pass only the items that they like. But a bare claim needs only three passes.
- **An owed dealing does not stand.** The price is that two censors beside a third faulty server can make a client deal in every round.

## A fallen crowd

- **The crowd must have fallen both with the last round's verdict and without it.** So only a thin round waits for that verdict.
- **The rule aborts at most three rounds in any 21.** A crowd that has really shrunk gets its fourth round, and members who come and go cannot keep the bulletin down.
- **The usual crowd is the fifth largest of 20.** So, without aborts, it falls only once 16 of 20 rounds were thinner, and then by a quarter or by 20 clients at most.

## Opening the tags

- **Why counting is an attack.** While a third server is down, two liars and the network choose who is admitted. The liars can also keep any round from its verdict.
- **Only whole tables need this step,** because their verdict depends on the tags. Two liars cannot choose that verdict: the tags alone say whether the round is overfull.
- **The audit's result is synced before Audited.** It is then on three honest disks. So an audited round comes out when any five honest servers are up, through any restart.

## Confirming or voiding a round

- **A server keeps no mark of what it has co-signed,** so it has none to lose with its disk. The log chooses the record instead.
- **A confirmed record is on three honest disks.** So any five honest servers can co-sign it, even if two of them cannot open the texts. The price is one more block in every round that publishes.

## Roots

- **Roots are kept and used only under their dealing's hash.** So a member that deals twice cannot make one server use other roots than the rest.
- **A repair takes admitted claims first,** and then the newest dealings. It asks the three peers that were quickest last time, with up to twelve requests under way.
