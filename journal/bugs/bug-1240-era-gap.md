# A change of era showed as an outage

A model that checked a record of requests against the promises found it. It was marked `era-gap`. Beside two faulty servers, clients said "stalled" or "no server", and readers got errors, for up to 8 s.

**Cause.** A change of era was a restart. Each era opened its own ports and site, hung up without a word, and began as stalled.

**Fix.** The process owns the ports and one site, which passes each call to the present era's archive. A question that the old era cannot confirm goes to the next.
The old era tells its clients of the new one before it hangs up. A member's first Status waits until the new era serves. A front keeps its ports too, and repeats the calls that fail meanwhile.

| Option for the first Status | Why not |
| --- | --- |
| Say "not stalled" | Clients believe such a Status about copies of their folder |
| Send nothing to the front | The members would fill the 4,096 places for strangers, and be reported as held up, which aborts a round |
| Have the front keep it back | It would be old when it left, and clients set their clocks by it |

So the server gives the front a Status to seat the member by, and later sends a fresh one. These were judged from the code.

**Cost.** Errors become a delay of up to 15 s. A stall that begins at a change is told that much later. A change takes up to a second longer.
The front's link has two new uses of old frames, which a front of 6a51bb91 ignores. A reply that a front has begun to pass on is still cut off.
A reader's connection is counted in the metrics of the era in which it came. No large crowd was tried.

**Tests.** `TestNobodyIsToldOfTroubleAtAChangeOfEra`, in virtual time, and `TestTheSiteAnswersThroughAChangeOfEra`, with a front.
