# A front answered with an empty 502

Found by a model that wrote none of the code.

**How it showed.** When its server stopped, requests under way got a status that the API does not have, with none of the site's headers.

**Cause.** The proxy had its library's default handler for errors.

**Fix.** It answers 503, as the site would.

**Cost.** None.

**Test.** `TestAFrontWithoutItsServerAnswersAsTheSiteWould`.
