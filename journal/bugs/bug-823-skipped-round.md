# One lying entry could keep a visitor out of a long round

**How it showed.** By chance: a test for bug 822 left its liars lying, and the next visit never ended.

**The cause.** A client skips to two before the round that its entry names. An entry that named one more had it skip to the newest record, and so pass over the terms of the round that was filling.
The client then waited for the next round. At 30 s that costs one round after a start. A visitor starts in every round, and its entry is one of two liars in two visits of seven.

**The fix.** With long rounds, the client does not skip to a record whose terms are for a round that has yet to begin. It takes the one before.
It does the same while its clock is in doubt. A liar who knows that the clock is fast by the rest of the round, and by just how much, can still mislead it.

**Why no test saw it.** The drill's censors are silent, and no test had an entry that names exactly one round too many.

**The tests** are `TestTrapAnEntryCannotMakeAVisitorSkipItsRound` and `TestAVisitorWithAWrongClockSkipsToTheRightRecord`.
