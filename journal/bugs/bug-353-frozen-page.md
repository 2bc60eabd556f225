# A page that had been frozen showed a hole without naming it

## How it showed

A reviewer suspected it, by reading. In a test the page had round 1, and was frozen while 26,000 posts came. It then showed round 1 beside the newest rounds, with some missing in between.

## Cause

The page asks for the rounds after its last. The client's ring had overwritten the first of those, and a round that is left out looks like one without posts.

## Fix

A reply marks the oldest round that the client keeps. The page then drops all that it has from before. Naming a gap would need the ring to remember which overwritten rounds had posts.

The page also says that it has only the newest posts since its owner joined. A new member used to be told "No posts yet".

## Cost

The page loses at most 2,000 old posts of full length, which a reload would have dropped too.

## Test

`TestAPageThatWasFrozenShowsNoHole`.
