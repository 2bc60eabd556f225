# `vote` said "Voted" for a server that was stopped

Found by a model that wrote none of the code, while it tried to break the fix of `status` beside another server.

**How it showed.** Another server held the private port, and had voted.

**Cause.** Only `status` asked which folder the server runs from.

**Fix.** Every command that is given a home asks that.

**Cost.** A vote cannot be cast from a copy of the home.

**Test.** `TestNoVoteGoesByTheServerOfAnotherHome`.
