# 800: a server that was rebuilt and then restored is a hidden fault for a long round (open)

The independent check found this with rounds of 30.5 minutes, at 35db6f1. While two other servers were down, 54 of 480 visits got no receipts, and the round came out without at least 7 of 600 members. No post was lost.
At a period of 5 minutes, the same steps failed 17 visits. Without the restore, they failed none.

**Cause.** The round's terms name a server's first sealing key. It is wiped, and signs a second, which its peers give to clients. Its old `data` then comes back, against the guide, with the first key and without the second.
`replaceKey` and `canUnseal` look only for the key in the terms, and the server has forgotten that it signed another. So it goes on telling the log that it is serving.

**Options.** None is built, since each changes which keys open a round, and needs a hostile review.

- Sign a third key whenever the newest one is lost. That lasts only until the next restart, because signed keys are kept in memory.
- Erase all old keys when the newest is lost, so that a restore is a rebuild. That has no special case, and looks best. But one damaged file would then destroy sound keys.
- Put the signed keys in the ledger. That changes its format.

The test is `TestAServerRestoredAfterARebuildKnowsThatItLacksItsKey`, marked `restored-key`.
