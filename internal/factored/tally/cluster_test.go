package tally

import (
	"crypto/subtle"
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

// roomy is a shape in which a few posts always peel.
var roomy = &table.Shape{Width: 64, Room: 100, Slice: 4}

// A member is a client, or a contributing server, with nothing hidden.
type member struct {
	draft *submission.Draft
	x     gf.Element
	text  table.Text
}

func (m *member) selectors() []byte {
	selectors, _ := claim.Split(m.draft.Header.Claim)
	return selectors
}

func (m *member) key(pair submission.Pair) [32]byte {
	return claim.Key(m.draft.Header, pair, &m.draft.Seeds[pair])
}

// A testCluster is one round's submissions. All of it follows from a number.
type testCluster struct {
	testing.TB
	random                 *rand.ChaCha8
	shape                  *table.Shape
	clients, contributions []*member

	g       int                 // if it is not zero, the round is widened to that many sheets, whether it must or not
	hasty   bool                // whether no check is run, and no product share is kept
	changes map[[32]byte][]byte // what is added to the streams of some keys
}

func newTestCluster(t testing.TB, seed byte, s *table.Shape) *testCluster {
	w := &testCluster{TB: t, random: rand.NewChaCha8([32]byte{seed}), shape: s}
	for server := range uint32(3) {
		w.contributions = append(w.contributions, w.draw(0xffffff01+server))
	}
	return w
}

func (w *testCluster) element() gf.Element { return gf.Element(w.random.Uint64()) }

func (w *testCluster) draw(client uint32) *member {
	d := &submission.Draft{Header: &submission.Header{Federation: [32]byte{1}, Round: 2, Client: client}}
	for pair := range d.Seeds {
		w.random.Read(d.Seeds[pair][:])
	}
	d.Header.Claim = make([]byte, claim.Size(w.shape))
	return &member{draft: d}
}

// join adds an honest client, with no post if the text is empty.
func (w *testCluster) join(text string) *member { return w.joinAs(text, w.element()) }

func (w *testCluster) joinAs(text string, x gf.Element) *member {
	m := w.draw(uint32(len(w.clients) + 1))
	m.x = x
	if text != "" {
		m.text = table.TextOf(record.Post{Text: text, Nonce: uint64(w.element()) & record.MaxNonce})
	}
	m.draft.Header.Claim = claim.New(claim.OfDraft(m.draft), w.shape, x, &m.text)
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
	r := &Round{Federation: [32]byte{1}, Number: 2, Server: server, Shape: w.shape}
	for _, m := range w.clients {
		r.Clients = append(r.Clients, &Client{m.draft.Header.Claim, share.KeysOf(m.draft.Held(server), server)})
	}
	for _, m := range w.contributions {
		r.Contributions = append(r.Contributions, share.KeysOf(m.draft.Held(server), server))
	}
	if w.changes != nil {
		r.streams = func(p share.Planes, keys *share.Keys, weights *share.Weights) {
			p.AddStreams(keys, weights)
			for i, key := range keys {
				for b, plane := range p {
					if weights[i]>>b&1 == 1 {
						subtle.XORBytes(plane, plane, w.changes[key])
					}
				}
			}
		}
	}
	return r
}

// A play is all that seven honest servers send and learn in a round.
type play struct {
	opens     []share.Shares
	opened    [][]byte
	audit     *Audit // server 1's, like the reveals and checks
	convicted []int
	reveals   []*revealed
	g         int

	posts              []record.Post
	count, unrecovered int
}

type revealed struct {
	Reveal
	shares   share.Shares
	result   []byte
	checks   [Checks]Check
	sketches [Checks][]byte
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

func (w *testCluster) open(p *play, of func(i int) []byte) []byte {
	shares := share.Shares(seven(of))
	o, ok := share.Open(shares, len(shares[0]))
	if !ok || !shares.Fits([]int{4, 5, 6, 7}, []int{1, 2, 3}) {
		w.Fatalf("opening %d: honest servers disagree", len(p.opens))
	}
	p.opens, p.opened = append(p.opens, shares), append(p.opened, o.Secrets)
	return o.Secrets
}

func (w *testCluster) reveal(p *play, of func(i int) Reveal) []byte {
	all := seven(of)
	v := &revealed{Reveal: all[0], shares: seven(func(i int) []byte { return all[i].ProductShare() })}
	var ok bool
	if v.result, ok = reveal.Unanimous(&v.shares, v.Size()); !ok {
		w.Fatalf("reveal %d: honest product shares lie on no quartic", v.Number())
	}
	if w.hasty {
		return v.result
	}
	if v.Number() != len(p.reveals) {
		w.Fatalf("reveal %d has the number %d", len(p.reveals), v.Number())
	}
	for n := range Checks {
		coin := Coin(w.open(p, func(i int) []byte { return all[i].Coin(FirstCheck + n) }))
		checks := seven(func(i int) Check { return all[i].Check(FirstCheck+n, coin) })
		blinded := w.open(p, func(i int) []byte {
			b, err := checks[i].Blinded()
			if err != nil || len(b) != v.BlindedSize() {
				w.Fatalf("%d blinded bytes: %v", len(b), err)
			}
			return b
		})
		v.checks[n], v.sketches[n] = checks[0], w.open(p, func(i int) []byte { return checks[i].SketchShare(blinded) })
		if checks[0].Map().Sketch(v.result) != gf.At(v.sketches[n], 0) {
			w.Fatalf("reveal %d: check %d refuses the true result", v.Number(), FirstCheck+n)
		}
	}
	p.reveals = append(p.reveals, v)
	return v.result
}

func (w *testCluster) play() *play {
	w.Helper()
	p := &play{g: 1}
	rounds := seven(func(i int) *Round { return w.round(i + 1) })
	coin := Coin(w.open(p, func(i int) []byte { return rounds[i].Coin() }))
	audits := seven(func(i int) *Audit { return rounds[i].Audit(coin) })
	var tests [submission.Servers]func([]byte) []byte
	claims := w.open(p, func(i int) (mine []byte) { mine, tests[i] = audits[i].Claims(); return mine })
	p.audit, p.convicted = audits[0], Convicted(w.open(p, func(i int) []byte { return tests[i](claims) }))

	crowds := seven(func(i int) *Crowd { return audits[i].Crowd(p.convicted) })
	sheet := w.reveal(p, func(i int) Reveal { return crowds[i].Sheet() })
	var peeled bool
	if p.posts, p.count, peeled = crowds[0].Read(sheet); peeled && w.g == 0 {
		return p
	}
	wide := seven(func(i int) *Widening {
		if w.g != 0 {
			return crowds[i].WidenTo(w.g)
		}
		return crowds[i].Widen(sheet)
	})
	for n := range wide[0].Slices() {
		public := w.reveal(p, func(i int) Reveal { return wide[i].Slice(n) })
		for _, server := range wide {
			server.Add(n, public)
		}
		wide[0].Add(n, public) // which must change nothing
	}
	load := func(n int) ([]byte, error) { return p.reveals[1+n].result, nil }
	p.g = wide[0].G()
	p.posts, p.count, p.unrecovered = wide[0].Read(w.reveal(p, func(i int) Reveal { return wide[i].Sheets(load) }))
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
	if got := p.texts(); p.unrecovered != 0 || !slices.Equal(got, texts) {
		w.Errorf("it published %d posts, %q..., not %d (unrecovered: %d)", len(got), got[:min(len(got), 9)], len(texts),
			p.unrecovered)
	}
	return p
}
