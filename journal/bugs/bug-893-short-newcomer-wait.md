# A newcomer's wait could be half of what the guide says

Found by a model that wrote none of the code, while it checked a changed rule of the independent check.

**How it showed.** At a period of 45 s a post left after 270 s. At 160 s it could have left after one round.

**Cause.** The least number of rounds was rounded down.

**Fix.** It is rounded up. The shortest wait at any period over 30 s is then 277 s.

**Cost.** Up to one round more.

**Test.** `TestTheShortestWaitIsAboutFiveMinutes`.
