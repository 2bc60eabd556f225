# A damaged `before` file could let a post come out twice

It was found by reading. [Bug 210](bug-210-forgotten-admissions.md) lists the missing checksum as a cost.

## Cause

An auditor compares each header with the admissions to the round before, which it has in the file `before`. The file had no checksum, and a file that could not be read counted as missing.
Two rounds' auditors may share just one honest server. If that one missed a copy, two liars could publish its post again.

## Fix

The file has a header with a version, and a CRC-32. A server that cannot read it, or finds it damaged, warns its operator and says no Audited. It reads again four times a second, since an error may pass.

A file of cd2b45a has no header, and is still read. Its length is a multiple of eight, and a new file's never is. So damage to the header cannot make a new file pass for an old one.
An empty file counts as damaged.

## Cost

Nine bytes a round. A server with a damaged file stays out of one audit. Beside two servers that are down, that round is given up, and its posts go again.
A file that has vanished altogether still looks like a round that this server did not audit. So does an old disk.

## Test

`TestNoAuditedWithoutReadableAdmissions` flips a bit in each byte, and cuts the file at each length. It fails if the checksum or the error is ignored. It was not shown with real servers.
