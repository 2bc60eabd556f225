package traitor

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/drill/traitor/obstruct"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/record"
)

// newObstructor returns what bends the links of the log itself.
func (t *traitor) newObstructor() *obstruct.Obstructor {
	c := obstruct.Config{ID: t.fed.EraID(), Self: t.self, Keys: map[int]ed25519.PrivateKey{},
		RTT: t.RTT, Seed: t.Seed, On: func() bool { return t.any(Obstruct, Bloat) },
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

// A logger is a traitor's way into the log.
type logger struct {
	*traitor
	submit func([]byte)
}

func (l logger) post(e ledger.Statement) { l.submit(ledger.Sign(l.fed, l.config.Key, e)) }

// postAsAll posts a statement in the name of every colluder.
func (l logger) postAsAll(e ledger.Statement) {
	for _, key := range l.Keys {
		l.submit(ledger.Sign(l.fed, key, e))
	}
}

// bend takes a statement from the server inside.
func (l logger) bend(raw []byte) {
	signed, _ := ledger.Parse(l.fed, raw)
	if l.tables.bendStatement(signed.Statement) {
		return
	}
	switch e := signed.Statement.(type) {
	case ledger.Holdings:
		for _, m := range e.Members {
			if _, contributor := receipt.ContributorOf(m.Client); !contributor {
				l.clients.Store(max(l.clients.Load(), m.Client))
			}
		}
		e.Members = slices.DeleteFunc(e.Members, func(m receipt.Member) bool { return l.censored(m.Client) })
		l.post(e)
	case ledger.VerdictVote:
		l.vote(e)
	case ledger.SuccessionSignature:
		if e.Signature[0]++; l.any(Lie, Withhold) {
			l.post(e)
		} else {
			l.submit(raw)
		}
	case ledger.Close, ledger.Stall, ledger.GiveUp, ledger.Published:
		if !l.On(Withhold) {
			l.submit(raw)
		}
	default:
		l.submit(raw)
	}
}

func (l logger) vote(truth ledger.VerdictVote) {
	wrong := truth
	switch v := &wrong.Verdict; {
	case l.On(Frame):
		v.Convicted = nil
		for client := range l.clients.Load() {
			v.Convicted = append(v.Convicted, client+1)
		}
		l.postAsAll(wrong)
	case l.On(Lie):
		v.Sum[0]++
		l.postAsAll(wrong)
	case l.On(Equivocate):
		v.Outcome, v.Sum = record.Overfull, [32]byte{}
		l.post(wrong)
		l.post(truth)
	case !l.On(Withhold):
		l.post(truth)
	}
}

// meddle says all that could end a round early or wrongly, as soon as the log
// will hear it: that it has closed or stalled, that it should be given up, that it is
// published and may be forgotten, and that clients sent other headers than they did.
func (l logger) meddle(ctx context.Context) {
	for _, round := range l.live() {
		l.postAsAll([]ledger.Statement{ledger.Close{Round: round}, ledger.Stall{Round: round}}[round%2])
		l.postAsAll(ledger.GiveUp{Round: round})
		l.postAsAll(ledger.Published{Round: round})
		if l.any(Lie, Frame) {
			var members []receipt.Member
			for client := uint32(3); client <= l.clients.Load(); client += 3 {
				members = append(members, receipt.Member{Client: client, Header: [32]byte{1}})
			}
			for chunk := range slices.Chunk(members, ledger.MaxHoldings) {
				l.postAsAll(ledger.Holdings{Round: round, Members: chunk})
			}
		}
	}
	wait.Sleep(ctx, 3*glance)
}

// spam posts the largest and the most statements that pass the ledger's checks.
func (l logger) spam(ctx context.Context) {
	members := make([]receipt.Member, ledger.MaxHoldings)
	for client := uint32(1); ctx.Err() == nil; client = client%max(l.clients.Load(), 1) + 1 {
		members[0].Client = client // the only one that counts
		for _, round := range l.live()[1:] {
			rand.Read(members[1].Header[:])
			l.post(ledger.Holdings{Round: round, Members: members})
		}
		newsroom, _, _ := ed25519.GenerateKey(nil)
		l.post(ledger.NewsroomVote{Newsroom: newsroom, Name: "Spam", Quota: 1000, Version: 1, Expires: time.Now().Add(l.fed.Period)})
		wait.Sleep(ctx, 10*time.Millisecond)
	}
}
