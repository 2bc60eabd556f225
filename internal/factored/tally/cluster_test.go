package tally

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/record"
)

// A member is a client, or a contributing server, with nothing hidden.
type member struct {
	draft    *submission.Draft
	summands claim.Summands
	x        gf.Element
	text     table.Text
}

// A testCluster is one round's submissions. All of it follows from a number.
type testCluster struct {
	testing.TB
	random                 *rand.ChaCha8
	width                  table.Width
	clients, contributions []*member
}

func newTestCluster(t testing.TB, seed byte, w table.Width) *testCluster {
	world := &testCluster{TB: t, random: rand.NewChaCha8([32]byte{seed}), width: w}
	for server := range uint32(3) {
		world.contributions = append(world.contributions, world.draw(0xffffff01+server))
	}
	return world
}

func (w *testCluster) element() gf.Element { return gf.Element(w.random.Uint64()) }

func (w *testCluster) draw(client uint32) *member {
	d := &submission.Draft{Header: &submission.Header{Federation: [32]byte{1}, Round: 2, Client: client}}
	for pair := range d.Seeds {
		w.random.Read(d.Seeds[pair][:])
	}
	d.Header.Claim = make([]byte, w.width.SelectorsSize()+claim.MaskedSize)
	return &member{draft: d, summands: claim.OfDraft(d)}
}

// join adds an honest client, with no post if the text is empty.
func (w *testCluster) join(text string) *member { return w.joinAs(text, w.element()) }

func (w *testCluster) joinAs(text string, x gf.Element) *member {
	m := w.draw(uint32(len(w.clients) + 1))
	m.x = x
	if text != "" {
		m.text = table.TextOf(record.Post{Text: text, Nonce: uint64(w.element()) & record.MaxNonce})
	}
	m.draft.Header.Claim = claim.New(m.summands, w.width, x, &m.text)
	w.clients = append(w.clients, m)
	return m
}

// crowd adds honest clients, of whom the first few post, and returns their texts.
func (w *testCluster) crowd(clients, posts int) (texts []string) {
	for i := range posts {
		texts = append(texts, fmt.Sprintf("post %05d", i))
		w.join(texts[i])
	}
	for range clients - posts {
		w.join("")
	}
	return texts
}

func (w *testCluster) round(server int) *Round {
	shares := func(members []*member) (shares []*share.Share) {
		for _, m := range members {
			shares = append(shares, share.New(m.draft.Header.Claim, m.summands, server, w.width))
		}
		return shares
	}
	return &Round{[32]byte{1}, 2, w.width, server, shares(w.clients), shares(w.contributions)}
}

// A play is all that seven honest servers send and learn in a round in which every
// check is run.
type play struct {
	opens     []share.Shares
	opened    [][]byte
	points    [2]share.Shares
	audit     *Audit // server 1's, like the tables and checks
	tables    [2]*Table
	checks    [claim.Triples]*Check
	sketches  [claim.Triples]gf.Element
	convicted []int
	sum       *Sum // nil if the round is overfull
	posts     []record.Post
	complete  bool
}

func (p *play) texts() (texts []string) {
	for _, post := range p.posts {
		texts = append(texts, post.Text)
	}
	return texts
}

func seven[T any](of func(i int) T) (all [submission.Servers]T) {
	for i := range all {
		all[i] = of(i)
	}
	return all
}

func (w *testCluster) play() *play {
	w.Helper()
	p := new(play)
	open := func(of func(i int) []byte) []byte {
		shares := share.Shares(seven(of))
		o, ok := share.Open(shares, len(shares[0]))
		if !ok || !shares.Fits([]int{4, 5, 6, 7}, []int{1, 2, 3}) {
			w.Fatalf("opening %d: honest servers disagree", len(p.opens))
		}
		p.opens, p.opened = append(p.opens, shares), append(p.opened, o.Secrets)
		return o.Secrets
	}
	rounds := seven(func(i int) *Round { return w.round(i + 1) })
	coin := claim.Coin(open(func(i int) []byte { return rounds[i].Coin() }))
	audits := seven(func(i int) *Audit { return rounds[i].Audit(coin) })
	var tests [submission.Servers]func([]byte) []byte
	claims := open(func(i int) (mine []byte) { mine, tests[i] = audits[i].Claims(); return mine })
	p.audit, p.convicted = audits[0], Convicted(open(func(i int) []byte { return tests[i](claims) }))

	revealed := func(payload Payload, width table.Width) []byte {
		tables := seven(func(i int) *Table { return audits[i].Table(payload, width, p.convicted) })
		p.tables[payload], p.points[payload] = tables[0], seven(func(i int) []byte { return tables[i].ProductShare() })
		result, ok := reveal.Unanimous(&p.points[payload], tables[0].Size())
		if !ok {
			w.Fatal("honest points lie on no quartic")
		}
		for k := FirstCheck; k <= LastCheck; k++ {
			coin := claim.Coin(open(func(i int) []byte { return tables[i].Coin(k) }))
			checks := seven(func(i int) *Check { return tables[i].Check(k, coin) })
			blinded := open(func(i int) []byte { return checks[i].Blinded() })
			sketch := gf.At(open(func(i int) []byte { return checks[i].SketchShare(blinded) }), 0)
			if checks[0].Sketch(result) != sketch {
				w.Fatalf("check %d refuses the true table", k)
			}
			n := int(payload)*Checks + k - FirstCheck
			p.checks[n], p.sketches[n] = checks[0], sketch
		}
		return result
	}
	if sum, ok := rounds[0].NewSum(coin, revealed(Tags, w.width)); ok {
		p.sum = sum
		p.posts, p.complete = sum.Plan.Texts(revealed(Texts, sum.Plan.Width))
	}
	return p
}

// expect plays the round, which must convict and publish exactly these.
func (w *testCluster) expect(convicted []int, texts []string) *play {
	w.Helper()
	p := w.play()
	if !slices.Equal(p.convicted, convicted) {
		w.Errorf("it convicted %v, not %v", p.convicted, convicted)
	}
	slices.Sort(texts)
	if !p.complete || !slices.Equal(p.texts(), texts) {
		w.Errorf("it published %q, not %q (complete: %v)", p.texts(), texts, p.complete)
	}
	return p
}
