# A reader did not follow the moves of servers that it named

**Found by** a model that wrote none of the code. Servers 1 and 2 moved 25 s apart, and `read --follow --server 1 --server 2` then stood still, saying that it was still trying.

**Cause.** A number was turned into a URL once. At first only the guide was corrected.

**Fix.** The reader keeps the number. While that server fails, it fetches the federation's file from its named sources every 10 s, and takes the server's signed move.
It asks nobody else: its owner may be able to reach only those, or may want only them to see its address. For that reason it does not follow a seat to another operator. A URL is never changed.

**What cannot change.** A server fails before it announces its move, so only another source can tell of it. With one named server there is nobody to ask.
Nor is there if all of them move within about 10 s.

**Cost.** One small request to each named source every 10 s, while a numbered one is down.

**Tests.** `TestAServersNumberIsFollowedThroughAMove`, `TestAReaderFollowsTheServersThatItNamesByNumber`, `TestAReaderFollowsNeitherAURLNorASeat` and `TestAReaderOfNamedSourcesSeldomAsksForMoves`.
