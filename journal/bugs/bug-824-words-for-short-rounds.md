# The command line gave the waits of short rounds at every period

**How it showed.** By reading. `client` logged that a newcomer waits 10 to 120 rounds, and `post` said that a post is held for two rounds after a start. At a day they are one round, and ten seconds.

**The fix.** Neither names a number. The page and a terminal show the newcomer's real wait.

**The test** is `TestTrapOnlyATerminalIsToldTheMinutesOfAWait`.
