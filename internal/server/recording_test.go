package server_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A recording has what the traitors and their accomplices received, and the
// secrets to check that against.
type recording struct {
	id          [32]byte
	kind        kindDriver
	logged      func() []ledger.Signed                  // all that the log has been given so far
	accomplices sync.Map                                // their public keys
	secrets     [8]map[string]*submission.SealingSecret // of each server
	rounds      map[uint64]*roundResult

	lock          sync.Mutex
	uploads       []*recordedUpload
	contributions map[string]submission.Submission // by header, with the packets seen so far
	bytes         map[string]bool                  // every message and file
	packets       map[[2]string]bool
	shares        []receivedShare
	buckets       map[uint64][][]receipt.SubmissionID // of rounds of factored tables, as server 2 has them
}

type receivedShare struct {
	round uint64
	from  int
	*wire.Share
	logged []ledger.Signed // by then
}

// A recordedUpload is a submission that some client uploaded.
type recordedUpload struct {
	*submission.Submission
	key        ed25519.PrivateKey
	accomplice bool
	malformed  bool
	seeds      map[submission.Pair]submission.Seed // filled by unseal
}

func (u *recordedUpload) member() receipt.SubmissionID {
	return receipt.SubmissionID{Client: u.Header.Client, Header: u.Header.Hash()}
}

func newRecording(g *testCluster) *recording {
	r := &recording{id: g.fed.ID(), logged: g.logged, contributions: map[string]submission.Submission{},
		rounds: map[uint64]*roundResult{}, bytes: map[string]bool{}, packets: map[[2]string]bool{},
		buckets: map[uint64][][]receipt.SubmissionID{}}
	for n := range r.secrets {
		r.secrets[n] = map[string]*submission.SealingSecret{}
	}
	return r
}

// A tappedConn shows each message to a function on its way.
type tappedConn struct {
	wire.Conn
	sent, received func(wire.Message)
}

func (c tappedConn) Send(m wire.Message) error { c.sent(m); return c.Conn.Send(m) }

func (c tappedConn) Receive(limit int) (wire.Message, error) {
	m, err := c.Conn.Receive(limit)
	if err == nil {
		// The server may reuse a message's vectors, so the recording gets a copy.
		var encoded bytes.Buffer
		wire.Write(&encoded, m)
		c.received(must.Get(wire.Read(&encoded, limit)))
	}
	return m, err
}

// tap records what server n receives if it is hostile, and what it tells accomplices.
func (r *recording) tap(n int, config server.Config) server.Config {
	isHostile, network := slices.Contains(hostile, n), config.WrapPeer
	inner := func(peer int, conn wire.Conn) wire.Conn { return contributionRecorder{network(peer, conn), r, peer} }
	config.WrapPeer = inner
	config.WrapClient = func(key ed25519.PublicKey, conn wire.Conn) wire.Conn {
		var header []byte
		var repeats submission.PacketCache
		return tappedConn{conn, func(m wire.Message) {
			if _, ok := r.accomplices.Load(string(key)); ok {
				r.record(0, n, nil, m)
			}
		}, func(m wire.Message) {
			if offer, ok := m.(*wire.Offer); ok {
				header = offer.Header
			}
			if packets, ok := m.(*wire.Packets); ok {
				m = &wire.Packets{Sealed: restore(&repeats, packets)}
			}
			if isHostile {
				r.record(0, 0, header, m)
			}
		}}
	}
	if isHostile {
		config.WrapPeer = func(peer int, conn wire.Conn) wire.Conn {
			var round atomic.Uint64 // stays 0, in which nothing is opened, for shares that nobody subscribed to
			return tappedConn{inner(peer, conn), func(m wire.Message) {
				switch m := m.(type) {
				case *wire.Subscribe:
					round.Store(m.Round)
				case *wire.WantProducts:
					round.Store(m.Round)
				}
			}, func(m wire.Message) { r.record(round.Load(), peer, nil, m) }}
		}
	}
	return config
}

// A contributionRecorder notes the packets of servers' contributions, for the oracle.
type contributionRecorder struct {
	wire.Conn
	r    *recording
	peer int
}

func (c contributionRecorder) Send(m wire.Message) error {
	if f, ok := m.(*wire.Forward); ok {
		if h, err := submission.ParseHeader(f.Header); err == nil && isContribution(h) {
			c.r.lock.Lock()
			sub := c.r.contributions[string(f.Header)]
			sub.Header, sub.Packets[c.peer-1] = h, slices.Clone(f.Packet)
			c.r.contributions[string(f.Header)] = sub
			c.r.lock.Unlock()
		}
	}
	return c.Conn.Send(m)
}

func isContribution(h *submission.Header) bool { _, ok := receipt.ContributorOf(h.Client); return ok }

func (r *recording) contributionsTo(round uint64) (all []*recordedUpload) {
	r.lock.Lock()
	defer r.lock.Unlock()
	for _, sub := range r.contributions {
		if sub.Header.Round == round {
			all = append(all, &recordedUpload{Submission: &sub})
		}
	}
	return all
}

func (r *recording) sharesIn(round uint64) []receivedShare {
	r.lock.Lock()
	defer r.lock.Unlock()
	return slices.DeleteFunc(slices.Clone(r.shares), func(s receivedShare) bool { return s.round != round })
}

func (r *recording) sawEveryStep() bool {
	r.lock.Lock()
	defer r.lock.Unlock()
	steps := map[uint32]bool{}
	for _, s := range r.shares {
		steps[s.Step] = true
	}
	return len(steps) == r.kind.steps()
}

func (r *recording) record(round uint64, from int, header []byte, m wire.Message) {
	var encoded bytes.Buffer
	wire.Write(&encoded, m)
	r.keep(encoded.Bytes())
	logged := r.logged()
	r.lock.Lock()
	defer r.lock.Unlock()
	switch m := m.(type) {
	case *wire.Packets:
		for _, packet := range m.Sealed {
			r.packets[[2]string{string(header), string(packet)}] = true
		}
	case *wire.Forward:
		r.packets[[2]string{string(m.Header), string(m.Packet)}] = true
	case *wire.Share, *wire.Product:
		if s, _ := asShare(m); slices.Contains(honest, from) {
			r.shares = append(r.shares, receivedShare{round, from, &wire.Share{Step: s.Step, Bytes: slices.Clone(s.Bytes)}, logged})
		}
	}
}

func (r *recording) keep(b []byte) {
	r.lock.Lock()
	defer r.lock.Unlock()
	r.bytes[string(b)] = true
}

// watch notes what an honest client uploads.
func (r *recording) watch(_ int, key ed25519.PrivateKey, conn wire.Conn) wire.Conn {
	var sub *submission.Submission
	var repeats submission.PacketCache
	return tappedConn{conn, func(m wire.Message) {
		switch m := m.(type) {
		case *wire.Offer:
			sub = &submission.Submission{Header: must.Get(submission.ParseHeader(m.Header))}
		case *wire.Body:
			sub.Body = slices.Clone(m.Bytes)
		case *wire.Packets:
			copy(sub.Packets[:], restore(&repeats, m))
			r.add(&recordedUpload{Submission: sub, key: key})
		}
	}, func(wire.Message) {}}
}

func restore(repeats *submission.PacketCache, m *wire.Packets) (whole [][]byte) {
	for i, sent := range m.Sealed {
		whole = append(whole, repeats.Restore(i+1, sent))
	}
	return whole
}

func (r *recording) add(u *recordedUpload) {
	r.lock.Lock()
	defer r.lock.Unlock()
	if !slices.ContainsFunc(r.uploads, func(old *recordedUpload) bool { return old.Header.Hash() == u.Header.Hash() }) {
		r.uploads = append(r.uploads, u)
	}
}

func (r *recording) uploadsTo(round uint64) []*recordedUpload {
	r.lock.Lock()
	defer r.lock.Unlock()
	return slices.DeleteFunc(slices.Clone(r.uploads), func(u *recordedUpload) bool { return u.Header.Round != round })
}

// open tries a server's secrets on a packet, as if it were meant for server as.
func (r *recording) open(owner, as int, h *submission.Header, packet []byte) *submission.Seeds {
	for _, secret := range r.secrets[owner] {
		if seeds, err := secret.Unseal(h, as, packet); err == nil {
			return seeds
		}
	}
	return nil
}

// unseal returns an upload's seeds, by way of all the servers' secrets.
func (r *recording) unseal(u *recordedUpload) map[submission.Pair]submission.Seed {
	if u.seeds == nil {
		u.seeds = map[submission.Pair]submission.Seed{}
		for _, n := range allServers {
			if seeds := r.open(n, n, u.Header, u.Packets[n-1]); seeds != nil {
				for i, pair := range submission.PairsOf(n) {
					u.seeds[pair] = seeds[i]
				}
			}
		}
	}
	return u.seeds
}

// honestSubmissions returns the submissions of honest clients, and the contributions of honest servers.
func (s *privacyHarness) honestSubmissions() []*recordedUpload {
	all := slices.DeleteFunc(slices.Clone(s.uploads), func(u *recordedUpload) bool { return u.accomplice })
	for number := range s.rounds {
		for _, u := range s.contributionsTo(number) {
			if n, _ := receipt.ContributorOf(u.Header.Client); slices.Contains(honest, n) && u.Header.Verify(s.fed.Server(n).Identity) {
				all = append(all, u)
			}
		}
	}
	return all
}

// knownSeeds returns those of some submissions' seeds that occur anywhere in the
// recording, or in a packet of it that a traitor's secret opens.
func (r *recording) knownSeeds(of []*recordedUpload) map[submission.Seed]bool {
	for packet := range r.packets {
		h := must.Get(submission.ParseHeader([]byte(packet[0])))
		for _, owner := range hostile {
			for _, as := range allServers {
				if seeds := r.open(owner, as, h, []byte(packet[1])); seeds != nil {
					r.keep(seeds.Bytes())
				}
			}
		}
	}
	r.packets = nil
	wanted, starts := map[string]bool{}, make([]bool, 1<<24)
	start := func(s string) int { return int(s[0])<<16 | int(s[1])<<8 | int(s[2]) }
	for _, u := range of {
		for _, seed := range r.unseal(u) {
			wanted[string(seed[:])], starts[start(string(seed[:]))] = true, true
		}
	}
	found := map[submission.Seed]bool{}
	for b := range r.bytes {
		for ; len(b) >= 32; b = b[1:] {
			if starts[start(b)] && wanted[b[:32]] {
				found[submission.Seed([]byte(b[:32]))] = true
			}
		}
	}
	return found
}

// checkSeeds: the traitors have every seed of an admitted client but their own pair's.
func (s *privacyHarness) checkSeeds(t *testing.T) {
	r, honestSubs := s.recording, s.honestSubmissions()
	known, leaked, complete := r.knownSeeds(honestSubs), 0, 0
	for _, u := range honestSubs {
		have := 0
		for pair, seed := range r.unseal(u) {
			if known[seed] && pair.Has(hostile[0]) && pair.Has(hostile[1]) {
				leaked++
			} else if known[seed] {
				have++
			}
		}
		if have == submission.Pairs-1 {
			complete++
		}
	}
	t.Logf("%d messages and files; the traitors have 20 seeds of %d of %d honest submissions", len(r.bytes), complete, len(honestSubs))
	if leaked > 0 {
		t.Errorf("the traitors have their own pair's seed of %d honest submissions", leaked)
	}
	if complete == 0 {
		t.Error("the search does not even find the seeds that they are meant to have")
	}
}

// checkShares: every share that an honest server released is, byte for byte, one that the rules name.
func (r *recording) checkShares(t *testing.T) {
	steps := make([]int, r.kind.steps())
	wrong := map[[2]uint64]bool{}
	for _, s := range r.shares {
		round, step := r.rounds[s.round], s.Step
		if round != nil && round.allows(s) {
			steps[step]++
		} else if key := [2]uint64{s.round, uint64(step)}; !wrong[key] {
			wrong[key] = true
			t.Errorf("round %d: server %d released a share of step %d that the rules do not name", s.round, s.from, step)
		}
	}
	t.Logf("shares by step: %v", steps)
	if slices.Contains(steps, 0) {
		t.Error("some step was never recorded")
	}
}

// checkTexts: whatever text the traitors can work out in a round, that round published.
func (r *recording) checkTexts(t *testing.T) {
	known, read, withheld := r.knownSeeds(r.uploads), 0, 0
	for number, round := range r.rounds {
		posts := map[record.Post]bool{}
		for _, u := range r.uploadsTo(number) {
			seeds := map[submission.Pair]submission.Seed{}
			for pair, seed := range r.unseal(u) {
				if known[seed] {
					seeds[pair] = seed
				}
			}
			for _, post := range r.kind.read(round.terms, u, seeds) {
				posts[post] = true
			}
		}
		for _, post := range round.reconstruct(r.sharesIn(number)) {
			posts[post] = true
		}
		for _, post := range round.posts {
			if posts[post] && !round.record.Has(post) {
				t.Errorf("round %d (%v) did not publish %q, yet the traitors can read it", number, round.record.Outcome, post.Text)
			} else if posts[post] {
				read++
			}
		}
		withheld += round.withheld
	}
	t.Logf("the traitors worked out %d published texts; %d were sent and not published", read, withheld)
	if read == 0 {
		t.Error("the reconstruction does not even find the texts that were opened")
	}
}
