package simulation

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
	"github.com/lanternwall/lanternwall/internal/client/session"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A client is a source, which follows the real rules, or else an attacker.
type client struct {
	w      *testCluster
	number uint32
	key    ed25519.PrivateKey
	node
	hostile    bool
	scripted   bool      // as an attacker, it sends only what a script says
	attackRate float64   // the chance that an attacker's submission is an attack
	floods     bool      // as an attacker, it posts in every round, to overflow the sheet
	forged     []*upload // all that it has made as an attacker
	entry      *server   // if set, where it next uploads as an attacker
	postRate   float64   // the chance that it writes a post in a round

	reads          bool
	skew           time.Duration
	outboxSnapshot []byte          // of its outbox, on disk
	lastHeader     submission.Name // is on its disk too
	queued         []string        // every text that has been in one
	run            *clientRun      // or nil

	voided    []uint64 // the posts that were in a voided round, and have not had their owner's word since
	undecided bool     // its owner does not give that word
}

// An upload is a real submission, and the truth about it.
type upload struct {
	*submission.Submission
	member claimID
	client *client
	roots  submission.Roots
	seeds  [submission.Pairs]submission.Seed
	post   record.Post // zero unless it has a valid one
	counts bool        // it takes cells, whatever its text
	broken bool        // it is malformed in a way that nobody can cancel
	inside any         // what else its kind knows of it

	previous submission.Name // that a forged header names
	under    *upload         // if a forged claim is to be bare: an earlier one under the same dealing
}

func (c *client) public() ed25519.PublicKey { return c.key.Public().(ed25519.PublicKey) }

func (c *client) dial(server *server) *connEnd {
	return c.w.connect(&c.node, server, func(r *serverRun, far *connEnd) { r.serveClient(c, far) })
}

// A clientRun is an honest client, from one start to the next crash. It is the session's
// [session.Network] and [session.Queue].
type clientRun struct {
	*client
	session *session.Session
	outbox  *outbox.Outbox
	sender  submission.Sender
	conns   []*connEnd
	wake    time.Time
	visit   session.Visit
}

func (c *client) join() {
	c.reads, c.skew, c.outboxSnapshot = c.w.chance(0.3), oneOf(c.w, 0, 0, 0, -time.Minute,
		7*time.Second), new(outbox.Outbox).Snapshot()
	c.start()
}

func (c *client) start() {
	w := c.w
	s := &clientRun{client: c, outbox: must.Get(outbox.Parse(c.outboxSnapshot)),
		sender: submission.Sender{Federation: w.fed.ID(), Key: c.key, Life: submission.Life(w.fed.Period)}}
	s.outbox.UseRules(w.fed.Federation, 0)
	s.session = session.New(session.Config{
		Federation: w.fed.Federation, Key: c.key, Number: c.number, Confirmed: true, Reads: c.reads, Resume: s.outbox.Resume(),
		Seed: [32]byte(w.bytes(32)), Network: s, Queue: s,
	}, s.time())
	c.run = s
	s.step(session.Event{})
}

func (c *client) restart(down time.Duration) {
	if c.run != nil {
		c.stop()
		c.w.after(down, c.start)
	}
}

func (c *client) stop() {
	for _, conn := range c.run.conns {
		conn.Close()
	}
	c.run = nil
}

func (c *client) time() session.Time {
	now := c.w.now.Add(c.skew)
	return session.Time{Monotonic: now, Wall: now}
}

func (s *clientRun) step(a session.Event) {
	status, wake := s.session.Step(s.time(), a)
	s.visit = status.Visit
	if wake = wake.Add(-s.skew); !wake.Equal(s.wake) {
		s.wake = wake
		s.w.at(wake, func() {
			if s.run == s && s.wake.Equal(wake) {
				s.wake = time.Time{}
				s.step(session.Event{})
			}
		})
	}
}

func (s *clientRun) Dial(l *session.Link, server int) session.Socket {
	conn := s.dial(s.w.servers[server-1])
	conn.arrived = func() {
		m, err := conn.take(update.Limit(s.reads))
		s.step(session.Event{Link: l, Message: m, Err: err})
	}
	s.conns = append(s.conns, conn)
	return &socket{conn, s.client, s.time().Monotonic}
}

type socket struct {
	conn   *connEnd
	client *client
	moved  time.Time
}

func (s *socket) Close()                      { s.conn.Close() }
func (s *socket) Progress() (time.Time, bool) { return s.moved, false }

func (s *socket) Send(messages ...wire.Message) {
	for _, m := range messages {
		s.conn.Send(m)
	}
	s.moved = s.client.time().Monotonic
}

func (s *clientRun) Unused() uint64 { return s.outbox.Unused() }
func (s *clientRun) Unsent() uint64 { return s.outbox.Unused() }

// A spyEncoder is an encoder that records the roots and seeds, which a client overwrites.
type spyEncoder struct {
	submission.Encoder
	*upload
}

func (s spyEncoder) Fill(d *submission.Draft, post *record.Padded) {
	s.Encoder.Fill(d, post)
	s.roots, s.seeds = d.Roots, d.Seeds
}

func (s *clientRun) Build(round uint64, terms record.Terms, cutOff time.Time, number uint32, dealTo *session.SealingKeys) (*submission.Submission, error) {
	w, table := s.w, s.w.kind.encoder(round, terms)
	if w.chance(s.postRate) {
		text := fmt.Sprintf("from client %d, before round %d", number, round)
		must.Get(0, s.outbox.Add(w.Uint64()|1, text, outbox.Guards{Crowd: outbox.AnyCrowd, NoWait: true}, cutOff.Add(-time.Second)))
		s.queued = append(s.queued, text)
	}
	for _, p := range s.outbox.Posts() {
		if p.Kept() != 0 && !s.undecided {
			must.Get(0, s.outbox.Release(p.ID, cutOff.Add(-time.Second)))
			s.voided = slices.DeleteFunc(s.voided, func(id uint64) bool { return id == p.ID })
		}
	}
	post := s.outbox.Take(outbox.NextRound{
		Round: round, CutOff: cutOff, Now: s.time().Wall, WaitRandom: w.Uint32(),
		Nonces: outbox.Nonces{Secret: [32]byte{byte(w.Uint64())}, Max: table.MaxNonce()},
	})
	w.require(!slices.Contains(s.voided, post.ID), "promise 4: client %d sends a voided post again unasked", number)
	u := &upload{client: s.client, post: post.Post(), counts: post.ID != 0}
	s.sender.Previous = s.lastHeader
	if dealTo != nil {
		u.Submission = must.Get(s.sender.Deal(round, number, spyEncoder{table, u}, *dealTo, &post.Padded))
	} else {
		u.Submission = must.Get(s.sender.Bare(round, number, spyEncoder{table, u}, &post.Padded))
	}
	s.lastHeader = submission.NameOf(u.Header.Hash())
	s.outboxSnapshot = s.outbox.Snapshot()
	w.kind.learn(u, terms)
	w.checkBuilt(u, table)
	return u.Submission, nil
}

func (s *clientRun) Saved(round uint64, _ uint32, servers []int) {
	s.outbox.Attend(round, s.time().Wall)
	s.w.checkReceipt(s.client, round, servers)
}

func (s *clientRun) CopyFound(submission.Name) {
	s.w.require(false, "promise 2: client %d takes its folder for a copy, and would keep its posts back", s.number)
}

func (s *clientRun) Yield(to submission.Admission, _ bool) { s.CopyFound(to.Header) }

func (s *clientRun) Settle(res session.Result) {
	s.sender.StepTo(res.Record.Number + 1)
	s.outbox.Count(res.Record.Number, res.Missed, res.Age, s.time().Wall)
	id, published, _ := s.outbox.Settle(res.Record, outbox.Evidence{
		Federation: s.w.fed.ID(), Included: res.Included, Digests: res.Digests,
	})
	// The liars may have read the text of a voided round, or in a stuck cell of a sheet.
	stuck := !published && res.Record.Unrecovered > 0
	if id != 0 && (res.Record.Outcome == record.Voided || stuck) {
		s.voided = append(s.voided, id)
	}
	s.w.checkSettled(s.client, res.Record, id != 0, published)
}

// attack has the attackers enter a round whose terms have just been published. They go
// together, and in every second round to one entry, so that some buckets are large.
func (w *testCluster) attack(round uint64, terms record.Terms) {
	w.at(terms.Deadline.Add(-w.upTo(period*2/3)), func() {
		// They may all keep their parts from one server, which then lacks most of a bucket.
		victims := oneOf(w, nil, nil, []int{w.IntN(federation.Size)})
		entry := oneOf(w, w.servers[:]...)
		for _, c := range w.clients {
			if c.entry = nil; round%2 == 0 {
				c.entry = entry
			}
			if c.hostile && !c.scripted && (w.calmRound == 0 || round <= w.calmRound) {
				c.attack(round, terms, victims)
			}
		}
	})
}

func (c *client) attack(round uint64, terms record.Terms, victims []int) {
	w := c.w
	malicious := w.chance(c.attackRate)
	build := func() *upload {
		u := &upload{client: c}
		if c.floods || w.chance(max(c.postRate, 0.5)*c.attackRate) {
			u.post, u.counts = record.Post{Text: fmt.Sprint("spam ", w.Uint64()), Nonce: uint64(w.Uint32())}, true
		}
		// Half its claims are bare: under a dealing that stands or, as an attack, under any.
		usable := slices.DeleteFunc(slices.Clone(c.forged), func(e *upload) bool {
			return e.Header.Round >= round || !w.stood[e.Header.Dealing] && !(malicious && w.chance(0.2))
		})
		if len(usable) > 0 && w.chance(0.5) {
			u.under = usable[len(usable)-1]
		}
		c.forged = append(c.forged, w.forge(u, round, malicious))
		return u
	}
	u, order := build(), w.Perm(federation.Size)
	if victims != nil {
		c.upload(u, victims)
		return
	}
	switch oneOf(w, "two headers", "few servers", "few servers", "half an upload", "", "") {
	case "two headers":
		if malicious {
			other, cut := build(), 2+w.IntN(3)
			if u.Dealing != nil && other.Dealing != nil {
				w.logf("dealt twice at once: client %d, round %d", c.number, round)
			}
			c.upload(other, order[cut:])
			c.upload(u, order[:cut*w.IntN(2)])
			return
		}
	case "few servers":
		if malicious {
			c.upload(u, order[:1+w.IntN(map[bool]int{false: 3, true: 5}[u.Dealing == nil])])
			return
		}
	case "half an upload":
		raw := encode(wire.NewUpload(u.Submission))
		c.send(oneOf(w, w.servers[:]...), u, oneOf(w, raw[:1+w.IntN(len(raw)-1)], w.flipBit(raw)))
	}
	c.upload(u, nil)
}

// newDraft starts a forged upload's draft.
func (w *testCluster) newDraft(u *upload, round uint64) *submission.Draft {
	d := submission.NewDraft(w.fed.ID(), round, u.client.number)
	if u.under == nil {
		u.deal(d)
	} else {
		d.Roots, d.Header.Dealing = u.under.roots, u.under.Header.Dealing
		d.Roots.Step(round - u.under.Header.Round)
	}
	copy(d.Header.Salt[:], u.previous[:])
	d.DeriveSeeds()
	return d
}

func (u *upload) deal(d *submission.Draft) {
	d.Deal(u.client.key, submission.Life(u.client.w.fed.Period))
}

// forge completes u. It passes the audit unless it is malicious.
func (w *testCluster) forge(u *upload, round uint64, malicious bool) *upload {
	terms := w.rounds[round].Terms
	draft := w.kind.forge(u, round, terms, malicious)
	u.Submission, u.roots, u.seeds = draft.Seal(terms.SealingKeys), draft.Roots, draft.Seeds
	w.recordUpload(u)
	return u
}

// upload sends some entry a submission. For the servers at some indices, the MACs or the packets are spoiled.
func (c *client) upload(u *upload, spoiled []int) {
	c.uploadAt(cmp.Or(c.entry, oneOf(c.w, c.w.servers[:]...)), u, oneOf(c.w, "MAC", "packet", "root"), spoiled...)
	c.entry = nil // which takes one upload only
}

func (c *client) uploadAt(entry *server, u *upload, how string, spoiled ...int) {
	w, m := c.w, wire.NewUpload(u.Submission)
	if m.Deal == nil {
		how = "MAC"
	}
	for _, i := range spoiled {
		switch w.logf("spoiled a %s: client %d, for server %d", how, c.number, i+1); how {
		case "MAC":
			m.MACs[i][0]++
		case "packet":
			copy(m.Deal.Packets[i][:], w.flipBit(u.Packets[i]))
		case "root":
			roots := u.roots.Of(i + 1)
			roots[w.IntN(len(roots))][0]++
			copy(m.Deal.Packets[i][:], roots.Seal(u.Header.Dealing, i+1, w.rounds[m.Round].Terms.SealingKeys[i]))
		}
	}
	c.send(entry, u, encode(m))
}

// send sends an entry the bytes of an Upload, and any body, without waiting to be asked.
func (c *client) send(entry *server, u *upload, raw []byte) {
	conn := c.dial(entry)
	if len(u.Body) > 0 {
		conn.Send(&wire.Offer{Round: u.Header.Round})
	}
	if conn.transmit(raw); len(u.Body) > 0 {
		conn.Send(&wire.Body{Bytes: u.Body})
	}
	c.w.after(period/3, func() { conn.Close() })
}
