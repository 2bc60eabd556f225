# A front answered 503 to a half-closed request

A model that wrote none of the code found it on the real programs.

**Cause.** The proxy used the request's context, which ends at a half-close.

**Fix.** It uses the connection's, as the site does.

**Cost.** A reader who leaves during a long poll keeps its place for up to 30 s, like one who stays.

**Test.** `TestAFrontPassesOnAHalfClosedRequest`.
