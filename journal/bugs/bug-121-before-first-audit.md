# A folder restored before the first audit published its post twice

## How it showed

A reviewer of [bug 81's fix](bug-81-restored-after-upgrade.md) found it by reading, and showed it in virtual time.
A post was admitted to the first round that a federation audits. A backup started between that round's deadline and its audit. It sent the post again in the next round.

## Cause

The ledger remembers admissions only once audits count. Until then servers named none, and the client took that for "no copy".

## Fix

Until then, a server looks for the client in the undecided rounds. Those are the admissions that the ledger is about to remember. Looking changes no state, so older blocks replay as before.

## Cost

Before the first audit, each Status that is sent costs a pass over two rounds' admissions. That was not measured.

## Test

`TestAnAdmissionIsNamedBeforeTheFirstAudit` failed before the fix. `TestTheFirstAuditedRoundsAdmissionsAreRemembered` now looks in the ledger's state to see that nothing is remembered too soon.
