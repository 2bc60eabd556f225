# The client in a browser

**The Go client runs in a browser as WebAssembly, in a worker, and its first load is 1.9 MB.** Its uploads leave on time in a hidden tab, 3 ms late at the median.
The page does nothing until a button is pressed, and joins only its own newsroom's federation. We have measured Chromium, and no real phone.

Most sources have only a phone, and most readers will only keep a tab open. The rules that hide a post had to stay in one
implementation, and a first load had to fit in 2 MB. [The outbox](outbox.md) has those rules, and what the page says.

- [Fitting into 2 MB](#fitting-into-2-mb)
- [Keeping time in a hidden tab](#keeping-time-in-a-hidden-tab)
- [The folder, and the passphrase](#the-folder-and-the-passphrase)
- [The way in to a server](#the-way-in-to-a-server)
- [The content security policy](#the-content-security-policy)
- [A link to another federation](#a-link-to-another-federation)
- [The button](#the-button)
- [What Chromium keeps](#what-chromium-keeps)
- [Not checked](#not-checked)

## Fitting into 2 MB

A probe with only the cryptography and a WebSocket had come to 1.1 MB, so we expected room to spare. The real client did not fit.

| the program | bytes | gzip | brotli |
| --- | --- | --- | --- |
| the client as it was | 13.0 MB | 3.36 MB | 2.41 MB |
| without net/http's client, but with its `ServeMux` for the page | 11.8 MB | 3.05 MB | 2.20 MB |
| without net/http at all | 11.1 MB | 2.90 MB | 2.10 MB |
| the real program, with the browser's WebSocket and files | 11.4 MB | | 2.14 MB |
| the same, built without inlining | 11.7 MB | | 1.85 MB |
| the same, with inlining left on in the arithmetic | 11.7 MB | | 1.86 MB |

Turning inlining off made the file larger and the download 14% smaller. We did not keep the exception for the arithmetic: it is a list of Go's
internal packages to maintain, and uploads leave on time without it. So the page's logic is behind a plain function and not an `http.Handler`, and the browser's side of the WebSocket is our
own, because the library's brings net/http. Leaving out Go's dialler paid for the page's logic.

Brotli's level 11 took 58 s on a busy machine, level 10 took 37 s for 2% more bytes, and level 9 took 9 s for 15% more, which does not fit. We used 10, until Unicode's tables for hidden marks and passphrases took a first load to 2.03 MB. Level 11 then saved 67 KB, in 31 s against 18 s, and we use it. The demo, on one machine, does not compress.
Gzip cannot reach 2 MB, so a host must serve the `.br` file. What is left is mostly Go's runtime, TLS, X.509 and the TOML library. A test holds the limit, with about 2% to spare. Long rounds took a first load to 2,001,998 bytes, so package regexp went: it served two patterns, which a test now holds the grammar to. That saved 70 KB.

We did not build a client in JavaScript. Its primitives are 24 KB, but it would be a second copy of every rule about timing and resending.

## Keeping time in a hidden tab

Browsers slow the timers of hidden tabs, and someone who is writing has the tab in front. A client that ran in the page would therefore show who is writing.
In Chromium a hidden page's timer was 766 ms late at the median, and 59 s late at worst. The worker's uploads were 3 ms late at the median, hidden or not
([the figures](../docs/browser.md#what-the-network-sees)). Automated browsers turn this slowing off by default. So the measurement turns it back on, and runs a timer in the page to show that it is on.

Earlier runs, with a larger upload of about 2,270 bytes, had medians of 2.5 to 7 ms from the moment to the first byte, and a worst of 230 ms.

## The folder, and the passphrase

IndexedDB is in more browsers, and in private windows. We did not use it, because a database keeps old versions in its logs, and an old outbox says which text
a client sent. The private file system overwrites in place. It has no safe rename, so each file is two halves. A browser without it is turned away before the link is used. That is no
loss in a private window, which would forget the key. We expect it to shut out Tor Browser, whose users need the program.

A link joins at one press, so the passphrase comes afterwards. Setting it stops the client first, since Argon2 would hold up its only thread.
The page took the passphrase `a`, and so did the command line. The package `client` now wants 15 characters in a new one, as NIST SP 800-63B-4 does. We added no estimator of
strength: its word lists would have to cover five languages, and fit in the first load. So fifteen times `a` still passes.

**The first version failed its test of two tabs.** The first tab went to another page, and the second still waited for the lock. The browser can keep a page that was left, frozen, for the back button, and
with it the worker and its lock. The page now ends its worker when it is left, and the test passes.

## The way in to a server

A WebSocket arrives on the web port, where 2,000 readers could fill the listener and make every newcomer wait. Letting a tunnel give its place back would not have been enough: it still has to get in.
So the web port is now a lobby, like the client port. The oldest reader from the busiest network is dropped, and a tunnel moves on to the client port's own limits.

WebSocket frames that carry nothing never reach the limits on messages. So a tunnel is closed once its framing outweighs its data.

The guide's nginx passes on no address. That keeps addresses from the server, and has a price: the lobby cannot tell a flood of handshakes from honest ones behind the proxy.

[A new user](testing.md#following-the-guides-as-a-newcomer) found at 7c67781 that after the guide's `umask 077`, nginx could not read the page, and no log said so. The files took the umask's mode. nginx's error log names visitors, so it stays off.
The files and their folders are now always public, and so are cards, which were private. The guide's nginx says in its reply what is wrong.

## The content security policy

The content security policy names the seven servers' URLs. `connect-src wss: https:` would have let a browser follow a server that moves. It would also have let a link
from any other federation run under a newsroom's name. We chose the list, so a newsroom must write its files again after a move.

## A link to another federation

[The reading of the newest code](testing.md#the-newest-code) showed that the policy was not enough. One lying server, with any site that the source visits, could have a newsroom's page join another federation.
The page is now written for one federation's ID (`TestInBrowsers`, "a link to another federation").

A link's invitation names its federation, and the page joined it without a click. The page's policy allows only the seven servers' URLs. But one of those may
be a liar's, and it can serve a federation whose seven keys are all its own. A source who later opened the true link would be told that the browser had already joined.

The test shows that the page joined a federation that it was not written for. We did not build the liar that plays seven servers at one URL.
The program is different: there the source pastes an invitation, and must trust whoever gave it.

## The button

**The page now does nothing until a button is pressed, and takes only its own newsroom's invitations.** It used to start as soon as it was opened. A site that
knew its visitor could send them there. A member's browser then connected under its own key, and a stranger's did not, or spent the other site's invitation.

- Asking only when there is an invitation is not enough: the bare address made a member connect too.
- Loading the program behind the button would save time. But a member has it in the cache, and a member's second tab waits for the lock and fetches nothing.
- The small files showed a member as well, by `If-None-Match` and replies of 304. They are now `no-store`.
- A press lasts through a reload, as a mark in the tab's history entry, so that a tab that the browser discarded goes on lending cover. It does not last through
  going back, which another page in that tab can cause. The price is that a browser that restores its tabs at its start waits for a press. Discarding was not tried.

## What Chromium keeps

Two fresh profiles of Chromium 156, headless, had a plain test page open at `https://join.example.org/` for 140 s. One was left alone. The other got a click at 15 s, keys at 90 s and a click at 110 s.

| in the profile | left alone | touched |
| --- | --- | --- |
| `Preferences`, `site_engagement`: `lastEngagementTime`, and `rawScore` | 0 s, and 3.0 | 110 s, and 4.8 |
| `DIPS`, table `bounces`, under `example.org`: first and last user activation | no row | 15 s and 90 s |
| `History`: the visit's duration, and its time in front | 140 s | 140 s |

`DIPS` missed the click that came 20 s after the keys. A search of the profile did not find the typed text. A page has no way to erase these times, so the threat model and the guide now name them.

## Not checked

No real phone, and no Safari. The manifest follows the source of WEBCAT's command-line tool (schema 1), but we could not install that tool, and have not run it or the extension.
