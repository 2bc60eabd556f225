# A tab said "Waiting" for a post that was saved nowhere

Found by a model that wrote none of the code.

## How it showed

The site's data was cleared while its tab was open. A new post was shown as saved, and was gone after a reload.

## Cause

The folder keeps its files open, and Chromium lets writes to a deleted file succeed.

## Fix

After each write the folder looks the file up by its name. If it has gone, the write fails, the worker ends, and the tab says what was lost.

## Cost

Two calls to the browser for each write, with a post or without.

## Test

`TestAClientRunsOnlyBehindItsPage/a_tab_with_no_key`.
