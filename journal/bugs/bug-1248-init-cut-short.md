# `init` could not be repeated after a kill, and two at once spoiled each other

A model that wrote none of the code found both on the real programs. `newsroom init` had them too.

**Cause.** It refused a card with no key beside it, even its own. And it checked and wrote with no lock, so one's clean-up deleted the other's files.

**Fix.** It holds `init.lock` while it fills the folder, and then deletes it. Where that file is left and no key is, it may replace the rest.

**Cost.** None.

**Tests.** `TestAnInitThatWasKilledCanBeRepeated` and `TestOfTwoInitsAtOnceOnlyOneWrites`.
