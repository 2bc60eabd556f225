package traitor

import (
	"slices"

	"github.com/lanternwall/lanternwall/internal/ledger"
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
// buckets.
type whole struct{ *traitor }

func newWhole(t *traitor) tableAttacks { return whole{t} }

func (whole) steps() (all, texts int) { return int(tally.Steps), int(tally.Texts) }

func (whole) convicts(step uint32) bool {
	return tally.Claims <= tally.Step(step) && tally.Step(step) <= tally.Singles
}

func (w whole) falseShare(round uint64, m *wire.Share, through []int) []byte {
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

func (w whole) forge(h *submission.Header, terms record.Terms) *submission.Draft {
	scheme := upload.Scheme{Federation: h.Federation, Round: h.Round, Shape: table.ShapeFor(terms.Capacity)}
	d := scheme.NewDraft(h.Client)
	d.Ciphertext = make(field.Vector, d.Scheme.Shape.Len()) // without its pad, so it decrypts to noise
	d.Commit()
	d.Sign(w.config.Key.Identity)
	return d.Draft
}

func (whole) attachment(body []byte, server int) []byte {
	fragment := make(field.Vector, share.FragmentLen(len(field.Elements(body))))
	share.Fragment(fragment, field.Elements(body), server)
	return fragment.Bytes()
}

func (whole) falsify(part *wire.Forward, server int, thorough bool) {
	elements := slices.Clone(field.Elements(part.Attachment))
	if len(elements) > 0 {
		elements[len(elements)-1] = field.Add(elements[len(elements)-1], 1)
	}
	part.Attachment = elements.Bytes()
	if thorough {
		h := header(part.Header)
		s, _ := upload.ParseDeclaration(h.Claim)
		s.FragmentHashes[server-1] = upload.HashFragment(h, server, elements)
		h.Claim = s.Bytes()
		part.Header = h.Bytes()
	}
}

func (whole) observe(uint64, int, wire.Message)        {}
func (whole) interceptStatement(ledger.Statement) bool { return false }

// rewrite deals with the sums of buckets, which are sent as parts with no header.
func (w whole) rewrite(c *peerConn, kind string, m wire.Message) ([]wire.Message, bool) {
	sum, ok := m.(*wire.Held)
	if !ok || len(sum.Header) > 0 {
		return nil, false
	}
	switch kind {
	case Lie, Frame: // through the shares of two servers other than the peer, which has no share
		through := w.honestFrom(c.peer)[1:]
		m = &wire.Held{Attachment: w.falseShare(c.round.Load(), &wire.Share{Bytes: sum.Attachment}, through)}
	case Withhold:
		wait.Sleep(w.ctx, c.delay())
	}
	return list(m), true
}
