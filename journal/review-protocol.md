# A hostile reading of the protocol code

One reader who had written none of it, playing two servers, any clients and the network's timing, against the server, wire, ledger,
tally, client, record and bulletin packages. The arithmetic, the decoder and the inside of the ordering layer were taken on trust.
This was reading, not a drill. Findings 1 to 5 each have a test that was run once without its fix, and failed.

## What broke

**1. A retry told the servers who had been given the record.** The worst, and it was in the design, not only in the code.

A post lost in round N went again in N+1 if its client had record N before its moment, and in N+2 if not. Which of the two is up to
the entry, which need only sit on the record for some seconds. And the servers can see the answer: they open each round's count. So, in
a quiet hour: jam round N, and learn that one honest post is waiting; give the record to half the suspects; see whether the count of N+1
has it; jam that round too, and repeat. Every client is present in every round, and the suspects halve each time. Two servers, with
enough clients to jam, can do this to the two sevenths of the crowd that enter through them, and the network to all.
The design had closed the same hole for the *chance*,
and by luck for overfull rounds, whose posts waited for N+2 because of the table's size.

| rule | leak | cost |
| --- | --- | --- |
| as it was | a bit for each jam or give-up, with nobody missing | none |
| always wait for N+2 | none: everyone in N+2 has record N, which carries its terms | a period more for the tenth of posts that drop out |
| **wait for N+2, unless N published with nothing unrecovered** | odds shifted among clients that are seen to miss N | a period more, only after a jam or an abort |

We took the third. A post missing from such a round was never admitted, so no count has shown it there. The remainder is in the threat
model. Three colluders can keep something unrecovered in every round, and so make posts that drop out pay the extra period too.
After a jam N+2 is also the first round whose table has grown. `TestTrapRetryDoesNotShowWhoHadTheRecord`. The test that compares
traces with and without posts could not find this: the traces are equal. The leak is in what the table holds.

**2. An entry could keep a new client out for as long as it had archive to give.** It says that the bulletin has only begun, and hands
over true records from round 0, one every few seconds. Each counted as progress, put off asking other servers, and dismissed any that had
been asked. A year of rounds lasts over a month, and the client reports no problem. Now only a record whose terms are still to come does
either. `TestDrippingOldRecordsKeepsNobodyOut`: at round 300 the post was not out after four periods, and is now out by the second.

**3. Exclusion gave nothing back.** Excluded and suspended clients kept their connections, counted against the 15,000, for good. And a
hostile entry could make every server hold 94 KB for each of them, every round. They now wait with the strangers, and are not held for
unless already admitted. `TestAnExcludedClientGetsNoSeatAndNoRoom`.

**4. Each client could take four seats.** So 1,250 hostile clients filled what 10,000 honest ones leave of a server. Spare seats are now
512 in all. `TestFewClientsCannotTakeManySeats`: 2,000 clients had 8,000.

**5. One address could empty a lobby.** Dropping the oldest stranger stops silent sockets, but at the peer port 256 connections within
one handshake's time push out every honest peer that is dialling, and a firewall lets the two hostile servers through. The address with
the most strangers now loses its oldest. `TestAFloodPushesOutOnlyItsOwn`.

**6. A lost wake-up.** A session sent its status and only then took the bell, so a stall that began in between was not announced until
the next news, which a stall does not bring. The two lines are swapped. There is no test: the window is a few instructions and one write.

Three more were seen here and, at the same time, by the work on hostile servers, which has them: a round with five good cosignatures
and one false log signature passed `adopt` and failed in the archive, which the server took for a failing disk; a peer could repeat
feed messages and forwards without limit; and a censor that dawdled could use up a client's round.

## The server's departures from the design

| departure | attack | result |
| --- | --- | --- |
| key sums not on disk | restart all seven after the verdict, with two silent | holds: three honest holders synced every seed, and repair without fragments needs no more |
| record not written before cosigning | get two different records signed from an old disk | holds: the record is a function of the log and of openings that need five |
| always offer first | answer *admitted* or *closed* falsely | holds: only a receipt ends an attempt |
| close N only after publishing N−2 | deadlock between closing and publishing | holds: N−2 needs nothing from N |
| give up only on a block | starve or hurry the timer as proposer | holds: hurrying blocks does not move the monotonic clock, and two proposers cannot make a 5 s gap |
| repair waits 200 ms | forward late on purpose | costs 200 ms, once for each bucket, in parallel |
| queues bounded by the fifth shortest | read very fast | two peers cannot raise the bound, but they can lower it; see the threat model |

## What did not work

- *Swapping a holding during the search,* so that an honest server sums another set and is named. A holding with a fragment is replaced
  only by the admitted header, and fragments are dropped by the same goroutine that audits, afterwards.
- *Making a second header from an honest one,* to split the holders. The hash covers the signature, and Go accepts only one encoding of S.
- *Getting an honest server named in a repair,* with a header that lies about a rebuilt fragment. Such a fragment is not served.
- *Asking for seeds.* The pairs come from the asker's TLS identity, and only admitted submissions are lent.
- *A text share before the verdict,* by restart, snapshot or resubscribing. The feed has one writer, and it waits for the ledger.
- *Erasing too early.* A server erases once it has the co-signed round, which it then serves, or on five servers' word, three of them honest.
- *Replaying holdings* to spend an honest server's quota. An entry without effect costs nothing.
- *A double post* by crashing between settling and saving, or by a forged skip. The record is fetched again, and a client does not skip a
  round for which it made a header.
- *Which rounds are fetched.* They depend on the first unused round, which moves with or without a post.
- *Moving a right clock.* It takes three samples. With a wrong clock, two liars can each blunt one correction, and five honest greetings remain.
- *Buckets of one,* to isolate a client or to use memory. An honest bucket's test opens only public numbers, and a block adds one short bucket.
