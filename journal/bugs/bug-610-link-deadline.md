# Bug 610: a front's link broke every 30 s

**How it showed.** In the logs of a drill with two fronts for each server, every link ended 30 s after it began, with a timeout of a write. Each time all that front's clients were cut off.
The drill's checker noticed nothing: fronts linked again in 0.1 s, and no client missed a round. The tests of links ran over pipes, with no TLS.

**The cause.** Each write of a TLS handshake sets a deadline 30 s ahead. `Hijack` left the last one in place, and a link sets none, since it counts beats.

**The fix.** `Hijack` clears the deadline. Clearing it in the link would have left a front's other connections with the same fault. It costs nothing.

**The test** is `TestAHijackedConnectionOutlivesTheHandshakesDeadline`.
