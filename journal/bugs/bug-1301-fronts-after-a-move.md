# Fronts kept dialling a moved server's old address

**Found by** a model that wrote none of the code, by reading. A test then showed it.

**Cause.** A front's file names its server's port for peers, and a front read that file again only when the server refused it. `federation move` said nothing of fronts.

**Fix.** A front reads its file before each try, except in a change of era. Our first fix did so only if it had linked before, which a tester of that fix found. `federation move` prints the line to change. It cannot change the files, which are on other machines.

**Cost.** One small read a second, while the server is away.

**Tests.** `TestAFrontFollowsItsFileToItsServersNewAddress`, `TestAFrontThatHasNeverLinkedFollowsItsFileToo` and `TestAMoveSaysWhatItsFrontsNeed`. Each failed before the fix.
