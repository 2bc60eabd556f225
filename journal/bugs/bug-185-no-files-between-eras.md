# A server that ran out of open files during a change of era exited

## How it showed

A tester of the fixes to changes of era found it, on the real programs. Each server's limit on open files was lowered for 3 s, as it left the era.
All seven exited. Four of them advised moving a sound data folder aside, or changing a port.

## Cause

A server begins an era as it would start, and a start that fails ends the process. [Bug 78](bug-78-full-disk-between-eras.md) made an exception only for a full disk, and only for the first of the steps.

## Fix

If any step fails for lack of files, room or memory, the server takes all the steps again, once a second. It logs the cause each time.
That is as safe as a restart, because those steps all come before its first vote in the era. Other errors still end the process, and so does any error at its first start.

The rerun showed one more case. A server that could not open the log's `landmarks` took that file for damaged, and would have replaced it with an empty one.
Such an error now fails the step, unless it means damage.

## Cost

The server's ports are shut between tries, so `status` takes it for stopped.

## Test

`TestAChangeOfEraOutlastsAShortageOfFiles` and `TestLandmarksThatCannotBeOpenedAreNotTakenForDamaged` failed before the fix.
