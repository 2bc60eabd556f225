# Bug 560: a very large round could never be fetched

**How it showed.** By reading, and then in a marked test (`large-catch-up`). A server that catches up gave each peer 20 s for a whole reply, and then began again.
A round of 50,000 full posts needed 21 Mbit/s. The sender's own limit on bulk replies could also keep the largest rounds back for longer than that.

**Options.**

| | |
| --- | --- |
| 20 s for each round in a reply | Still too short for one large round on a slow link |
| A limit from the round's size | The size is not known before the round has come |
| Send rounds in pieces | A new message, for no more than the next gives |
| **No limit in `catchUp`** | Chosen. Each call already ends after 10 s without a byte or a pulse, which is a limit on progress |

**Cost.** A liar can keep one call open, and with it one round's memory, which it could before by being asked again. Each peer has a task of its own, so that delays no other.

**Test.** `TestARoundMayTakeAnyTimeToArrive` gives a reply five minutes. It replaces the marked test, which demanded that the sender fit the 20 s that are now gone.
