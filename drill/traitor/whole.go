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

// whole is a traitor's [tables] when they are whole. It also lies about fragments,
// and about the sums of buckets.
type whole struct{ *traitor }

func betrayWhole(t *traitor) tables { return whole{t} }

func (whole) steps() (all, texts int) { return int(tally.Steps), int(tally.Texts) }

func (whole) convicts(step uint8) bool {
	return tally.Claims <= tally.Step(step) && tally.Step(step) <= tally.Singles
}

func (w whole) tilt(round uint64, m *wire.Share, through []int) []byte {
	j := field.Element(w.self)
	by := field.Mul(field.Sub(j, field.Element(through[0])), field.Sub(j, field.Element(through[1])))
	words := slices.Clone(field.Elements(m.Bytes))
	for i := range words {
		if round%2 == 0 || i == len(words)-1 {
			words[i] = field.Add(words[i], by)
		}
	}
	return words.Bytes()
}

func (w whole) forge(h *submission.Header, terms record.Terms) *submission.Draft {
	d := upload.Scheme{Federation: h.Federation, Round: h.Round, Shape: table.ShapeFor(terms.Capacity)}.NewDraft(h.Client)
	d.Ciphertext = make(field.Vector, d.Scheme.Shape.Len()) // without its pad, so it decrypts to noise
	d.Commit()
	d.Sign(w.config.Key.Identity)
	return d.Draft
}

func (whole) piece(body []byte, server int) []byte {
	fragment := make(field.Vector, share.FragmentLen(len(field.Elements(body))))
	share.Fragment(fragment, field.Elements(body), server)
	return fragment.Bytes()
}

func (whole) falsify(part *wire.Forward, server int, thorough bool) {
	words := slices.Clone(field.Elements(part.Attachment))
	if len(words) > 0 {
		words[len(words)-1] = field.Add(words[len(words)-1], 1)
	}
	if part.Attachment = words.Bytes(); thorough {
		h := header(part.Header)
		s, _ := upload.ParseDeclaration(h.Claim)
		s.FragmentHashes[server-1] = upload.HashFragment(h, server, words)
		h.Claim = s.Bytes()
		part.Header = h.Bytes()
	}
}

func (whole) overhear(uint64, int, *wire.Share)   {}
func (whole) bendStatement(ledger.Statement) bool { return false }

// bend deals with the sums of buckets, which are sent as parts with no header.
func (w whole) bend(c *peerConn, kind string, m wire.Message) ([]wire.Message, bool) {
	sum, ok := m.(*wire.Held)
	if !ok || len(sum.Header) > 0 {
		return nil, false
	}
	switch kind {
	case Lie, Frame: // through the points of two servers other than the peer, which has none
		m = &wire.Held{Attachment: w.tilt(c.round.Load(), &wire.Share{Bytes: sum.Attachment}, w.honestFrom(c.peer)[1:])}
	case Withhold:
		wait.Sleep(w.ctx, c.delay())
	}
	return just(m), true
}
