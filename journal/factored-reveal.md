# Opening a product with seven servers, two of which lie

**Result.** If all seven points agree, a table is accepted after one exchange. If not, it is checked against the clients' own shares, which takes one
block and three more exchanges. There is no timer. [The protocol](../docs/protocol.md#revealing-a-table) has the steps.

## The problem

A share is a point on a quadratic, and five of seven outvote two lies. A product of two shares is a point on a quartic. Five points fix one, so two
liars can put a wrong quartic through four honest points, and six servers then agree on a false table.

| way out | cost |
| --- | --- |
| nine servers, as in Blinder | the federation has seven |
| share each point again, with a proof that it is right | not built: every server would send a proof about a table of up to 22 MB |
| work out the true table's fingerprint from the clients' shares, and accept five points that give it | chosen: 96 random bytes and 48 stated ones for each client, and 0.1 s of eight cores for each check at 50,000 clients |

A fingerprint is a fair test only of points that were fixed before its coin was known. The log fixes them. But nobody can wait for all seven hashes, and the
first five may include both liars'. So there are three checks, for five, six and seven hashes, each with its own coin and triple.

## When a server takes part in a check

The first plan was that a server which starts a check finishes it. But the hashes of the texts are usually all in the log by the verdict. So every server
starts check 7 at the moment that it sends its point, one exchange before the other points come, and would open 800 KB for nothing in every round.

A server now decides at each of the three steps, and again after working out its share: it gives the share only if it still lacks the table, or a peer has given
that same share. This opens no more than the first plan would. A server that needs a check asks for each step by giving its own share, so it still gets all three.
It saves less than we hoped. On a busy machine one server is often an exchange behind the rest, and in the three rounds with posts whose logs we read, check 7 of the
texts still ran to its end. We have not counted how often it does on idle machines.

Checks of the tags end at the verdict. After it, a server that lacks the tags fetches them by hash.

## Smaller decisions

- **A peer's first point is the only one.** A liar could otherwise make a server hash and compare tables again and again. Now it does that at most ten times.
- **A point that does not match its hash is ignored, and nobody is named for it.** Naming has one rule, about quartics, and that one has a proof.
- **Each step has its own limit on length.** With one limit for all 23 steps, a liar could have parked its largest message in each of them.
- **A round with no tags opens no texts.** The table would be empty, unless two tags were equal.
- **There is no spare triple.** Two false hashes of the texts, and then a third server lost for good, halt the bulletin. A fourth check would help only if the liars then
  chose to commit again, honestly. It is in [the threat model](../docs/threat-model.md#limits-of-progress).

## What went wrong

One test could not fail. It was meant to show that the texts need no share of the audit's coin, by restarting everyone after the verdict. With the coin taken out of the
sum it still passed, because the five honest servers simply opened the coin again. It now drops every share of the audit after the restart.

The tests on real servers passed alone and then ran out of open files together: seven servers in one process have up to 1,900. At most nine such tests now run at once.
