package server_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/kinds/encoder"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A manualClient is a client made by hand, so that it does only what a test says.
type manualClient struct {
	g   *testCluster
	key ed25519.PrivateKey
	id  uint32
}

func (g *testCluster) dial(n int, key ed25519.PrivateKey) wire.Conn {
	card := g.fed.Server(n)
	var conn wire.Conn
	g.waitUntil("a server takes a connection", func() bool {
		var err error
		conn, err = wire.Dial(g.t.Context(), g.dialWith, card.ClientAddress, key, card.Identity)
		return err == nil
	})
	g.t.Cleanup(func() { conn.Close() })
	conn.SetReadDeadline(time.Now().Add(waitTimeout))
	return conn
}

// expect returns the next message of type M.
func expect[M wire.Message](t *testing.T, conn wire.Conn) M {
	t.Helper()
	for {
		m, err := conn.Receive(record.MaxRound)
		if err != nil {
			t.Fatalf("waiting for a %T: %v", *new(M), err)
		}
		if m, ok := m.(M); ok {
			return m
		}
	}
}

func (g *testCluster) enrol() *manualClient {
	_, key, _ := ed25519.GenerateKey(nil)
	g.invited++
	s := &manualClient{g: g, key: key}
	g.waitUntil("a client is enrolled", func() bool {
		began := time.Now()
		conn := g.dial(1, key)
		defer conn.Close()
		conn.Send(&wire.Enrol{Enrolment: g.Invite(g.invited).Enrol(key).Bytes()})
		for s.id == 0 {
			m, err := conn.Receive(wire.MaxControlMessage)
			if err != nil && time.Since(began) < unauthenticatedTimeout {
				g.t.Fatalf("the server hung up on an enrolment: %v", err)
			} else if err != nil {
				return false // the log is slow: ask again, as the real client does
			}
			if status, ok := m.(*wire.Status); ok {
				s.id = status.Client
			}
		}
		return true
	})
	for _, n := range allServers {
		g.waitUntil("all know the client", func() bool { return g.stops[n] == nil || g.status(n).Enrolled >= int(s.id) })
	}
	return s
}

// draft begins an honest submission to the filling round.
func (s *manualClient) draft(text string) *submission.Draft {
	d, post := submission.NewDraft(s.g.fed.ID(), s.g.round, s.id), record.Pad(record.Post{Text: text})
	encoder.For(s.g.fed, s.g.round, s.g.terms()).Fill(d, &post)
	return d
}

func (s *manualClient) seal(d *submission.Draft) *submission.Submission {
	d.Header.Sign(s.key)
	return d.Seal(s.g.terms().SealingKeys)
}

// malformed makes a submission that only the audit can find fault with.
func (s *manualClient) malformed() *submission.Submission {
	if s.g.fed.Tables == federation.Whole {
		return s.build("malformed", corruptCiphertext)
	}
	d := s.draft("malformed")
	d.Header.Claim[9] ^= 1
	return s.seal(d)
}

// build makes a submission to the filling round. A tamper is for whole tables, and runs
// just before the header is signed.
func (s *manualClient) build(text string, tamper func(*upload.Draft)) *submission.Submission {
	if tamper == nil {
		return s.seal(s.draft(text))
	}
	terms := s.g.terms()
	scheme := upload.Scheme{Federation: s.g.fed.ID(), Round: s.g.round, Shape: table.ShapeFor(terms.Capacity)}
	item := scheme.Shape.NewItem(record.Post{Text: text}, text != "", rand.Reader)
	d := scheme.NewDraft(s.id)
	d.Claim(item)
	d.Encrypt(item)
	d.Commit()
	tamper(d)
	d.Sign(s.key)
	return d.Seal(terms.SealingKeys)
}

// sendOffer shows server n the header.
func (s *manualClient) sendOffer(n int, sub *submission.Submission) (wire.Conn, wire.Reply) {
	conn := s.g.dial(n, s.key)
	conn.Send(&wire.Offer{Header: sub.Header.Bytes()})
	return conn, expect[*wire.OfferReply](s.g.t, conn).Reply
}

// sendOfferUnstalled asks again while the server says that it is stalled, as any may
// be for a moment, and returns its first other answer.
func (s *manualClient) sendOfferUnstalled(n int, sub *submission.Submission) (conn wire.Conn, reply wire.Reply) {
	s.g.waitUntil("the entry is not stalled", func() bool {
		conn, reply = s.sendOffer(n, sub)
		return reply != wire.Stalled
	})
	return conn, reply
}

// offer asks, and sends the body if told to.
func (s *manualClient) offer(n int, sub *submission.Submission) (wire.Conn, wire.Reply) {
	conn, reply := s.sendOffer(n, sub)
	if reply == wire.Send {
		sendBody(conn, sub)
	}
	return conn, reply
}

func sendBody(conn wire.Conn, sub *submission.Submission) {
	if len(sub.Body) > 0 {
		conn.Send(&wire.Body{Bytes: sub.Body})
	}
	conn.Send(&wire.Packets{Sealed: sub.Packets[:]})
}

// upload offers until server n is in a state to decide.
func (s *manualClient) upload(n int, sub *submission.Submission) (conn wire.Conn, reply wire.Reply) {
	s.g.waitUntil("the entry is ready", func() bool {
		conn, reply = s.offer(n, sub)
		return reply != wire.Stalled && reply != wire.Early
	})
	return conn, reply
}

// forwarded returns those of some servers to which entry n has sent a submission.
func (g *testCluster) forwarded(n int, sub *submission.Submission, servers ...int) []int {
	g.mu.Lock()
	defer g.mu.Unlock()
	header := string(sub.Header.Bytes())
	return slices.DeleteFunc(slices.Clone(servers), func(to int) bool { return !g.forwards[forward{n, to, header}] })
}

// awaitForwards waits until entry n has sent a submission to each of some peers that lack it.
// An entry waits only a period for a body and three seconds for a peer's
// handshake, and then drops the upload. So the result is false if forwards are
// overdue, but only if the machine can be to blame: if the process has lost
// a second more than it had before the upload.
func (g *testCluster) awaitForwards(n int, sub *submission.Submission, lostBefore int64, peers ...int) (all bool) {
	g.t.Helper()
	polls := 0 // not the clock, which runs on while the process does not
	g.waitUntil("the entry has forwarded", func() bool {
		polls++
		served := append(g.forwarded(n, sub, peers...), g.holders(sub)...)
		all = !slices.ContainsFunc(peers, func(to int) bool { return !slices.Contains(served, to) })
		return all || polls > 200 && time.Duration(g.lostTime.Load()-lostBefore) > time.Second
	})
	return all
}

// holders returns the servers that have announced a submission.
func (g *testCluster) holders(sub *submission.Submission) []int {
	member := receipt.SubmissionID{Client: sub.Header.Client, Header: sub.Header.Hash()}
	return submitted(g, func(e ledger.Holdings) bool { return slices.Contains(e.Submissions, member) })
}

// waitSubscribed waits until server n's running peers have subscribed to its feed of a round, and returns them.
func (g *testCluster) waitSubscribed(n int, round uint64) []int {
	g.t.Helper()
	peers := slices.DeleteFunc(slices.Clone(allServers), func(peer int) bool { return peer == n || g.stops[peer] == nil })
	g.waitUntil("the peers follow the round", func() (all bool) {
		g.update(func() {
			all = !slices.ContainsFunc(peers, func(peer int) bool { return g.subscriptions[subscription{peer, n, round}] == nil })
		})
		return all
	})
	return peers
}

// deliver uploads through server n, and waits until every running server has been
// sent its part or has announced it, unless the submission is admitted already.
func (s *manualClient) deliver(n int, sub *submission.Submission) wire.Conn {
	g := s.g
	g.t.Helper()
	// A server drops forwards for a round that it has not begun.
	peers := g.waitSubscribed(n, sub.Header.Round)
	for { // an entry takes only three uploads
		lost := g.lostTime.Load()
		conn, reply := s.upload(n, sub)
		if reply != wire.Send && reply != wire.Admitted {
			g.t.Fatalf("server %d answered %d", n, reply)
		}
		if reply == wire.Admitted || g.awaitForwards(n, sub, lost, peers...) {
			return conn
		}
		g.t.Logf("the machine stalled, and server %d dropped an upload", n)
	}
}

// save uploads through server n, and returns those who signed the receipt.
func (s *manualClient) save(n int, sub *submission.Submission) []int {
	s.g.t.Helper()
	signers := s.signers(s.deliver(n, sub), sub)
	if s.g.fed.Tables == federation.Factored {
		s.g.awaitContributions(n, sub.Header)
	}
	return signers
}

// signers waits for a submission's receipt.
func (s *manualClient) signers(conn wire.Conn, sub *submission.Submission) []int {
	s.g.t.Helper()
	proof := must.Get(receipt.Parse(expect[*wire.Receipt](s.g.t, conn).Bytes))
	return must.Get(proof.Verify(s.g.fed, sub.Header.Round, receipt.SubmissionID{Client: s.id, Header: sub.Header.Hash()}))
}
