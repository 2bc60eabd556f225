# Reading from servers that may lie, and serving readers who may be hostile

## Two bad servers

Signatures stop forgery, but not silence or staleness. The tests run seven real handlers on a simulated clock, with two neighbours down, silent, stale,
denying, redirecting, endless or forging, and always quicker than the honest ones.

- **Waiting for the next round.** A server that withholds looks exactly like one with nothing new, so no time-out can tell them apart. The reader keeps
  three long polls open. With two, the test's round came 10.1 s late, a whole poll; with three it is under a second in every case. Seven would download each round
  up to seven times. The polls start 250 ms apart, beginning with the last server that delivered, so catching up uses one server.
- **The newest round.** Round 0 verifies for ever, so the first good answer means nothing. The reader takes the highest of five, and refuses to go by two.
- **The wrong round.** With the check of the round's number taken out, the stale server's round 0 was returned as round 1, correctly signed.

## What a request may cost

The pages are served by the process that must finish rounds. On rounds of 1,000 full posts, on one busy core:

| request | first version | now |
| --- | --- | --- |
| front page | 4.7 ms | 0.08 ms |
| feed (1 MB) | 44 ms | 1.6 ms |
| a round's page | 24 ms | 16 ms, unchanged code |
| a search that finds nothing | 53 ms | 41 ms, unchanged code |

The last two rows show the noise. I had assumed that the front page was cheap enough to render for each reader. But every open page asks for it at the moment
a round is published: 1,500 of them are 7 s of work, and the queue gives up after 5. The front page and the feed are now kept for a second.

Requests run in three lanes (data, pages, scans), one at a time in each, so a flood takes at most three cores for making replies, and searches cannot starve
followers. The first version had one memory budget for slow readers; stuck downloads of the feed could then have blocked large rounds, so each lane has its own. There
is no defence against someone holding all 2,000 connections, because we keep nothing by address. That stops one server's pages, not its rounds.

Search has no index. It scans a bounded stretch and links to the next: a day of a quiet bulletin, 25 minutes of a full one. Searching a year of a full one that
way is hopeless; a newsroom that needs to should index `read --json`.

## Hostile text

Stripping control characters would make two different posts look alike, and hide that something was tried. So they are spelled out, as `<U+202E>`. The two joiners stay,
because Persian and emoji need them; that leaves a way to hide bits in a post, as do variation selectors. More than four combining marks in a row are spelled out too. JSON
keeps the exact text, but escapes what Go's encoder would pass to a terminal (C1 controls, direction overrides).

The live page has no code that handles posts: the script waits for a round and swaps in the server's new rendering. The feed is written with `encoding/xml`, and is
read back by feedparser with its sanitiser off.

Screenshots changed three things: on a phone the figures and chart lay below every post, and now come first; "co-signed by 6 of 7" broke across lines; and the highlight
of a linked post was cut short at the end of a list.

## The demo

`go run` dies of SIGTERM without passing it on, which would orphan the demo and its seven servers. When the demo finds that `go run` built it, it stops when its parent
goes. After SIGKILL the kernel ends the servers, on Linux only. A second run on the same folder starts a new federation, since the crowd's keys were in memory. It deletes
only in a folder that it marked itself: `client` could be a real source's.
