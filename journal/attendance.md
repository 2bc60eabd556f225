# How a client without receipts learns its fate

A tenth of the clients drop out of each round. Each then needed all the round's digests: 7.2 KB with 900 posts, and 400 KB after a flood of 50,000.
That alone is 720 bytes for each client and round, of a budget of 2,500.

| option | a client's bytes, each time | why not |
| --- | --- | --- |
| the digests | 8 for each post | Kept as the last resort, and for rounds of under 130 posts |
| three Statuses, which name the last admission | about 7,000, for two handshakes | No cheaper, and a Status is not tied to the record, so a forked ledger could mislead |
| three MACs, asked through the entry | about 150, on paper | Six requests between servers for each client. Servers must keep MAC keys after the roots have stepped. A client whose dealing was not admitted, or that has restarted, has no key |
| **three signatures on a Merkle tree of the admitted** | 815 at 50,000, and 911 at 500,000 | Chosen |

Only the first and the last were built. The MACs would save about 70 bytes of a client's average round.

The tree costs a server 1.2 µs for each client (`go test ./internal/attendance -bench .`, one run on a busy Zen 5 core), and 96 bytes of memory for each of four rounds. Its five blocks of SHA-256 for each client would take about 0.3 µs. The rest is sorting and allocation, and is 1% of the budget, so it was left.

**The first draft went by client numbers.** A proof would then have shown a member which neighbouring numbers took part, which until now took a server. It also needed a rule for a client whose number has changed. Hashes of keys have neither fault.
