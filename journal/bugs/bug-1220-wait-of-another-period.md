# A newcomer's wait kept its count when the period changed

Found by a model that wrote none of the code, in a unit test.

**How it showed.** Five rounds of ten minutes became five of 30 s, where the guide promises about five minutes at least. The other way, one round that was left could be one of the two with which an era opens, which take no time.

**Cause.** The wait is a count of rounds, and nothing compared their length with the one for which it was drawn.

**Fix.** The round of the client's last receipts names the period in which the wait ran. If the period is another now, a wait that is not over is drawn again, and begins with the next receipts. So the folder needs no new field.
Scaling the count would have needed one, to do it only once. It would also have ended such waits at a few rounds that mark them.

The same code drew again at a start before it had any random bits, so that such a wait was always the shortest. `UseRules` now takes the bits.

**Cost.** A client that is new when the period changes waits up to an hour more.

**Tests.** `TestAWaitThatIsNotOverBeginsAgainWithAnotherPeriod` failed without the fix, in both directions. `TestAWaitThatIsDrawnAgainAtAStartIsRandom` has the second fault.
