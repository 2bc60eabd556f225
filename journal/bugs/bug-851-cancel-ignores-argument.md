# `post --cancel TEXT` erased every waiting post

Found by a model that wrote none of the code.

**How it showed.** Two posts waited, and their owner named one. Both were erased, with status 0.

**Cause.** The argument was allowed, and never read.

**Fix.** `--cancel` and `--kept` refuse a text, `--crowd` and `--no-wait`.

**Cost.** None.

**Test.** `TestPostRefusesWhatItWouldIgnoreOrMisread`. `TestNoCommandIgnoresASpareArgument` walks the other commands, and found none.
