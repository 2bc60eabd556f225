# Dripped federation files piled up in a mirror

**Found by** a model that wrote none of the code. Two liars sent `federation.toml` a byte a minute. A mirror held four more such downloads, and about 5 MB, every ten minutes.

**Cause.** Each search for a moved server asked all seven in the background, with no deadline. A reader cuts off only a silent reply, since no honest line may be too slow.

**Fix.** A server is not asked for its file while an earlier such request is under way. Every other request ends with the call that made it.

**Cost.** A server whose reply hangs is asked again only once that has timed out.

**Test.** `TestDrippedFilesDoNotPileUp` failed before the fix.
