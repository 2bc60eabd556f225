# Finding the culprit

## The problem

A failed bucket has up to 256 clients. Testing part of it means summing that part's key shares and fragments again, and each level of the
search is another exchange between servers that may be 150 ms apart. A binary search would read the least, but takes eight exchanges.

## What was measured

One server, 50,000 clients in 200 buckets of 250, capacity 1,000, with the other servers' shares recorded beforehand
(`go test ./internal/whole/tally -run '^$' -bench Find -cpu 1`, at 944b1cc). The figures are CPU time for the bucket tests and the search; the claims are needed
in every case and are left out. The machine was busy, and ranges are over two or three runs. To fit in memory the buckets repeat the same submissions, so
caches are kinder than in a real round.

| | CPU | submissions read again | exchanges |
| --- | --- | --- | --- |
| no culprit | 11 to 20 ms | 0 | 1 |
| one culprit, split in 16 and again | 72 to 85 ms | 266 | 3 |
| one culprit, its whole bucket one by one | 405 ms | 250 | 2 |
| 200 culprits in different buckets, split in 16 and again | 8.8 to 10.1 s | 53,200 | 3 |
| 200 culprits, their whole buckets one by one | 53 s | 50,000 | 2 |
| all 50,000 one by one | 50 to 54 s | 50,000 | 1 |

The rows for whole buckets are the same code with `fanOut = 256`, run once each.

So one culprit costs 0.15% of the CPU of testing everyone, and 0.53% of the reading. The first figure flatters us. `KeyShare` has a fixed cost of about 0.75 ms a
call, for applying 15 weights to a whole key, beside 40 µs a client, and testing one by one pays that 50,000 times. Code written for that purpose might
get down to about 0.1 ms a client (an estimate: 40 µs, and 70 µs for the test's inner products). Against that we would be at about 1.5%.

## The choice

Split in 16, twice. With a single culprit the flat search would finish slightly sooner on eight cores, since it saves a 75 ms trip for about 40 ms of work. But an
attacker picks the number of culprits, and at 200 the flat search takes twice a round's whole budget of 25 core-seconds.

Parts are ⌈n/16⌉ clients rather than 16, and a span of one that fails is convicted at once. Small buckets, which are the usual ones in a small federation,
therefore need one exchange less, or two.

## What is left

- 200 culprits took 1.3 to 3.7 s on eight cores, as the machine's load varied. They make 3 GB of garbage, though only one span's sums for each core are alive at a time.
- The worst case is a culprit in every group: 3,200 enrolled clients, each used up by it, make the servers test everyone. That is the last row, about 7 s on
  eight cores. Lowering the fixed cost of `KeyShare` is the way to shrink it.
- All the work between the close and the posts, with one culprit and 1,000 posts, is 0.18 to 0.26 s on one core. On eight it took 0.17 to 0.19 s, and 0.6 s of
  CPU. The machine was heavily overloaded then, and we have not found out how much of the poor gain is ours. Opening and peeling use one core.
