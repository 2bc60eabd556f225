# Members who fill the seats abort every round (open)

It is the known issue `full-seats`. Found by a model that listed the known bugs. It was listed as a limit, with no proof.

**Cause.** A full server does not vouch, since it may be turning honest clients away. A member can hold a seat and send nothing.

**What was weighed.** No rule for vouching [can mend it](../thinning.md#members-who-fill-seats). Seats for every member would, and operators can add fronts, but nothing makes them.
A full front could also give the seat of a member who has sent nothing to one who calls. Members who upload would still fill it. Nothing was built.

**Test.** `TestMembersWhoHoldEverySeatAndSendNothingAbortNoRound` is marked. It shows that one server declines, and plays no round.
