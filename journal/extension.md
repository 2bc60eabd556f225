# The extension, and one page for all

**In Chromium 156 and in Firefox ESR 153, the extension was in 60 of 60 rounds of 30 s with no tab open.** A post then went through each. Both were headless, on Linux.
The page's memory was not halved, and Chromium does not restart the extension after a crash of its process.

## Where the client runs

| option | verdict |
| --- | --- |
| Chromium's service worker, with keep-alives | Not built. It stops after 30 idle seconds, and cannot open the folder's files in place |
| A worker in an offscreen document | Chosen for Chromium. It needs no keep-alive, and the test sees the service worker stop |
| A worker in a persistent background page | Chosen for Firefox. It needs version 2 of the manifest |
| The browser's messages between page and client | Not built. Each would wake the service worker, so writing would show outside the page. A broadcast channel wakes nothing |
| A tab for the page | Only once, after installing. A tab's visits go into the history, so the icon opens a popup |

The servers and the door already allow other origins, so the extension needs no permission for any host.

**Two open pages reloaded each other without end.** Each heard the other's requests on the channel, and took them for news of a restart. Pages now ignore requests, and a test opens two.

**A killed process.** After a lost network, nine seconds of SIGSTOP or a restart, each browser was in a published round within 9 s, at a period of 3 s. After we killed the extension's process, Firefox was back in 3 s.
Chromium was not back in three minutes. An alarm each minute made no difference, so we took it out again, with its permission. That is the known issue `crashed-extension`.

## The page

The first screen has three sentences and one button. Before the press it may not know whether the browser is a member, so members press Join too, and only a browser with no key asks the door.
The first welcome card pushed the warnings off a phone's first screen, and a test caught it. The card is now shorter, and a source's own posts come above it. Another test found the Russian button below the fold.

## Memory

The aim was half of 220 MB. These are MiB of the tab's process in Chromium, from one run each of `TestATabsMemory`.

| | resident | private |
| --- | ---: | ---: |
| before the press, with no client | 133 | 25 |
| as it is, after 4 s | 232 | 106 |
| as it is, after 45 s | 212 | 85 |
| compiled as it arrives, through a stream that counts for the progress bar, after 4 s | 242 | 117 |
| compiled as it arrives, with no progress bar, after 4 s | 230 | 105 |
| the same, after 45 s | 211 | 84 |

We guessed that copies of the download were the waste, and were wrong, so nothing was changed. A tab with no client is already over the aim. The client adds 60 MiB of its own.
Go's whole memory is 16 MiB of that, and the program's bytes are 11 MiB. We did not find out what the rest is. After half an hour the extension's process had 214 MiB resident, and 87 MiB private.

## Not checked

No store, no real phone, and no real suspend of a machine. Chromium had the extension from its command line, which is not how a store installs one. Firefox's popup was not opened, only the same page in a tab.
