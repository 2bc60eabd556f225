# The arithmetic of narrow claims

**Result.** Every kernel has a path for AVX2, and most have one for AVX-512 with GFNI too. One server's arithmetic for one client, in µs on one core:

| | wanted | GFNI | AVX2 |
| --- | --- | --- | --- |
| one sheet (`keys`, `audit`, `open`, `sheet`) | 20 / 40 | 8.7 to 9.2 | 12.3 to 15.3 |
| a flood of 32 sheets (also `slice`, `accept`, `add`) | 150 / 400 | 47 to 49 | 113 to 132 |
| a flood of 64 sheets | 150 / 400 | 74 to 79 | 230 to 408 |

These are sums of the best and of the worst of three runs of `BenchmarkServer` in `internal/factored/tally`, with `-cpu 1`. They leave out the steps that are done once a round.

**Every figure here is from one Zen 5 at 3.45 GHz, under a load average of 80 to 250.** Runs differed by up to a factor of two. AVX2 means `GODEBUG=cpu.avx512f=off`, which leaves
Zen 5's pipes and caches. No Zen 3, Skylake or ARM processor was timed.

## The problem

At cd2b45a only AVX-512 with GFNI had fast paths. A Zen 3 server spent 43% of its time in the scalar loop that turns bits into bytes, and allocated a kilobyte for each stream.
[Narrow claims](narrow-claims.md) take most of that work away. But in a flood each client costs 64 × 184 × 2,560 = 30 million multiply-adds, and the library does 28 billion a second.

## Rooflines

Loops of bare instructions gave, for each cycle: 2.0 AES rounds on a register of any width, 2.0 affine maps of 64 bytes, and 1.8 pairs of a 32-byte shuffle and an xor (2 on paper).
Limits with a star are counted from the instructions, at four vector operations a cycle. Times are from `go test -bench .` in `gf` and `bulk`, the best of three.

| kernel | bytes moved | limit in cycles, GFNI / AVX2 | limit in ns | measured ns | plain code, ns |
| --- | --- | --- | --- | --- | --- |
| 15 streams of 952 bytes, into 4 planes | 61,000, in L1 | 12,600 block rounds: 1,575 / 3,150 / 6,300 on 128 bits | 460 / 910 / 1,830 | 990 / 1,510 / 2,950 | 6,200 |
| the same, of 3,528 bytes | 226,000, in L1 | 5,800 / 11,600 / 23,200 | 1,680 / 3,360 / 6,730 | 2,480 / 4,560 / 8,580 | 15,900 |
| 4 weighted lists of 616 bytes | 3,700 | 30 for the loads / 135\* | 9 / 39 | 55 / 95 | 178 |
| 4 planes of 2,560 bits to bytes | 6,400 | 120\* / 380\* | 35 / 110 | 86 / 169 | 2,130 |
| the shift of 512 bits | 128 | 7\* | 2 | 9 | 83 |
| a dot product of 512 bytes | 4,600 | 96 / 350\* | 28 / 100 | 42 / 148 | 550 |
| a product of two elements | 24 | about 45 in one chain | 13 | 20 | 48 |
| one client in one sheet | 1,460 of factors, and 3,700 of the sheet | 1,840 / 5,520 with Karatsuba | 530 / 1,600 | 640 / 2,150 | 14,600 |

The last row is a 256th of a call for 256 clients, from the best of nine runs. In billions of multiply-adds a second its limits are 880 and 295, and it reaches 740 and 220. A flood's 64 sheets are 30 MB, so with GFNI
each core moves 6 GB a second from and to memory. The short kernels are far from their limits because a call, and erasing the registers, take about 8 ns.

Skylake has one shuffle a cycle and one AES round, so expect half of each AVX2 speed. That is about 400 µs in a flood of 64 sheets, just at the target.

## The product

A share of a selector is a nibble, so a byte holds two clients. With GFNI, one bit matrix multiplies both nibbles and adds the results. With AVX2, a shuffle takes four bits and gives eight.
Both keep a 16 KiB panel of selectors in L1, and a few rows of sums in registers.

The rivals for AVX2 were written in C, in `journal/narrow-kernels-rivals.c` at 32804e98. Each gave right answers. Billions of multiply-adds a second, over six runs:

| option | speed | |
| --- | --- | --- |
| the library, row by row | 22 to 32 | measured in Go; what arm64 uses |
| shuffles, blocked in registers | 121 to 133 | in Go's assembly at 39a0ede1 |
| and one step of Strassen | 121 to 133 | its sums cost the eighth that it saves |
| and one step of Karatsuba, over GF(4) | 144 to 155 | **chosen** |
| tables of a payload's 16 multiples | 108 to 119 | |
| tables of two payloads' 256 multiples | 175 to 202 | see below |
| bit slicing | not built | 8 operations for 32 products, against 2 |

The large tables won here, and I had guessed that they would lose. They come from L2, which on Zen 5 gives 64 bytes a cycle. The processors that take this path have half of that, which allows 43 products a cycle
against Karatsuba's 85 on Zen 3. They also need the sheet transposed, and choose among 768 cache lines by the shares. That choice rests on paper: measure it on a Zen 3 before trusting it.

## What each change gained by itself

| change | before | after | method |
| --- | --- | --- | --- |
| AVX2: blocked shuffles, for the library | 28 G/s | 170 | one run of each |
| AVX2: its offsets packed by vectors | 173 G/s | 185 | best of 30 alternating runs; medians 127 and 133 |
| AVX2: Karatsuba | 185 G/s | 218 | the same; medians 133 and 159, worst 110 and 134 |
| GFNI: matrices made by vectors, not from tables | 476 to 626 G/s | 689 to 736 | three alternating runs |
| all 15 key schedules before any stream | 1,059 ns | 861 | best of 30 alternating runs; medians 1,658 and 1,186 |
| AES on 256 and 128 bits, for the standard library | 6,200 ns | 1,510 and 2,950 | the table above |
| products of elements by carry-less multiplication | 48 ns | 20 | the same |

Those 30 runs were short, and included the first touch of each page of the sheets.

## What failed, or was left

- The plain stream first allocated its buffer, and took 2.1 to 2.6 µs for 952 bytes. A pooled buffer takes 0.9.
- The products' workspaces were first in a `sync.Pool`. Under the race detector it drops them, and a test of allocations failed. They are now in a list.
- A stream is made eight registers at a time, so 520 bytes cost 885 ns where 512 cost 650. A shorter last step would save about 0.2 µs a client.
- A test that searched its own process for round keys was no good. Each search held a copy of the last, so twenty runs grew until they were killed. It also once found a key or a stream, probably in registers saved by a signal;
  that was not confirmed. The present test looks only at the stack, and fails if the keys or the stream are not erased there.
- `internal/whole/pad` keeps its own AES. Its stream goes from registers straight into counters, and would otherwise pass through memory. Go's build does not notice a change to another package's header, so the macros are not shared either.
  The three widths here do share one body.
- On arm64 the library's NEON does weighted sums and products, and the standard library does streams, with an allocation for each key. Nothing else is vectorised there. By the plain column, a flood of 64 sheets would take over 1 ms a client.

## Tests

Each package's tests take every path that the processor has, on odd lengths and alignments, against arithmetic of one byte at a time. `FuzzEveryPath`, `FuzzStream` and `FuzzMul` do the same.
The step `fallback` runs the factored packages without AVX-512, without AVX2 and without assembly. The tests of `gf` and `bulk` also passed by hand under QEMU as Haswell, Zen 2, Nehalem and arm64.
QEMU 7.2 has no GFNI, so the AVX2 path needs none.
