package traitor

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// whole is the [tableAttacks] for whole tables. It also lies about fragments, and about the sums of
// buckets. It attacks their factors as it would factored tables.
type whole struct{ *factored }

func newWhole(t *traitor) tableAttacks { return whole{factoredFrom(t, int(tally.Steps))} }

func (w whole) steps() (all, texts int) {
	all, _ = w.factored.steps()
	return all, int(tally.Texts)
}

func (w whole) convicts(step uint32) bool {
	return uint32(tally.Claims) <= step && step <= uint32(tally.Singles) || w.factored.convicts(step)
}

func (w whole) falseShare(round uint64, m *wire.Share, through []int) []byte {
	if int(m.Step) >= w.firstStep {
		return w.factored.falseShare(round, m, through)
	}
	j := field.Element(w.self)
	by := field.Mul(field.Sub(j, field.Element(through[0])), field.Sub(j, field.Element(through[1])))
	elements := slices.Clone(field.Elements(m.Bytes))
	for i := range elements {
		if round%2 == 0 || i == len(elements)-1 {
			elements[i] = field.Add(elements[i], by)
		}
	}
	return elements.Bytes()
}

func (whole) claimSize() int {
	size, _ := upload.Scheme{Shape: table.ShapeFor(1)}.Sizes()
	return size
}

func (w whole) forge(round uint64, client uint32, terms record.Terms) *submission.Draft {
	d := upload.For(w.fed.ID(), round, terms).NewDraft(client)
	d.Deal(w.config.Key.Identity, submission.Life(w.fed.Period))
	d.Ciphertext = make(field.Vector, d.Scheme.Shape.Len()) // without its pad, so it decrypts to noise
	d.Commit()
	d.Finish()
	return d.Draft
}

// serveForgedFragments sends the peer its fragments of any forgeries that it asks for.
func (c *peerConn) serveForgedFragments(m *wire.WantFragments) {
	for _, id := range m.Claims {
		if body := field.Elements(c.t.batches.forgedBody(id.Hash)); len(body) > 0 {
			fragment := make(field.Vector, share.FragmentLen(len(body)))
			share.Fragment(fragment, body, c.peer)
			c.Conn.Send(&wire.Fragment{Client: id.Client, Bytes: fragment.Bytes()})
		}
	}
}

// rewrite deals with fragments, and with the sums of buckets.
func (w whole) rewrite(c *peerConn, kind string, m wire.Message) ([]wire.Message, bool) {
	var request wire.Message
	if last := c.request.Load(); last != nil {
		request = *last
	}
	falsified := func(genuine []byte) []byte { // through the shares of two servers other than the peer, which has none
		return w.falseShare(c.round.Load(), &wire.Share{Bytes: genuine}, w.honestFrom(c.peer)[1:])
	}
	lying := kind == Lie || kind == Frame
	switch m := m.(type) {
	case *wire.Batch: // a withholder chooses who passes an item by its fragments
		return list(m), kind == Withhold
	case *wire.Fragment:
		pull, _ := request.(*wire.WantFragments)
		repair := pull != nil && pull.Repair
		favoured := !repair && w.favours(c.peer, c.round.Load(), m.Client, federation.Quorum-len(w.Keys))
		switch {
		case lying && repair || kind == Frame && !favoured:
			return list(&wire.Fragment{Client: m.Client, Bytes: falsified(m.Bytes)}), true
		case kind == Withhold && repair && m.Client != pull.Claims[0].Client: // the first comes at once
			wait.Sleep(w.ctx, c.delay())
		case kind == Withhold && !repair && !favoured:
			return nil, true
		}
	case *wire.Data:
		if _, isSum := request.(*wire.WantBucket); isSum && lying {
			return list(&wire.Data{Bytes: falsified(m.Bytes)}), true
		} else if isSum && kind == Withhold {
			wait.Sleep(w.ctx, c.delay())
			return list(m), true
		}
	}
	return w.factored.rewrite(c, kind, m)
}
