# The desk refused the forms of a long search with status 431

**Found by** a model that wrote none of the code, by reading. A test then showed it. In Chromium, a search of 445 Chinese characters could not be saved.

**Cause.** Such an address has 4 KB, and the browser repeated it as the referrer. A request's headers may have 8 KB.
Our first test passed without a fix: on a connection that is used again, Go allows 4 KB more. So it showed only after 30 s on the page, or behind some proxies.

**Fix.** The desk's referrer policy is `strict-origin`. Forms still name their origin. The longest search takes 6 KB.

**Cost.** A link from a desk's own page to another site would carry the desk's host name. Those pages have none.

**Test.** `TestLongSearchesCanBeSavedInABrowser`.
