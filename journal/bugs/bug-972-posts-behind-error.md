# A post was published behind an error, with no Cancel

Found by a model that wrote none of the code.

## How it showed

The newsroom's host answered one request, for `words.js`, with a 502. The tab said "Lanternwall could not go on", while its client ran and published a waiting post.

## Cause

The loader started the client before it fetched the page, and no error stopped it. For the same reason a tab with no key kept the lock, so a good link in a new tab was refused.

## Fix

The loader fetches and runs the whole page before it makes the worker, which also covers a request that hangs. Whatever takes the page away ends the worker. In an extension, a page that throws stops the client until its owner tries again.

## Cost

The page's files load before the program, and also for someone who then cannot join. An extension still runs with no page open, which is its purpose.

## Test

`TestAClientRunsOnlyBehindItsPage`.
