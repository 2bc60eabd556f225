package server_test

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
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
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

var honest, hostile = []int{1, 2, 3, 4, 5}, []int{6, 7}

// TestPrivacy records all that two prying servers and their clients receive,
// while real clients post through everything that can befall a round. It then
// holds the recording against the truth; see recording_test.go.
//
// Each scene is played until it has had its effect, so a slow machine only makes
// for more rounds. All of them are checked.
func TestPrivacy(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute")
	}
	t.Parallel()
	for tables, kind := range map[federation.Tables]func(*stage) play{
		federation.Factored: func(s *stage) play { return factoredPlay{s} },
		federation.Whole:    func(s *stage) play { return newWholePlay(s) },
	} {
		t.Run(string(tables), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, tables)
			s.kind = kind(s)
			s.playAll(t)
		})
	}
}

// A play is what is special to one kind of table.
type play interface {
	// attack has an accomplice submit a post through a traitor.
	attack(by *source, malformed bool)
	// scenes plays those that only this kind has.
	scenes()
	// steps returns how many steps have shares.
	steps() int
	// read returns the post in an upload, if there is one and the seeds are right.
	read(terms record.Terms, u *sent, seeds map[submission.Pair]submission.Seed) []record.Post
	truth(*played) truth
}

// A truth is what the rules let honest servers give away in one round.
type truth interface {
	names(heardShare) bool
	// reconstruct returns the posts that the traitors can work out from honest shares and their own.
	reconstruct([]heardShare) []record.Post
}

func (s *stage) playAll(t *testing.T) {
	s.gather(24)
	s.kind.scenes()

	helper := s.recruit()
	s.play(scene{name: "repairs", kinds: []string{traitor.Withhold}, attack: func() { s.kind.attack(helper, false) },
		done: func(r *played) bool { return r.has(helper.id) && r.published > 0 }})

	s.play(scene{name: "restarts between the audit and the verdict", attack: s.malform,
		audited: func(number uint64) {
			s.stop(1, 7)
			s.set(func() { s.statements = slices.DeleteFunc(s.statements, isVote) })
			s.start(1, 7)
			s.awaitVotes(number, 1)
		},
		done: func(r *played) bool { return len(r.record.Convicted) > 0 && r.published > 0 }})

	s.play(scene{name: "a round given up after its audit",
		audited: func(number uint64) {
			s.set(func() { s.giveUp = true })
			s.published(number)
			s.set(func() { s.giveUp = false })
		},
		done: func(r *played) bool { return r.record.Outcome == record.GaveUp && r.withheld > 0 }})

	s.play(scene{name: "a crowd thinned to two", thin: true,
		done: func(r *played) bool { return r.record.Outcome == record.TooFew && r.withheld > 0 }})

	s.leave()
	s.stop(everyone...)
	t.Run("seeds", s.checkSeeds)
	t.Run("shares", s.checkShares)
	t.Run("texts", s.checkTexts)
}

// A stage is a rig with two traitors, a crowd of real clients, and a recording.
type stage struct {
	*rig
	*recording
	crowd []*client.Client
	leave func()
	kinds atomic.Pointer[[]string] // of treachery, beside prying
	posts int
}

type scene struct {
	name      string
	kinds     []string
	posters   int                      // how many clients have a post waiting; the capacity if zero
	oneBucket bool                     // the log hears of all holdings at once
	thin      bool                     // the network lets only two clients in
	keep      func(ledger.Signed) bool // further entries to keep from the log
	attack    func()
	audited   func(round uint64) // runs while the votes are kept from the log
	done      func(*played) bool
}

func newStage(t *testing.T, tables federation.Tables) *stage {
	g := layOutWith(t, federation.Federation{Period: 2 * time.Second, Tables: tables, Capacity: 4, Ceiling: 4, MinCrowd: 3})
	s := &stage{rig: g, recording: newRecording(g)}
	s.kinds.Store(new([]string))
	plot := traitor.Options{
		Keys: map[int]*federation.ServerKey{6: g.Secrets.Key(6), 7: g.Secrets.Key(7)},
		On:   func(kind string) bool { return kind == traitor.Pry || slices.Contains(*s.kinds.Load(), kind) },
	}
	g.adjust = func(ctx context.Context, n int, config server.Config) server.Config {
		if config = s.tap(n, config); slices.Contains(hostile, n) {
			config = traitor.Wrap(ctx, config, plot)
		}
		return config
	}
	g.start(everyone...)
	g.untilAllKeys()
	return s
}

// gather starts real clients.
func (s *stage) gather(n int) {
	ctx, cancel := context.WithCancel(trace.With(s.t.Context(), &trace.Hooks{Conn: s.watch}))
	var running sync.WaitGroup
	s.leave = func() { cancel(); running.Wait() }
	s.t.Cleanup(s.leave)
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

// recruit enrols a client that works for the traitors.
func (s *stage) recruit() *source {
	recruit := s.enrol()
	s.accomplices.Store(string(recruit.key.Public().(ed25519.PublicKey)), true)
	return recruit
}

// send has an accomplice upload through a traitor.
func (s *stage) send(by *source, sub *submission.Submission, malformed bool) *sent {
	u := &sent{Submission: sub, key: by.key, accomplice: true, malformed: malformed}
	s.add(u)
	by.upload(hostile[0], sub)
	return u
}

func (s *stage) malform() { s.kind.attack(s.recruit(), true) }

func (s *stage) play(sc scene) {
	s.kinds.Store(&sc.kinds)
	s.set(func() {
		if s.bend = nil; sc.thin {
			s.bend = func(_, _ int, m wire.Message) wire.Message {
				if f, ok := m.(*wire.Forward); ok {
					if h := must.Get(submission.ParseHeader(f.Header)); !isContribution(h) && h.Client != s.crowd[0].Status().Number && h.Client != s.crowd[1].Status().Number {
						return nil
					}
				}
				return m
			}
		}
	})
	s.until("the scene has had its effect: "+sc.name, func() bool {
		for _, c := range s.crowd[:max(sc.posters, s.fed.Capacity)] {
			if len(c.Waiting()) < 2 {
				s.posts++
				must.Get(c.Post(fmt.Sprint("secret number ", s.posts)))
			}
		}
		r := s.playRound(sc)
		s.t.Logf("%s: round %d is %v, with %d buckets, %d participants and %d convicted; %d honest posts published, %d not",
			sc.name, r.record.Number, r.record.Outcome, len(r.buckets), r.record.Participants, len(r.record.Convicted), r.published, r.withheld)
		// A share that is out of turn may wreck a later round, so the test does not wait for its end.
		for _, h := range s.heardIn(r.record.Number) {
			if !r.names(h) {
				s.t.Fatalf("server %d gave a share of step %d that the rules do not name", h.from, h.Step)
			}
		}
		return sc.done(r)
	})
}

func (s *stage) playRound(sc scene) *played {
	terms, number := s.terms(), s.round
	keepBack := func(from uint64) func(ledger.Signed) bool {
		return func(e ledger.Signed) bool {
			h, holdings := e.Statement.(ledger.Holdings)
			return isVote(e) || holdings && sc.oneBucket && h.Round >= from || sc.keep != nil && sc.keep(e)
		}
	}
	s.set(func() { s.delay = keepBack(number) })
	time.Sleep(time.Until(s.terms().Deadline))
	s.copySecrets()
	if sc.attack != nil {
		sc.attack()
		s.blocks(1, 2)
	}
	s.set(func() { s.delay = keepBack(number + 1) })
	s.blocks(1, 2)
	s.close()
	s.awaitVotes(number, honest...)
	buckets := s.rollCall(number)
	if sc.audited != nil {
		sc.audited(number)
	}
	s.set(func() { s.delay = func(e ledger.Signed) bool { return !isVote(e) && keepBack(number+1)(e) } })
	r := s.conclude(terms, buckets, s.published(number))
	s.copyDisks()
	return r
}

// A played round is the truth about a round.
type played struct {
	truth
	terms        record.Terms
	record       *record.Round
	buckets      [][]*sent // with nil for each contribution
	participants []*sent

	posts               []record.Post // that honest clients sent to it
	published, withheld int           // of those that were admitted
}

// admitted returns the clients' submissions, in order.
func (p *played) admitted() []*sent {
	return slices.DeleteFunc(slices.Concat(p.buckets...), func(u *sent) bool { return u == nil })
}

func (p *played) has(client uint32) bool {
	return slices.ContainsFunc(p.participants, func(u *sent) bool { return u.Header.Client == client })
}

func isMalformed(u *sent) bool { return u.malformed }

func (s *stage) conclude(terms record.Terms, buckets [][]*sent, result *record.Round) *played {
	p := &played{terms: terms, record: result, buckets: buckets}
	p.participants = slices.DeleteFunc(p.admitted(), isMalformed)
	for _, u := range s.uploadsTo(result.Number) {
		posts := s.kind.read(terms, u, s.unseal(u))
		if u.accomplice || len(posts) == 0 {
			continue
		}
		if p.posts = append(p.posts, posts[0]); result.Has(posts[0]) {
			p.published++
		} else if p.has(u.Header.Client) {
			p.withheld++
		}
	}
	p.truth, s.rounds[result.Number] = s.kind.truth(p), p
	return p
}

func (s *stage) awaitVotes(round uint64, servers ...int) {
	s.until("the audit is over", func() bool {
		voters := submitted(s.rig, func(v ledger.VerdictVote) bool { return v.Round == round })
		return !slices.ContainsFunc(servers, func(n int) bool { return !slices.Contains(voters, n) })
	})
}

// rollCall finds out from receipts, which five servers sign, who is where in a
// closed round.
func (s *stage) rollCall(round uint64) (buckets [][]*sent) {
	for _, u := range s.uploadsTo(round) {
		var proof *receipt.Receipt
		s.until("a server says whether a client is in", func() bool {
			conn, reply := (&source{g: s.rig, key: u.key}).upload(2, u.Submission)
			defer conn.Close()
			// The client itself may ask too, and so take the receipt.
			conn.SetReadDeadline(time.Now().Add(time.Second))
			for reply == wire.Admitted {
				m, err := conn.Receive(wire.Small)
				if err != nil {
					return false
				}
				if m, ok := m.(*wire.Receipt); ok {
					proof = must.Get(receipt.Parse(m.Bytes))
					break
				}
			}
			return true
		})
		if proof != nil {
			must.Get(proof.Verify(s.fed, round, u.member()))
			b, position := int(binary.BigEndian.Uint32(proof.Bytes()[1:])), int(proof.Bytes()[5])
			buckets = grow(buckets, b)
			buckets[b] = grow(buckets[b], position)
			buckets[b][position] = u
		}
	}
	return buckets
}

func grow[T any](s []T, index int) []T { return append(s, make([]T, max(index+1-len(s), 0))...) }

// copySecrets takes every server's sealing keys before they can be erased.
func (s *stage) copySecrets() {
	for _, n := range everyone {
		for _, path := range must.Get(filepath.Glob(filepath.Join(s.data(n), "keys", "*.key"))) {
			data, _ := os.ReadFile(path)
			if secret, err := submission.ParseSealingSecret(data); err == nil {
				s.secrets[n][string(data)] = secret
			}
		}
	}
}

// copyDisks adds the traitors' files to the recording. They hold what came over
// the log's own links, which have no seam.
func (s *stage) copyDisks() {
	for _, n := range hostile {
		filepath.WalkDir(s.data(n), func(path string, _ os.DirEntry, _ error) error {
			data, _ := os.ReadFile(path)
			s.keep(data)
			return nil
		})
	}
}
