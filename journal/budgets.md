# A budget for every input

[The threat model](../docs/threat-model.md#what-each-input-can-cost) has the budgets. This file says how each was found and chosen.

## Strangers

What somebody without a key can cost a server.

## Lying servers and hostile members

What somebody with a key can cost a server.

## What a client takes from a server

What one server can cost a client, a reader or a mirror.

**A false federation file now takes at most 20 ms and 8 MB to refuse, and one server can delay a join by 10 s.** Before, a file could take 190 ms and 121 MB, or stop a browser's client for good.
A server that only hung delayed a join by 45 s, or by 135 s if the client's file was old.

The times below are single runs on four cores of a busy machine. Memory is all that was allocated, garbage included. WebAssembly ran in Node.js 20, compiled as the browser's client is. No phone was measured.

### Parsers

A file of 40 KB, with lists nested 9,999 deep, overflowed the stack in Chromium. No native test could notice, because Go's own stack grows to a gigabyte. So we listed every parser of outside bytes.

| parser | can it recurse or expand? | now |
| --- | --- | --- |
| TOML: the federation's file, and cards | both. The library allows 10,000 levels, and takes over 100 bytes for each item | a scan before it allows 4 levels and 16,384 items |
| TOML: `server.toml`, the list of withheld posts | the same | unchanged: they are the operator's own, and never read in a browser |
| JSON: a saved round, for `verify` | both, because it is decoded a second time with no type | a scan before it allows 3 levels, and the values of the largest round. The file's size is not limited |
| JSON: the ceremony, `status`, requests from a browser's own tab | it goes only as deep as our types, and skips the rest in a loop | unchanged |
| wire messages, rounds, briefs, receipts, addresses, invitations, the folder | no. Each list's length is checked against the bytes that are left, or it grows as they are read | unchanged |
| checkpoints | no: seven pairs of lines | unchanged |
| DEFLATE, for posts | it expands | unchanged: 256 KiB in, and out no more than the signed brief allows |
| gzip, which Go's HTTP client asks for by itself | it expands, and empty blocks pass any limit on the result | no longer asked for, or inflated |
| HTTP headers | Go allows 10 MB, which took 223 MB and 1.1 s | 64 KiB, which takes 1.7 MB and 5 ms |
| a server's certificate, inside our own TLS | it expands | see [Strangers](#strangers): the limit on a handshake binds both ends |
| a web port's certificate | 256 KB of empty names took 30 MB and 31 ms | unchanged. It is less than a false round costs, and Go's HTTP client has no setting for it |
| protobuf, in the log | the generated code skips unknown groups in a loop | unchanged; only servers read it |

The TOML library has no setting for its depth. Counting brackets will not do, because a name may hold 64 of them. So the scan must know strings and comments, and agree with the parser about them.
It refuses multi-line strings, which we never write, and is then short enough to read. A fuzz target compares the two.

| file | before | after | after, in WebAssembly |
| --- | --- | --- | --- |
| lists nested 9,999 deep | 5 ms and 3 MB; the stack overflows in WebAssembly | under 1 ms | under 1 ms |
| a list of 500,000 items | 185 ms, 121 MB | under 1 ms | under 1 ms |
| 95,000 tables | 190 ms, 93 MB | under 1 ms | under 1 ms |
| 8,000 tables, the costliest that passes the scan | | 20 ms, 8 MB | 160 ms, 8 MB |
| an invented federation with 256 eras | 95 ms, 11 MB; 1.9 s in WebAssembly | 5 ms, 0.4 MB | 45 ms |

The last row is mended by checking the ID before the history. A liar can still send the true history again, which costs 0.4 ms an era, or 7 ms in WebAssembly.

`TestParsersUnderWebAssembly` finds its packages from the imports of the browser's client, so a new one cannot be forgotten. Go's own script for Node.js raises the stack to 8 MB, which hides the fault.
The test gives it 250 KB. With no limit on depth, the file overflowed that and 500 KB too.

### Joining

A join waited for all three copies of the file. If its file was old, it also waited for all seven servers before it acted on news of a move or an era.

- **The last copy now gets 10 s after the others.** We did not count from the first valid copy, because one quick liar could then cut off both honest ones. If the join fails, it is tried again with the full wait.
- **That has a price.** Someone with five retired keys and two of an invitation's three URLs is found out only if the honest copy comes within those 10 s. It was 45 s. We saw no rule that keeps both.
- **Each server is dialled again as soon as it is known to have moved.** We thought of giving up the whole try at the first news. But a liar can sign moves of its own without end, and would use up the tries.
  Without a pause of a second, two liars that passed on each other's moves were dialled 1,000 times, which is where the test stopped them.

A join, a look around and a question about an era limited only the size of each message. TLS can pad one byte to 16 KiB, and a joining client signed a reply to every Status that called it expired.
They now count bytes below TLS, as a running client always did.

`Open` connects to nothing. A running client gives a server one prompt before it dials the next, and a reader a quarter of a second. Those needed no change.

### Rounds

The widest false brief takes 7 ms and 30 MB, or 63 ms in WebAssembly. The widest false posts take 25 MB, beside the 22 MB of their message. The widest false round takes a reader 114 MB and 80 to 170 ms.
These follow from the largest true round, so we left them. A server that owed an answer could have one true brief checked 512 times, and now cannot.

### What is left

- A browser takes in a whole WebSocket message before the page sees it, and has no setting for its size. We did not try what a message of gigabytes does.
- A reader counts bytes above TLS. A liar can keep it decrypting padding for the 30 s of each request.
- A reader that is given a list of mirrors waits for all of them to learn the newest round. One that drips can make that take 12 minutes, as the largest round on a slow line would.
