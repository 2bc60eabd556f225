package simulation

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/record"
)

type client struct {
	w       *world
	number  uint32
	key     ed25519.PrivateKey
	hostile bool
	keen    float64 // the chance that it writes a post in a round

	read    int                    // records so far
	next    uint64                 // the first round that it has not entered
	waiting []string               // texts
	sent    map[uint64]record.Post // by round, until it has read that round
}

// An upload is a real submission, and the truth about it.
type upload struct {
	*submission.Draft
	member receipt.Member
	client *client
	entry  table.Entry
	post   record.Post  // zero unless the entry is a valid post
	excess field.Vector // its table less that of its entry, or nil
	broken bool         // malformed in a way that nobody can cancel
}

// enrol makes the clients, and returns a ledger in which they are enrolled.
func (w *world) enrol(crowd int) *ledger.Ledger {
	var batch ledger.Enrol
	hostile, keen := oneOf(w, 0, 0.3, 0.5), oneOf(w, 0.1, 0.4, 1)
	for i := range uint32(crowd) {
		seed := w.hash()
		c := &client{w: w, number: i + 1, key: ed25519.NewKeyFromSeed(seed[:]),
			hostile: w.chance(hostile), keen: keen, sent: make(map[uint64]record.Post)}
		w.clients = append(w.clients, c)
		batch.Enrolments = append(batch.Enrolments, w.fed.Invite(c.number).Enrol(c.key))
	}
	l := ledger.New(w.fed.Federation)
	l.Apply(w.now(), []ledger.Signed{{From: 1, Entry: batch}})
	return l
}

// step reads published records, and enters each round whose terms they give.
func (c *client) step() {
	w := c.w
	for ; c.read < len(w.bulletin); c.read++ {
		r := w.bulletin[c.read]
		if post, ok := c.sent[r.Number]; ok && !r.Has(post) {
			c.waiting = append(c.waiting, post.Text)
			w.tell("retried: client %d, after round %d", c.number, r.Number)
		}
	}
	c.next = max(c.next, 2)
	if int(c.next)-2 >= c.read || w.calm() && c.next > w.last {
		return
	}
	// Two moments in each round, so that some buckets are large.
	terms := w.bulletin[c.next-2].Next
	if terms.Deadline.Sub(w.now()) > period*time.Duration(5+3*min(c.number%4, 1))/10 {
		return
	}
	scheme := w.scheme(c.next, terms)
	c.next++
	if c.hostile {
		c.attack(scheme)
		return
	}
	if w.chance(c.keen) {
		c.waiting = append(c.waiting, fmt.Sprintf("from client %d, before round %d", c.number, scheme.Round))
	}
	u := c.draft(scheme)
	if len(c.waiting) > 0 && w.Uint32N(record.Certain) < terms.Chance {
		u.write(c.waiting[0])
		c.waiting, c.sent[scheme.Round] = c.waiting[1:], u.post
	}
	u.finish().sendTo(w.servers[:])
}

func (c *client) draft(s submission.Scheme) *upload {
	d := &submission.Draft{Scheme: s, Header: &submission.Header{Federation: s.Federation, Round: s.Round, Client: c.number}}
	for pair := range d.Seeds {
		d.Seeds[pair] = c.w.hash()
	}
	return &upload{Draft: d, client: c}
}

func (u *upload) write(text string) {
	w := u.client.w
	u.post = record.Post{Text: text, Nonce: uint64(w.Uint32())}
	u.entry = u.Scheme.Shape.NewEntry(u.post, true, w.bytes)
}

// finish takes the draft through the stages of submission.Scheme.Build, but for
// sealing, and spoils it on the way if it is to be malformed.
func (u *upload) finish() *upload {
	w := u.client.w
	u.Claim(u.entry)
	u.Encrypt(u.entry)
	if u.excess != nil {
		u.Ciphertext.Add(u.excess)
	}
	if u.broken {
		if i := w.IntN(2 * submission.ClaimWords); i < submission.ClaimWords {
			u.Header.Claim[i] = field.Add(u.Header.Claim[i], w.word())
		} else {
			u.Seeds[w.IntN(len(u.Seeds))] = w.hash() // no longer the key of the ciphertext
		}
	}
	u.Commit()
	u.Sign(u.client.key)
	u.member = receipt.Member{Client: u.client.number, Header: u.Header.Hash()}
	w.uploads[u.member.Header] = u
	w.round(u.Scheme.Round).uploads = append(w.round(u.Scheme.Round).uploads, u)
	return u
}

func (u *upload) sendTo(servers []*server) {
	for _, s := range servers {
		s.w.send(func() { s.hold(u) })
	}
}

// attack sends what a hostile client might. It sees every secret of the round,
// which no real one does, so that it can aim at honest posts.
func (c *client) attack(s submission.Scheme) {
	w, u := c.w, c.draft(s)
	earlier := w.round(s.Round).uploads
	if w.chance(0.7) {
		u.write(fmt.Sprint("spam ", w.Uint64()))
	}
	servers := slices.Clone(w.servers[:])
	shuffle(w, servers)

	// It cancels a colluder's excess if there is one left, more often than not.
	if i := slices.IndexFunc(earlier, func(e *upload) bool { return e.excess != nil }); i >= 0 && w.chance(0.6) {
		u.excess = make(field.Vector, s.Shape.Words())
		u.excess.Sub(earlier[i].excess)
		u.finish().sendTo(servers)
		return
	}
	switch oneOf(w, "word", "stuffing", "broken", "twin", "twin", "rubbish", "two headers", "few servers", "none") {
	case "word":
		u.excess = make(field.Vector, s.Shape.Words())
		u.excess[oneOf(w, w.IntN(len(u.excess)), s.Shape.Idle(w.IntN(table.Lanes)), s.Shape.Cell(0, 1))] = w.word()
	case "stuffing":
		u.excess = make(field.Vector, s.Shape.Words())
		s.Shape.Add(u.excess, s.Shape.NewEntry(record.Post{Text: "stuffed"}, true, w.bytes))
	case "broken":
		u.broken = true
	case "twin":
		if i := slices.IndexFunc(earlier, (*upload).real); i >= 0 && u.real() {
			u.entry.Cells = earlier[i].entry.Cells
		}
	case "rubbish":
		if u.real() {
			u.entry.Text[w.IntN(table.TextWords)], u.post = 1<<63, record.Post{}
		}
	case "two headers":
		other := c.draft(s)
		other.write(fmt.Sprint("other ", w.Uint64()))
		other.finish().sendTo(servers[:2+w.IntN(3)])
	case "few servers":
		servers = servers[:3+w.IntN(federation.Quorum-2)]
	}
	u.finish().sendTo(servers)
}

func (u *upload) real() bool { return u.entry.Cells[0] != 0 }
