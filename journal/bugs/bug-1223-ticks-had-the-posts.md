# Each tick of the page did more work with a post than without

This is what [bug 350](bug-350-timed-drawing.md) left. A model that wrote none of the code found it by reading.

**How it showed.** In the program no measurement showed it: an entry picked the round with the post 49% to 50% of the time in 600 tries, and 52% to 60% in shorter runs. But every tick read the queue, encoded the posts and drew their news, at a moment that an entry can learn.
In a browser the first two share the client's one thread. There it is real. `TestTimingTheWorker` times Chromium's worker from its own page, in two browsers of which one has a waiting post. Each of 500 tries is twenty replies, and the host was crowded.

| reply | without a post | with one | the browser with the post was slower |
| --- | --- | --- | --- |
| with the posts, as each tick was | 249 µs | 282 µs | 65% |
| without them, as a tick is now | 223 µs | 223 µs | 51% |

A guess gets 50%, and the standard error is 2.2 points. That is one run, and leaves out the drawing and the network.

**Cause.** One reply had both the countdown and the posts.

**Fix.** A tick has no posts, and does not read the queue. The page gets them when the view's version changes: at an order, a press of Update, a return to the tab, or a wake. It follows them while an order is being saved or a text erased.
While the client has no connection and dials nobody, the list stays live. That is so between the visits of long rounds, and when it is offline. Ticks no longer repaint the page.

Stale news has two dangers. It could be taken for fresh, so the list gives its time. At first it still said "Seconds left: about 60" of a post that was out, as a model that wrote none of the code showed. Each wait now ends at a time of day, which `TestAnOldListNamesNoTimeLeft` checks. And it keeps the text of a post that is out, so the page drops the list after two minutes without input, with a post or without. The next input fetches it again.
That tester also kept using the page for ten minutes after a post was out. The client had forgotten the post by then, so Cancel seemed to work. Any input now fetches a list that is two minutes old, which `TestAnOwnerWhoStaysSeesThatAPostIsOut` checks.

Looking at random times, or for as long as the owner seems present, would keep the page live. But an entry that probes without pause needs no schedule.

**Cost.** The owner must ask to see "Published", or that a post is kept. Cancel can be on offer when it is too late, and then says so. A published text can stay on the screen for up to four minutes, where it went within a second.

**What is left.** The owner's own actions, some microseconds to hand on an event, and a `post` command that is left waiting. Nobody has timed a browser's client from a server.

**Tests.** `TestTrapTicksAreTheSameWithAPostAndWithout` and `TestAVisitorsTicksHaveThePostsOnlyWhileItHasHungUp` fail if ticks have the posts. `TestThePageDrawsAPostsNewsOnlyForItsOwner` has the page's side, `TestTicksHaveThePostsOnlyOnceNoServerIsConnected` a silent entry, and `TestAWakeBringsThePosts` the time to cancel.
