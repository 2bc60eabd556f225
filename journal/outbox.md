# Keeping the queue out of everything that can be seen

A client's traffic and disk writes must not depend on its queue. Each leak below was found by asking what reads the queue; the check is
one test that runs the real client in virtual time with the same coins and 0, 1 and 5 posts, through eleven kinds of trouble, and
compares every dial, write and sync to the nanosecond.

## Where to resume

After a restart the natural thing is to fetch the rounds in which a post is unsettled. That tells the entry that there is one. Built
as an experiment, it asked for round 3 with a post and round 21 without.

| option | why not, or why |
| --- | --- |
| rounds with an unsettled post | the leak above |
| every round since the last one verified | 2,880 rounds for a day's absence, up to 170 KB each |
| store a cursor, and the rounds in which a header was made | works; this was my first plan |
| **the last two rounds in which a header could have been made, then skip** | needs no state beyond the number that already prevents a second header |

The last works because a header for N needs record N − 2, and records are verified in order. It also fetches just the terms that a
restarted client needs, so those are not stored either.

## Other things that depended on a post

- **Callbacks.** Events about a post exist only when there is one. Delivered on the client's own goroutine, a callback of 1 ms moved
  later syncs and sends by 1 ms in the comparison. They now run on a goroutine of their own.
- **Building late.** When terms arrive after the moment, "send at once" would let an entry time the build. The time to send is fixed
  first, 150 ms ahead. The outbox's own code is plain, not constant-time: it differs by a scan of 64 entries, under a build of
  milliseconds and a sync. The entry and its encryption are constant-time.
- **A post counter** would show a searcher that the folder has been used. IDs are random, and an emptied outbox is byte for byte that
  of a client that never posted, even decrypted.
- **Stopping.** A post accepted since the last write would be lost by Ctrl-C. Writing only if there is one is a leak, so every stop writes.

The price of writing once a round is that a post is not safe from a crash for up to 1.5 periods, or for as long as a stall lasts. `post`
says "queued" only when it is.

The comparison failed once for a reason of its own: in the scripted server, a Follow tied with the choice of the next record, and the
two runs broke the tie differently. The script now orders them.

## A wrong guess: retrying as early as possible

I let every failed post but an overfull round's go again in the very next round. I had noticed that an entry decides whether a client
has record N before its moment in N + 1, and judged that harmless, since the text is never opened. Review showed otherwise: the servers
know how many posts failed and can watch for their return, so by withholding the record from some clients an entry halves its suspects
with each jam, while everyone is present. The comparison of traces could not see this, because the leak is in the bulletin. A post that
may have been counted now waits for N + 2, where everyone has record N.

## The clock

Deadlines are in the servers' time, and a client 20 s out misses rounds.

| source of time | trouble |
| --- | --- |
| the entry's | it could shift one client out of every round. Tried, by believing one server: a liar moved the clock by 20 s |
| when records arrive, against their signed close | a delayed record looks like a fast clock, and the entry does the delaying |
| the median of five greetings | my first plan. It reads delay as error, so a slow network or a busy machine would move a right clock |
| **bounds from three greetings** | a greeting's time lies between dial and arrival; move only when three exclude ours on one side |

Delay only widens the bounds. A lying entry can cause six extra handshakes every four periods, and nothing more.

## The page and `post`

Loopback is shared with other users and with every site in the browser. A cookie would be sent to every port of 127.0.0.1, so the
secret is in the path, and new at each start. For `post`, a Unix socket in the folder would be simplest, but its path is limited to
about 100 bytes, and it would be a second interface. So `post` uses the page's own, after making the listener prove that it knows the
secret: a crashed client leaves its address behind, and anyone may take the port. For the same reason a tab that loses its client
never reconnects.

The federation's ID leaves out addresses, so the server that `join` fetches the file from could send a source only to itself. A majority
of the invitation's three copies would not stop two liars, so the client keeps the addresses of all three. If the one honest server
is down during the join, the liars' addresses are all that it has.
