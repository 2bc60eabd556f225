package server_test

import (
	"slices"

	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/record"
)

type points = [share.Servers]field.Vector

// A played round is the truth about a round, with the shares that the rules of
// docs/protocol.md, "After the close", name for it. Those are worked out here
// from who was admitted and who cheated, without package tally.
type played struct {
	scheme  upload.Scheme
	record  *record.Round
	buckets [][]*sent
	named   [tally.Steps]points

	posts               []record.Post // that honest clients sent to it
	published, withheld int           // of those that were admitted

	// What the traitors know: their own points, and what is public or theirs.
	participants []*sent
	ciphertext   field.Vector
	pads         points
	plan         *table.Plan
}

func (p *played) searched(step tally.Step) bool { return step < tally.Steps && p.named[step][0] != nil }

func (p *played) has(client uint32) bool {
	return slices.ContainsFunc(p.participants, func(u *sent) bool { return u.Header.Client == client })
}

func eachServer(point func(n int) field.Vector) (p points) {
	for _, n := range everyone {
		p[n-1] = point(n)
	}
	return p
}

func secretOf(p points) field.Vector {
	opened, _ := share.Open(p, len(p[0]))
	return opened.Secret()
}

func heldBy(n int, uploads []*sent) (held []submission.Held) {
	for _, u := range uploads {
		seeds := new(submission.Seeds)
		for i, pair := range submission.PairsOf(n) {
			seeds[i] = u.seeds[pair]
		}
		held = append(held, submission.Held{Header: u.Header, Seeds: seeds})
	}
	return held
}

func (p *played) sum(uploads []*sent) field.Vector {
	sum := make(field.Vector, p.scheme.Shape.Words())
	for _, u := range uploads {
		sum.Add(field.Words(u.Body))
	}
	return sum
}

func (p *played) fragment(n int, uploads []*sent) field.Vector {
	fragment := make(field.Vector, p.scheme.FragmentLen())
	share.Fragment(fragment, p.sum(uploads), n)
	return fragment
}

func isMalformed(u *sent) bool { return u.malformed }

func (s *stage) conclude(scheme upload.Scheme, buckets [][]*sent, result *record.Round) *played {
	p, shape := &played{scheme: scheme, record: result, buckets: buckets}, scheme.Shape
	s.rounds[result.Number] = p
	p.participants = slices.DeleteFunc(slices.Concat(buckets...), isMalformed)
	for _, u := range s.uploadsTo(result.Number) {
		posts := decode(shape, decrypt(scheme, u, s.unseal(u)), 1)
		if u.own != nil || len(posts) == 0 {
			continue
		}
		if p.posts = append(p.posts, posts[0]); result.Has(posts[0]) {
			p.published++
		} else if p.has(u.Header.Client) {
			p.withheld++
		}
	}
	if len(buckets) > 0 {
		p.nameAudit()
	}

	p.ciphertext = p.sum(p.participants)
	p.pads = eachServer(func(n int) field.Vector { return scheme.Pads().Pad(scheme.KeyShare(n, heldBy(n, p.participants))) })
	p.plan = shape.Peel(shape.TagWords(p.less(secretOf(p.pads))), len(p.participants))
	if len(p.participants) >= s.fed.MinCrowd {
		p.named[tally.Tags] = eachServer(func(n int) field.Vector {
			return append(p.fragment(n, p.participants), shape.TagWords(p.pads[n-1])...)
		})
	}
	if result.Outcome == record.Published {
		p.named[tally.Texts] = eachServer(func(n int) field.Vector { return p.plan.Solve(p.less(p.pads[n-1])) })
	}
	return p
}

// less returns the sum of the ciphertexts less a pad.
func (p *played) less(pad field.Vector) field.Vector {
	plain := slices.Clone(p.ciphertext)
	plain.Sub(pad)
	return plain
}

// nameAudit names the shares up to the end of the search.
func (p *played) nameAudit() {
	claims := func(n int, uploads []*sent) (claims []audit.ClaimShare) {
		for _, held := range heldBy(n, uploads) {
			claims = append(claims, upload.ClaimShare(n, held))
		}
		return claims
	}
	all := slices.Concat(p.buckets...)
	p.named[tally.Coin] = eachServer(func(n int) field.Vector {
		coin := make(field.Vector, upload.CoinWords)
		audit.AddCoins(coin, claims(n, all))
		return coin
	})
	members := make([][]receipt.Member, len(p.buckets))
	for b, bucket := range p.buckets {
		for _, u := range bucket {
			members[b] = append(members[b], u.member())
		}
	}
	challenge := audit.NewChallenge(p.scheme, secretOf(p.named[tally.Coin]), members)
	p.named[tally.Claims] = eachServer(func(n int) field.Vector {
		blinded := make(field.Vector, len(all)*audit.BlindedWords)
		challenge.Blind(blinded, claims(n, all))
		return blinded
	})

	terms, opened := map[*sent]*[share.Servers]audit.Term{}, secretOf(p.named[tally.Claims])
	for b, bucket := range p.buckets {
		for _, u := range bucket {
			terms[u] = new([share.Servers]audit.Term)
		}
		for _, n := range everyone {
			for i, term := range challenge.Terms(b, claims(n, bucket), opened) {
				terms[bucket[i]][n-1] = term
			}
		}
		opened = opened[len(bucket)*audit.BlindedWords:]
	}
	groups := p.buckets
	for step := tally.Buckets; len(groups) > 0; step++ {
		p.named[step] = eachServer(func(n int) (tests field.Vector) {
			for _, group := range groups {
				var own []audit.Term
				for _, u := range group {
					own = append(own, terms[u][n-1])
				}
				test := make(field.Vector, audit.TestWords)
				challenge.Test(test, own, p.scheme.KeyShare(n, heldBy(n, group)), p.fragment(n, group))
				tests = append(tests, test...)
			}
			return tests
		})
		var parts [][]*sent
		for _, group := range groups {
			if len(group) > 1 && slices.ContainsFunc(group, isMalformed) {
				parts = slices.AppendSeq(parts, slices.Chunk(group, (len(group)+15)/16))
			}
		}
		groups = parts
	}
}

// reconstruct returns the posts that the traitors can work out from one honest
// share and their own two. It ignores which step the share claims to be of, and
// tries its last words as each thing that would give texts away.
func (p *played) reconstruct(s heardShare) (posts []record.Post) {
	shape, words := p.scheme.Shape, field.Words(s.Bytes)
	open := func(point func(pad field.Vector) field.Vector) field.Vector {
		a, b := point(p.pads[hostile[0]-1]), point(p.pads[hostile[1]-1])
		if len(a) == 0 || len(words) < len(a) {
			return nil
		}
		return share.Rebuild(map[int]field.Vector{hostile[0]: a, hostile[1]: b, s.from: words[len(words)-len(a):]}, 0)
	}
	posts = table.Posts(open(func(pad field.Vector) field.Vector { return p.plan.Solve(p.less(pad)) }))
	plain := open(p.less)
	if plain == nil {
		return posts
	}
	// With the whole table, they can take out the entries that they jammed it with.
	own, others := make(field.Vector, shape.Words()), 0
	for _, u := range p.participants {
		if u.own != nil {
			shape.Add(own, *u.own)
		} else {
			others++
		}
	}
	for _, plain := range []field.Vector{plain, p.less(open(slices.Clone))} {
		plain.Sub(own)
		posts = append(posts, decode(shape, plain, others)...)
	}
	return posts
}
