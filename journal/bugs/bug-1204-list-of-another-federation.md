# A list of withheld posts erased another federation's posts

**Found by** a model that wrote none of the code, with a unit test.

**Cause.** An entry names only a round and a place. A folder that was used again for another federation kept its `withheld.toml`, which then erased whatever post was in that place.

**Fix.** Once a list is in force, it gets the line `# Federation:` with the federation's ID. Beside another's archive it is refused, and nothing is erased or served.
It is a comment, like the list's last line, so the format's version stays, and a list that was written by hand keeps its own comments.

**Cost.** One more write for each list. A list that has never been in force under this program names no federation yet.

**Test.** `TestAListErasesNothingInAnotherFederation` fails without the check.
