# After a long break, a reading page answered no button

Found by a model that wrote none of the code.

## How it showed

On half a core, "Check it first" took 12 to 19 s after 280 missed rounds. That is the owner's time to cancel.

## Cause

Each round rewrites 256 KB on the worker's only thread. Go gives that thread back only when every goroutine waits, and more rounds were always ready.

## Fix

Each write ends by [asking the browser for its file](bug-974-cleared-site-data.md). While it waits, the worker hears its page. A post's steps [do not queue behind the rounds' events](bug-970-two-copies-of-a-post.md) either.

## Cost

None of its own. The catching up writes as much as before.

## Test

`TestAWorkerTakesABreakAfterEachWrite`.
