# The guide said that a reader of named servers follows their moves

**Found by** a model that wrote none of the code. Servers 1 and 2 moved 25 s apart, and `read --follow --server 1 --server 2` then stood still, saying that it was still trying.

**Cause.** A number is turned into a URL once. The guide made no exception for `--server`.

**Only the guide is mended.** A server fails before it announces its move, so only another can tell of it. With `--server` a reader must ask nobody else: its owner may be able to reach only those, or may want only them to see its address.
With one server there is then nobody to ask. With several, following would work only if a search fell between their moves. We did not build that.

**Test.** None.
