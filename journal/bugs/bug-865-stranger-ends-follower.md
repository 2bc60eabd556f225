# In an outage, one server could end `read --follow`

Found by a model that wrote none of the code, by reading.

**How it showed.** In a test, five servers were down and two served another federation's round. The reader blamed its federation file, which ends the command.

**Cause.** That failure outranked all others, whoever reported it.

**Fix.** It takes more sources than can be lying.

**Cost.** None.

**Test.** `TestTwoServersCannotMakeAFederationFileLookWrong`.
