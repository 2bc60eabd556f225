# Setting up in an hour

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

## The ceremony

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

## HTTPS

| | |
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
