# One `read` could miss a text that only a moved server had

Found by a model that wrote none of the code, by reading.

**How it showed.** In a test, six servers withheld a post and the seventh had moved. The reader returned the notice.

**Cause.** Only a reader that waits for a round followed moves.

**Fix.** While it looks for a text, a reader asks the others where a failing server is, and then asks it there.

**Cost.** Up to seven more requests in 45 s for each failing server, and up to 5 s beside a liar, only for rounds that lack a text.

**Test.** `TestOneReadFindsATextAtAServerThatHasMoved`.

**What the first fix missed.** It looked only once the request had failed, and a second tester left the old address silent. The reader also looks after 2 s without a reply.
