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
says "queued" only when it is. A client with a page now [saves between rounds](#saving-between-rounds).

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

## Saving between rounds

**A client with a page writes 3,938 bytes of changes every 3 s, post or no post, and the page says "Saving…" until a post is among them.** In 360 interruptions of real browsers it lost
nothing that it had shown as waiting, and brought back nothing that it had shown as cancelled. The price is three times the writing to disk.

### The problem

The outbox was written once a round, and the page said "Waiting" both before and after that. At a period of 30 s, a reload within a few seconds lost the post, and nothing said so.
With no network there are no rounds, so nothing was saved at all. The browser test ran at a period of 3 s, and waited for the write before it reloaded.

Writing when a post arrives would show the post to anything that watches the disk. So the write must come on a timer, and the question is what to write.

### What to write

Each write also overwrites the old version, so it costs twice its size, in whole blocks. The kernel counted 41,123 bytes for a write of the outbox, and 8,355 for one of the changes, on ext4.
A browser's figures follow from the size of its halves. The figures for a day are calculated, at a period of 30 s. They leave out the file system's own records, and a reader's kept posts.

| option | a save | a day: program | a day: browser | why not, or why |
| --- | --- | --- | --- | --- |
| before: once a round | 40 KiB; 64 KiB in a browser | 118 MB | 189 MB | loses posts |
| the whole outbox every 3 s | the same | 1,260 MB | 2,010 MB | the least code, but too much for a phone. The round's write would also have to wait for a save of the same file |
| fewer slots, so that the outbox fits one block | 8 KiB | 250 MB | 250 MB | 64 posts could no longer wait, and a full folder would not open |
| one part of the outbox at each save, in turn | 8 KiB | | | a post would wait for five saves, and the parts are not replaced all at once |
| **the changes, in a file of their own** | 8 KiB | 346 MB | 346 MB | the outbox file stays as it was, so old folders open |

Only the last was built. A browser's halves were multiples of 32 KiB, and are now multiples of 4 KiB. Halves never shrink, so a browser that joined earlier writes 417 MB a day.

Two files need an order. A counter in both would have changed the outbox's format. Instead the changes' key depends on the very bytes of the outbox file. A newer outbox so voids them, whichever write lands first,
and overwriting the old outbox erases them too. After a failed write nobody knows which outbox is on the disk, so the next save writes the whole one.

The changes list every post that is still in the queue, and not only the new ones. Otherwise a full outbox with one post published and one added would come back with 65.

### Cancelling

- **A save may not simply drop a cancelled post.** One that is cancelled after the cut-off must still go. If a save dropped it, it would come out only when the client's turn came before that save, which shows when the client sent.
  So a save leaves such a post to the turn. A client that lacks the round's terms does not know the cut-off. Waiting out the longest possible turn would take 18 s of every cancellation with no network, so there the post is dropped.
- **A small write cannot erase a text from the large file.** So cancelling has two steps. After a save the page says that the post is cancelled, and that its text is being erased. The next write of the outbox erases it.
  A key for each post, kept only in the small file, would erase at once. But every round would then need both files, and we did not build it.
- **"Too late… it will not be sent again" was a promise too,** and a crash could break it. It now waits for a save like the rest.

### The upload

In the program a save has its own goroutine, and the round's write never waits for the changes. With saves that took 2.999 s of every 3, the client's traffic was the same to the nanosecond.
A browser has one thread, so a save is left out for a second after the round's write, when the upload is due. At periods above 100 s the upload comes later than that, and a save may delay it by one write.
A client that has been in no round for two periods writes the whole outbox, and its first round back may have to wait for that write. Neither depends on a post.

### What was seen

- **Interruptions.** At a period of 30 s, a reload, a closed tab and SIGKILL of the whole browser each lost a post in the old program, by their second try.
  The new one went through 120 of each: half at a random moment within 4 s of the press, and half just as the page made its promise. Before them it had shown 192 posts as waiting and 87 as cancelled, and all were so afterwards.
  Of those posts 24 were free to go, and each came out once. To repeat it: `go test ./internal/ui/browser -run KeepsItsWord -v -interruptions 60 -seed 2`, and `-seed 3`.
- **Hidden tabs.** Four browsers made 443 saves in 80 rounds. Each was within 12 ms of the beat, hidden or visible, typing or idle, while a timer in the hidden pages was up to 59 s late.
- **System calls.** Two real clients were traced with `strace` for 90 beats, in folders that the old program had made. One posted and cancelled, and the other was idle. Both wrote the outbox 9 times, and all their writes had the same two sizes.
  They left out 1 and 3 saves, each within a second of a round's write, whose moment is random.

Loss of power was not tested, nor was a phone, Safari or Firefox. A killed browser leaves its writes with the kernel, so that test would not notice a missing flush.
