# An authority's refusal was sat out in silence

## How it showed

A stand-in authority answered an order with 429 and a day's `Retry-After`. The server said nothing for five minutes, blamed its own name, and ordered again.

## Cause

Package `acme` sleeps for any `Retry-After` itself, until the order's time is up. The delay was then forgotten.

## Fix

That package now repeats a request only after a stale nonce, or twice after a 5xx that names no delay. Any other 429 or 5xx is reported at once, with the authority's words and the time of the next try.
That time outlasts a change of era. It is a week away at most, so that one slip cannot cost the certificate for good.

## Cost

A 429 that asks for a second now costs two minutes. The time is not saved, so a restart asks at once: that is the operator's way to try again.

## Test

`TestAnAuthoritysRefusalIsToldAtOnceAndItsDelayKept`, in virtual time.
