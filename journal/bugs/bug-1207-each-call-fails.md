# A failed read of the log passed for no log, and other finds of failing each call

**Found by** tests that we wrote to fail each call on a file in turn. Package `faulttest` has the kernel fail one call in each run, once with EIO and once with ENOMEM.
So the code is unchanged, and no call can be overlooked. It sees only the calling goroutine, and skips the test on anything but Linux on amd64.

| what failed | what followed | fix |
| --- | --- | --- |
| A read of the log's only segment, while `era.toml` was missing | The folder passed for one without a log. The present era's keys and seeds were erased, and its log was set aside | `spool.Reader` keeps the error. Only a log that could be read counts as none |
| The same, at a start, for a passing reason | By reading: the segment counted as damaged, and was later pruned | Only a bad sector counts as damage |
| The same, in an upgrade | By reading: the fence could come down too soon | It fails while the fence is up |
| A look for `log/lost`, at a change of era or an upgrade | The server got no permit, and so counted as lost | The error is returned, and the change is tried again |
| That look, in a lost server | By reading: it took the note for written | The write fails |
| A read of `era.toml`, in an upgrade | The old era's seeds were not erased | With no log to ask, the start fails |

Starting an archive and withholding showed nothing.

**Cost.** A bad sector in the only segment, or in `era.toml` with no log, now needs the operator if it meets a change of era. The tests take about two minutes of CPU.

**Not covered.** A running server's writes, which have tests of their own for each file, and two failures in one run. The tests do not model what a failed sync does to the cache.

**Tests.** `TestNoFailedCallChangesWhatOpeningAFolderLeaves` failed in the three ways that are not marked "by reading". `TestNoFailedCallHidesALossAtAStart` has the log, and `TestNoFailedCallLosesATextOrBringsOneBack` the archive.
