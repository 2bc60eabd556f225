# What we would do next

Two limits matter most. Nothing here has been built: the figures are arithmetic, and each idea changes what is opened, so each needs a
hostile review before any code.

## A client's 300 KB a round

It is 283 KB now, or 0.8 GB a day, which rules out most phones and so thins the crowd that hides a source. Trimming is nearly spent. The
table is 276 KB, and 1,400 posts of 168 bytes are 235 KB before anything else. As long as every client sends room for everybody's posts,
no encoding gains more than a sixth. A quiet capacity helps on quiet days only, and splitting the crowd into groups with smaller tables
divides the anonymity by as much as the bytes.

**The real step is to stop sending the table.** One client's table is almost all zeros, and in each lane it is a product: a vector of 287
words with a single 1, times the 24 words of the cell. The servers already hold shares of those 24 words, for the audit. If a client also
shared the five vectors, by the same seeds and a public correction, it would send 11.5 KB. Each server would multiply its shares and add
them up, 35,000 products a client, which is less work than checking a fragment is today. The pad, the fragments, their repair and 4 GB of
forwarding a round would all go. An upload would be about 17 KB.

The obstacle is the product. Shares of degree 2 multiply to degree 4, and seven points on a quartic can show that two servers lied but not
which, and with two down they show nothing. Blinder, which works this way, asks for 4f + 1 servers, so nine for our two. With seven, each
server would have to share its sums again and prove that it multiplied honestly; there are proofs of that whose size is logarithmic in the
work (Boneh, Boyle, Corrigan-Gibbs, Gilboa and Ishai, 2019). We would first build the nine-server version, which needs no new proof, to
learn the true costs, and ask the federation whether it would sooner find two more members than trust one more proof.

A smaller step would be to let a client that only lends cover skip the posts. That is safe only if it could never be told from a source, so it
probably is not.

## Colluders who jam cells

Clients choose their cells. Colluders with well-formed posts can choose the same ones, and an honest post whose five cells are all jammed
is not recovered. It is not lost: its sender is told, and sends it again. But the jammers are never identified, and the
[protocol review](review-protocol.md) showed that it is worse than a delay, since a post that is held up hides only among those who are
present every time.

**Take the choice away.** Let a client's cells be a pseudorandom function of the round and of a secret that it shared with the servers when
it enrolled, and let the audit check that on shares, as it checks the six products now. Colluders could then only choose whether to post.
Two of a thousand of them would meet in all five cells about once in four million rounds. The cost is a function with few
multiplications in our field, a proof that five cell numbers are the digits of its value, and a long-lived secret, which must be renewed
or a seized client would give away its old cells. That is some hundreds of words more in each claim, all of which are opened at the close.

**Meanwhile, catch the crude ones.** Three posts with one tag do not happen by chance. When the decoder is left with such a tag, servers
can open, for each client, a random multiple of its tag less that one. It is zero for the jammers and uniform for everyone else. That
would exclude those who jam the cheapest way, but not those who build a knot of different tags, so we would do it only if jams were seen
before the first idea was ready.

## After those

- Admitting uploads no faster than a server's link can carry them ([full-links.md](full-links.md#third-attempt-a-link-that-cannot-carry-the-round-at-all)).
- An outside review, the lattice estimator on the pad, and a report to CometBFT of the [twin blocks](review-ordering.md).
