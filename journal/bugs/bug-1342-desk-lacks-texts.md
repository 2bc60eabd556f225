# The desk did not say that it lacked texts

**Found by** a model that wrote none of the code, by reading. A test then showed it. Its source withheld a post, and a search said only "No post matches".

**Cause.** The desk's notices counted rounds, and not the gaps in them.

**Fix.** A search's page says how many texts the index lacks, and links to the first. Feeds and exports have that number in the header `Lanternwall-Missing`. What the desk itself withholds does not count.

**Not chosen.** Status 503, as for a desk that is behind. One post that all seven withhold would then stop every feed.

**Cost.** A feed or export reads the list of gaps, as a page already did.

**Test.** `TestADeskThatLacksATextSaysSo`.
