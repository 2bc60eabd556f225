# Whole tables: overfilling counts waiting posts, and founders were not told

**Mended by [the rescue](../rescue.md).** No round is overfull, so load makes no post go again.

## How it showed

By reading. [Bug 34](bug-34-overfill.md) was mended for factored tables only. The record of an overfull whole table has the number of posts sent.
1,401 colluders subtract their own, and learn in which rounds an honest post went. Its sender was present in all of those.

A test played that with the real decoder, terms and outbox: 2,000 honest clients, a tenth absent from each round, and one post.
After 38 overfull rounds the post came out among 1,821 participants, of whom 307 were suspects.

The README also said that three jammers can keep a saved post out of a round. Three lose only their own posts. Beside 1,000 honest posts, a review found
that 3 caught none in 600 rounds, 99 caught some in 5 of 300, and 210 in 68 of 100. That half of [bug 35](bug-35-whole-jam.md) had no test.

## Options

| option | why not |
| --- | --- |
| Leave the count out of the record | One colluding server sees the opened tags anyway |
| Abort when anything is unrecovered | Members with equal cells would abort every round |
| Cap the members at the table's limit | That is 1,400 members, where 50,000 are wanted |
| Power sums, which nobody can jam | They need a new audit, and can still be overfilled |

None was built. Factored tables have neither fault, and are the default.

## Fix and cost

For a time each founder had to accept the risk. Now an overfilled round is read from factors, at [these costs](../rescue.md#what-it-costs).
The question is gone, and `--accept-jamming` only says to leave it out.

## Tests

`TestColludersCannotAbortAWholeTableByOverfillingIt`, `TestNoVerdictOnAWholeTableLeavesPostsOut` and `jamming.txtar`.
