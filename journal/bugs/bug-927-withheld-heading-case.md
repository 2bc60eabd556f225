# A capital letter lifted every earlier withholding

A model that wrote none of the code found it on the real programs. An operator added an entry to `withheld.toml` under `[[Withheld]]`. The mirror fetched the earlier posts again, and served them.

## Cause

The TOML library matches a field in any case, but starts the array again for each spelling.

## Fix

Every file that operators edit is refused if one table has two names that differ only in case. Refusing all capitals would be simpler, but would shut out files that work.

## Cost

Each such file is parsed twice.

## Test

`TestAHeadingInTwoSpellingsIsRefused`.
