# A client that had lost its folder removed its successor's address

Found by a model that wrote none of the code, while it tried to break the fix of two clients in one folder.

**How it showed.** `post` then said that no client was running.

**Cause.** A client removed `page.url` as it stopped, whoever had written it.

**Fix.** It removes only its own.

**Cost.** None.

**Test.** `TestAClientRemovesNoOtherClientsAddress`.
