package client_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/attendance"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// This file is how a testFederation takes uploads. It checks dealings and MACs as real servers do.

// A taken is a submission whose dealing and MACs are right, with each server's roots for its round.
type taken struct {
	*submission.Submission
	roots [federation.Size]submission.ServerRoots
}

func (t *taken) held(server int) submission.Held {
	held := submission.Held{Header: t.Header, Seeds: new(submission.Seeds)}
	t.roots[server-1].Seeds(t.Header, server, held.Seeds)
	return held
}

func (t *taken) macKey(server int) *submission.MACKey {
	return new(t.roots[server-1].MACKey(t.Header, server))
}

// standing returns the submission whose dealing counts for a round, or nil. The caller holds the lock.
func (w *testFederation) standing(round uint64) *taken {
	for _, t := range slices.Backward(w.dealt) {
		if t.Dealing.First > round {
			continue
		}
		ended := slices.ContainsFunc(w.log.Rounds, func(r *record.Round) bool {
			return t.Dealing.First <= r.Number && r.Number+2 <= round && r.Outcome == record.RootsLost
		})
		if ended || !t.Dealing.Context().Covers(round) {
			break
		}
		return t
	}
	return nil
}

// judge returns nil for an upload that no server would pass. The caller holds the lock.
func (w *testFederation) judge(m *wire.Upload) *taken {
	t, life := new(taken), submission.Life(w.fed.Period)
	if m.Deal == nil {
		dealt := w.standing(m.Round)
		t.Submission, t.roots = m.Submission(w.fed.ID(), clientNumber, life, dealt.Header.Dealing), dealt.roots
		for i := range t.roots {
			t.roots[i].Step(m.Round - dealt.Dealing.First)
		}
	} else {
		t.Submission = m.Submission(w.fed.ID(), clientNumber, life, [32]byte{})
		for i, key := range w.log.Rounds[m.Round-2].Next.SealingKeys {
			roots, err := w.secrets[string(key)].Unseal(t.Dealing, i+1, t.Packets[i])
			if err != nil {
				return nil
			}
			t.roots[i] = *roots
		}
	}
	for i, mac := range t.MACs {
		if t.macKey(i+1).Upload(t.Header.Hash()) != mac {
			return nil
		}
	}
	return t
}

// receipts returns the message with an admitted round's receipts. The caller holds the lock.
func (s *fakeServer) receipts(round uint64) *wire.Receipt {
	m, t := &wire.Receipt{Round: round}, s.admitted[round]
	for _, server := range everyone {
		m.Add(server, t.macKey(server).Receipt(t.Header.Hash(), t.Dealing == nil || slices.Contains(s.dealt, t)))
	}
	if edit := s.behaviour[s.n].receipts; edit != nil {
		edit(m, t)
	}
	return m
}

// attendance returns the proof of a published round's attendance. The caller holds the lock.
func (s *fakeServer) attendance(round uint64) *wire.Attendance {
	s.attendanceSent = append(s.attendanceSent, round)
	if round+4 < uint64(len(s.sources)) {
		return &wire.Attendance{Round: round}
	}
	var admitted []attendance.Admission
	if t := s.admitted[round]; t != nil && !s.behaviour[s.n].deniesAttendance {
		admitted = append(admitted, attendance.Admission{Key: s.key, Claim: t.Header.Hash()})
	}
	list := attendance.NewList(attendance.Round{Federation: s.fed.Federation, Leaf: s.sources[round].Brief.LeafHash(s.fed.Federation)}, admitted)
	var signatures [attendance.Signers]attendance.Signature
	for i := range signatures {
		signer := i + 1
		if s.behaviour[s.n].deniesAttendance {
			signer = 1 + i%federation.Faulty // liars have only two keys
		}
		signatures[i] = attendance.Signature{Server: i + 1, Bytes: [ed25519.SignatureSize]byte(list.Sign(s.fed.Key(signer)))}
	}
	return &wire.Attendance{Round: round, Proof: list.Prove(s.key, signatures)}
}

// decide notes an offer, or an upload that needs none, and reports whether the server takes the submission.
func (s *fakeServer) decide(round uint64) (m serverBehaviour, takes bool) {
	s.do(func() { m = s.behaviour[s.n] })
	sleep(s.ctx, m.replyDelay)
	s.do(func() {
		s.offers[round] = append(s.offers[round], s.n)
		s.offered[round] = append(s.offered[round], time.Now())
		reply, hasBody := wire.Send, s.fed.Tables == federation.Whole
		switch m = s.behaviour[s.n]; {
		case m.ignoresOffers:
			return
		case m.reply != nil:
			reply = *m.reply
		case m.stalled:
			reply = wire.Stalled
		case s.admitted[round] != nil && !m.withhold:
			if hasBody {
				reply, s.waiting = wire.Admitted, []uint64{round}
			}
		case time.Now().After(s.deadline(round)):
			reply = wire.Closed
		}
		if takes = reply == wire.Send; hasBody || !takes {
			s.out = append(s.out, &wire.UploadReply{Round: round, Reply: reply})
		}
	})
	return m, takes
}

func (s *fakeServer) onOffer(conn wire.Conn, offer *wire.Offer) error {
	if s.fed.Tables == federation.Factored {
		s.do(func() {
			if slices.Contains(s.uploads[offer.Round], s.n) {
				s.out = append(s.out, &wire.UploadReply{Round: offer.Round, Reply: wire.Admitted})
			}
		})
		return nil
	}
	m, takes := s.decide(offer.Round)
	if !takes {
		return nil
	}
	next, err := conn.Receive(wire.MaxUpload)
	if err != nil {
		return err
	}
	upload := next.(*wire.Upload)
	s.noteHeader(upload)
	s.noteUpload(upload)
	if next, err = conn.Receive(1 << 20); err != nil {
		return err
	}
	return s.take(upload, next.(*wire.Body).Bytes, m)
}

func (s *fakeServer) onUpload(upload *wire.Upload) error {
	s.noteHeader(upload)
	m, takes := s.decide(upload.Round)
	if !takes {
		return nil
	}
	s.noteUpload(upload)
	return s.take(upload, nil, m)
}

func (s *fakeServer) noteHeader(m *wire.Upload) {
	s.do(func() {
		if s.headers[m.Round] == nil {
			s.headers[m.Round] = map[string]bool{}
			if m.Deal != nil {
				s.dealings = append(s.dealings, m.Round)
			}
		}
		s.headers[m.Round][fmt.Sprintf("%s%s%s", m.Dealing, m.Salt, m.Claim)] = true
	})
}

func (s *fakeServer) noteUpload(m *wire.Upload) {
	s.do(func() { s.uploads[m.Round] = append(s.uploads[m.Round], s.n) })
}

func (s *fakeServer) take(upload *wire.Upload, body []byte, m serverBehaviour) error {
	if m.hangsUpInBody {
		return errors.New("cut")
	}
	var t *taken
	var wait time.Duration
	round := upload.Round
	s.do(func() {
		if m.stallsAfterBody {
			s.out = append(s.out, &wire.UploadReply{Round: round, Reply: wire.Stalled})
		} else if dealt := s.standing(round); upload.Deal == nil && (dealt == nil || submission.NameOf(dealt.Header.Dealing) != upload.Dealing) {
			s.out = append(s.out, &wire.UploadReply{Round: round, Reply: wire.Undealt})
		} else if s.waiting, wait = []uint64{round}, s.admitIn; !m.withhold && s.admitted[round] == nil {
			t = s.judge(upload)
		}
	})
	s.running.Go(func() {
		if t != nil && sleep(s.testFederation.ctx, wait) && time.Now().Before(s.deadline(round)) {
			t.Body = body
			s.do(func() { s.admit(t) })
		}
	})
	return nil
}

// admit applies the ledger's rules. The caller holds the lock.
func (w *testFederation) admit(t *taken) {
	round := t.Header.Round
	if before := w.admitted[round-1]; w.admitted[round] != nil || before != nil && !t.Header.MayFollow(submission.NameOf(before.Header.Hash())) {
		return
	}
	if w.admitted[round] = t; t.Dealing != nil && !w.dealingsFall {
		w.dealt = append(w.dealt, t)
	}
}

// A windowConn lets a server shut its receive window at the very moment at which an upload begins.
type windowConn struct {
	wire.Conn
	w      *testFederation
	server int
}

func (c *windowConn) Send(m wire.Message) error {
	c.w.mu.Lock()
	shut := c.w.behaviour[c.server].shutsWindow
	c.w.mu.Unlock()
	if _, ok := m.(*wire.Upload); ok && shut > 0 {
		c.w.line.shut(c.server, shut)
	}
	return c.Conn.Send(m)
}
