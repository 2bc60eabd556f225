# With no connection, an untouched page showed waiting posts for good

**Found by** a model that wrote none of the code, with real programs. The list was hidden after two minutes. When the network went, it came back by itself and stayed.
With long rounds that is the state between visits.

**Cause.** While no server is connected, every tick has the posts. The page took each reply with posts for a sign of its owner.

**Fix.** Only input, or a new version of the view, counts. That is an order, a look, or a wake with its time to cancel. A list that is put away is not drawn by a tick. It stays while an order is unsaved.

**Cost.** None.

**Test.** `TestTicksDoNotBringBackAListThatIsPutAway`.
