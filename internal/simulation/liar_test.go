package simulation

import (
	"crypto/ed25519"
	"slices"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/record"
)

// bend returns what a liar sends to one server in place of its share.
func (s *server) bend(v field.Vector, to *server) field.Vector {
	w := s.w
	if w.chance(w.helpful) {
		return v
	}
	v = slices.Clone(v)
	switch oneOf(w, "nothing", "short", "long", "one word", "every word", "conspiracy", "conspiracy", "conspiracy") {
	case "nothing":
		return nil
	case "short":
		return v[1:]
	case "long":
		return append(v, 0)
	case "one word":
		v[w.IntN(len(v))] = w.word()
	case "every word":
		for i := range v {
			v[i] = w.word()
		}
	case "conspiracy":
		// All liars add the same quadratic, which is zero at the victim and at one
		// other honest server. So four shares agree on a false result.
		other := slices.IndexFunc(w.servers[:], func(o *server) bool { return o.fault != lies && o != to }) + 1
		x := field.Word(s.number)
		shift := field.Mul(field.Sub(x, field.Word(to.number)), field.Sub(x, field.Word(other)))
		for i := range v {
			v[i] = field.Add(v[i], shift)
		}
	}
	return v
}

// lie signs false entries. They go straight into the next block, past the check
// that an honest server would make. Liars tell the same lies, so as to add up.
func (s *server) lie() {
	w, rounds := s.w, s.ledger.Rounds()
	if len(rounds) == 0 || !w.chance(0.4) {
		return
	}
	r := oneOf(w, rounds...)
	n := oneOf(w, r.Number, r.Number, r.Number, r.Number+2, r.Number-2, 1<<64-1)
	var e ledger.Entry
	switch oneOf(w, "holdings", "holdings", "close", "vote", "give up", "published", "key", "motion") {
	case "holdings":
		e = ledger.Holdings{Round: n, Members: w.falseHoldings(r.Number)}
	case "close":
		e = ledger.Close{Round: n}
	case "vote":
		// The right verdict, once anyone knows it, but for one thing.
		v := w.round(r.Number).vote
		switch r.Number % 3 {
		case 0:
			v.Convicted = []uint32{w.clients[r.Number%uint64(len(w.clients))].number}
		case 1:
			v.Sum[0]++
		case 2:
			v.Unrecovered++
		}
		v.Outcome = max(v.Outcome, record.Published)
		e = ledger.Vote{Round: n, Verdict: v}
	case "give up":
		e = ledger.GiveUp{Round: n}
	case "published":
		e = ledger.Published{Round: n}
	case "key":
		_, serial, _ := s.ledger.SealingKey(s.number)
		e = ledger.SealingKey{Serial: serial + 1, Key: w.spoil([]byte("key"))}
	case "motion":
		e = ledger.Motion{Newsroom: w.fed.NewsroomKey.Public().(ed25519.PublicKey), Name: "Silenced", Quota: 1,
			Suspended: true, Version: 1, Expires: w.now().Add(period)}
	}
	raw := ledger.Sign(w.fed.Federation, w.fed.Key(s.number), e)
	w.pool, w.history = append(w.pool, raw), append(w.history, raw)
}

// falseHoldings names headers that a liar may not hold, that are another round's
// or another client's, or that do not exist.
func (w *world) falseHoldings(round uint64) (members []receipt.Member) {
	for _, u := range slices.Concat(w.round(round).uploads, w.round(max(round, 1)-1).uploads) {
		m := u.member
		members = append(members, oneOf(w, m, m, m, receipt.Member{Client: m.Client}, receipt.Member{Client: m.Client + 1, Header: m.Header}))
	}
	members = append(members, receipt.Member{Client: oneOf[uint32](w, 0, 1, 1<<32-1)})
	members = slices.Repeat(members, 1+w.IntN(5))
	shuffle(w, members)
	return members
}

// hostileBlock is what a liar proposes. It leaves entries out, repeats them,
// replays any that were ever sent, forges some, and puts them in any order.
func (w *world) hostileBlock(pool [][]byte) (raws [][]byte) {
	for _, raw := range pool {
		for range oneOf(w, 0, 1, 1, 5) {
			raws = append(raws, raw)
		}
	}
	for range min(len(w.history), w.IntN(20)) {
		raws = append(raws, oneOf(w, w.history...))
	}
	if len(w.history) > 0 {
		raw := oneOf(w, w.history...)
		impersonated := slices.Clone(raw)
		impersonated[1] = impersonated[1]%7 + 1 // the sender
		for _, forged := range [][]byte{w.spoil(raw), impersonated, raw[:w.IntN(len(raw))]} {
			w.require(w.parse(forged).From == 0 || slices.ContainsFunc(w.history, func(h []byte) bool { return slices.Equal(h, forged) }),
				"invariant 5: a forged entry was accepted")
		}
	}
	shuffle(w, raws)
	return raws
}

// spoil returns b with one bit changed.
func (w *world) spoil(b []byte) []byte {
	b = slices.Clone(b)
	b[w.IntN(len(b))] ^= 1 << w.IntN(8)
	return b
}
