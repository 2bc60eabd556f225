# After six pauses of its server, a front answered no reader

Found by a model that wrote none of the code.

**How it showed.** Each pause of 10 to 15 s, with a request under way, cost the front one of its eight places at the server. It then answered 502 for good, while `status` said that all was well.

**Cause.** When its link broke, the front closed only idle connections. Pings kept the busy one alive.

**Fix.** Every connection ends with its relay.

**Cost.** None.

**Test.** `TestARelayThatEndsClosesAConnectionThatIsInUse`.
