package whole

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A fragment is a server's part of a body. It is ciphertext, and so no secret. It is held in memory only.

// An item names a claim in one entry's batch.
type item struct {
	wire.ClaimID
	entry int
}

type claim struct {
	item
	header *submission.Header
}

func newClaim(header *submission.Header, entry int) *claim {
	return &claim{item{wire.ClaimID{Client: header.Client, Hash: header.Hash()}, entry}, header}
}

func (w *wholeTable) newClaims(headers []submission.Header, entry int) []*claim {
	claims := make([]*claim, len(headers))
	w.r.Unlocked(func() {
		for i := range headers {
			claims[i] = newClaim(&headers[i], entry)
		}
	})
	return claims
}

// A heldFragment is this server's fragment of one claim. Its bytes are never changed.
type heldFragment struct {
	claim   [32]byte // the hash
	bytes   []byte
	rebuilt bool                   // it came from repair, so the header may not name it
	lent    [federation.Size]uint8 // to each peer, before its admission
}

func (w *wholeTable) fragmentSize() int { return field.ElementSize * w.scheme.FragmentLen() }

// fragment returns this server's fragment of a claim, or nil.
func (w *wholeTable) fragment(id wire.ClaimID) []byte {
	if f := w.fragments[id.Client]; f.claim == id.Hash {
		return f.bytes
	}
	return nil
}

func (w *wholeTable) has(c *claim) bool { return w.fragment(c.ClaimID) != nil }

// missing returns the claims whose fragments the server lacks.
func (w *wholeTable) missing(claims []*claim) []*claim {
	return slices.DeleteFunc(slices.Clone(claims), w.has)
}

// mayKeep reports whether the server has room for a claim's fragment. It holds one for each client: the
// first that is valid, unless the log admits another claim.
func (w *wholeTable) mayKeep(c *claim) bool {
	if a, admitted := w.admitted[c.Client]; admitted {
		return a.Hash == c.Hash && !w.has(c)
	}
	return w.fragments[c.Client].bytes == nil
}

// needs reports whether a claim's fragment is worth pulling: to pass the claim, or to sum its bucket.
func (w *wholeTable) needs(c *claim) bool {
	if a, admitted := w.admitted[c.Client]; admitted {
		return w.mayKeep(c) && a.bucket.sum == nil
	}
	return w.mayKeep(c) && w.r.Closed.IsZero()
}

func (w *wholeTable) keep(c *claim, fragment []byte, rebuilt bool) {
	if w.mayKeep(c) {
		w.fragments[c.Client] = heldFragment{claim: c.Hash, bytes: fragment, rebuilt: rebuilt}
	}
}

// isValid reports whether a fragment is the one that a claim names for a server.
func (w *wholeTable) isValid(c *claim, server int, fragment []byte) (valid bool) {
	w.r.Unlocked(func() { valid = w.check(c.header, server, fragment) == nil })
	return valid
}

func (w *wholeTable) check(header *submission.Header, server int, fragment []byte) error {
	vector, err := field.Parse(fragment, w.scheme.FragmentLen())
	if err != nil {
		return err
	}
	return upload.Check(header, server, vector)
}

// sumOf adds up fragments that the server has.
func (w *wholeTable) sumOf(claims []*claim) field.Vector {
	fragments := make([][]byte, len(claims))
	for i, c := range claims {
		fragments[i] = w.fragment(c.ClaimID)
	}
	var sum field.Vector
	w.r.Unlocked(func() {
		sum = make(field.Vector, w.scheme.FragmentLen())
		for _, fragment := range fragments {
			sum.Add(field.Elements(fragment))
		}
	})
	return sum
}

// fetch asks a peer for some claims' fragments, and gives each reply to take, unchecked.
func (w *wholeTable) fetch(
	ctx context.Context, from int, repair bool, claims []*claim, take func(*claim, []byte) error,
) error {
	request := &wire.WantFragments{Round: w.r.Number, Repair: repair, Delay: uint32(w.linkDelay().Milliseconds())}
	for _, c := range claims {
		request.Claims = append(request.Claims, c.ClaimID)
	}
	return round.Call(ctx, w.r.Host, from, request, wire.MaxControlMessage+w.fragmentSize(), func(m *wire.Fragment) error {
		i := slices.IndexFunc(claims, func(c *claim) bool { return c.Client == m.Client })
		if i < 0 {
			return w.r.ReportLie(from, round.LieRequest, w.r.Number)
		}
		c := claims[i]
		claims = claims[i+1:] // replies come in order, and once
		return take(c, m.Bytes)
	})
}

// serveFragments sends a peer the fragments that it asks for, as far as the server has them.
func (w *wholeTable) serveFragments(to int, m *wire.WantFragments, conn wire.Sender) error {
	w.reports[to-1] = report{w.r.Now(), time.Duration(m.Delay) * time.Millisecond}
	for _, id := range m.Claims {
		var fragment []byte
		send := w.send
		switch _, admitted := w.admitted[id.Client]; {
		case !m.Repair:
			w.r.AwaitLog(w.r.Unaudited)
			fragment = w.cut(id, to)
		case admitted:
			fragment = w.lend(id)
		default:
			fragment, send = w.lendPending(id, to), w.sendPaced
		}
		if fragment == nil {
			continue
		}
		if err := send(to, conn, &wire.Fragment{Client: id.Client, Bytes: fragment}); err != nil {
			return err
		}
		wire.Recycle(fragment)
	}
	return nil
}
