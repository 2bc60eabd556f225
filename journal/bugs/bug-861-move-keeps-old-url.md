# A move left the bulletin at the old name

Found by a model that wrote none of the code.

**How it showed.** A server with its own HTTPS moved by `federation move --host`. Its URL stayed, without a word.

**Cause.** Every HTTPS URL was taken for a proxy's.

**Fix.** The URL moves if the server itself has the certificate for the old host. Otherwise the command says that it stays.

**Cost.** None.

**Test.** `TestAMoveTakesTheServersOwnHTTPSAlongAndNamesAURLThatStays`.
