# A clock that went back and returned reset the door's daily count

Found by a model that wrote none of the code. A test then showed it. It was not run with real programs.

**How it showed.** The clock went back across midnight, and then forward. The count was zero again.

**Cause.** The tally forgot the later day, so that day looked new.

**Fix.** `given.json` keeps that day in the optional field `set_back_from`, and reaching it resets nothing.

**Cost.** A clock that was one day ahead makes two days share one limit.

**Test.** `TestAClockThatGoesBackAndReturnsKeepsTheDaysCount`.
