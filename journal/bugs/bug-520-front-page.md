# Bug 520: a poster could choose the front page

**How it showed.** Forty posts that began with "!!!" pushed every tip off the front page.

**Cause.** A record is sorted by text, and the page showed its first 25. The search and the feed cut a round in the same way, at 100 and 2,000.

**Options.** Only the last was built.

- By a hash of the text, or of the post: its author can try texts or nonces until one wins.
- At random for each request: the page would change under its reader every few seconds, and servers would differ.
- By the signatures: copies of a round have different ones.
- By a hash of the text and the round's leaf. The leaf has the verdict's sum, which nobody knows until the round has closed.

**Fix.** The last. A text has one lot however often it is posted. Forty *different* texts still have forty lots, so spam dilutes the page, but cannot claim a place on it.
The cost is one SHA-256 for each post that is read.

**Tests.** `TestNoPosterChoosesTheFrontPage`, `TestTheSampleFollowsFromWhatIsDrawnAfterTheClose` and `TestRepeatsPushNoTipOut`, in `internal/ui/web`. Each fails without the fix.
