# `newsroom list` showed two doors' stocks as one

Found by a model that wrote none of the code.

**How it showed.** A newsroom that had lost one door cancelled the range that was shown, as its guide says. That cancelled the other door's stock for good.

**Cause.** Neighbours in the same state were joined.

**Fix.** Each stock has its own line.

**Cost.** None.

**Test.** `TestEachStockHasItsOwnLine`.
