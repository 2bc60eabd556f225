# A liar could give a newcomer a false number

Found by reading, with [bug 885](bug-885-old-number.md).

**How it showed.** A client that `Create` had made took its number from its entry, and made the round's one header with it. `Join` already waits for three servers, so this concerned the demo, drills and programs that call `Create`.

**Cause.** Three Statuses cleared a round whatever number they gave, or none. An era's first round needed none.

**Fix.** A Status clears a round only if it does not call the client unknown, expired, or by another number. Three that agree confirm a number, whatever the entry says. The lying entry is then unusable, which answers the worry that it would never be left.
Only a client with a confirmed number enters an era's first round unasked.

**New keys.** Only a Status to an enrolled member has them. One to an expired member has cleared no round since bug 885, and one to an unknown member does not now.

A reader also suspected that a visitor may seal its only header to the keys of three servers that were rebuilt at once. It may, and no rule of the client can help: the disks can be lost just after the header is made, and a second header would give two claims under one round. That is three faults, it costs that round and no post, and the threat model now says so.

**Cost.** Two more handshakes for such a client in the bulletin's first round, and one for each liar among its first choices.

**Tests.** `TestLiarsCannotGiveANewcomerAFalseNumber` failed in all eight cases without the fix. `TestANewcomerMakesNoHeaderWithALyingEntrysNumber` has lost its mark.
