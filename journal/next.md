# What we would do next

**Nothing on this page is built.** The costs are arithmetic, for 50,000 clients and rounds of 30 s. They start from what we measured
[with factored tables](sealing.md#step-3-dealing-seeds-once-for-ten-rounds): a client sends 4.7 KB a round and receives 3.1 KB, and a server spends 20 core-seconds. Each idea changes what
an attacker can see, so each needs a hostile review before any code.

An earlier version of this page asked for smaller uploads, and for cells that colluders cannot choose. [Factored tables](factored-tables.md) gave both.

Two things come before any new feature: an outside review, and legal advice on [a patent](factored-tables.md).
Our [report to CometBFT](cometbft-report.md) is also still unsent.

## Replies to a source

A journalist cannot ask a source a question, except in public. A private mailbox would not do, because whoever fetches it is the source.

**We would send every reply to everyone.** A post carries a fresh public key. A newsroom encrypts its reply to that key, and signs it. Every round has
four slots for replies, full or empty, and every client receives them all. Each client tries eight keys on each slot, whether its keys are real or dummies.
So nothing that it does shows that a reply was for it.

| | cost |
| --- | --- |
| a key in every submission (X25519) | 32 bytes more up |
| one slot: 160 of text, 32 of key, 16 to authenticate it, 64 of signature | 272 bytes |
| four slots a round | 1.1 KB more down, or 3.1 MB a day |
| room for | 11,520 replies a day, shared out among the newsrooms |
| a client that was away for a week, and must fetch all that it missed | 22 MB |

Three things get worse.

- The reply key proves who wrote the post. Today a published post is erased from its source's machine. So a key must be the source's choice, and must expire.
- A conversation is a series of linked posts, and the newsroom chooses its timing. [That narrows the crowd](#attacks-that-watch-who-is-present).
- A quantum computer could later read the replies. An ML-KEM-768 key would prevent that, but it has 1,184 bytes, and needs longer posts.

## Longer posts

160 bytes is two sentences. Splitting a text over several rounds is the wrong cure, because the pieces are linked. A text of 1,000 bytes takes seven rounds.
If a tenth of the clients miss each round at random, only 0.9⁷ = 48% of the crowd is there for all seven.

**We would make the length a rule of the federation.** It must be the same for everyone, or the size of an upload would show who is posting. With
factored tables a client sends its text once, so this is cheap for clients. The servers and readers pay.

| | 160 bytes | 1,000 bytes |
| --- | ---: | ---: |
| a client's upload | 4.7 KB | 5.5 KB |
| a server's work on the texts, if it grows with their length | 0.65 core-seconds | 3.9 core-seconds |
| the table of texts that each server sends to six others, for 1,000 posts | 0.34 MB | 2.1 MB |
| the same, when all 50,000 post | 11 MB | 66 MB |
| a reader's download of 1,000 full posts, before compression | 0.17 MB | 1 MB |

The worst round sets the limit, so we would lower the most posts in a round as the length rises. A longer text also gives away more of its author's style.
Documents do not fit this design at all: a megabyte from every client is 50 GB a round.

## Enrolment that a newsroom cannot link to a client

Every server knows which invitation became which client. With a newsroom's notes, one server can say when a named person was connected.

**We would put a blind signature between the two.** That is a signature on something that the signer does not see.

1. The newcomer spends the invitation on a blinded copy of its key. The ledger takes one such request for each invitation, so quotas work as now.
2. Five servers each sign that request with their share of one key. Blind BLS signatures (Boldyreva, 2003) can be shared in this way.
3. The newcomer removes the blinding, and waits for a random time. It then enrols with the signature, and names no invitation.

The ledger must fix the request first. Otherwise a newcomer could show each server a different key. With two liars signing anything, three invitations would then buy five members.

The bytes are few: a request and a signature have 48 each. If checking one takes 2 ms, 50,000 members cost each server 100 core-seconds, once. The real costs are these.

- The servers must make a shared key, and share it again in each era. Today they have no shared secret. It also brings in pairings, which a quantum computer could forge.
- To suspend a newsroom, each needs its own key. A newcomer then hides only among that newsroom's other newcomers. With 500 a month and a wait of up to a day, that is about 17 people.
- A stolen device could no longer be removed by its invitation's number. Its owner would have to keep a code for that.
- It is useless if both steps come from one network address. So it needs Tor, which we have not tried.

## Attacks that watch who is present

This is the worst limit, and we know of no cheap cure. The servers know who was in each round. The author of linked posts was in all of their rounds.

Suppose that each member is present at random, for some part of the time. The suspects then shrink by that factor with each post.

| members are present | linked posts that leave about one suspect of 50,000 |
| --- | ---: |
| nine tenths of the time | 103 |
| half of the time | 16 |
| a tenth of the time, as a phone might be | 5 |

An attacker who controls the network need not wait for chance. It can block half of the suspects each time, and needs about 16 posts.

**First we would measure it.** [The drill](testing.md#a-drill-with-no-coordinator) could play this attack against its own clients, and report how many suspects are left.

**Then we would warn.** Each record would commit to the list of its participants, at one bit a member: 6.25 KB for 50,000. A client could then say "these posts
leave 40 people who could have written them all". But every client must fetch the list, or fetching it would mark a source. That would triple a client's download. The count would include fake members, and the client would have to remember its own posts.

**Last we would try fixed groups,** after Buddies (Wolinsky, Syta and Ford, 2013). The servers draw members into groups at random. They leave a group out of the sum unless all of it is
present. Then presence cannot tell the members of a group apart, however many posts are linked. The price is delay. If a tenth of the clients miss each round at random:

| group | rounds in which it is complete | tries for a post, on average |
| ---: | ---: | ---: |
| 8 | 43% | 2.3 |
| 16 | 19% | 5.4 |
| 32 | 3.4% | 29 |

One hostile member can silence its group by staying away, and moving to another group gives the protection up. A receipt would no longer mean that a post is in.
So groups would suit only members who choose them and are always connected.
