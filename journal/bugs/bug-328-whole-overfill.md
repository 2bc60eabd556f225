# Whole tables: overfilling counts waiting posts, and founders were not told

**Open.** Whole tables stay as they are. The bug now has a marked test, and each founder must accept it.

## How it showed

By reading. [Bug 34](bug-34-overfill.md) was mended for factored tables only. The record of an overfull whole table has the number of posts sent.
1,401 colluders subtract their own, and learn in which rounds an honest post went. Its sender was present in all of those.

The marked test plays that with the real decoder, terms and outbox: 2,000 honest clients, a tenth absent from each round, and one post.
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

## What changed

`federation assemble`, a first `federation accept` and both sides of a ceremony state the risks, and need a yes. `--accept-jamming` answers for a script.
In a ceremony it is a question of its own, before the one on the fingerprint, so that one yes cannot stand for both.
The demo and the drills make their federations without those commands.

## Cost

A script that founds a federation with whole tables needs the flag.

## Tests

`TestColludersCannotCountWaitingPostsByOverfillingAWholeTable` and `TestJammersKeepNoSavedPostOutOfAPublishedRound` are marked.
`TestTheRecordCountsEveryPostThatAJamCatches` and `TestTheSenderOfAJammedPostIsToldSo` show that a sender is told the truth, as was already so.
`jamming.txtar` and `TestEachFounderAcceptsThatWholeTablesCanBeJammed` test the question.
