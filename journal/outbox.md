# The outbox: keeping a post out of everything that can be seen

**A client's traffic and its writes to disk are the same with a post and without one.** A test compares every dial, write and sync, to the nanosecond of virtual time. Within that rule:

- **A post that may have been counted waits two rounds before it goes again.** Retrying at once let an entry halve its suspects with each jam. That was the worst leak that a review found.
- **A client that does not read is sent about 2.7 KB a round,** where it was sent 48.7 KB. It learns its post's fate from a receipt and a short brief. Every round has one cut-off for all clients.
- **A post can be cancelled until its cut-off, waits for a crowd of 100, and waits 10 to 120 rounds from the client's first.**
- **A client with a page saves every 3 s, post or no post.** The page says that a post is waiting only once it is on disk.

- [What reads the queue](#what-reads-the-queue)
- [A wrong guess: retrying as early as possible](#a-wrong-guess-retrying-as-early-as-possible)
- [What a client receives](#what-a-client-receives)
- [The page, and holding or cancelling a post](#the-page-and-holding-or-cancelling-a-post)
- [Saving between rounds](#saving-between-rounds)
- [What two reviews could not break](#what-two-reviews-could-not-break)

## What reads the queue

A client's traffic and disk writes must not depend on its queue. Each leak below was found by asking what reads the queue; the check is
one test that runs the real client in virtual time with the same coins and 0, 1 and 5 posts, through eleven kinds of trouble, and
compares every dial, write and sync to the nanosecond.

### Where to resume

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

### Other things that depended on a post

- **Callbacks.** Events about a post exist only when there is one. Delivered on the client's own goroutine, a callback of 1 ms moved
  later syncs and sends by 1 ms in the comparison. They now run on a goroutine of their own.
- **Building late.** When terms arrive after the moment, "send at once" would let an entry time the build. The time to send is fixed
  first, 150 ms ahead. The outbox's own code is plain, not constant-time: it differs by a scan of 64 entries, under a build of
  milliseconds and a sync. The entry and its encryption are constant-time. A review [did not accept that](#the-clients-steps-depended-on-its-post).
- **A post counter** would show a searcher that the folder has been used. IDs are random, and an emptied outbox is byte for byte that
  of a client that never posted, even decrypted.
- **Stopping.** A post accepted since the last write would be lost by Ctrl-C. Writing only if there is one is a leak, so every stop writes.

The price of writing once a round is that a post is not safe from a crash for up to 1.5 periods, or for as long as a stall lasts. `post`
says "queued" only when it is. A client with a page now [saves between rounds](#saving-between-rounds).

The comparison failed once for a reason of its own: in the scripted server, a Follow tied with the choice of the next record, and the
two runs broke the tie differently. The script now orders them.

### The client's steps depended on its post

[The reading of the cryptography](testing.md#the-cryptography) found this. Its test is in [the traps](traps.md).
The specification allows no branch, address or length that depends on the entry. Packing a post joined two strings, which allocated only for a
long text, and then read at addresses that followed its length. The outbox branched freely. In all, nine blocks ran a different number of times with a post. The defence, a time of sending fixed in
advance, covers building only. Settling a record and reporting a receipt are followed at once by whatever the entry has queued behind them, and reporting started a
goroutine only if there was a post. We guess these differences at microseconds, and did not try to measure them over a network.

The outbox is now 64 fixed slots handled by masks, a post stays padded from there into the table, and events about no post are queued like the others.
That costs 0.13 ms a round against 1,000 posts, and a published text is now overwritten in the queue. In the amd64 code of `Take`, `Settle`, `Place`, `Add` and `Claim`
the conditional jumps come from loops, bounds and public values. One branch picks an event's kind. The page's own work cannot be hidden, and is in the threat model.

### The clock

Deadlines are in the servers' time, and a client 20 s out misses rounds.

| source of time | trouble |
| --- | --- |
| the entry's | it could shift one client out of every round. Tried, by believing one server: a liar moved the clock by 20 s |
| when records arrive, against their signed close | a delayed record looks like a fast clock, and the entry does the delaying |
| the median of five greetings | my first plan. It reads delay as error, so a slow network or a busy machine would move a right clock |
| **bounds from three greetings** | a greeting's time lies between dial and arrival; move only when three exclude ours on one side |

Delay only widens the bounds. A lying entry can cause six extra handshakes every four periods, and nothing more.

### The page and `post`

Loopback is shared with other users and with every site in the browser. A cookie would be sent to every port of 127.0.0.1, so the
secret is in the path, and new at each start. For `post`, a Unix socket in the folder would be simplest, but its path is limited to
about 100 bytes, and it would be a second interface. So `post` uses the page's own, after making the listener prove that it knows the
secret: a crashed client leaves its address behind, and anyone may take the port. For the same reason a tab that loses its client
never reconnects.

## A wrong guess: retrying as early as possible

I let every failed post but an overfull round's go again in the very next round. I had noticed that an entry decides whether a client
has record N before its moment in N + 1, and judged that harmless, since the text is never opened. [The reading of the protocol code](testing.md#the-protocol-code) showed otherwise.
**A retry told the servers who had been given the record.** It was that reading's worst finding, and it was in the design, not only in the code.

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

The rule for a post that simply missed its round [was tightened later](#the-round-of-a-retry).

## What a client receives

A client that does not read is no longer sent the posts, and every round now has one cut-off for all
clients. With factored tables that costs no time. With whole ones the slowest 1% of waits rose from 81 s to 101 s.

| `bench` cut to 2,000 clients, one run each on a busy machine | before, whole | after, whole | after, factored, with no attacker |
| --- | --- | --- | --- |
| a client, a round: down | 48,712 bytes | 2,697 bytes | 2,787 bytes |
| up | 282,702 | 282,169 | 6,848 |
| CPU | 6.9 ms | 5.3 ms | 3.2 ms |
| wait, median and slowest 1% | 22.6 s, 81.2 s | 26.1 s, 100.8 s | 21.0 s, 81.4 s |

No round of these had more than 809 posts. A run with all 10,000 clients and factored tables **failed**. Other work had the machine's load at 100 to 200
on 32 cores, and the clients ran up to 8 s late. The log stalled, two rounds aborted, and clients paid 12.6 KB up and 4.3 KB down. So the figures
above hold only while receipts come in time.

### Why every post was sent

Every client was sent every post, because the only way to learn that a post was out was to find it in the list. Beside a table of 284 KB
that hardly mattered. Beside a factored table, of a few kilobytes, it would be nearly all that a client pays.

### What is sent now

A client gets a *brief*: the record without its posts, and five cosignatures. A receipt and a clean brief prove that its post is in. Without
that proof it fetches the round's *digests*, eight bytes for each post. It does the same whether or not it had a post.

| each round, at 1,000 posts and 10% dropouts | bytes | how we know |
| --- | --- | --- |
| the brief | 511 | its encoding |
| new sealing keys, seven in ten rounds | 853 | calculated |
| digests, in one round of ten | 800 | calculated |
| the receipt, from a full bucket | 584 | its encoding |
| a handshake in one round of ten, an answer, and TLS | about 300 | estimated |

The seven keys have since come to [change in one round of the ten](sealing.md#step-3-dealing-seeds-once-for-ten-rounds).

### Choices in the brief

**Sealing keys.** Each record names seven keys of 1,216 bytes. They used to be spared by deflating a round against the last one on the same
connection, so every new connection paid 8.5 KB. Now the client says whether it has the round before, and the brief leaves out what has not
changed. The proof is left out too, since it follows from the round before. We did not build the other option, naming keys by hash and
fetching them: it adds 224 bytes to every round, and one more thing that an entry could withhold.

**Cosignatures.** A checkpoint with five signers is about 1.9 KB of text. A brief has only the five cosignatures, in 360 bytes. Clients never
checked the other five lines.

**How digests are asked for.** A request of its own would leave the client holding half a record, with more states to get right. Instead it
sends Follow again, and the brief comes again with the digests. A round is then taken whole or not at all, and withheld digests are just a late
record. The second brief costs 511 bytes and any new key. A client that has dropped out does not pay it: it asks for the digests as it reconnects.

**Sorted digests** could be coded in about 13% fewer bytes, which is 100 a round. We left them plain.

**A hash for each post.** The leaf commits to the list of the posts' hashes, not of their texts. So a copy that lacks one text could still be checked.
Nothing used that then; [withholding a post](records.md#withholding-a-post) does now. The hash is of the padded post, so that a client computes its own in constant time.

### Coming back from a dropout

The first measurement, against simulated servers, was 3,254 bytes a round, with 39 handshakes for 10 dropouts. We had expected one each.

| | bytes a round | handshakes for 10 dropouts |
| --- | --- | --- |
| each server has its own back-off | 3,254 | 39 |
| those that cannot be reached share one | 2,901 | 19 |
| and the entry is not shunned when five could not be reached | 2,742 | 10 |

With separate back-offs the client greeted whichever server came due first, and then each that it liked better. Then it blamed its entry for
the missed round, and moved again.

### One cut-off

A post used to go in a round if it was written before its client's own moment, which the entry sees. Now it must be written before an instant
that is the same for all. Looking at the queue at the cut-off is not enough, because an entry can withhold the terms until later, and a client can be
restarted. So each post carries the time at which it was written, in the outbox too.

The old test of a wrong clock then failed. A client built its submission before the servers had corrected its clock, and so used a false
cut-off. It now waits for three servers to agree with its clock, for a prompt at most.

### The round of a retry

This is how it was. A retry now [always waits for N+2](bugs/bug-14-retry-round.md).

A post that missed round N may go in N+1 only if N is settled before that round's cut-off. An entry must not decide that, so a client with no
receipt asks two more servers a patience earlier. That needs a period of 10 s with factored tables. With whole tables the cut-off comes a tenth of
a period after the deadline, so a retry always waits for N+2. That and the earlier cut-off are the 20 s in the first table.

We thought of using one time for both rules, by counting a missed post as written anew when its round is settled. That is wrong: an entry that
delayed the record past the cut-off of N+2 would move the post to N+3.

Two hostile servers have each record a little before the honest ones. If it comes out just at the cut-off, they still choose who has it in time.
[The threat model](../docs/threat-model.md#limits-of-privacy) lists this.

### Counting servers

**Three rules could be met by liars alone, and all are mended.** Each count is now taken afresh from the list of seven servers, by `count` in the session.

- **The three servers of a hurry.** The client counted its entry as one, but kept that link only for being the entry. A liar that was earlier in its order could say that it had recovered.
  The honest link was then closed, and only the two liars could hand over the record. One line would have kept the link. But the count was still a tally made once, so a link that broke
  later was not noticed. A liar can break one, by bringing the news that its server has moved. The client now counts its live links at every step, and replaces each that it loses until the cut-off.
- **A new number.** Zero stood for "this server has named no other number". So when one liar named the number zero, the six others seemed to agree, and the client took it.
  By reading, it would then have sent a header that no server accepts. Nobody had reported this one. We found it by going through the list below.
- **A late record, after an outage.** The client asked only servers that it had not backed off from. After a partition that could be none of the honest ones, for up to two periods, and a lying entry then
  kept it out of a round. The simulation found this, in one schedule of 11,600, after our reading had missed it. The client now ignores back-offs here, as it did in a hurry. It still asks only two at a time.
  In a long outage that is more handshakes: by estimate up to 530 a second at each server, with 50,000 clients. We did not measure that.

For a record that is merely late, a lost link is not replaced. The client asks again within a period anyway, and more handshakes would come just when the servers are [overloaded](factored-tables.md#overload).

| where | the rule | found |
| --- | --- | --- |
| session, `askForLateRecord` | three servers are followed | **wrong**, as above, also for a record that is merely late |
| session, `countNumber` | three give a new number | **wrong**, as above |
| session, clock | three dispute it, three agree, or five answer | one sample for each server |
| session, `wasOffline`, `diagnose`, `mayDial` | five are unreachable, three complain, four are busy | one trouble for each server |
| session, offers and uploads | each server once a pass; three bodies | sets of servers. A link that has had the body is kept for its receipt. An upload that breaks does count, on purpose |
| session, texts | each of six is asked | a list of servers. A liar's answer only hurries it on. A search is dropped for 16 newer ones, which can come quickly only while the client catches up |
| session, `judgeEntry` | three records in a row came from others | a helper cannot stay long enough, which has its own test |
| `Join` | three name one number | was right, since each server was asked once. It now asks again after a move, so it keeps one claim for each server |
| receipts, briefs, checkpoints, successions | five signatures | one place for each server, and no key may appear twice in a federation |
| reader: `Latest`, `race`, `complete` | five answers, three requests, three copies | each server has one request at a time, and is asked again only after it has failed |
| `withhold.Seek`, the mirror | none of their own | they ask through the reader, or through one task for each peer, and no answer is final |

### The largest round, and old ones

The widest table has a limit of 98,304 posts, but peeling can yield a few more. So every limit allows one post for each of its 131,072 cells,
which makes a round at most 24.6 MB. Looking for other limits found two more. A reader gave a whole request 30 s, so a slow line could never
have fetched such a round. And the web server refused any reply over 64 MB, which such a round can be as JSON.

A brief takes a server the hashing of all the round's posts, for a reply of 511 bytes. So the four newest are kept ready, and older ones are made
one at a time. Hostile clients can keep that one core busy, and so slow others who are catching up. We have not measured by how much. A review then found [three faults there](budgets.md#old-rounds).

## The page, and holding or cancelling a post

The rules for cancelling, for the crowd and for newcomers are all in the outbox, and change only which post it hands over.
The traces of a client that uses them match those of a client with no post.

The page was tried as a new user would try it. It was green, and said "You are hidden", in a crowd of two. One click published for good.
After a restart it had none of the bulletin to show, which sends a source to the public site just after posting.

### Cancelling

The obvious rule is that a post can be cancelled until the client takes it. But each client takes its post at a moment of its own, up to 9 s after the cut-off, and an
entry sees that moment and can delay it. So `Cancel` only notes the time in the post's slot, and `Take` compares that with the common cut-off.

`Cancel` writes nothing, since a write would show. The next regular write erases the post, and only then does the client say "cancelled".
The price is that a client with no connection says so only when it has one again, or is stopped. [Saving between rounds](#saving-between-rounds) has since removed that price for a client with a page.

Erasing leaves gaps among the 64 slots, and a gap would show that a post had been there. Closing them by comparing every pair takes about 2,000 copies of a slot, every round, for
every client. Moving each post by one bit of its gap at a time takes under 700. With texts copied eight bytes at a time, a round of the outbox took 32 to 70 µs,
against 50 to 77 µs before, on a busy machine.

**A mistake.** A post cancelled in flight first kept the time of cancelling, like any other. If its round's record was two rounds late, that time fell after the
next cut-off too, and the post went again although its writer had been told that it would not. It is now marked as cancelled before every cut-off.

### The two waits

- **The level belongs to the post,** in its encrypted slot. As a setting of the client it would have to be stored, and would outlast the post. Kept only in memory, a
  restart would quietly drop a post from 1,000 to 100.
- **The forecast is the record that carried the round's terms.** The outbox remembers it as it settles that record, so the session did not change at all.
- **The newcomer's wait counts round numbers from the client's first turn.** Counting minutes from the start is simpler. But someone who kept a client
  offline for an hour would then see its post appear in its very first round.
  The guide still said "from when you started", and a user took the wait to count only connected time. Neither was so: it begins at the first turn, and
  then missed rounds count. But the page's minutes stood still without a connection, so it now shows them only while they count down.

The levels, and the range of 10 to 120 rounds, are judgement. We have no measurements of how real members come and go.

**The page said "The crowd is small: 0" whenever a server was replaced.** An era's first two rounds admit nobody, and the page showed the newest record's count.
It now shows the last count that a round made, or a dash. Hiding the figure instead would have taken a true warning away from a small crowd. The outbox did not
change: it still reads those two records as a crowd of 0, and holds a post until the new era has counted one.

### What a reader keeps

Sixteen encrypted files of 256 KB, made at the first start, hold about 23,000 posts. A round rewrites only the files that it adds to. We did not fetch old rounds at each start instead:
that costs data, and servers limit it. At 1,000 posts a round the files hold only about twelve minutes.

The search runs in the page's script. In a browser the client has one thread, and typing must not hold it up.

The page used to keep a published text in its tab, and to say which round had it. It now keeps neither. Taking the round away from `lanternwall post` too would have
blinded the outside checker, which compares what that command says with the bulletin. So the client tells that command each round once, and forgets it.

### Words

The site sets no cookie and needs no script, so a chosen language travels in each link. Russian and Arabic have more plurals than English. We worded them to need
none ("Posts: 3"), and added no library for it. No native speaker has checked any of the four translations, and every page in them says so.

axe-core found nothing at its first run, so we made the grey text paler to see the test fail. The pictures showed what it does not look for. On a phone, Russian captions ran together over
the charts, and the button that cancels a post was below the first screen. Both are mended.

The warnings used to be above the form, and pushed it down as each arrived: on a phone, from 147 pixels to 427. Keeping room for them would leave a hole on most days. They are now below the form,
and still above the question "Publish this?", which is where they matter. The test then found a second jump, of 52 pixels, when the header changed its sentence.
So the header now has only a short word for a problem, and the sentence is below the form too.

### Does each test fail without its defence?

| We broke it so | This failed, among others |
| --- | --- |
| Cancelling works until the client's turn | `TestTrapCancellingDoesNotShowWhenTheClientSent` |
| `Cancel` writes the outbox | `TestTrapGuardsAndCancellingShowNowhere` |
| "Cancelled" is said before the write | `TestCancelledIsSaidOnlyOnceItIsOnDisk` |
| A post cancelled in flight keeps its time | `TestAPostCancelledTooLateIsNotSentAgain` |
| Gaps are left open | `TestSweepingLeavesNoTrace` |
| The newest record is the forecast | `TestTrapOnlyTheRecordWithTheTermsForecastsTheCrowd` |
| A missed round starts the wait again | `TestALostConnectionDoesNotRestartTheNewcomersWait` |
| `Take` branches on a held post | `TestTrapQueueSteersNoBranch` |
| The page is told a post's round | `TestARoundIsToldOnceAndOnlyToThePostCommand` |
| One cached front page serves every language | `TestTheBrowsersLanguageIsTheDefault` |

Nobody but its author has tried the new page. It has not been seen on a real phone, or with a screen reader.

## Saving between rounds

**A client with a page writes 3,938 bytes of changes every 3 s, post or no post, and the page says "Saving…" until a post is among them.** In 360 interruptions of real browsers it lost
nothing that it had shown as waiting, and brought back nothing that it had shown as cancelled. The price is three times the writing to disk.

### The page said "Waiting" too soon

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

### Saving a cancellation

- **A save may not simply drop a cancelled post.** One that is cancelled after the cut-off must still go. If a save dropped it, it would come out only when the client's turn came before that save, which shows when the client sent.
  So a save leaves such a post to the turn. A client that lacks the round's terms does not know the cut-off. Waiting out the longest possible turn would take 18 s of every cancellation with no network, so there the post is dropped.
- **A small write cannot erase a text from the large file.** So cancelling has two steps. After a save the page says that the post is cancelled, and that its text is being erased. The next write of the outbox erases it.
  A key for each post, kept only in the small file, would erase at once. But every round would then need both files, and we did not build it.
- **"Too late… it will not be sent again" was a promise too,** and a crash could break it. It now waits for a save like the rest.

### A save must not delay the upload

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

## What two reviews could not break

[The reading of the protocol code](testing.md#the-protocol-code) tried these, before the download was made short.

- *A double post* by crashing between settling and saving, or by a forged skip. The record is fetched again, and a client does not skip a
  round for which it made a header.
- *Which rounds are fetched.* They depend on the first unused round, which moves with or without a post.
- *Moving a right clock.* It takes three samples. With a wrong clock, two liars can each blunt one correction, and five honest greetings remain.

[The reading of factored tables](testing.md#factored-tables) tried these afterwards. We later found a hole in the last: [liars could end a hurry](#counting-servers).

| We tried to | What stops it |
| --- | --- |
| Lose a post, or have it appear twice | A round that may have been used is never skipped, and is settled only by a receipt or by all its digests |
| Tell a post from none by what a client does | The session is never told. The outbox and the claim have no branch or address that depends on the post |
| Sort suspects into two rounds from the entry | A retry goes in the next round only if settled before the cut-off, and the client asks two others in time |
