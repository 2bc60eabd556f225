# One liar could have a copy found again and again

**Found by** a model that wrote none of the code, by reading. We reproduced it in the session's rules: ten false reports had the posts kept ten times.

**Cause.** A finding was closed only up to the earliest of its three reports. A liar named an earlier round, so the two honest reports counted again with each new one of its own. The header to follow came from that earliest report too.

**Fix.** Each server's report counts in one finding only. The client follows a header only if three servers name it.

We did not excuse an admission that only another server had named. A copy's entry knows its header before it is admitted, and could then excuse it in advance.

**Cost.** Beside a liar the client follows no header, and may lose one round. Each finding uses up two honest reports, so one liar can still have one admission found three times.

**What is left** (`copy-found-again`). Each finding keeps the waiting posts for their owner's word, so that costs two needless questions. No rule was built. Excusing what two servers have named would end it.
But one liar beside two honest servers sends the same three reports as two liars who announce a copy's header beside one honest server, and there the next finding is needed. Excusing what three have named leaves two findings.

**Tests.** `TestALiarCannotHaveOneCopyFoundThreeTimes` is marked as expected to fail. `TestALiarCannotHaveOneCopyFoundAgainAndAgain` and `TestALiarCannotChooseTheHeaderThatIsFollowed`. Those two failed before the fix.
