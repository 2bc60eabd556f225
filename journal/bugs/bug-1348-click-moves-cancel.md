# A click on Cancel was lost when the list moved under it

**Found by** a model that wrote none of the code, with real programs. The list was over two minutes old. The mouse's button went down on Cancel, a newer list came, and Cancel had moved when the button went up.

**Cause.** An old list is fetched at its owner's next input, and the focus that a press gives counted as one.

**Fix.** Neither that focus nor a movement with a button down counts. The click itself still does.

**What is left.** The first movement towards a button can bring a new list, before the press.

**Test.** `TestAPressFetchesNoListUntilItEnds`.
