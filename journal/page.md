# The page, and holding or cancelling a post

**A post can be cancelled until its cut-off, waits for a crowd of 100, and waits 10 to 120 rounds from the client's first. All three rules are in the outbox,
and change only which post it hands over.** The traces of a client that uses them match those of a client with no post, to the nanosecond of virtual time.

## The problem

The page was tried as a new user would try it. It was green, and said "You are hidden", in a crowd of two. One click published for good.
After a restart it had none of the bulletin to show, which sends a source to the public site just after posting.

## Cancelling

The obvious rule is that a post can be cancelled until the client takes it. But each client takes its post at a moment of its own, up to 9 s after the cut-off, and an
entry sees that moment and can delay it. So `Cancel` only notes the time in the post's slot, and `Take` compares that with the common cut-off.

`Cancel` writes nothing, since a write would show. The next regular write erases the post, and only then does the client say "cancelled".
The price is that a client with no connection says so only when it has one again, or is stopped.

Erasing leaves gaps among the 64 slots, and a gap would show that a post had been there. Closing them by comparing every pair takes about 2,000 copies of a slot, every round, for
every client. Moving each post by one bit of its gap at a time takes under 700. With texts copied eight bytes at a time, a round of the outbox took 32 to 70 µs,
against 50 to 77 µs before, on a busy machine.

**A mistake.** A post cancelled in flight first kept the time of cancelling, like any other. If its round's record was two rounds late, that time fell after the
next cut-off too, and the post went again although its writer had been told that it would not. It is now marked as cancelled before every cut-off.

## The two waits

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

## What a reader keeps

Sixteen encrypted files of 256 KB, made at the first start, hold about 23,000 posts. A round rewrites only the files that it adds to. We did not fetch old rounds at each start instead:
that costs data, and servers limit it. At 1,000 posts a round the files hold only about twelve minutes.

The search runs in the page's script. In a browser the client has one thread, and typing must not hold it up.

The page used to keep a published text in its tab, and to say which round had it. It now keeps neither. Taking the round away from `lanternwall post` too would have
blinded the outside checker, which compares what that command says with the bulletin. So the client tells that command each round once, and forgets it.

## Words

The site sets no cookie and needs no script, so a chosen language travels in each link. Russian and Arabic have more plurals than English. We worded them to need
none ("Posts: 3"), and added no library for it. No native speaker has checked any of the four translations, and every page in them says so.

axe-core found nothing at its first run, so we made the grey text paler to see the test fail. The pictures showed what it does not look for. On a phone, Russian captions ran together over
the charts, and the button that cancels a post was below the first screen. Both are mended.

The warnings used to be above the form, and pushed it down as each arrived: on a phone, from 147 pixels to 427. Keeping room for them would leave a hole on most days. They are now below the form,
and still above the question "Publish this?", which is where they matter. The test then found a second jump, of 52 pixels, when the header changed its sentence.
So the header now has only a short word for a problem, and the sentence is below the form too.

## Does each test fail without its defence?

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
