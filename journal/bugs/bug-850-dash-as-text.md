# `post -` published a dash, and lost the text

Found by a model that wrote none of the code.

**How it showed.** A text was piped to `post -`. The command said "published", and the bulletin had a post "-". `--no-wait false` published "false". Broken UTF-16 was published with U+FFFD.

**Cause.** Any argument was taken for the text, and the decoder refuses nothing.

**Fix.** `-` means the input, for `join` too. A word such as "false" beside `--no-wait` is refused, unless `--` comes before it. So is input with U+FFFD.
We did not refuse an argument beside waiting input, because a shell loop over a file has both.

**Cost.** A piped text cannot hold U+FFFD.

**Test.** `TestADashMeansTheInput`, `TestPostRefusesWhatItWouldIgnoreOrMisread`, `TestBrokenUTF16IsRefused`.
