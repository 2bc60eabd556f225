# A reader ignored Retry-After

Told to wait 60 s, `read --follow` made 33 requests in 20 s. It now makes one.

Sleeping before the next request would have used one of the three places for requests in flight, so refusing servers could have held up the others. Instead the `Reader` remembers the refusal,
and gives it again at once until the time has passed, or an hour. A 429 now counts as busy, like a 503, so such a server is not taken to agree that a post is withheld.

The tests are in `bulletin/retryafter_test.go`.
