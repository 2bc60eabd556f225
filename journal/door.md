# A newsroom's door

**Result.** `lanternwall door` gives an invitation to any reader who asks, from a stock, with no newsroom's key on its machine. On two cores it gave 6,800 a second.
None was given twice in 30 kills under load. It cannot tell readers from a script, so a daily limit bounds the harm.

## The problem

A thousand readers needed a thousand secret links, each delivered by hand. The page needed nginx and a certificate. The bulletin said to ask a newsroom, and named none.

## Choices

**What a stock holds.** The output of `newsroom invite` would have needed no new command. But a line is about 400 bytes, and fixes three servers' URLs and the era on the day that it is printed.
A stock lasts months. The newsroom's signature covers neither, so a stock keeps only the serial, the seed and the signature, in 100 bytes. The door adds the rest from its own federation file.
It checks the signature as it gives each one, so a stock needs no checksum.

**Random order.** A server sees the serial of whoever joins. Serials in order would tell it when that person was at the door, even if they join a week later through Tor.
The shuffle had two costs that we did not see at first. A stock that goes past the quota fails readers from the first day, so `newsroom stock` asks the servers first.
And `newsroom list` would print a line for nearly every member, so it sums up each stock.

**None twice.** The likeliest slip is to copy the whole folder again when adding a stock.

| option | what breaks it |
| --- | --- |
| a position in a small file | losing that file. And a seized door shows which invitation went first |
| zeros over what was given | copying the stock again |
| both (chosen) | restoring the whole folder, or one stock at two doors. The servers then refuse the second holder |

The first version ignored a second copy of a stock under another name. Its test found that the copy kept the invitations that had been given.
Now the position belongs to the stock's header, and every file with that header is erased up to it.

**Syncs.** An answer waits for three syncs. Taking invitations in advance would hide that, but each stop would waste quota. We did not build it.
Instead, all who wait together share the syncs. A lone visitor who asks in a loop gets under 500 a second, and no reader does that.

**No limit for each address.** It would mean keeping addresses, and would shut out Tor and mobile networks. So one script can take a day's invitations in a second.

**The badge is text.** A picture from the door would show it every reader of every article. **The bulletin's site has names, and no links,** because a lying server would link to its own page.
A mirror has no ledger, so it names only the founding newsrooms.

## Measured

One run of each, on a shared machine, with ext4 on a virtual disk. A stock of a million took 17 s on three cores and 263 MB of memory to make. Its file has 100 MB.

The door was a packaged build on two cores, with plain HTTP on loopback. The visitors had a third core. Each run took 20 s, and ended with `kill -9`.
Every answer was parsed, and was new within its run. After each restart the door's count matched what had been received. HTTPS was tested, but not timed.

| visitors at a time | connections | a second | median wait | slowest 1% |
| ---: | --- | ---: | ---: | ---: |
| 64 | kept open | 6,848 | 9 ms | 16 ms |
| 16 | kept open | 3,351 | 5 ms | 9 ms |
| 8 | kept open | 2,369 | 3 ms | 6 ms |
| 64 | one for each request | 2,998 | 18 ms | 41 ms |
| 1 | one for each request | 482 | 2 ms | 4 ms |

The fourth row is the servers' own limit on a web port: 20,000 connections at once, and then 2,000 a second.
The door started in 0.13 to 0.22 s. It took 78 MB of memory at the start, and 118 MB at most.

```sh
lanternwall newsroom stock --home gazette --offline --count 1000000
lanternwall door --home door --daily-limit 1000000 &
go test ./internal/ops/door -run 'Load$' -v -load 127.0.0.1:7414 -load-time 20s -load-reuse
```

`TestKillsUnderLoadGiveNoneTwice` kills a real process 30 times while 16 visitors ask. In one run they received 525 invitations, and 76 were wasted. A loss of power was not played.
We removed the tally, the erasing, the limit, the shuffle and the check of a stock's header in turn, and a test failed each time.

## As a new reader

It takes **two presses**: the badge, and Join. Four fresh Chromium browsers at a phone's size went in turn from an article to the door of a demo, with rounds of 30 s.
The demo ran from the Debian package's program, with an empty `PATH`. The times are from the first press, on loopback, with no time for reading. A real line adds the download of 2 MB.

| reader | Join is shown | connected | counted in a published round |
| ---: | ---: | ---: | ---: |
| 1 | 0.5 s | 2.1 s | 45 s |
| 2 | 0.3 s | 1.9 s | 23 s |
| 3 | 0.3 s | 1.9 s | 15 s |
| 4 | 0.2 s | 1.6 s | 8 s |

The last column depends on when in a round the reader comes. A first try forgot the demo's own client in the crowd, so we threw that try away.
The screenshots showed the words of the badge's picture running over its edge in a wide font. They now have a fixed length.

Both extensions were also run once against a real door. Their own tests use a stand-in.
