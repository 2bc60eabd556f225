# The steps for a leaked key brought withheld posts back

Found by a model that wrote none of the code.

**How it showed.** An operator followed them word for word. The same address then served a text that it had withheld.

**Cause.** The ledger drops the list of a seat that changes hands, and no step carried `withheld.toml` over.

**Fix.** The guide has that step. We weighed keeping the ledger's list when the name stays the same, and that is not safe.
The leaked key signs that list, so its thief could have the new server erase any text, a last copy too. The new folder knows nothing of the old one, so only the operator can carry the list over.

**Cost.** One more step.

**Test.** `TestWithholdingsOutlastAnEraButNotTheirServer` has the rule. The tester's control, which copies the file, passed on the real programs.
