package server_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/drill/traitor"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/trace"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/whole"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

var honest, hostile = []int{1, 2, 3, 4, 5}, []int{6, 7}

// TestPrivacy records all that two prying servers and their clients receive,
// while real clients post through everything that can befall a round. It then
// holds the recording against an oracle; see recording_test.go.
//
// Each scenario is run until it has had its effect, so a slow machine only makes
// for more rounds. All of them are checked.
func TestPrivacy(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("takes a minute")
	}
	t.Parallel()
	for tables, kind := range map[federation.Tables]func(*privacyHarness) kindDriver{
		federation.Factored: func(s *privacyHarness) kindDriver { return factoredDriver{s} },
		federation.Whole:    func(s *privacyHarness) kindDriver { return newWholeDriver(s) },
	} {
		t.Run(string(tables), func(t *testing.T) {
			t.Parallel()
			s := newPrivacyHarness(t, tables)
			s.kind = kind(s)
			s.runAll(t)
		})
	}
}

// A kindDriver is what is special to one kind of table.
type kindDriver interface {
	// attack has an accomplice submit a post through a traitor.
	attack(by *manualClient, malformed bool)
	// runScenarios runs the scenarios that only this kind has.
	runScenarios()
	// steps returns the steps whose shares the scenarios must bring out.
	steps() []int
	// read returns the post in an upload, if there is one and the seeds are right.
	read(terms record.Terms, u *recordedUpload, seeds map[submission.Pair]submission.Seed) []record.Post
	oracle(*roundResult) oracle
}

// An oracle knows what the rules let honest servers give away in one round.
type oracle interface {
	allows(receivedShare) bool
	// reconstruct returns the posts that the traitors can work out from honest shares and their own.
	reconstruct([]receivedShare) []record.Post
}

func (s *privacyHarness) runAll(t *testing.T) {
	s.startClients(24)
	s.kind.runScenarios()

	helper := s.enrolAccomplice()
	s.runScenario(scenario{name: "repairs", kinds: []string{traitor.Withhold}, attack: func() { s.kind.attack(helper, false) },
		done: func(r *roundResult) bool { return r.has(helper.id) && r.published > 0 }})

	s.runScenario(scenario{name: "restarts between the audit and the verdict", attack: s.submitMalformed,
		audited: func(number uint64) {
			s.stop(1, 7)
			s.update(func() { s.statements = slices.DeleteFunc(s.statements, isVote) })
			s.start(1, 7)
			s.awaitVotes(number, 1)
		},
		done: func(r *roundResult) bool { return len(r.record.Convicted) > 0 && r.published > 0 }})

	s.runScenario(scenario{name: "a round given up after its audit", unaudited: true,
		audited: func(number uint64) {
			s.update(func() { s.allowGiveUp = true })
			s.waitPublished(number)
			s.update(func() { s.allowGiveUp = false })
		},
		done: func(r *roundResult) bool { return r.record.Outcome == record.GaveUp && r.withheld > 0 }})

	s.runScenario(scenario{name: "a crowd thinned to two", thin: true,
		done: func(r *roundResult) bool { return r.record.Outcome == record.TooFew && r.withheld > 0 }})

	if s.fed.Tables == federation.Whole { // factored tables open nothing before the verdict
		s.runScenario(scenario{name: "a round voided after its tags",
			audited: func(number uint64) { // the first may still be too thin to open
				if len(submitted(s.testCluster, func(e ledger.Audited) bool { return e.Round == number })) > 0 {
					s.voidUndecided(number)
				}
			},
			done: func(r *roundResult) bool { return r.record.Outcome == record.Voided && r.withheld > 0 }})
	} else {
		s.voidAfterVerdicts()
	}

	s.stopClients()
	s.stop(allServers...)
	t.Run("seeds", s.checkSeeds)
	t.Run("shares", s.checkShares)
	t.Run("texts", s.checkTexts)
}

// voidAfterVerdicts has only the traitors hear a product share: that of the sheet, and then those of a widening.
func (s *privacyHarness) voidAfterVerdicts() {
	for _, reveal := range []int{sheet, slice, sheets} {
		s.runScenario(scenario{name: "a round voided at the reveal of its " + revealNames[reveal], posters: 8, stuckAt: &reveal,
			done: func(r *roundResult) bool { return r.record.Outcome == record.Voided && r.withheld > privacyWidensAbove }})
	}
	for range 3 {
		s.runScenario(scenario{name: "a round after those", posters: 8, done: func(r *roundResult) bool { return r.published > 0 }})
	}
}

// A privacyHarness is a cluster with two traitors, a crowd of real clients, and a recording.
type privacyHarness struct {
	*testCluster
	*recording
	crowd       []*client.Client
	stopClients func()
	kinds       atomic.Pointer[[]string] // of treachery, beside prying
	only        atomic.Pointer[[]uint32] // unless nil, the clients whose uploads get through unspoiled
	posts       int
}

type scenario struct {
	name      string
	kinds     []string
	posters   int                      // how many clients have a post waiting; the capacity if zero
	oneBucket bool                     // the log hears of all answers at once
	thin      bool                     // the network lets only two clients in
	unaudited bool                     // the log does not hear that the audit has ended
	holdBack  func(ledger.Signed) bool // further statements to keep from the log
	attack    func()
	audited   func(round uint64) // runs while the votes are kept from the log
	stuckAt   *int               // the reveal whose product shares no honest server hears, until the round is voided
	done      func(*roundResult) bool
}

func newPrivacyHarness(t *testing.T, tables federation.Tables) *privacyHarness {
	g := createClusterWith(t, federation.Federation{Period: 2 * time.Second, Tables: tables, Capacity: 4, Ceiling: 4, MinCrowd: 3})
	s := &privacyHarness{testCluster: g, recording: newRecording(g)}
	s.kinds.Store(new([]string))
	plot := traitor.Options{
		Keys: map[int]*federation.ServerKey{6: g.Secrets.Key(6), 7: g.Secrets.Key(7)},
		On:   func(kind string) bool { return kind == traitor.Pry || slices.Contains(*s.kinds.Load(), kind) },
	}
	g.adjust = func(ctx context.Context, n int, config server.Config) server.Config {
		config = s.tap(n, config)
		config.WrapKind = func(round.Kind) round.Kind {
			kind := whole.New(widenedAbove(0), 0) // for a product share in one message
			if tables == federation.Factored {
				kind = widenedAbove(privacyWidensAbove)
			}
			return tappedKind{kind, s.recording, n}
		}
		if slices.Contains(hostile, n) {
			config = traitor.Wrap(ctx, config, plot)
		}
		return config
	}
	g.start(allServers...)
	g.waitForAllKeys()
	return s
}

// startClients starts n real clients.
func (s *privacyHarness) startClients(n int) {
	ctx, cancel := context.WithCancel(trace.With(s.t.Context(), &trace.Hooks{Conn: s.clientConn}))
	var running sync.WaitGroup
	s.stopClients = func() { cancel(); running.Wait() }
	s.t.Cleanup(s.stopClients)
	for range n {
		s.invited++
		config := client.Config{Guards: client.Unguarded, Folder: new(client.Memory)}
		if err := client.Create(config, s.fed, s.Invite(s.invited)); err != nil {
			s.t.Fatal(err)
		}
		c := must.Get(client.Open(config))
		s.crowd = append(s.crowd, c)
		running.Go(func() { c.Run(ctx) })
	}
}

// A thinningConn spoils the MACs of a client that the network does not let in.
type thinningConn struct {
	wire.Conn
	letIn func() bool
}

func (c thinningConn) Send(m wire.Message) error {
	if upload, ok := m.(*wire.Upload); ok && !c.letIn() {
		spoiled := *upload
		spoiled.MACs, m = submission.MACs{}, &spoiled
	}
	return c.Conn.Send(m)
}

func (s *privacyHarness) clientConn(_ int, _ ed25519.PrivateKey, conn wire.Conn) wire.Conn {
	number := new(atomic.Uint32)
	return s.watch(number, thinningConn{conn, func() bool {
		only := s.only.Load()
		return only == nil || slices.Contains(*only, number.Load())
	}})
}

// enrolAccomplice enrols a client that works for the traitors.
func (s *privacyHarness) enrolAccomplice() *manualClient {
	recruit := s.enrol()
	s.accomplices.Store(string(recruit.key.Public().(ed25519.PublicKey)), true)
	return recruit
}

// send has an accomplice upload through a traitor.
func (s *privacyHarness) send(by *manualClient, sub *submission.Submission, malformed bool) *recordedUpload {
	u := &recordedUpload{Submission: sub, accomplice: true, malformed: malformed}
	s.add(u)
	by.upload(hostile[0], sub)
	return u
}

func (s *privacyHarness) submitMalformed() { s.kind.attack(s.enrolAccomplice(), true) }

func (s *privacyHarness) runScenario(sc scenario) {
	s.kinds.Store(&sc.kinds)
	if s.only.Store(nil); sc.thin {
		s.only.Store(&[]uint32{s.crowd[0].Status().Number, s.crowd[1].Status().Number})
	}
	s.waitUntil("the scenario has had its effect: "+sc.name, func() bool {
		for _, c := range s.crowd[:max(sc.posters, s.fed.Capacity)] {
			if len(slices.DeleteFunc(c.Waiting(), func(w client.Waiting) bool { return w.Kept != 0 })) < 2 {
				s.posts++
				must.Get(c.Post(fmt.Sprint("secret number ", s.posts)))
			}
		}
		r := s.runRound(sc)
		s.t.Logf("%s: round %d is %v, with %d buckets, %d participants and %d convicted; %d honest posts published, %d not",
			sc.name, r.record.Number, r.record.Outcome, len(r.buckets), r.record.Participants, len(r.record.Convicted), r.published, r.withheld)
		// A share that is out of turn may ruin a later round, so the test does not wait for its end.
		for _, h := range s.sharesIn(r.record.Number) {
			if !r.allows(h) {
				s.t.Fatalf("server %d released a share of step %d that the rules do not name", h.from, h.Step)
			}
		}
		return sc.done(r)
	})
}

func (s *privacyHarness) runRound(sc scenario) *roundResult {
	terms, number := s.terms(), s.round
	holdBackFrom := func(from uint64) func(ledger.Signed) bool {
		return func(e ledger.Signed) bool {
			h, answers := e.Statement.(ledger.Answers)
			_, audited := e.Statement.(ledger.Audited)
			return isVote(e) || audited && sc.unaudited || answers && sc.oneBucket && h.Round >= from || sc.holdBack != nil && sc.holdBack(e)
		}
	}
	s.update(func() { s.holdBack = holdBackFrom(number) })
	time.Sleep(time.Until(s.terms().Deadline))
	s.copySecrets()
	if sc.attack != nil {
		sc.attack()
		s.waitBlocks(1, 2)
	}
	s.update(func() { s.holdBack = holdBackFrom(number + 1) })
	s.waitBlocks(1, 2)
	s.closeRound()
	if sc.unaudited {
		s.waitUntil("the audit has ended", func() bool {
			ended := submitted(s.testCluster, func(e ledger.Audited) bool { return e.Round == number })
			voted := submitted(s.testCluster, func(e ledger.VerdictVote) bool { return e.Round == number }) // too few
			return !slices.ContainsFunc(honest, func(n int) bool { return !slices.Contains(append(ended, voted...), n) })
		})
	} else {
		s.awaitVotes(number, honest...)
	}
	buckets := s.findBuckets(number)
	s.deafTo(sc.stuckAt)
	if sc.audited != nil {
		sc.audited(number)
	}
	s.update(func() { s.holdBack = func(e ledger.Signed) bool { return !isVote(e) && holdBackFrom(number+1)(e) } })
	if sc.stuckAt != nil {
		s.voidIfStuck(number)
	}
	r := s.conclude(terms, buckets, s.waitPublished(number), sc.stuckAt)
	s.copyDisks()
	return r
}

// deafTo keeps the product shares of a reveal, if there is one, from the honest servers.
func (s *privacyHarness) deafTo(reveal *int) {
	s.update(func() {
		s.intercept = func(_, to int, m wire.Message) wire.Message {
			if p, ok := m.(*wire.Product); ok && reveal != nil && int(p.Reveal) >= *reveal && slices.Contains(honest, to) {
				return nil
			}
			return m
		}
	})
}

// voidIfStuck casts five votes, as operators can once a widening has stood still for long.
// It leaves alone a round that ends by itself, as one does that has too few posts to be widened.
func (s *privacyHarness) voidIfStuck(number uint64) {
	s.waitUntil("the round has ended, or is stuck", func() bool {
		return !slices.ContainsFunc(s.status(1).Rounds, func(r health.RoundStatus) bool { return r.Number == number && r.Stage != health.Stuck })
	})
	for _, n := range honest {
		var submit func([]byte)
		s.update(func() { submit = s.submitters[n] })
		submit(ledger.Sign(s.fed, s.Secrets.Key(n), ledger.VoidVote{Round: number}))
	}
}

// A roundResult is what really happened in a round.
type roundResult struct {
	oracle
	terms        record.Terms
	record       *record.Round
	buckets      [][]*recordedUpload // with nil for each contribution
	participants []*recordedUpload
	voidedAt     *int // the last reveal that was begun, if the round was voided after its verdict

	posts               []record.Post // that honest clients sent to it
	published, withheld int           // of those that were admitted
	exposed             []record.Post // those withheld by a void after the verdict
}

// admitted returns the clients' submissions, in order.
func (p *roundResult) admitted() []*recordedUpload {
	return slices.DeleteFunc(slices.Concat(p.buckets...), func(u *recordedUpload) bool { return u == nil })
}

func (p *roundResult) has(client uint32) bool {
	return slices.ContainsFunc(p.participants, func(u *recordedUpload) bool { return u.Header.Client == client })
}

func isMalformed(u *recordedUpload) bool { return u.malformed }

func (s *privacyHarness) conclude(terms record.Terms, buckets [][]*recordedUpload, result *record.Round, stuckAt *int) *roundResult {
	p := &roundResult{terms: terms, record: result, buckets: buckets}
	if result.Outcome == record.Voided {
		p.voidedAt = stuckAt
	}
	p.participants = slices.DeleteFunc(p.admitted(), isMalformed)
	for _, u := range s.uploadsTo(result.Number) {
		posts := s.kind.read(terms, u, s.unseal(u))
		if u.accomplice || len(posts) == 0 {
			continue
		}
		p.posts = append(p.posts, posts[0])
		if result.Has(posts[0]) {
			p.published++
		} else if p.has(u.Header.Client) {
			p.withheld++
			if p.voidedAt != nil {
				p.exposed = append(p.exposed, posts[0])
			}
		}
	}
	p.oracle, s.rounds[result.Number] = s.kind.oracle(p), p
	return p
}

func (s *privacyHarness) awaitVotes(round uint64, servers ...int) {
	s.waitUntil("the audit is over", func() bool {
		voters := submitted(s.testCluster, func(v ledger.VerdictVote) bool { return v.Round == round })
		return !slices.ContainsFunc(servers, func(n int) bool { return !slices.Contains(voters, n) })
	})
}

// findBuckets returns who is where in a round that server 2 has audited.
func (s *privacyHarness) findBuckets(round uint64) (buckets [][]*recordedUpload) {
	uploads := map[[32]byte]*recordedUpload{}
	for _, u := range s.uploadsTo(round) {
		uploads[u.Header.Hash()] = u
	}
	return s.admittedOf(round, uploads)
}

// admittedOf returns a round's buckets, with nil for each claim whose hash is not in uploads.
func (s *privacyHarness) admittedOf(round uint64, uploads map[[32]byte]*recordedUpload) (buckets [][]*recordedUpload) {
	s.lock.Lock()
	defer s.lock.Unlock()
	for _, refs := range s.buckets[round] {
		var bucket []*recordedUpload
		for _, ref := range refs {
			bucket = append(bucket, uploads[s.batches[ref.Batch].ClaimHash(int(ref.Place))])
		}
		buckets = append(buckets, bucket)
	}
	return buckets
}

func grow[T any](s []T, index int) []T { return append(s, make([]T, max(index+1-len(s), 0))...) }

// copySecrets takes every server's sealing keys before they can be erased.
func (s *privacyHarness) copySecrets() {
	for _, n := range allServers {
		for _, path := range must.Get(filepath.Glob(filepath.Join(s.dataDir(n), "keys", "*.key"))) {
			data, _ := os.ReadFile(path)
			if secret, err := submission.ParseSealingSecret(data); err == nil {
				s.secrets[n][string(data)] = secret
			}
		}
	}
}

// copyDisks adds the traitors' files to the recording. They hold what came over
// the log's own links, which this test does not record.
func (s *privacyHarness) copyDisks() {
	for _, n := range hostile {
		filepath.WalkDir(s.dataDir(n), func(path string, _ os.DirEntry, _ error) error {
			data, _ := os.ReadFile(path)
			s.keep(data)
			return nil
		})
	}
}
