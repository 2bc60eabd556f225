# Readers and mirrors kept using a dead connection

Found by a model that wrote none of the code.

**How it showed.** Behind a proxy with HTTP/2, the connection went silent. No round came for as long as the kernel kept it.

**Cause.** In HTTP/2 a timeout ends only the stream.

**Fix.** Readers speak HTTP/1.1, as the servers do. Pings would have worked too, but add a timer and traffic.

**Cost.** Requests that run at once to one proxy each take a connection.

**Test.** `TestAConnectionThatLeftARequestUnansweredIsNotUsedAgain`.
