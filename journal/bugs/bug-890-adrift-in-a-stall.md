# A client that is adrift is not told of its post during a stall

Open. Found by a model that wrote none of the code, while it tried to break the count of missed rounds.

**How it showed.** A post was published while its client was off. The client was started once with no line, and then while only two servers were up. It showed the post as sent until a third came back.

**Cause.** Such a client asks for no record until three servers have confirmed its clock, since it dates a post by the records. That fix stays, because the old bug let a post go that should have been kept.

**To try.** Ask at once for the one or two rounds that the client must settle, and for no more.

**Test.** `TestAClientAsksAStalledServerForItsOwnRound`, marked `adrift-in-a-stall`.
