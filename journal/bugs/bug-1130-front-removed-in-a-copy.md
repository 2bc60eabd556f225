# `front remove` in a copy of the home reported success

Found by a model that wrote none of the code. A test then showed it. It was not run with real programs.

**How it showed.** It said that the server was not serving, while the real one kept the front.

**Cause.** A server that runs from another folder was taken for a stopped one.

**Fix.** The command fails if the server on the private port still has the front, whatever its folder. A copy on another machine still looks like a stopped server.

**Cost.** None.

**Test.** `TestRemovingAFrontInACopyOfTheHomeIsNoSuccess`.
