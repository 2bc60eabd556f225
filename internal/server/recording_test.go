package server_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/kinds/encoder"
	"github.com/lanternwall/lanternwall/internal/ledger"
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
	format      func(round uint64) batch.Format
	logged      func() []ledger.Signed                  // all that the log has been given so far
	accomplices sync.Map                                // their public keys
	secrets     [8]map[string]*submission.SealingSecret // of each server
	rounds      map[uint64]*roundResult

	lock          sync.Mutex
	uploads       []*recordedUpload
	contributions map[[32]byte]*recordedUpload // by their claim's hash
	dealings      map[submission.Name]*recordedDealing
	batches       map[[32]byte]*batch.Batch
	bytes         map[string]bool // every message and file
	packets       map[string]bool // that the traitors have seen
	shares        []receivedShare
	buckets       map[uint64][][]submission.Ref // as server 2 has them
}

// A recordedDealing has the packets that anyone has been sent so far.
type recordedDealing struct {
	*submission.Dealing
	packets [submission.Servers][]byte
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
	accomplice bool
	malformed  bool

	// Filled by unseal.
	seeds      map[submission.Pair]submission.Seed
	firstRoots submission.Roots // of its dealing
}

func newRecording(g *testCluster) *recording {
	r := &recording{id: g.fed.ID(), logged: g.logged, contributions: map[[32]byte]*recordedUpload{},
		dealings: map[submission.Name]*recordedDealing{}, batches: map[[32]byte]*batch.Batch{},
		rounds: map[uint64]*roundResult{}, bytes: map[string]bool{}, packets: map[string]bool{},
		buckets: map[uint64][][]submission.Ref{}}
	claim, _ := encoder.For(g.fed, 0, record.Terms{Capacity: g.fed.Capacity}).Sizes()
	r.format = func(round uint64) batch.Format { return g.batchFormat(round, claim) }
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
		c.received(clone(m)) // the server may reuse a message's vectors
	}
	return m, err
}

func clone(m wire.Message) wire.Message {
	var encoded bytes.Buffer
	wire.Write(&encoded, m)
	return must.Get(wire.Read(&encoded, encoded.Len()))
}

// tap records what server n receives if it is hostile, and what it tells accomplices.
func (r *recording) tap(n int, config server.Config) server.Config {
	isHostile, network := slices.Contains(hostile, n), config.WrapPeer
	inner := func(peer int, conn wire.Conn) wire.Conn { return r.noteBatches(n, peer, network(peer, conn)) }
	config.WrapPeer = inner
	config.WrapClient = func(key ed25519.PublicKey, conn wire.Conn) wire.Conn {
		return tappedConn{conn, func(m wire.Message) {
			if _, ok := r.accomplices.Load(string(key)); ok {
				r.record(0, n, m)
			}
		}, func(m wire.Message) {
			if isHostile {
				r.record(0, 0, m)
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
			}, func(m wire.Message) { r.record(round.Load(), peer, m) }}
		}
	}
	return config
}

// noteBatches notes the batches that an entry sends a peer, and the contributions in them, for the oracle.
func (r *recording) noteBatches(entry, peer int, conn wire.Conn) wire.Conn {
	var round atomic.Uint64
	return tappedConn{conn, func(m wire.Message) {
		if m, ok := m.(*wire.Batch); ok {
			if b, err := r.format(round.Load()).Open(entry, m.Hash, slices.Clone(m.Body)); err == nil {
				r.addBatch(b, peer, slices.Clone(m.Packets))
			}
		}
	}, func(m wire.Message) {
		if m, ok := m.(*wire.WantBatches); ok {
			round.Store(m.Round)
		}
	}}
}

func (r *recording) addBatch(b *batch.Batch, peer int, packets []byte) {
	r.lock.Lock()
	defer r.lock.Unlock()
	r.batches[b.Hash] = b
	for place := range b.Len() {
		if b.Client(place) == submission.Contributor(b.Entry) && b.Packet(place, packets) != nil {
			r.dealing(b.Dealing(place)).packets[peer-1] = b.Packet(place, packets)
			r.contributions[b.ClaimHash(place)] = &recordedUpload{Submission: &submission.Submission{Header: new(b.Header(place))}}
		}
	}
}

// dealing returns the record of a dealing, which it makes if need be. The caller has the lock.
func (r *recording) dealing(d *submission.Dealing) *recordedDealing {
	name := submission.NameOf(d.Hash())
	if r.dealings[name] == nil {
		r.dealings[name] = &recordedDealing{Dealing: d}
	}
	return r.dealings[name]
}

func (r *recording) dealingNamed(name submission.Name) recordedDealing {
	r.lock.Lock()
	defer r.lock.Unlock()
	return *r.dealings[name]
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
	return len(steps) == len(r.kind.steps())
}

func (r *recording) record(round uint64, from int, m wire.Message) {
	var encoded bytes.Buffer
	wire.Write(&encoded, m)
	r.keep(encoded.Bytes())
	logged := r.logged()
	r.lock.Lock()
	defer r.lock.Unlock()
	switch m := m.(type) {
	case *wire.Upload:
		for i := 0; m.Deal != nil && i < len(m.Deal.Packets); i++ {
			r.packets[string(m.Deal.Packets[i][:])] = true
		}
	case *wire.Batch:
		for packet := range slices.Chunk(m.Packets, submission.PacketSize) {
			r.packets[string(packet)] = true
		}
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

// watch notes what an honest client uploads, and its number.
func (r *recording) watch(number *atomic.Uint32, conn wire.Conn) wire.Conn {
	var sub *submission.Submission
	return tappedConn{conn, func(m wire.Message) {
		switch m := m.(type) {
		case *wire.Upload:
			var standing [32]byte
			if m = clone(m).(*wire.Upload); m.Deal == nil {
				standing = r.dealingNamed(m.Dealing).Hash()
			}
			sub = m.Submission(r.id, number.Load(), r.format(m.Round).Life, standing)
			if _, hasBody := r.kind.(wholeDriver); !hasBody {
				r.add(&recordedUpload{Submission: sub})
			}
		case *wire.Body:
			sub.Body = slices.Clone(m.Bytes)
			r.add(&recordedUpload{Submission: sub})
		}
	}, func(m wire.Message) {
		if m, ok := m.(*wire.Status); ok {
			number.Store(m.Client)
		}
	}}
}

func (r *recording) add(u *recordedUpload) {
	r.lock.Lock()
	defer r.lock.Unlock()
	if !slices.ContainsFunc(r.uploads, func(old *recordedUpload) bool { return old.Header.Hash() == u.Header.Hash() }) {
		r.uploads = append(r.uploads, u)
	}
	if u.Dealing != nil {
		r.dealing(u.Dealing).packets = u.Packets
	}
}

func (r *recording) uploadsTo(round uint64) []*recordedUpload {
	r.lock.Lock()
	defer r.lock.Unlock()
	return slices.DeleteFunc(slices.Clone(r.uploads), func(u *recordedUpload) bool { return u.Header.Round != round })
}

// open tries a server's secrets on a packet, as if it were meant for server as.
func (r *recording) open(owner, as int, d *submission.Dealing, packet []byte) *submission.ServerRoots {
	for _, secret := range r.secrets[owner] {
		if roots, err := secret.Unseal(d, as, packet); err == nil {
			return roots
		}
	}
	return nil
}

// unseal returns an upload's seeds, by way of all the servers' secrets.
func (r *recording) unseal(u *recordedUpload) map[submission.Pair]submission.Seed {
	if u.seeds != nil {
		return u.seeds
	}
	u.seeds = map[submission.Pair]submission.Seed{}
	d := r.dealingNamed(submission.NameOf(u.Header.Dealing))
	for _, n := range allServers {
		if first := r.open(n, n, d.Dealing, d.packets[n-1]); first != nil {
			var seeds submission.Seeds
			roots := *first
			roots.Step(u.Header.Round - d.First)
			roots.Seeds(u.Header, n, &seeds)
			for i, pair := range submission.PairsOf(n) {
				u.seeds[pair], u.firstRoots[pair] = seeds[i], first[i]
			}
		}
	}
	return u.seeds
}

// honestSubmissions returns the submissions of honest clients, and the contributions of honest servers.
func (s *privacyHarness) honestSubmissions() []*recordedUpload {
	all := slices.DeleteFunc(slices.Clone(s.uploads), func(u *recordedUpload) bool { return u.accomplice })
	for _, u := range s.contributions {
		if n, _ := submission.ContributorOf(u.Header.Client); slices.Contains(honest, n) {
			all = append(all, u)
		}
	}
	return all
}

// openSeenPackets adds to the recording whatever a traitor's secret opens of the packets in it.
func (r *recording) openSeenPackets() {
	for _, d := range r.dealings {
		for _, packet := range slices.DeleteFunc(slices.Clone(d.packets[:]), func(p []byte) bool { return !r.packets[string(p)] }) {
			for _, owner := range hostile {
				for _, as := range allServers {
					if roots := r.open(owner, as, d.Dealing, packet); roots != nil {
						r.keep(roots.Append(nil))
					}
				}
			}
		}
	}
	r.packets = nil
}

// knownSeeds returns those of some submissions' seeds that the traitors have, or can work out
// from a root of that round or an earlier one.
func (r *recording) knownSeeds(of []*recordedUpload) map[submission.Seed]bool {
	r.openSeenPackets()
	leadsTo, starts := map[string][]submission.Seed{}, make([]bool, 1<<24)
	start := func(s string) int { return int(s[0])<<16 | int(s[1])<<8 | int(s[2]) }
	want := func(secret [32]byte, seed submission.Seed) {
		s := string(secret[:])
		leadsTo[s], starts[start(s)] = append(leadsTo[s], seed), true
	}
	for _, u := range of {
		for _, seed := range r.unseal(u) {
			want(seed, seed)
		}
		roots := u.firstRoots
		for range u.Header.Round - r.dealingNamed(submission.NameOf(u.Header.Dealing)).First + 1 {
			for pair, seed := range u.seeds {
				want(roots[pair], seed)
			}
			roots.Step(1)
		}
	}
	found := map[submission.Seed]bool{}
	for b := range r.bytes {
		for ; len(b) >= 32; b = b[1:] {
			if starts[start(b)] {
				for _, seed := range leadsTo[b[:32]] {
					found[seed] = true
				}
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
	steps := map[uint32]int{}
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
	if slices.ContainsFunc(r.kind.steps(), func(step int) bool { return steps[uint32(step)] == 0 }) {
		t.Error("some step was never recorded")
	}
}

// checkTexts: whatever text the traitors can work out in a round, that round published. If it was
// voided after its verdict, no later round may get the text, since two crowds would narrow down its sender.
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
			if slices.Contains(round.exposed, post) {
				for later, other := range r.rounds {
					if later > number && slices.ContainsFunc(other.posts, func(p record.Post) bool { return p.Text == post.Text }) {
						t.Errorf("round %d was voided after its verdict, yet %q was sent to round %d", number, post.Text, later)
					}
				}
			} else if posts[post] && !round.record.Has(post) {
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
