# A reload drew the newcomer's wait again

**The wait now outlasts a reload, and begins afresh after 20 missed rounds in a row.** It costs one byte in the outbox, and no write.

Five reloads of one page showed 38, 45, 26, 10 and 7 minutes. Each start drew the wait, and nothing stored it. A source could lose an hour, or reload until the wait was short.
Meanwhile a computer that had slept all night had no wait at all. With an extension, that would have been every morning.

| option | verdict |
| --- | --- |
| Store the round in which the wait ends | A seized folder would name the round of its owner's first post, for good. Rounds with the tab closed would count too |
| Store a time | A change of the clock would end the wait |
| A file of its own | One more write, which a crash can part from the outbox |
| Store the rounds left, in the outbox | Chosen. It is 0 once the wait is over, and the outbox already has the last round taken |
| Look for 20 missed rounds only at a start | A server that got the client to take one stale round would pass that check for it. So every round is checked |
| Keep a few rounds of wait at each reload | Not built. A lost connection has none either. The threat model says what that leaves |

A hostile review of the design came before the code. It found that the minutes, in a log with times, name the round of a post that waited. So `client` and `post` give them only to a terminal.

`TestTrapTheNewcomersWaitIsCountedFromTheStart` demanded that no break moves the wait's end. It now demands that of repeated breaks of 19 rounds, and `TestTwentyMissedRoundsDrawAFreshWait` has the rest.
Whoever can force a new draw could have kept the client out anyway, and by then a waiting post needs its owner's word.
`TestTheNewcomersWaitOutlastsAReload` crashes a real client, and `TestTrapOnlyATerminalIsToldTheMinutesOfAWait` runs the command.
