# A late visitor said that the federation was stalled

Found by a model that wrote none of the code.

**How it showed.** A client had no line for the first 70 s of a long round. As it came back it reported a stall, for one round trip.

**Cause.** A record counted as overdue, though the client had not yet asked for it.

**Fix.** In long rounds the entry first gets a long timeout.

**Cost.** A true stall is reported that much later.

**Test.** `TestAVisitorDoesNotCallARecordOverdueAsItArrives`.
