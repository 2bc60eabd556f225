# A client that was adrift was not told of its post during a stall

**Found by** a model that wrote none of the code, while it tried to break the count of missed rounds.

**How it showed.** A post was published while its client was off. The client was started once with no line, and then while only two servers were up. It showed the post as sent until a third came back.

**Cause.** Such a client asked for no record until three servers had confirmed its clock, since it dates a post by the records.

**Fix.** It asks a stalled server for the one or two rounds that it must settle, one at a time. Those records do not end its being adrift, in the session or in the folder.

**Cost.** They are not dated, so up to two more rounds may count as missed.

**Tests.** `TestAClientAsksAStalledServerForItsOwnRound` failed before the fix. `TestItsOwnRoundLeavesAClientAdrift` checks that it asks for no more.
