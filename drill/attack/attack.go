// Package attack plays hostile clients. Each enrols like any other client, and sends honest, empty
// tables until its attack's period. From then on it attacks in every round, convicted or not.
// Attackers speak the wire protocol themselves, so the real client has no code for misbehaving.
package attack

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

type attacker struct {
	workload.Attacker
	run         *run.Run
	key         ed25519.PrivateKey
	number      uint32
	intercepted func() *submission.Submission // returns an honest client's submission, or nil
	previous    *submission.Submission        // the attacker's own last honest submission
	stolen      *submission.Submission        // the last intercepted one that had a dealing
	senders     [2]submission.Sender          // for the attacks that send bare claims
	dealings    int                           // how many it has spoiled
}

// Run plays one attacker until ctx ends.
func Run(ctx context.Context, r *run.Run, timeline *run.Timeline, who workload.Attacker,
	intercepted func() *submission.Submission, recorder *history.Recorder) {
	_, key, _ := ed25519.GenerateKey(nil) // crypto/rand does not fail
	a := &attacker{Attacker: who, run: r, key: key, intercepted: intercepted}
	timeline.Terms(ctx, 2) // wait until the federation is open
	for try := a.Index; a.enrol(ctx, try%federation.Size+1) != nil; try++ {
		if !wait.Sleep(ctx, 200*time.Millisecond) {
			return
		}
	}
	period := r.Workload.Period()
	for round := uint64(2); ; round++ {
		terms, ok := timeline.Terms(ctx, round)
		if !ok || !wait.SleepUntil(ctx, terms.Deadline.Add(-period*8/10)) {
			return
		}
		if time.Now().After(terms.Deadline) {
			continue
		}
		if s := intercepted(); s != nil && s.Dealing != nil {
			a.stolen = s
		}
		f := &roundAttack{attacker: a, round: round, terms: terms, groupRand: r.Workload.GroupRand(who, round)}
		window, cancel := context.WithDeadline(ctx, terms.Deadline)
		start, _, started := timeline.Start()
		if started && terms.Deadline.After(start.Add(r.Workload.Periods(a.Period-1))) {
			event := history.Event{
				Event: history.Attack, T: history.Now(), Client: a.number, Round: round, Kind: a.Kind,
			}
			event.Admitted, event.Texts = a.attack(window, f), f.texts
			recorder.Event(event)
		} else {
			a.previous = f.empty()
			a.deliver(window, a.entry(round), a.previous)
		}
		cancel()
	}
}

// entry returns the server to try first. A group uses the same entry, to land in one bucket.
func (a *attacker) entry(round uint64) int { return (a.Group+int(round))%federation.Size + 1 }

// serverAfter returns the server so many places after the given one.
func serverAfter(server, places int) int { return (server-1+places)%federation.Size + 1 }

// attack reports whether any of the attack's submissions was admitted.
func (a *attacker) attack(ctx context.Context, f *roundAttack) bool {
	entry := a.entry(f.round)
	if a.Kind == "flood" {
		a.flood(ctx, entry, f.empty())
		return false
	}
	submissions := f.make()
	admitted := make(chan bool, len(submissions))
	var sending sync.WaitGroup
	for i, s := range submissions {
		sending.Go(func() {
			if a.deliver(ctx, serverAfter(entry, i), s) && s.Header.Client == a.number && s.Header.Round == f.round {
				admitted <- true
			}
		})
	}
	sending.Wait()
	return len(admitted) > 0
}

// deliver tries up to three servers, of which at least one is not faulty, and reports whether it
// got receipts.
func (a *attacker) deliver(ctx context.Context, entry int, s *submission.Submission) bool {
	timeout := max(a.run.Workload.Period()/4, 1500*time.Millisecond)
	for try := range 3 {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		err := a.submit(ctx, nil, serverAfter(entry, 2*try), s)
		cancel()
		if err == nil {
			return true
		}
	}
	return false
}

// connect returns a connection that is closed when ctx ends.
func (a *attacker) connect(
	ctx context.Context, dial wire.DialFunc, server int, key ed25519.PrivateKey,
) (wire.Conn, error) {
	if dial == nil {
		dial = a.run.Dial
	}
	fed := a.run.Federation
	conn, err := wire.ClientPortOf(fed, server).Dial(ctx, dial, fed.Server(server).ClientAddress, key)
	if err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
	}
	return conn, err
}

func (a *attacker) enrol(ctx context.Context, server int) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	conn, err := a.connect(ctx, nil, server, a.key)
	if err != nil {
		return err
	}
	err = conn.Send(&wire.Enrol{Enrolment: a.run.Invite(a.Index).Enrol(a.key).Bytes()})
	for err == nil {
		var message wire.Message
		message, err = conn.Receive(wire.MaxStatus)
		if status, ok := message.(*wire.Status); ok && status.Standing == federation.Enrolled {
			a.number = status.Client
			return nil
		}
	}
	return err
}

var errRefused = errors.New("the server does not want the submission")

// submit returns nil once it holds five receipts.
func (a *attacker) submit(ctx context.Context, dial wire.DialFunc, server int, s *submission.Submission) error {
	conn, err := a.connect(ctx, dial, server, a.key)
	if err != nil {
		return err
	}
	if len(s.Body) > 0 {
		err = conn.Send(&wire.Offer{Round: s.Header.Round})
	} else {
		err = send(conn, s)
	}
	receipts := map[int]bool{}
	for err == nil && len(receipts) < federation.Quorum {
		var message wire.Message
		switch message, err = conn.Receive(wire.MaxStatus); message := message.(type) {
		case *wire.UploadReply:
			if message.Reply == wire.Send {
				err = send(conn, s)
			} else if message.Reply != wire.Admitted {
				err = errRefused
			}
		case *wire.Receipt:
			if s.Expected == nil {
				return nil // the submission is stolen, so only its owner could check them
			}
			for i, receipt := range message.MACs {
				if right, _ := s.Expected.Check(i+1, receipt); right {
					receipts[i] = true
				}
			}
		}
	}
	return err
}

func send(conn wire.Conn, s *submission.Submission) error {
	err := conn.Send(wire.NewUpload(s))
	if err == nil && len(s.Body) > 0 {
		err = conn.Send(&wire.Body{Bytes: s.Body})
	}
	return err
}
