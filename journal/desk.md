# The desk's search engine

**Result.** SQLite's FTS5, through modernc.org/sqlite, which needs no cgo. With a week of full rounds, 99% of searches take under 90 ms, and indexing
is 350 times as fast as the bulletin. The targets were 200 ms and 100 times. [The benchmarks](../docs/benchmarks.md#the-desk) have the figures and the method.

**Problem.** A server's search scans 50,000 posts, which is 25 minutes of a busy bulletin. It has no phrases or exclusions, and the server sees the words.

## Options

A million made-up posts and the same 2,200 searches. The three ran side by side on three cores of a busy machine, once each. So a factor of two may be noise.

| | posts indexed a second | disk | peak memory | median search | slowest 1% | slowest |
| --- | --- | --- | --- | --- | --- | --- |
| Bleve v2.6.3 | 8,900 | 389 MB | 1,590 MB | 0.7 ms | 88 ms | 271 ms |
| FTS5 | 14,800 | 233 MB | 368 MB | 1.7 ms | 19 ms | 38 ms |
| FTS5 with pairs (chosen) | 7,900 | 314 MB | 390 MB | 1.1 ms | 6 ms | 16 ms |

- **Bleve** visits every match to find the newest, so a common word's cost should grow with the archive. Its median there was 12 ms, against 1 ms.
  Its trial folded no repeats, and its memory includes a set of the texts. It is `internal/desk/index/bleve_trial.go` at 0a505da6.
- **FTS5** walks its matches backwards by number, and stops when the page is full. Its slow case is a rare phrase of common words: a median of 8.7 ms.
- **Pairs** put a 16-bit hash of each two neighbouring words between them. That phrase then has a rare term, and took 2.4 ms. The same rule indexes Chinese by pairs of characters.
  It costs a third more disk. Only this option was run with 20 million posts, where its slowest 1% had grown 14 times. By that factor the others would miss the target.

## Other choices

- **One line for each text and day.** Indexing every copy would make a search read a whole flood to fold it. Indexing a text only once would hide it from a search of a later date,
  and would scatter writes over an index of all texts. Neither was built.
- **Only exact repeats are folded,** since two texts that are nearly the same may differ in the name that matters.
- **Stars and notes are one JSON file,** replaced whole. So the index can always be deleted, and a backup is one copy.
- **Feeds have a token of their own,** because people paste a feed's address into other programs.
- **`withhold` erases from the index itself.** Otherwise it would say "erased" of a stopped desk that still had the text. FTS5's `secure-delete`, SQLite's `secure_delete` and
  emptying the write-ahead log are all needed: `TestARemovedTextLeavesTheDisk` fails without any one. FTS5 also names its pages by the beginnings of words. We did not check whether such a beginning can stay.

## Wrong guesses

- We gave FTS5 a buffer of 64 MB, to write fewer segments, and the table above has it. Over 300,000 posts it indexed 9,700 a second, with 44% of the time in its hash table.
  4 MB gave 11,200, and the default of 1 MB gave 11,000, so we kept the default.
- Opening a note moved **Hide** under the pointer, so a second click would have hidden the tip. Only a screenshot showed that.

## Not done

- A search that reads long lists and finds nothing is still slow. The commonest word without itself takes 0.5 s, and forty of those joined by OR take 11 s. Only someone with a token can ask.
- A live desk commits each round alone, which writes 11 MB for a full one: 31 GB a day. The index of texts' hashes is the likely cause.
- Real posts were not measured. Hebrew's prefixes, and Arabic's without the article, are not taken off.
