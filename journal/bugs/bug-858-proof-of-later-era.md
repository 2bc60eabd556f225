# `verify` called a true proof false

Found by a model that wrote none of the code.

**How it showed.** A newcomer had co-signed the proof, and the federation file was from before. It said "does NOT verify".

**Cause.** Only whole rounds had the test for a later era.

**Fix.** If three known servers signed the checkpoint and another cosignature fails, in the file's last era, the proof "cannot be checked".

**Cost.** A proof with one spoilt cosignature gets that answer too. It still fails.

**Test.** `TestATrueProofOfALaterEraIsNotCalledFalse`.
