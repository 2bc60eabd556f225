# Releases

`deploy/release.sh` builds in a fresh clone, twice, and compares. It makes a Debian package with `dpkg-deb`. `status` shows each peer's
version, and a drill upgrades the seven in turn.

## The problem

All seven run one program, so one tampered download reaches them all. The script claimed to be reproducible, but that had been
[tried once](operators.md), by hand. No operator could see who had upgraded, and no test had run two builds side by side.

## Choices

- **A fresh clone.** In a linked git worktree Go 1.26.8 named the version `(devel)`, and in a clone it named the commit. So one commit could
  give two programs. A clone also leaves out the files that git ignores.
- **The second build has an empty cache.** Otherwise it would only read the first one back. Both took 83 s for linux/amd64, on six cores.
- **The package is not compressed,** so that its bytes do not depend on the builder's xz or zstd. That makes it 38 MB.
- **The package never restarts the server.** Debian's custom is to restart, but unattended upgrades could then stop three servers at once.
- **The version travels in Gaps,** which peers already ask for each period, for `status` alone. Clients and readers are not told it.

## Evidence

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
