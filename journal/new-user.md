# Following the guides as a newcomer

The question was whether the documents alone get a source, a reader and an operator to a working system. They were followed from a fresh
clone of 7faf25c, with empty Go caches, on two cores of a busy machine. The drills were played at 30271d4.

| | |
| --- | --- |
| `go run ./cmd/lanternwall demo`, until it says what to try | 110 s, downloads included |
| `go test ./...` | passed in 6 min 4 s, sharing the cores with the demo and then with another federation |
| `deploy/release.sh linux/amd64` | 2 min 36 s |
| the ceremony, votes, a restore, a move, and restarting all seven in turn on the release build | worked; no round aborted in the restarts |
| a client frozen for eleven rounds with a post in hand | the post came out once, 3 s after it woke |
| `smoke`, and the recipe for many machines on loopback | passed |

## What was wrong

**A damaged archive was nobody's business.** With 64 bytes overwritten in the middle of `data/archive/rounds`, the server started, answered
readers with status 500 for that round, and `lanternwall status` said "All is well". Damage was never served, and a test showed that, but nothing told the
one person who could mend it. Reading the whole archive at each start would find it, but that can be 200 GB a year. So the archive remembers that a read
failed its checksum, and `status` says what to do. Damage that nobody has read is still unknown, and there is no metric or alert for it.

**Two errors gave the wrong advice.** An invitation used before its newsroom's quota had carried said to ask for another, which would have failed too.
A server without a federation file said to copy one in, which skips the check of the fingerprint.

**The guides left out** how a source or a reader gets the program; that the seven cards arrive under one name; that `> invitations.txt` makes a file of secrets
that anyone can read; and that a reader's proxy is bypassed for loopback. The first try at reading through SOCKS5 "worked" with the proxy switched off,
for that reason. With host names it went through the proxy, and failed without it.

## Left as it is

Other damage in `data/` (the log's files, the whole archive or its index) gave no error and no warning: the server dropped or ignored it, and went on serving.

Three more were left that day, and [mended later](structure.md#four-small-faults): a client that woke said for under a second that the federation was
stalled; `status` said "All is well" while rounds aborted for too small a crowd; and a post of only spaces was accepted.

## Not tried

The Docker image; the systemd unit and the commands that install the program and its user; Tor itself; any system but Linux; and an upgrade between two
different versions.

## A second pass, at b12b1e4

Again from fresh clones. The README's two commands had empty Go caches and two cores; the other guides had warm caches and two other cores.

| | |
| --- | --- |
| `go run ./cmd/lanternwall demo`, until it says what to try | 79 s, downloads included |
| a post to the demo | published in 6 s, and on the bulletin's page |
| interrupting the demo | it and its seven servers were gone in 0.4 s; the folder `demo/`, which git ignores, stays |
| `go test ./...`, after the demo | passed in 5 min 6 s |
| the small program, built as the guide says | 12.6 MB, against 51.4 MB; `join`, `client`, `post`, `lock`, `read` and `verify` worked |
| the ceremony on loopback, `uplink_mbit`, votes, invitations, `status`, metrics and a restore | worked |
| a server started without its archive, its log, its keys, or all of `data/` | each logged the warning that the guide describes; a post came out afterwards |
| 64 bytes overwritten in an old round | `read --server 3` failed, `status` said what to do, and that mended it |
| a mirror, every address of the API on it and on a server, and the shell loop | as documented; `verify` refused an altered round |
| `smoke` (46 s), `smoke` with the guide's `thin` (too wide to bite at that size), and the recipe for many machines on loopback | every promise held, each at the first try |
| `deploy/release.sh linux/amd64` | 9 s, with warm caches |

**No command failed, but the guides left out three things,** now added. Building the small program replaces an installed full one, as both are
`~/go/bin/lanternwall`. The small program lacks `federation show` and `mirror`, which the readers' guide uses. And the check of older rounds
read as if the archive were to be deleted in any case, and did not say how damage shows.

**Left as it is.** When a server answers 500 for a damaged round, `read` advises checking the connection, or naming a server with `--server`, even
if one was named. A malformed `?wait=x` gets 200, not 400, if the round is already out.

**Not tried.** systemd, Docker, Tor, a working proxy, and the `sudo` commands; the pages in a browser; the demo's suggested kills; running a client from a locked
folder; routes, a move or an upgrade; damage to `data/rounds`; the readers' Go example; `LANTERNWALL_DRILLS`, and the larger workloads.

## A third pass, at 7c67781

| What a new user met | Its cause | Now |
| --- | --- | --- |
| `status` showed 32 admitted, with 26 enrolled | With factored tables the ledger admits each server's contribution as it does a client | It counts only clients. `--json` has the contributions apart |
| `mirror` never said that it was done | It only ever waited for the next round | It asks for the newest round until it has that, and says so |
| The guide said to check out a tag | No release has been tagged | It says to agree on a commit |
| After the guide's `umask 077`, nginx could not read the page, and no log said so | The files took the umask's mode. nginx's error log names visitors, so it stays off | The files and their folders are always public, and so are cards, which were private. The guide's nginx says in its reply what is wrong |
