# Founders were told that a seizure opens one long round, where it opens four

**How it showed.** By reading. The ceremony and the operators' guide said one round, and the threat model three.

**The truth.** Terms are fixed two rounds ahead. In round N a working server has the keys of N, N + 1 and N + 2. If it stops, its last key is named in N + 3 too. An era's first two rounds share a key, which once makes it five.

**The fix** is in the words. Naming a key for a round less would make it three. But that changes the ledger's rules, leaves no slack for a late key, and does nothing against a copy of a running server.

**The tests** are `TestTrapASeizedServerOpensFourLongRoundsAtMost` and `TestFoundersAreToldWhomTheirPeriodSuits`.
