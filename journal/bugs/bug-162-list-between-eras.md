# A damaged list of withheld posts went unreported, and stopped the server at a change of era

## How it showed

A tester of the operator's tools found it, with real programs. `withheld.toml` was cut short while the server ran. `status` said "All is well". At the next change of era the server exited.

## Cause

Each era reads the list afresh, as a start does. [Bug 84](bug-84-withheld-list-cut.md)'s fix made a damaged one an error, which only the log showed.

## Fix

The last good list is carried into the next era. `status` says that the server would not start again, and why.

## Cost

Each status reads the file.

## Test

`TestADamagedListOfWithheldPostsIsNamedAndOutlastsAnEra`.
