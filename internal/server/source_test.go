package server_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/kinds/encoder"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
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

// draft begins an honest submission, with a dealing, to the filling round.
func (s *manualClient) draft(text string) *submission.Draft {
	d, post := submission.NewDraft(s.g.fed.ID(), s.g.round, s.id), record.Pad(record.Post{Text: text})
	d.Deal(s.key, submission.Life(s.g.fed.Period))
	encoder.For(s.g.fed, s.g.round, s.g.terms()).Fill(d, &post)
	return d
}

func (s *manualClient) seal(d *submission.Draft) *submission.Submission {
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
// just before the header is finished.
func (s *manualClient) build(text string, tamper func(*upload.Draft)) *submission.Submission {
	if tamper == nil {
		return s.seal(s.draft(text))
	}
	terms := s.g.terms()
	scheme := upload.Scheme{Federation: s.g.fed.ID(), Round: s.g.round, Shape: table.ShapeFor(terms.Capacity)}
	item := scheme.Shape.NewItem(record.Post{Text: text}, text != "", rand.Reader)
	d := scheme.NewDraft(s.id)
	d.Deal(s.key, submission.Life(s.g.fed.Period))
	d.Claim(item)
	d.Factor(new(record.Pad(record.Post{Text: text})))
	d.Encrypt(item)
	d.Commit()
	tamper(d)
	d.Finish()
	return d.Seal(terms.SealingKeys)
}

// withoutDealing makes a submission short enough for a key that is not in good standing to send.
func withoutDealing(sub *submission.Submission) *submission.Submission {
	short := *sub
	short.Dealing = nil
	return &short
}

// sendOffer asks whether server n wants a whole table.
func (s *manualClient) sendOffer(n int, sub *submission.Submission) (wire.Conn, wire.Reply) {
	conn := s.g.dial(n, s.key)
	conn.Send(&wire.Offer{Round: sub.Header.Round})
	return conn, expect[*wire.UploadReply](s.g.t, conn).Reply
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

// offer uploads once, after asking if the submission has a body. The reply is Send if the server refused nothing.
func (s *manualClient) offer(n int, sub *submission.Submission) (conn wire.Conn, reply wire.Reply) {
	if s.g.fed.Tables == federation.Factored {
		conn = s.g.dial(n, s.key)
	} else if conn, reply = s.sendOffer(n, sub); reply != wire.Send {
		return conn, reply
	}
	sendUpload(conn, sub)
	return awaitReply(conn)
}

func sendUpload(conn wire.Conn, sub *submission.Submission) {
	if conn.Send(wire.NewUpload(sub)); len(sub.Body) > 0 {
		conn.Send(&wire.Body{Bytes: sub.Body})
	}
}

// awaitReply learns what became of an upload. One that is taken gets no reply, so it makes a request that
// does. The connection that it returns still has any receipts that came meanwhile.
func awaitReply(conn wire.Conn) (_ wire.Conn, reply wire.Reply) {
	rest := &rewoundConn{Conn: conn}
	for conn.Send(&wire.WantKeys{Round: math.MaxInt64}); ; {
		switch m, _ := conn.Receive(record.MaxRound); m := m.(type) {
		case *wire.UploadReply:
			reply = m.Reply
		case *wire.Receipt:
			rest.unread = append(rest.unread, m)
		case *wire.Keys, nil:
			rest.ended = m == nil
			return rest, reply
		}
	}
}

// A rewoundConn receives some messages again.
type rewoundConn struct {
	wire.Conn
	unread []wire.Message
	ended  bool // before the server had dealt with the upload
}

func (c *rewoundConn) Receive(limit int) (m wire.Message, err error) {
	if len(c.unread) == 0 {
		return c.Conn.Receive(limit)
	}
	m, c.unread = c.unread[0], c.unread[1:]
	return m, nil
}

// upload offers until server n is in a state to decide.
func (s *manualClient) upload(n int, sub *submission.Submission) (conn wire.Conn, reply wire.Reply) {
	s.g.waitUntil("the entry is ready", func() bool {
		began := time.Now()
		conn, reply = s.offer(n, sub)
		if rest, ok := conn.(*rewoundConn); ok && rest.ended && time.Since(began) >= s.g.fed.Period {
			return false // a server waits a period for a body, and then hangs up
		}
		return reply != wire.Stalled && reply != wire.Early
	})
	return conn, reply
}

// placesOf returns where a submission is in the rosters that have been submitted.
func (g *testCluster) placesOf(sub *submission.Submission) map[[32]byte]int {
	g.mu.Lock()
	defer g.mu.Unlock()
	places, name := map[[32]byte]int{}, submission.NameOf(sub.Header.Hash())
	for _, s := range g.statements {
		roster, _ := s.Statement.(ledger.Roster)
		for place, item := range roster.Items {
			if item.Client == sub.Header.Client && item.Name == name {
				places[roster.Hash(g.fed.ID(), s.From)] = place
			}
		}
	}
	return places
}

// passers returns the servers that have passed a submission.
func (g *testCluster) passers(sub *submission.Submission) []int { return g.passersAt(g.placesOf(sub)) }

func (g *testCluster) passersAt(places map[[32]byte]int) []int {
	passes := func(a ledger.Answer) bool { place, ok := places[a.Batch]; return ok && a.Passed.Has(place) }
	return submitted(g, func(e ledger.Answers) bool { return slices.ContainsFunc(e.Answers, passes) })
}

func isAnswers(e ledger.Signed) bool { _, ok := e.Statement.(ledger.Answers); return ok }

// leaveOut changes a message between servers so that entries give some servers neither packets nor fragments.
func leaveOut(from, to int, m wire.Message, servers ...int) wire.Message {
	if b, ok := m.(*wire.Batch); ok && slices.Contains(servers, to) {
		return &wire.Batch{Hash: b.Hash, Body: b.Body, Packets: make([]byte, len(b.Packets))}
	}
	if want, ok := m.(*wire.WantFragments); ok && !want.Repair && slices.Contains(servers, from) {
		return &wire.WantFragments{Round: want.Round}
	}
	return m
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

// deliver uploads through server n, and waits until the submission is in a roster.
func (s *manualClient) deliver(n int, sub *submission.Submission) wire.Conn {
	g := s.g
	g.t.Helper()
	g.waitSubscribed(n, sub.Header.Round)
	conn, reply := s.upload(n, sub)
	if reply != wire.Send && reply != wire.Admitted {
		g.t.Fatalf("server %d answered %d", n, reply)
	}
	g.waitUntil("the upload is packed", func() bool { return len(g.placesOf(sub)) > 0 })
	return conn
}

// save uploads through server n, and returns the servers that gave receipts.
func (s *manualClient) save(n int, sub *submission.Submission) []int {
	s.g.t.Helper()
	signers := s.receipts(s.deliver(n, sub), sub)
	s.g.awaitContributions(n, sub.Header)
	return signers
}

// receipts waits for five right receipts for a submission, and returns the servers that gave them.
func (s *manualClient) receipts(conn wire.Conn, sub *submission.Submission) (servers []int) {
	s.g.t.Helper()
	for len(servers) < federation.Quorum {
		m := expect[*wire.Receipt](s.g.t, conn)
		for _, n := range allServers {
			if right, _ := sub.Expected.Check(n, m.MACs[n-1]); right && !slices.Contains(servers, n) {
				servers = append(servers, n)
			}
		}
	}
	return servers
}
