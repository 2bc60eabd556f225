package traitor

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/drill/traitor/obstruct"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/record"
)

// newObstructor returns the attacker of the log's own links.
func (t *traitor) newObstructor() *obstruct.Obstructor {
	c := obstruct.Config{ID: t.fed.EraID(), Self: t.self, Keys: map[int]ed25519.PrivateKey{},
		RTT: t.RTT, Seed: t.Seed, On: func() bool { return t.anyOn(Obstruct, Bloat) },
		Exhaust: func() bool { return t.On(Exhaust) }, Bloat: func() bool { return t.On(Bloat) },
		Statement: t.costlyStatement}
	for i, card := range t.fed.Servers {
		c.Public[i] = card.Order
	}
	for n, key := range t.Keys {
		c.Keys[n] = key.Order
	}
	return obstruct.New(c)
}

// A submitter submits a traitor's statements to the log.
type submitter struct {
	*traitor
	submit func([]byte)
}

func (l submitter) signAndSubmit(e ledger.Statement) { l.submit(ledger.Sign(l.fed, l.config.Key, e)) }

// submitAsAll submits a statement in the name of every colluder.
func (l submitter) submitAsAll(e ledger.Statement) {
	for _, key := range l.Keys {
		l.submit(ledger.Sign(l.fed, key, e))
	}
}

// rewrite takes a statement from the wrapped server, and submits it, changes it or drops it.
func (l submitter) rewrite(raw []byte) {
	signed, _ := ledger.Parse(l.fed, raw)
	if l.tables.interceptStatement(signed.Statement) {
		return
	}
	switch e := signed.Statement.(type) {
	case ledger.Roster:
		l.remember(e.Hash(l.fed.ID(), signed.From), knownBatch{roster: &e.Roster})
		l.submit(raw)
	case ledger.Answers:
		for i, a := range e.Answers {
			e.Answers[i].Passed = l.withoutCensored(a)
		}
		l.signAndSubmit(e)
	case ledger.VerdictVote:
		l.vote(e)
	case ledger.SuccessionSignature:
		e.Signature[0]++
		if l.anyOn(Lie, Withhold) {
			l.signAndSubmit(e)
		} else {
			l.submit(raw)
		}
	case ledger.Close, ledger.GiveUp, ledger.Published:
		if !l.On(Withhold) {
			l.submit(raw)
		}
	default:
		l.submit(raw)
	}
}

func (l submitter) vote(genuine ledger.VerdictVote) {
	wrong := genuine
	switch v := &wrong.Verdict; {
	case l.On(Frame):
		v.Convicted = nil
		for client := range l.maxClient.Load() {
			v.Convicted = append(v.Convicted, client+1)
		}
		framing, pieces := ledger.NewVote(wrong.Round, *v)
		for _, piece := range pieces {
			l.signAndSubmit(piece)
		}
		l.submitAsAll(framing)
	case l.On(Lie):
		v.Sum[0]++
		l.submitAsAll(wrong)
	case l.On(Equivocate):
		v.Outcome, v.Sum = record.TooFew, [32]byte{}
		l.signAndSubmit(wrong)
		l.signAndSubmit(genuine)
	case !l.On(Withhold):
		l.signAndSubmit(genuine)
	}
}

// submitPremature submits every statement that could end a round early or wrongly, as soon as the
// log will take it. They say that the round has closed or stalled, should be given up, or is
// published and may be forgotten, and that clients sent other claims than they did.
func (l submitter) submitPremature(ctx context.Context) {
	for _, round := range l.liveRounds() {
		l.submitAsAll(ledger.Close{Round: round, Absent: []uint8{0, ledger.AllAbsent}[round%2]})
		l.submitAsAll(ledger.GiveUp{Round: round})
		l.submitAsAll(ledger.Rootless{Round: round})
		l.submitAsAll(ledger.Published{Round: round})
		if l.anyOn(Lie, Frame) {
			var clients []uint32
			for client := uint32(3); client <= l.maxClient.Load(); client += 3 {
				clients = append(clients, client)
			}
			for chunk := range slices.Chunk(clients, batch.MaxItems) {
				l.submitAsAll(emptyRoster(round, chunk...))
			}
		}
	}
	wait.Sleep(ctx, 3*pollInterval)
}

// spam submits the largest and the most statements that pass the ledger's checks.
func (l submitter) spam(ctx context.Context) {
	for client := uint32(1); ctx.Err() == nil; client = client%max(l.maxClient.Load(), 1) + 1 {
		for _, round := range l.liveRounds()[1:] {
			l.signAndSubmit(paddedRoster(round, client, batch.MaxItems))
		}
		newsroom, _, _ := ed25519.GenerateKey(nil)
		l.signAndSubmit(ledger.NewsroomVote{
			Newsroom: newsroom, Name: "Spam", Quota: 1000, Version: 1, Expires: time.Now().Add(l.fed.Period),
		})
		wait.Sleep(ctx, 10*time.Millisecond)
	}
}
