# A URL with a path gave links that led nowhere

Found by a model that wrote none of the code.

**How it showed.** `init --url https://example.org/wall` was accepted. Every link of the site led outside `/wall`.

**Cause.** The pages have absolute paths.

**Fix.** `init` and `federation move` refuse a new URL with a path. Cards that have one still load.

**Cost.** The bulletin needs a host name of its own.

**Test.** `TestInitSignsOnlyAnAddressThatCanBeReached`.
