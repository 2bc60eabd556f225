# In a stall the front page was an error

## How it showed

With three servers down, the front page and search gave 503, and no link to another server. Readers come most when something is wrong.

## Cause

Both begin at the present, and a server that cannot confirm the present [must call nothing the newest](bug-315-ask-after-the-question.md).

## Fix

They still ask first. If that fails, they begin at the archive's end, under a notice with links to the seven servers. The heading gives the rounds' numbers, and the figures of "the last round" are left out.
The site keeps the two kinds of page apart in its cache. An open page calls its rounds the newest only while the last page that it fetched did.

Three cases still give 503, now with the links: an empty archive, which must not say that nothing was published; a server that holds its texts back; and a round that is missing.
The feed and the API give 503 as before, because a program would not see a notice.

## Cost

The page can take the five seconds of the failed check. A monitor that watched the status of `/` must watch `/checkpoint`.

## Test

`TestInAStallPagesShowTheArchiveWithANotice`, `TestInAStallAServerThatHoldsItsTextsBackShowsNone` and `TestAnOpenPageCallsNothingNewestInAStall`.
They replace three paths in `TestASiteThatIsNotUpToDateCallsNothingNewestOrMissing`, which demanded 503.
