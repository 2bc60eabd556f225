# With whole tables, 861 members stop every post for good

Found by the review of b1f8cdc. **It is mended by [the rescue](../rescue.md),** after the attempts below had failed. Factored tables, which are the default, cannot be jammed.

## How it showed

861 members put three well-formed posts in every cell. No cell peels, so each round is published with no posts. The audit convicts nobody.

## Cause

A client chooses its cells, and whether it obeys the round's chance. Both choices are secret, and the audit checks neither.
By default the ceiling is the capacity, so the table does not grow.

## What was tried

Each attempt was played with the real decoder and the real rule for the terms, but without servers. There were 50,000 members, and 20 of them had a post in each of 20 rounds.

| attempt | jammers | honest posts out, of 400 |
| --- | --- | ---: |
| none | 861 | 0 |
| a ceiling of 2,000 | 861 | 340 |
| | 1,713 | 0 |
| a ceiling of 7,000, the most there is | 1,713 | 345 |
| | 5,964 | 0 |
| peel a cell whose tags are all equal | 861, in threes with equal tags | 400 |
| | 861, with tags of their own | 0 |
| none | 1,450, in random cells | 0 |
| an enforced chance, as a model only | 861 | 198 |
| | 5,000 | 46 |
| | 25,000 | 6 |

**A larger table** passes the review's test, and only raises the number. It also lets jammers make every client upload up to 1.9 MB a round.
That would push clients on slow lines out of the crowd, which is worse than the jam. It was not kept.

**A better decoder** passes the review's test too. It fails as soon as the three jammers of a cell differ in another lane. It was not kept.
No decoder can do much better. 1,450 members who draw their cells as honest clients do leave more texts than the table has equations.

**An enforced chance** is the only attempt that ends the jam. In the model, each member had a secret ticket for each round, and could post only if it won. The chance halved after each jammed round.
A member who posted without a winning ticket would fail the audit. An honest one never would, so that exposes nobody. The test is cheap: a winning ticket is a k-th power in the field, and a claim can show that with a few more products.

It was not built, because we found no safe source for the tickets. A member must not choose its ticket, so the ticket cannot come from the round's own seeds. It needs a secret that outlives the round.
Today nothing does: seeds are erased, so that a seized client or three seized servers show nothing of old rounds. A lasting secret would show in which rounds its owner could have posted.
For a source with five posts at a chance of one in eight, that is odds of 32,768 to 1. Members could bring that chance about at will. Secrets that are renewed and erased might do, but need a new protocol and a review of it.

## Why the jammers are not searched for

The servers hold shares of each client's cells, so they could test who has a post in a jammed cell. In a full jam every cell is jammed, so that test names every honest sender.
Counting the posts in parts of the crowd narrows senders down too, as in [bug 11](bug-11-bisection.md). A round in which honest clients send nothing would be safe to search, but jammers would know of it, and send nothing either.

## Fix and cost

Each upload also has the factors of its post, and a round whose table does not decode is read from those. [The decision](../rescue.md#what-it-costs) has the costs.

## Test

`TestJammersKeepNoPostOutOfAWholeTable` and the drill *jam-whole* demand every post in its round.
