# A source left four kinds of trace

## How it showed

The review of b1f8cdc found it.

1. `lanternwall post` reads `page.url`, and nothing else does. That file's access time was the time of posting.
2. A `join --proxy` that failed at its first step forgot the proxy. The next try, without the flag, connected directly.
3. A tab that was killed while a passphrase was set kept the unlocked key for good.
4. Rounds that a client sat out, with a full disk, used up the newcomer's wait. Its post then went in the first round that it was seen in.

## Cause

1. Linux notes the first read of a file after each write.
2. The proxy is in `identity`, which was written only after the servers had answered.
3. Nothing finished an interrupted write, and `identity` is never written again.
4. The wait began when a round was taken, and not when its header could leave.

## Fix

1. The client sets that access time a year ahead, which Linux by default leaves alone. It sets it again every three seconds, for systems that note every read.
2. With a proxy, `identity` is written before the first dial. A folder with nothing else does not count as joined.
3. The first read of a file in a browser finishes an interrupted write.
4. A round that could not be built or saved does not begin the wait.

## Cost

One change of a file's times every three seconds, with a post or without. After a failed join with a proxy and a passphrase, the next try needs that passphrase.

On a system that notes every read, the time of posting is on the file for up to three seconds. A shell's history, and the access time of the program itself, are beyond the client's reach. Only Linux was tried.

## Test

`TestThePostCommandLeavesNoTimeInTheFolder`, `TestAFailedJoinRemembersItsProxy`, `TestALockedFolderKeepsNoUnlockedKey` and `TestRoundsThatAClientSitsOutDoNotBeginTheNewcomersWait` each failed before its fix.

The script `source.txtar` relied on the forgotten proxy. It now requires that the proxy is remembered, and then joins with `--proxy none`.
It also caught a fault in the first fix: a second try could not add a passphrase.
