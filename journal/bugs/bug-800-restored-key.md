# 800: a server that was rebuilt and then restored is a hidden fault for a long round

The independent check found this with rounds of 30.5 minutes, at 35db6f1. While two other servers were down, 54 of 480 visits got no receipts, and the round came out without at least 7 of 600 members. No post was lost.
At a period of 5 minutes, the same steps failed 17 visits. Without the restore, they failed none.

**Cause.** The round's terms name a server's first sealing key. It is wiped, and signs a second, which its peers give to clients. Its old `data` then comes back, against the guide, with the first key and without the second.
`replaceKey` and `canUnseal` look only for the key in the terms, and the server has forgotten that it signed another. So it goes on telling the log that it is serving.

**Fix.** Any key after the one in the terms may have been signed. So a server that has caught up signs its newest key if it lacks any of those: the ledger's newest, or one that leaves a gap in its keys' serials.
The gap is on disk, so it outlasts restarts. The server is not fit until it has decided.

It now tries all of its keys on a packet. A key that could not be read at one start may be back at the next, and clients then still seal to the one that replaced it.

| not built | why |
| --- | --- |
| Sign a third key only while the newest is lost | that lasts until the next restart |
| Erase all old keys when the newest is lost | one damaged file would destroy sound keys |
| Put the signed keys in the ledger | it changes the format, and the gap says as much |

**Cost,** in long rounds only. A restore or a damaged key now brings a new key even without a rebuild, so packets are sealed to a key that is erased later. A spoilt packet costs about three trials, where it cost one.

**Test.** `TestAServerRestoredAfterARebuildKnowsThatItLacksItsKey` failed before. It now restarts once more, which fails without the gap. `TestAMissingKeyShowsAfterARestart` has the real files. The run of 30 minutes was not repeated.
