# Five open bugs were missing from the known issues

None of them loses or exposes a post. None is mended here. Each now has a line in the README, and a marked test.

| bug | test | what the test shows, and what it does not |
| --- | --- | --- |
| `short-of-cpu` | the drills *starved* and *starve* | No round is published during a squeeze. Servers do not vouch while the log is slow. No quick test can show it |
| `era-gap` | `TestTheSiteAnswersThroughAChangeOfEra` | The web port is shut between eras. The test has no faulty server and no client, and does not time the gap |
| `many-handshakes` | `TestServersThatHangUpAreNotBuriedInHandshakes` | 40 to 53 handshakes a round, over four seeds and both kinds of table |
| `lost-movers` | `TestAReaderFollowsServersThatAllMoveAsAnOutageEnds` | What [bug 278](bug-278-moves-during-outage.md) left |
| `blocked-port` | `TestStatusNamesAClientPortThatNobodyCanConnectTo` | What bug 161 left: only the peers' port is tried |

Five others have no fix, and moved to the limits with their tests and marks: `slow-clients`, `kept-out`, `broken-link`, `shared-address` and `short-period`.
In the first, second and fourth, the harmless case and the hostile one look alike. The third takes three faults, and no real federation can choose the last.
