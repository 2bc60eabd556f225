# Founding a federation, and running a server

**Seven operators found a federation on one call, with no dealer and no shared secret.** Their programs gather seven cards into one file, and the operators compare one fingerprint.
From empty folders to a first member takes 24 commands and 3 handovers of files, where it took 39 and 57. A server gets its own certificate for HTTPS. A release is built twice, and the two builds must be the same.

A review found two ways for whoever opens the ceremony to cheat. One let it take over the federation. Both are closed. Nobody has yet held a ceremony across real networks, or run the unit under systemd.

- [The first way: by files](#the-first-way-by-files)
- [Setting up in an hour](#setting-up-in-an-hour)
- [Two ways for an opener to cheat](#two-ways-for-an-opener-to-cheat)
- [HTTPS without a proxy](#https-without-a-proxy)
- [Releases](#releases)
- [The demo](#the-demo)

## The first way: by files

- **No protocol for the ceremony.** There is no shared secret, so there is nothing to generate together: seven cards in one file, and one hash.
  `assemble` sorts the cards, so that anyone can repeat it. `accept` makes the operator type the fingerprint, and the file does not carry its
  own fingerprint in a comment, where people would compare that instead. The files proved tiresome, so [a small protocol came later](#setting-up-in-an-hour).
- **The ID leaves out addresses,** or a change of host would end the federation and void every invitation. That lets an assembler
  alter an address unseen, so `accept` also compares the operator's own card with the file. That was not enough: servers now [sign their addresses](changing-servers.md#signed-addresses).
- **A vote names a new newsroom by its card, never by a pending motion.** Any one server can open a motion with a trusted name and its own key.
- **Serials are marked as used before they are printed.** A crash wastes some; it never gives two sources the same one.
- **`data/` is not backed up.** It holds sealing keys whose erasure is the point of them.

At first the seven keys were fixed, and replacing an organisation meant a new federation. [That came later](changing-servers.md#replacing-a-server).

### Walking the guide

We followed `docs/operators.md` twice with seven server processes on loopback, three clients and a 3-second period: the ceremony, a vote, invitations,
a restart of each server in turn with a post after each, a restore from the four-file backup, a move to other ports, and three servers down
and back. Every post came out, and a restarted or restored server reported all well in under a second, with next to nothing to catch up on.
The first walk found the false lag described in [the ledger](ledger.md#a-mistake-that-only-real-servers-showed). A real Prometheus scraped a server, and answered every query of the dashboard.
`cmd/lanternwall/testdata/operators.txtar` repeats the core of this in each test run.

Two clean clones, with separate build caches, gave the same bytes for `linux/amd64` from `deploy/release.sh`.

Not tried: the unit under a running systemd, the image, the dashboard in Grafana, and the macOS, Windows and ARM programs, which were only built.
The unit scores 1.2 in `systemd-analyze security`, and the 59 system calls and two socket families that `strace` saw a server use are all within its filters.

Later [a new user](testing.md#following-the-guides-as-a-newcomer) followed the guides from a fresh clone.

**Two errors gave the wrong advice.** An invitation used before its newsroom's quota had carried said to ask for another, which would have failed too.
A server without a federation file said to copy one in, which skips the check of the fingerprint.

**The guides left out** how a source or a reader gets the program; that the seven cards arrive under one name; that `> invitations.txt` makes a file of secrets
that anyone can read; and that a reader's proxy is bypassed for loopback. The first try at reading through SOCKS5 "worked" with the proxy switched off,
for that reason. With host names it went through the proxy, and failed without it.

## Setting up in an hour

Someone who followed the guide from seven empty folders to a first member counted 39 commands and 57 handovers of files. HTTPS came on top:
nginx, certbot, and a configuration in which one forgotten line logs every reader.

| | by files | `ceremony` | and the newsroom named at the start |
| --- | --- | --- | --- |
| commands to found the federation | 22 | 14 | 14 |
| to start the servers | 7 | 7 | 7 |
| to admit a newsroom, and its first member | 10 | 10 | 3 |
| **commands** | **39** | **31** | **24** |
| operators' cards, and the federation's file | 48 | 0 | 0 |
| the newsroom's card, its copy of that file, and an invitation | 9 | 9 | 3 |
| **handovers of files** | **57** | **9** | **3** |

The first column is our own breakdown, which comes to the same totals. It has all seven vote, though five are enough. The new way also needs one
line of text sent to six people. Installing is not counted. Nobody has been timed, so the hour is an estimate. The commands themselves take
seconds: `TestACeremonyWithoutFiles` goes from `init` to a published post in about 11 s, with rounds of 3 s.

### The ceremony

drand was the model: one proposes, the others join, and there are status, abort and a time-out. But drand makes a shared key, and so needs a
daemon and saved state. We only gather seven cards. We built one design; the alternatives below were only thought through.

- **Nothing is saved until the end.** The same cards and rules give the same fingerprint, so the cure for any crash is to hold it again. That
  holds even if the opener dies when six have installed the file and one has not. Saved state would have needed its own repair.
- **A question, not a `confirm` command.** That command would need a second terminal, or a draft on disk. We ask for "yes" and not for digits,
  since anyone would copy those from their own screen, and asking for a few would suggest that a few are enough.
- **A code in the address.** With a bare address, whoever found the port could fill the seats again and again. Having the opener approve each
  arrival would stop that, but names prove nothing, and a stranger could flood the screen. A leaked code costs one more ceremony.
- **All seven confirm before any installs.** Otherwise one "no" would leave up to six folders with a federation that will never run.
- **Refusals are words from a list.** A dishonest opener could use free text to give the others instructions.
- **The fingerprint is the federation's own,** which is also published. It covers every name, key and rule. Addresses are outside it, but are
  signed by keys inside it, and each operator's program checks its own card byte for byte.

## Two ways for an opener to cheat

[The reading of the newest code](testing.md#the-newest-code) found both. Each test was seen to fail on the code as it was.

| attack | who can do it | cure | test |
| --- | --- | --- | --- |
| Found the federation alone, and let the others in afterwards | the opener of a ceremony, or whoever assembles the file | A founding file may have no succession | `TestADishonestOpenerInstallsNothing`, `TestTheFoundingFingerprintDoesNotVouchForLaterCards` |
| Print a false fingerprint below the true one | the opener | After the fingerprint, only words from the file are printed | `TestAnOpenerWritesNothingBelowTheFingerprint` |

### One fingerprint for seven federations

Operators compare a fingerprint, and each looks for their own card. That was sound until servers could be replaced. The fingerprint covers only the *founding*
cards, and the search for one's own card looks at the *present* ones.

So an opener could make up seven founders, and have them sign successions. It could send each operator a different file, with that operator beside six keys of the
opener's under the right names. All would read out the same fingerprint. The screen also showed a table of eras, but nothing said that this was wrong.

A ceremony now refuses such a file. `federation accept` refuses it too, unless the folder has that federation already or the operator gives the era's fingerprint.
The two features were each sound alone. That has [happened before](sealing.md#two-sound-changes-that-were-unsafe-together).

### A false fingerprint

An opener chooses each seat's name and address in its reports, and could send them after the file. Padded with spaces, an address wraps and begins a line that
looks like ours. The opener must guess the terminal's width, and an attentive operator would see two fingerprints.

## HTTPS without a proxy

| option | |
| --- | --- |
| `acme/autocert` | We read it, and did not use it. It orders certificates during readers' handshakes, so a stranger can cause a second order by offering only RSA, and a new attempt each minute while orders fail. It drops the authority's reason for a failed challenge. |
| certmagic | Not tried. It would be a new dependency. |
| `x/crypto/acme`, with our own loop | Chosen. The module was already there, and the loop, files and listener are about 250 lines. |

The name is proved on the web port itself, so port 80 stays shut. The price is that a reader who asks for `http://` gets no answer. TLS sits
under the HTTP server, which never sees a handshake and so cannot log one. Session tickets are off, since they would link a reader's visits.
The account's key is written before each order. Otherwise a server that could not save its certificate would order another at every start.

The systemd unit gains the right to listen on port 443, and loses `PrivateUsers`, which would cancel that right. It had also made `server.key`
and `federation.toml` read-only, so that a retiring server could not have erased its key. That is gone too.

The unit's score in `systemd-analyze security` went from 1.2 to 1.6, past our limit of 1.5. `PrivateMounts` brought it to 1.4.

The tests run against pebble 2.4.0. Each of five faults that we planted made one fail: logging a reader's address, session tickets, the
certificate under `data/`, no renewal, and ordering with a folder that cannot be written. By hand, a server run as `nobody` with only that one
right got its certificate on port 443, and curl read the bulletin from it.

Not tried: the real Let's Encrypt, the unit under a running systemd, and a ceremony across real networks.

[The same reading](testing.md#the-newest-code) found no attack on HTTPS and WebSocket. It tried a stranger spending the authority's limits, empty frames, and tunnels that escape the limits on connections.

For those who do use a proxy, the guide had a fault.
**nginx logged readers** with its access log off, which was all that the guide asked for. Its error log names the reader and the search whenever the server behind it is down.
The guide now gives a whole configuration. A test takes it from the guide, runs Debian's nginx 1.22, makes nine kinds of request, and reads every file that nginx has open.
With either log turned on again, it finds both the address and the search.

## Releases

`deploy/release.sh` builds in a fresh clone, twice, and compares. It makes a Debian package with `dpkg-deb`. `status` shows each peer's
version, and a drill upgrades the seven in turn.

All seven run one program, so one tampered download reaches them all. The script claimed to be reproducible, but that had been
[tried once](#walking-the-guide), by hand. No operator could see who had upgraded, and no test had run two builds side by side.

### Choices in building and upgrading

- **A fresh clone.** In a linked git worktree Go 1.26.8 named the version `(devel)`, and in a clone it named the commit. So one commit could
  give two programs. A clone also leaves out the files that git ignores.
- **The second build has an empty cache.** Otherwise it would only read the first one back. Both took 83 s for linux/amd64, on six cores.
- **The package is not compressed,** so that its bytes do not depend on the builder's xz or zstd. That makes it 38 MB.
- **The package never restarts the server.** Debian's custom is to restart, but unattended upgrades could then stop three servers at once.
- **The version travels in Gaps,** which peers already ask for each period, for `status` alone. Clients and readers are not told it.

### What was tried

| | |
| --- | --- |
| two builds for linux/amd64 | the same |
| the same, without the line that sets the package's file modes | refused: the packages differed |
| `dpkg`: install, `init` as the new user, upgrade, purge | worked, and the keys stayed. systemd was not running |
| `upgrade`, between the release builds of two commits | 27 rounds, none aborted, all 460 posts out, the slowest round 0.98 s; both checkers passed |
| `upgrade-whole`, one tree under two names | 27 rounds, none aborted, the slowest 1.02 s |
| `upgrade`, with one build as both | failed, as it should: no version changed |

The two commits did not differ in the server's code, so this tests the procedure. It says nothing of a change of format. Both builds were
made on one machine, with one version of dpkg. Releases are not signed, because the project has no key that anyone has reason to trust.

At 7c67781 [a new user](testing.md#following-the-guides-as-a-newcomer) found that the guide said to check out a tag. No release has been tagged, so it now says to agree on a commit.

## The demo

`go run` dies of SIGTERM without passing it on, which would orphan the demo and its seven servers. When the demo finds that `go run` built it, it stops when its parent
goes. After SIGKILL the kernel ends the servers, on Linux only. A second run on the same folder starts a new federation, since the crowd's keys were in memory. It deletes
only in a folder that it marked itself: `client` could be a real source's.
