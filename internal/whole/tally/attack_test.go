package tally

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/record"
)

// Where the parts of the claim begin in a header.
const (
	statedP    = table.TextElements
	statedW    = statedP + table.Lanes
	statedUA   = statedW + upload.Products
	statedRhoC = statedUA + upload.Products
)

const minusOne = field.Q - 1

// change adds to an element of the client's table.
func (c *client) change(element int, by field.Element) {
	c.Ciphertext[element] = field.Add(c.Ciphertext[element], by)
}

// changeCells adds to element m of all the cells of the client's post.
func (c *client) changeCells(m int, by field.Element) {
	for lane := range table.Lanes {
		c.change(c.cell(lane)+m, by)
	}
}

// misstate adds to an element of the client's claim.
func (c *client) misstate(element int, by field.Element) {
	c.Declaration.Claim[element] = field.Add(c.Declaration.Claim[element], by)
}

func (c *client) cell(lane int) int { return c.Scheme.Shape.Cell(lane, int(c.item.Cells[lane])) }

// table returns the plain table of an item.
func (c *client) table(e table.Item) field.Vector {
	v := make(field.Vector, c.Scheme.Shape.Len())
	c.Scheme.Shape.Add(v, e)
	return v
}

func (c *client) another() table.Item {
	return c.Scheme.Shape.NewItem(record.Post{Text: "smuggled"}, true, rand.Reader)
}

// rho returns a ρ, which a client knows.
func (c *client) rho(lane int) field.Element {
	var points [share.Servers]field.Vector
	for i := range points {
		points[i] = field.Vector{upload.ClaimShare(i+1, c.Held(i+1)).Rho[lane]}
	}
	opened, _ := share.Open(points, 1)
	return opened.Secret()[0]
}

func noise(n int) field.Vector {
	var key [32]byte
	rand.Read(key[:])
	v := make(field.Vector, n)
	field.NewStream(key).Fill(v)
	return v
}

// malformations each corrupt the submission of a client that has a post.
var malformations = map[string]func(*client){
	"garbage":     func(c *client) { c.Ciphertext = noise(len(c.Ciphertext)) },
	"one element": func(c *client) { c.change(len(c.Ciphertext)-1, 1) },
	"two posts":   func(c *client) { c.Ciphertext.Add(c.table(c.another())) },
	"twice":       func(c *client) { c.Ciphertext.Add(c.table(c.item)) },
	"also idle":   func(c *client) { c.Ciphertext.Add(c.table(table.Item{})) },
	"nothing":     func(c *client) { c.Ciphertext.Sub(c.table(c.item)) },
	"negative":    func(c *client) { c.Ciphertext.AddScaled(c.table(c.item), field.Q-2) },
	"stuffing": func(c *client) {
		for range 5 * c.Scheme.Shape.Capacity {
			c.Scheme.Shape.Add(c.Ciphertext, c.another())
		}
	},
	"two posts and one negative": func(c *client) {
		c.Ciphertext.Add(c.table(c.another()))
		c.Ciphertext.Sub(c.table(c.another()))
	},
	"wrong key": func(c *client) {
		other := c.Scheme.NewDraft(c.Header.Client)
		other.Encrypt(c.item)
		c.Ciphertext = other.Ciphertext
	},
	"another post than claimed": func(c *client) { c.Encrypt(c.another()) },
	"claims to be empty":        func(c *client) { c.Claim(table.Item{}) },
	"empty but claims a post":   func(c *client) { c.Encrypt(table.Item{}) },
	"idle with a text":          func(c *client) { c.item.Cells = [table.Lanes]field.Element{}; c.build() },
	"idle in one lane":          func(c *client) { c.item.Cells[2] = 0; c.build() },
	"a cell past the end":       func(c *client) { c.item.Cells[4] = field.Element(c.Scheme.Shape.Width + 1); c.build() },
	"a tag that wraps to zero": func(c *client) {
		c.item = table.Item{Cells: [table.Lanes]field.Element{field.Neg(field.Element(c.Scheme.Shape.Width + 1)), 1}}
		c.build()
	},
}

func TestMalformedTableIsConvicted(t *testing.T) {
	for name, malform := range malformations {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, small)
			w.crowd(2, 1)
			culprit := w.crowd(18, 6)[5]
			malform(culprit)
			w.run().expect(culprit)
		})
	}
}

func TestEveryElementOfTheClaim(t *testing.T) {
	for _, text := range []string{"", "a post"} {
		w := newTestCluster(t, small)
		w.crowd(4, 3)
		var culprits []*client
		for element := range upload.ClaimElements {
			c := w.honest(text)
			c.misstate(element, 1)
			culprits = append(culprits, c)
			w.buckets = append(w.buckets, []*client{c})
		}
		w.run().expect(culprits...)
	}
}

// In each lane: the idle cell, and each element of the post's cell and of another.
func TestEveryKindOfElementInTheTable(t *testing.T) {
	for _, text := range []string{"", "a post"} {
		w := newTestCluster(t, 2)
		w.crowd(4, 2)
		var culprits []*client
		add := func(element int) {
			c := w.honest(text)
			if text != "" {
				c.place(1)
			}
			c.change(element, 1)
			culprits = append(culprits, c)
			w.buckets = append(w.buckets, []*client{c})
		}
		shape := w.scheme.Shape
		for lane := range table.Lanes {
			add(shape.Idle(lane))
			for m := range table.CellElements {
				if !testing.Short() || m%table.Lanes == lane {
					add(shape.Cell(lane, 1) + m)
					add(shape.Cell(lane, shape.Width) + m)
				}
			}
		}
		w.run().expect(culprits...)
	}
}

// In the next tests the table and the claim are changed together, so that only
// one challenge stands between the attacker and a pass.

func convicts(t *testing.T, attack func(*client)) {
	t.Helper()
	w := newTestCluster(t, small)
	culprit := w.crowd(4, 3)[0]
	attack(culprit)
	w.run().expect(culprit)
}

// Stating ρ·c − ρ adds one to Z, as would a count of two if γ₁ were 1.
func TestTrapCountHasARandomWeight(t *testing.T) {
	convicts(t, func(c *client) {
		c.changeCells(0, 1)
		for lane := range table.Lanes {
			c.misstate(statedRhoC+lane, field.Neg(c.rho(lane)))
		}
	})
}

// A false x², in the claim and the table alike, hidden by a false u·a.
func TestTrapFalseProductsDoNotCancel(t *testing.T) {
	convicts(t, func(c *client) {
		c.changeCells(2, 1)
		c.misstate(statedW+table.Lanes, 1)
		c.misstate(statedUA+table.Lanes, minusOne)
	})
}

// The same false x², one too many for one client and one too few for another.
func TestTrapTwoClientsProductsDoNotCancel(t *testing.T) {
	w := newTestCluster(t, small)
	pair := w.crowd(4, 3)[:2]
	for i, by := range []field.Element{1, minusOne} {
		pair[i].changeCells(2, by)
		pair[i].misstate(statedW+table.Lanes, by)
	}
	w.run().expect(pair...)
}

// The cell that belongs in lane 1 is put in lane 0.
func TestTrapLanesHaveRandomWeights(t *testing.T) {
	convicts(t, func(c *client) {
		cell := c.table(c.item)[c.cell(1):][:table.CellElements]
		c.Ciphertext[c.cell(1):][:table.CellElements].Sub(cell)
		c.Ciphertext[c.Scheme.Shape.Cell(0, int(c.item.Cells[1])):][:table.CellElements].Add(cell)
	})
}

// A client chooses 21 seeds, so a generalised birthday search gives it any ρ it
// likes. With ρ = 0 a lane drops out of the test, and it can leave that empty.
func TestTrapZeroDenominatorFails(t *testing.T) {
	convicts(t, func(c *client) {
		c.bend = func(s *audit.ClaimShare) { s.Rho[0], s.W[0], s.UA[0], s.RhoC[0] = 0, 0, 0, 0 }
		c.Ciphertext[c.cell(0):][:table.CellElements].Sub(c.table(c.item)[c.cell(0):][:table.CellElements])
	})
}

// Anyone who knew the coin could make an error of weight zero. It must depend
// on every client's seeds, so that one honest client is enough to hide it.
func TestCoinDependsOnEveryClient(t *testing.T) {
	w := newTestCluster(t, small)
	w.crowd(2, 0)
	w.crowd(2, 0)
	coin := w.audit().opened[Coin].Secret()
	for _, c := range slices.Concat(w.buckets...) {
		c.Seeds[0][0]++
		c.build()
		next := w.audit().opened[Coin].Secret()
		for i := range coin {
			if next[i] == coin[i] {
				t.Errorf("element %d of the coin does not depend on client %d", i, c.Header.Client)
			}
		}
		coin = next
	}
}

// Two tables whose errors add up to nothing are convicted as soon as some test
// has one without the other. If none has, they do no harm.
func TestCancellingPair(t *testing.T) {
	// The first bucket's groups are of three.
	for name, test := range map[string]struct {
		bucket, position int // of the second; the first is at the very start
		third            int // position of another culprit in the first bucket, or 0
		convicted        bool
	}{
		"different buckets":              {1, 0, 0, true},
		"one bucket, which passes":       {0, 20, 0, false},
		"different groups, bucket fails": {0, 20, 30, true},
		"one group, which passes":        {0, 1, 30, false},
		"one group, which fails":         {0, 1, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, small)
			w.crowd(40, 4)
			w.crowd(3, 2)
			a, b := w.buckets[0][0], w.buckets[test.bucket][test.position]
			excess := noise(len(a.Ciphertext))
			a.Ciphertext.Add(excess)
			b.Ciphertext.Sub(excess)
			var culprits []*client
			if test.convicted {
				culprits = append(culprits, a, b)
			}
			if test.third != 0 {
				w.buckets[0][test.third].change(9, 1)
				culprits = append(culprits, w.buckets[0][test.third])
			}
			w.run().expect(culprits...)
		})
	}
}

// An entry server sees ciphertexts and headers, and can pass them to a client.
func TestCopyingAnHonestClient(t *testing.T) {
	for _, sign := range []field.Element{1, minusOne} {
		w := newTestCluster(t, small)
		bucket := w.crowd(4, 2)
		victim, thief := bucket[0], bucket[3]
		clear(thief.Ciphertext)
		thief.Ciphertext.AddScaled(victim.Ciphertext, sign)
		thief.Header.Claim = victim.Header.Claim
		w.run().expect(thief)
	}
}

func TestSearchInBucketsOfEverySize(t *testing.T) {
	for _, test := range []struct {
		size, position, reread int
		last                   Step
	}{
		{1, 0, 0, Buckets},
		{2, 1, 2 + 1, Groups},
		{16, 0, 16 + 1, Groups},
		{17, 16, 17 + 1, Groups}, // the last group is of one
		{17, 15, 17 + 2 + 1, Singles},
		{255, 254, 255 + 15 + 1, Singles},
		{256, 255, 256 + 16 + 1, Singles},
	} {
		t.Run(fmt.Sprint(test.position, " of ", test.size), func(t *testing.T) {
			w := newTestCluster(t, 2)
			w.crowd(2, 2)
			culprit := w.crowd(test.size, 0)[test.position]
			culprit.change(0, 1)
			res := w.run()
			res.expect(culprit)
			res.expectSteps(append([]Step{Coin, Claims, Buckets, Groups, Singles}[:test.last+1], Ciphertext, Tags, Texts)...)
			if res.reread != test.reread {
				t.Errorf("%d submissions were read again, want %d", res.reread, test.reread)
			}
		})
	}
}

func TestHundredsOfCulprits(t *testing.T) {
	skipIfShort(t)
	w := newTestCluster(t, 2)
	w.crowd(5, 2)
	var culprits []*client
	for _, size := range []int{256, 37, 1} {
		for i, c := range w.crowd(size, 0) {
			if i%7 != 3 {
				c.change(i, 1)
				culprits = append(culprits, c)
			}
		}
	}
	w.run().expect(culprits...)
}

// Whatever two servers send, the honest stay in and the culprit goes.
func TestTwoLiars(t *testing.T) {
	slowtest.Mark(t)
	lies := map[string]func(liars []int, server int, honest field.Vector) field.Vector{
		"silent": func([]int, int, field.Vector) field.Vector { return nil },
		"short":  func(_ []int, _ int, v field.Vector) field.Vector { return v[1:] },
		"noise":  func(_ []int, _ int, v field.Vector) field.Vector { return noise(len(v)) },
		// The best lie: a false first element, on a quadratic through two honest
		// servers' points. Four servers then agree on it.
		"frame": func(liars []int, server int, v field.Vector) field.Vector {
			dupes := submission.Pair(0)
			for dupes.Has(liars[0]) || dupes.Has(liars[1]) {
				dupes++
			}
			v[0] = field.Add(v[0], share.Weight(dupes, server))
			return v
		},
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 2)
			w.crowd(2, 1)
			culprit := w.crowd(17, 1)[5]
			culprit.change(0, 1)
			for a := 1; a < share.Servers; a++ {
				for b := a + 1; b <= share.Servers && (b == a+1 || !testing.Short()); b++ {
					w.faulty = []int{a, b}
					w.lie = func(_ Step, server int, v field.Vector) field.Vector { return lie(w.faulty, server, v) }
					w.run().expect(culprit)
				}
			}
		})
	}
}

// However one table or claim is changed, its client is convicted and nobody else.
func FuzzMalformed(f *testing.F) {
	f.Add(true, uint8(0), uint16(0), uint64(1), uint8(0), uint64(0))
	f.Add(false, uint8(3), uint16(999), uint64(0), uint8(statedW), uint64(minusOne))
	f.Fuzz(func(t *testing.T, post bool, position uint8, element uint16, by uint64, masked uint8, maskedBy uint64) {
		w := newTestCluster(t, 2)
		bucket := w.crowd(4, 1)
		c := w.honest(map[bool]string{true: "a post"}[post])
		w.buckets[0] = slices.Insert(bucket, int(position)%5, c)
		c.change(int(element)%len(c.Ciphertext), field.Element(by%field.Q))
		c.misstate(int(masked)%upload.ClaimElements, field.Element(maskedBy%field.Q))
		if by%field.Q == 0 && maskedBy%field.Q == 0 {
			w.run().expect()
		} else {
			w.run().expect(c)
		}
	})
}
