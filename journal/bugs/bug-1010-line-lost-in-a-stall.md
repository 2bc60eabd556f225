# A client that lost its line in a stall blamed the federation

**Found by** CI, on a crowded host. `TestInBrowsers` cut a browser's network, and after three minutes its page still did not say that no server can be reached.

## Cause

Only the missing reply to an upload showed that the entry's link had died. A client whose terms have run out, or whose entry is stalled, uploads nothing.
So it kept the dead link, and told its owner that fewer than five servers were working. TCP's probes do not help behind a proxy.

CI's excerpt does not show what the page said. That its federation was slow when the line was cut is inferred. In virtual time, that order of events gave this result in four cases of four.
In Chromium, with three more servers killed before the cut, the test failed with CI's message before the fix, and got past that step after it.

## Fix

While five servers cannot be reached, a client whose entry has been silent for two periods asks it for the keys of round 0. There are none, so the front answers by itself, and briefly.
No reply then counts as it does after an upload.

Two other ways were weighed, and not built. To call a silent entry dead would blame the owner's network when five servers really are down. To dial it again would cost handshakes in an overload.

## Cost

One short request and reply every two periods, only in that state. It does not depend on a post.

## Test

`TestALineThatIsLostInAStallIsNoticed` failed before the fix. It also requires that an entry which still answers is kept.
