# A front answers 503 to a half-closed request (open)

A model that wrote none of the code found it on the real programs. No fix was tried, for lack of time.

**Cause.** The proxy uses the request's context, which ends at a half-close. Try the site's `whileConnected`, and check that readers who have left do not then hold the front's calls.

**Test.** `TestAFrontPassesOnAHalfClosedRequest`, marked `front-half-closed`.
