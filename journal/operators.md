# The operator's path

## Choices

- **No protocol for the ceremony.** There is no shared secret, so there is nothing to generate together: seven cards in one file, and one hash.
  `assemble` sorts the cards, so that anyone can repeat it. `accept` makes the operator type the fingerprint, and the file does not carry its
  own fingerprint in a comment, where people would compare that instead. The files proved tiresome, so [a small protocol came later](setting-up.md).
- **The ID leaves out addresses,** or a change of host would end the federation and void every invitation. That lets an assembler
  alter an address unseen, so `accept` also compares the operator's own card with the file. That was not enough: servers now [sign their addresses](addresses.md).
- **A vote names a new newsroom by its card, never by a pending motion.** Any one server can open a motion with a trusted name and its own key.
- **Serials are marked as used before they are printed.** A crash wastes some; it never gives two sources the same one.
- **`data/` is not backed up.** It holds sealing keys whose erasure is the point of them.

At first the seven keys were fixed, and replacing an organisation meant a new federation. [That came later](succession.md).

## Walking the guide

We followed `docs/operators.md` twice with seven server processes on loopback, three clients and a 3-second period: the ceremony, a vote, invitations,
a restart of each server in turn with a post after each, a restore from the four-file backup, a move to other ports, and three servers down
and back. Every post came out, and a restarted or restored server reported all well in under a second, with next to nothing to catch up on.
The first walk found the false lag described in [the ledger's journal](ledger.md). A real Prometheus scraped a server, and answered every query of the dashboard.
`cmd/lanternwall/testdata/operators.txtar` repeats the core of this in each test run.

Two clean clones, with separate build caches, gave the same bytes for `linux/amd64` from `deploy/release.sh`.

Not tried: the unit under a running systemd, the image, the dashboard in Grafana, and the macOS, Windows and ARM programs, which were only built.
The unit scores 1.2 in `systemd-analyze security`, and the 59 system calls and two socket families that `strace` saw a server use are all within its filters.
