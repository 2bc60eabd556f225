package simulation

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A liar runs the real code, and changes what that sends. It also speaks up unasked.

// corruptMessage returns what a liar sends one peer in place of a message.
func (r *serverRun) corruptMessage(to *server, request, m wire.Message) []wire.Message {
	w := r.w
	attacked := m
	switch share := m.(type) {
	case *wire.Share:
		if to == w.victim {
			return []wire.Message{&wire.Share{Step: share.Step, Bytes: r.conspire(to, share)}}
		}
		attacked = w.kind.attackShare(r, to, request.(*wire.Subscribe).Round, m)
	case *wire.Product:
		attacked = w.kind.attackShare(r, to, request.(*wire.WantProducts).Round, m)
	}
	if attacked == nil {
		return nil
	} else if attacked != m {
		return []wire.Message{attacked}
	}
	switch {
	case w.chance(w.honestRate):
		return []wire.Message{m}
	case w.chance(0.3):
		return nil
	case w.chance(0.003): // rarely, because the peer hangs up, and hears all the rest again
		return []wire.Message{m, m}
	}
	switch original := m.(type) {
	case *wire.Share:
		b := original.Bytes
		switch oneOf(w, "short", "long", "one bit", "conspiracy", "conspiracy", "conspiracy") {
		case "short":
			b = b[:len(b)-8]
		case "long":
			b = append(slices.Clip(b), make([]byte, 8)...)
		case "one bit":
			b = w.flipBit(b)
		case "conspiracy":
			b = r.conspire(to, original)
		}
		m = &wire.Share{Step: original.Step, Bytes: b}
	case *wire.Product:
		p := *original
		switch oneOf(w, "short", "reveal", "offset", "one bit", "one bit") {
		case "short":
			p.Bytes = p.Bytes[1:]
		case "reveal":
			p.Reveal = oneOf(w, p.Reveal+1, 1<<32-1)
		case "offset":
			p.Offset++
		case "one bit":
			p.Bytes = w.flipBit(p.Bytes)
		}
		m = &p
	case *wire.Receipts:
		macs := slices.Clone(original.MACs)
		macs[w.IntN(len(macs))][0]++
		m = &wire.Receipts{Bucket: original.Bucket, MACs: macs[oneOf(w, 0, 0, 0, 1):]}
	case *wire.Witness:
		m = &wire.Witness{Fact: original.Fact, Hash: [32]byte(w.flipBit(original.Hash[:]))}
	case *wire.Vouch:
		m = &wire.Vouch{ToTheEnd: original.ToTheEnd, Able: !original.Able}
	case *wire.Cosignature:
		m = &wire.Cosignature{Lines: w.flipBit(original.Lines)}
	case *wire.Batch:
		b := *original
		part := oneOf(w, &b.Body, &b.Packets, &b.Packets, new([]byte))
		*part = oneOf(w, nil, w.flipBit(*part), w.flipBit(*part))
		m = &b
	case *wire.Roots:
		dealings := slices.Clone(original.Dealings)
		if len(dealings) > 0 {
			d := &dealings[w.IntN(len(dealings))]
			oneOf(w, d.Dealing.Key[:], d.Roots[w.IntN(len(d.Roots))][:])[0]++
			w.logf("sent false roots: server %d", r.number)
		}
		m = &wire.Roots{Dealings: oneOf(w, nil, dealings, dealings)}
	case *wire.Fragment:
		m = &wire.Fragment{Client: original.Client, Bytes: w.flipBit(original.Bytes)}
	case *wire.Data:
		m = &wire.Data{Bytes: w.flipBit(original.Bytes)}
	case *wire.Round:
		round := must.Get(record.ParseRound(original.Bytes))
		round.Participants++
		m = &wire.Round{Bytes: oneOf(w, round.Bytes(), w.flipBit(original.Bytes))}
	}
	return []wire.Message{m}
}

// conspire falsifies a share. All liars add the same quadratic, which is zero at the victim and at
// the first other honest server. So with two liars, four shares agree on a false result.
func (r *serverRun) conspire(victim *server, share *wire.Share) []byte {
	other := slices.IndexFunc(r.w.servers[:], func(o *server) bool { return o.fault != lies && o != victim }) + 1
	return r.w.kind.addQuadratic(share, r.number, victim.number, other)
}

// sendEarlyShares opens a feed with shares of steps that may be far off, to draw out the peer's
// shares.
func (r *serverRun) sendEarlyShares(conn *connEnd, round uint64) {
	w := r.w
	for step := range w.kind.steps() {
		if !w.chance(w.honestRate) && (round+uint64(r.number))%3 == 0 && w.chance(0.5) {
			conn.transmit(encode(&wire.Share{Step: uint32(step), Bytes: w.bytes(8)}))
		}
	}
}

// corruptClientMessages returns what a liar does to all that it sends on one connection to a client.
func (r *serverRun) corruptClientMessages() func(wire.Message) []wire.Message {
	w := r.w
	return func(m wire.Message) []wire.Message {
		if w.chance(w.honestRate) {
			return []wire.Message{m}
		}
		switch original := m.(type) {
		case *wire.Status:
			m = &wire.Status{Standing: federation.Enrolled, Client: original.Client,
				Next: original.Next + oneOf[uint64](w, 0, 0, 9), Now: original.Now + oneOf[uint64](w, 0, 20_000),
				Last: submission.Admission{Round: original.Next + 2}} // as if the client's folder were an old copy
		case *wire.UploadReply:
			m = &wire.UploadReply{Round: original.Round,
				Reply: oneOf(w, wire.Send, wire.Send, wire.Admitted, wire.Stalled, wire.Closed, wire.Refused, wire.Undealt)}
		case *wire.Receipt:
			forged := *original
			for _, i := range w.Perm(federation.Size)[w.IntN(federation.Size):] {
				forged.Add(i+1, submission.MAC(w.bytes(8)))
			}
			m = oneOf[wire.Message](w, nil, &forged)
		case *wire.Update:
			u := *original
			part := oneOf(w, &u.Brief, &u.Details)
			*part = oneOf(w, nil, w.flipBit(*part))
			m = oneOf[wire.Message](w, nil, nil, &u)
		}
		if m == nil {
			return nil
		}
		return []wire.Message{m}
	}
}

// probePeers asks peers for whatever they may give. The checker sees what they do.
func (r *serverRun) probePeers() {
	w := r.w
	for {
		r.sleep(w.upTo(period / 4))
		to, rounds := oneOf(w, w.servers[:]...), r.ledger.Rounds()
		if len(rounds) == 0 || to == r.server {
			continue
		}
		n := oneOf(w, rounds...).Number
		fragments, roots, batches := &wire.WantFragments{Round: n, Repair: w.chance(0.5)}, &wire.WantRoots{Round: n}, &wire.WantBatches{Round: n}
		for _, u := range w.round(n).uploads[:min(len(w.round(n).uploads), wire.MaxFragments)] {
			fragments.Claims = append(fragments.Claims, wire.ClaimID{Client: u.member.Client, Hash: u.member.Header})
			roots.Dealings = append(roots.Dealings, u.Header.Dealing)
		}
		for _, b := range r.view(n).Batches {
			batches.Hashes = append(batches.Hashes, b.Hash)
		}
		request := oneOf[wire.Message](w, fragments, roots, roots, batches, &wire.WantUnlogged{Round: n}, &wire.WantAttendance{Round: n},
			&wire.WantSum{Round: n}, &wire.WantRecord{Round: n},
			&wire.WantAudit{Round: n}, &wire.WantBucket{Round: n, Bucket: w.Uint32N(3)},
			&wire.WantProducts{Round: n, First: w.Uint32N(4), Count: oneOf[uint32](w, 1, 1<<32-1), Offset: oneOf[uint32](w, 0, 7, 1<<32-1)},
			&wire.Subscribe{Round: n + 2}, &wire.WantRounds{From: n}, &wire.Share{})
		r.spawn(func() {
			fakePeers{r}.Call(context.Background(), to.number, request, record.MaxRound, func(wire.Message) error { return nil })
		})
	}
}

// submitUnchecked sends a statement past the check that an honest server would make.
func (r *serverRun) submitUnchecked(e ledger.Statement) {
	r.queue(ledger.Sign(r.w.fed.Federation, r.w.fed.Key(r.number), e))
}

// filterStatement reports whether a liar lets a statement through.
func (r *serverRun) filterStatement(e ledger.Statement) bool {
	w := r.w
	if !w.kind.allowsStatement(r, e) {
		return false
	}
	if vote, ok := e.(ledger.VerdictVote); ok && !w.chance(w.honestRate) {
		r.submitUnchecked(w.falseVote(vote))
		return false
	}
	_, key := e.(ledger.SealingKey)
	return key || w.chance(max(w.honestRate, 0.3))
}

// falseVote changes one thing. Liars tell the same lies, so as to add up.
func (w *testCluster) falseVote(vote ledger.VerdictVote) ledger.VerdictVote {
	switch v := &vote.Verdict; vote.Round % 3 {
	case 0:
		v.Convicted = []uint32{w.clients[vote.Round%uint64(len(w.clients))].number}
	case 1:
		v.Sum[0]++
	case 2:
		v.Unrecovered++
	}
	vote.Verdict.Outcome = max(vote.Verdict.Outcome, record.Published)
	return vote
}

// submitFalseStatements signs false statements.
func (r *serverRun) submitFalseStatements() {
	w := r.w
	for {
		r.sleep(w.upTo(period / 4))
		rounds := r.ledger.Rounds()
		if len(rounds) == 0 {
			continue
		}
		real := oneOf(w, rounds...).Number
		n := oneOf(w, real, real, real, real+2, real-2, 1<<64-1)
		open := rounds[max(len(rounds)-oneOf(w, 1, 2, 2), 0)]
		if w.victim == nil && w.chance(0.3) { // three liars could admit anything, which would hide what their shares do
			r.plantFalseBatch(open.Number)
		}
		switch oneOf(w, "passes", "passes", "close", "vote", "give up", "published", "key", "motion", "opened", "void", "audited", "absent") {
		case "passes":
			if w.victim == nil {
				r.passAll(oneOf(w, open.Number, open.Number, n), open.Batches...)
			}
		case "close":
			r.submitUnchecked(ledger.Close{Round: n, Absent: []uint8{0, ledger.AllAbsent}[n%2]})
		case "absent": // liars name the same servers, so as to add up
			r.submitUnchecked(ledger.Close{Round: n, Absent: []uint8{127, 3, 96}[n%3]})
		case "vote":
			r.submitUnchecked(w.falseVote(ledger.VerdictVote{Round: n, Verdict: w.round(real).vote}))
		case "give up":
			r.submitUnchecked(ledger.GiveUp{Round: n})
			r.submitUnchecked(ledger.Rootless{Round: n})
		case "opened":
			r.submitUnchecked(ledger.Opened{Round: n, Hash: [32]byte{1}})
		case "audited":
			r.submitUnchecked(ledger.Audited{Round: n, Hash: sha256.Sum256(nil)})
		case "void":
			r.submitUnchecked(ledger.VoidVote{Round: n})
		case "published":
			r.submitUnchecked(ledger.Published{Round: n})
		case "key":
			_, serial, _ := r.ledger.SealingKey(r.number)
			r.submitUnchecked(ledger.SealingKey{Serial: serial + 1, Key: w.bytes(3)})
		case "motion":
			r.submitUnchecked(ledger.NewsroomVote{Newsroom: w.fed.NewsroomKey.Public().(ed25519.PublicKey), Name: "Silenced", Quota: 1,
				Suspended: true, Version: 1, Expires: w.now.Add(period).Truncate(time.Second)})
		}
	}
}

// hostileBlock is what a liar proposes. It leaves statements out, repeats them, replays
// any that were ever sent, forges some, and puts the liars' own first or last.
func (w *testCluster) hostileBlock(pool [][]byte) (raws [][]byte) {
	for _, raw := range pool {
		for range oneOf(w, 0, 0, 1, 1, 5) {
			raws = append(raws, raw)
		}
	}
	for range min(len(w.history), w.IntN(10)) {
		raws = append(raws, oneOf(w, w.history...))
	}
	if len(w.history) > 0 && w.chance(0.1) {
		raw := oneOf(w, w.history...)
		impersonated := slices.Clone(raw)
		impersonated[1] = impersonated[1]%7 + 1 // the sender
		for _, forged := range [][]byte{w.flipBit(raw), impersonated, raw[:w.IntN(len(raw))]} {
			w.require(w.parse(forged).From == 0, "invariant 5: a forged entry was accepted")
		}
	}
	shuffle(w, raws)
	place := oneOf(w, -1, 0, 1)
	rank := func(raw []byte) int {
		if w.servers[raw[1]-1].fault == lies {
			return place
		}
		return 0
	}
	slices.SortStableFunc(raws, func(a, b []byte) int { return rank(a) - rank(b) })
	return raws
}
