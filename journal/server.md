# The shape of the server

## The problem

A server must do the right thing after a kill, a pause, a wiped or rolled-back disk, a jump to a snapshot, and any interleaving of
those with a round's seven openings. Written as handlers of events ("on close, send the coin share; on restart, ask for what you
missed"), each of those is a path of its own, and each path is a place to open something twice, early, or over the wrong set.

## What we chose

**React to state.** Every goroutine waits until the ledger or the round is in the state it needs, and a bell only says "look again".
Nothing handles a restart: a restarted server finds a round closed, or decided, and runs the same straight line in `finish.go`.

**A feed instead of requests for shares.** The alternatives, weighed on paper and not built:

| | latency of a step | after a restart | what a hostile peer can ask |
| --- | --- | --- | --- |
| push each share, and resend on request | half a round trip | needs a "resend step k" request and timers | names a step; must be checked |
| pull each share by long poll | a round trip, as both ends get there together | free | names a step; must be checked |
| **subscribe to the round, once** | half a round trip | free: subscribe again | names only the round |

The feed is appended to by one function, `Open`, called by one package, `tally`. "Only ever for the values that the rules determine"
is then not a check that could be wrong but the absence of any other way.

**The audit is straight-line code, not a state machine.** It blocks in two interface calls. We expected that to cost us the
deterministic simulation; `iter.Pull` runs it as a coroutine, so it did not.

**Files, not a database, for a round's secrets.** A B-tree or log-structured store keeps deleted values in free pages and old levels
for as long as it likes. A round's folder is three files, and deleting it is the erasure.

## Where we departed from the first design

- **Key sums are not written to disk**, only fragment sums. A bucket's key share is 315 KB against its fragment sum's 94 KB, and it
  follows from the seeds, which are on disk before the holding is announced. That is a quarter of the bytes for the same promise.
- **The unsigned record is not written before cosigning.** We looked for a history in which that file would be read, and found none.
  Until some honest server has the co-signed round, nobody has erased anything, so the ledger, the saved sum and the seeds give the same
  record again. Once one has, the others fetch it from that one.
- **A client always offers its header first**, also to its entry. It costs one round trip and no bytes, leaves one path instead of
  two, and a stalled server is never sent a body.
- **A server votes to close round N only once it has published N−2.** Clients cannot have had N's terms before that, and it keeps the
  ledger from running ahead of the bulletin.
- **A vote to give up is cast only as a block arrives.** With a 4 s period the timer would otherwise fire inside a stall, before the 5 s
  that mark it as one, and the votes would be the first thing committed afterwards.
- **Repair waits 200 ms.** The slowest two servers often see the admission before the forward. Repairing at once would triple the
  traffic of exactly the servers that are behind.

## Bounds

A fixed bound on a peer's forward queue is wrong both ways: small, and a burst (everyone's terms arrive late, so everyone sends at
once) is dropped at all six peers and uploaded again; large, and one paused peer pins 283 KB for each client. The bound is therefore
relative: no queue may be more than 512 longer than the fifth shortest. Two bad peers cannot move that.

A cap on unauthenticated connections that refuses newcomers lets anyone hold the door with silent sockets. The lobby drops its oldest
stranger instead.

## Tests that do not race the clock

The server's tests stand between each server and the log, and keep votes to close or give up waiting, as a slow network could. A test
then says when a round closes. Fourteen such federations, 98 servers, passed at once under the race detector on a loaded machine.
