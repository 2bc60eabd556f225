package simulation

import (
	"context"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A plantedBatch is one that a lying entry has made behind the back of its own code.
type plantedBatch struct {
	*batch.Batch
	subs []*submission.Submission
	to   []int // the only servers that it gives the batch to
}

// serveRequest has the server's code reply to a peer, but for the batches that the server has planted.
func (r *serverRun) serveRequest(from int, request wire.Message, conn *connEnd) error {
	isPlanted := func(hash [32]byte) bool { return r.w.planted[hash] != nil && r.w.planted[hash].Entry == r.number }
	switch m := request.(type) {
	case *wire.WantUnlogged:
		if raw := r.heldBack[m.Round]; raw != nil && r.chance(0.3) {
			r.w.logf("handed over a roster at the deadline: server %d, to server %d", r.number, from)
			conn.transmit(encode(&wire.Data{Bytes: raw}))
		}
	case *wire.WantBatches:
		if at := slices.IndexFunc(m.Hashes, isPlanted); at >= 0 {
			if err := r.serveRequest(from, &wire.WantBatches{Round: m.Round, Hashes: m.Hashes[:at]}, conn); err != nil {
				return err
			}
			if p := r.w.planted[m.Hashes[at]]; slices.Contains(p.to, from) {
				conn.transmit(encode(&wire.Batch{Hash: m.Hashes[at], Body: p.Body, Packets: batch.PacketsFor(p.subs, from)}))
			}
			return r.serveRequest(from, &wire.WantBatches{Round: m.Round, Hashes: m.Hashes[at+1:]}, conn)
		}
	}
	return r.manager.HandleRequest(context.Background(), from, request, conn)
}

// plantFalseBatch packs a round's uploads again, changed or not. It has them as soon as they are made,
// which no real liar does.
func (r *serverRun) plantFalseBatch(round uint64) {
	w := r.w
	var subs []*submission.Submission
	for _, u := range w.round(round).uploads {
		sub := *u.Submission
		switch sub.Header = new(*u.Header); oneOf(w, "claim", "salt", "MACs", "MACs", "dealing", "", "") {
		case "claim":
			sub.Header.Claim = w.flipBit(sub.Header.Claim)
		case "salt":
			clear(sub.Header.Salt[:5])
		case "MACs":
			for _, i := range w.Perm(federation.Size)[w.IntN(federation.Size):] {
				sub.MACs[i][0]++
			}
		case "dealing":
			sub.Dealing, sub.Packets = nil, [federation.Size][]byte{}
		}
		subs = append(subs, slices.Repeat([]*submission.Submission{&sub}, oneOf(w, 0, 1, 1, 2))...)
	}
	if len(subs) == 0 {
		return
	}
	if shuffle(w, subs); subs[0].Dealing != nil && w.chance(0.1) {
		subs[0].Dealing = new(*subs[0].Dealing)
		subs[0].Dealing.Signature[0]++
	}
	p := &plantedBatch{Batch: w.format(round).Pack(r.number, subs), subs: subs}
	for _, i := range w.Perm(federation.Size)[:oneOf(w, 0, 1, 3, 7)] {
		p.to = append(p.to, i+1)
	}
	roster := p.Roster()
	switch first := &roster.Items[0]; oneOf(w, "number", "name", "dealing", "", "", "", "", "") {
	case "number":
		first.Client = oneOf(w, first.Client+1, 0, submission.Contributor(1), 1<<32-1)
	case "name":
		first.Name[0]++
	case "dealing":
		first.Dealing[0]++
	}
	w.logf("planted a batch for %d: server %d, round %d", len(p.to), r.number, round)
	w.planted[roster.Hash(w.fed.ID(), r.number)] = p
	if raw := ledger.Sign(w.fed.Federation, w.fed.Key(r.number), ledger.Roster{Roster: *roster}); w.chance(0.25) {
		r.heldBack[round] = raw
	} else {
		r.queue(raw)
	}
}

// passAll has a liar pass every item of some batches, unseen.
func (r *serverRun) passAll(round uint64, batches ...ledger.Batch) {
	e := ledger.Answers{Round: round}
	for _, b := range batches[:min(len(batches), ledger.MaxAnswers)] {
		answer := ledger.Answer{Batch: b.Hash}
		for place := range b.Items {
			answer.Passed.Add(place)
		}
		e.Answers = append(e.Answers, answer)
	}
	if len(batches) > 0 {
		r.submitUnchecked(e)
	}
}

// passAllBut has a censor submit its answers, without the passes for some clients.
func (r *serverRun) passAllBut(e ledger.Answers, out func(client uint32) bool) {
	r.hasty = true
	kept := ledger.Answers{Round: e.Round}
	for _, answer := range e.Answers {
		var passed ledger.Places
		for place, item := range r.w.rosters[answer.Batch].Items {
			if answer.Passed.Has(place) && !out(item.Client) {
				passed.Add(place)
			}
		}
		if passed != nil {
			kept.Answers = append(kept.Answers, ledger.Answer{Batch: answer.Batch, Passed: passed})
		}
	}
	if len(kept.Answers) > 0 {
		r.submitUnchecked(kept)
	}
}

// hasten returns what a hasty server sends in place of a Vouch. With its first it vouches to the end, and votes to
// close the round. Its own code would wait for the passes that it has kept from the log.
func (r *serverRun) hasten(round uint64, m *wire.Vouch) []wire.Message {
	if m.ToTheEnd {
		return nil
	}
	r.submitUnchecked(ledger.Close{Round: round})
	return []wire.Message{m, &wire.Vouch{ToTheEnd: true, Able: true}}
}

// giveOnlyTo has server 7, as a lying entry, log an upload and give it only to some servers. It returns
// once the roster is in the log.
func (w *testCluster) giveOnlyTo(u *upload, servers ...int) ledger.Batch {
	liar, subs := w.servers[6], []*submission.Submission{u.Submission}
	b := w.format(u.Header.Round).Pack(liar.number, subs)
	if w.planted[b.Hash] == nil {
		w.planted[b.Hash] = &plantedBatch{Batch: b, subs: subs}
		liar.run.submitUnchecked(ledger.Roster{Roster: *b.Roster()})
	}
	w.planted[b.Hash].to = append(w.planted[b.Hash].to, servers...)
	w.await("the roster is logged", func() bool { return w.rosters[b.Hash] != nil })
	logged := ledger.Batch{Hash: b.Hash, Items: 1}
	if slices.Contains(servers, liar.number) {
		liar.passUnseen(u.Header.Round, logged)
	}
	return logged
}

// passUnseen has a server that is otherwise honest claim what it does not hold.
func (s *server) passUnseen(round uint64, b ledger.Batch) {
	s.excused = s.w.now.Add(10 * period)
	s.run.passAll(round, b)
}

// spoilPackets has some dealings' packets arrive changed.
func (w *testCluster) spoilPackets(spoils func(to int, round uint64, client uint32) bool) {
	w.changes = func(_, to int, m wire.Message) wire.Message {
		b, ok := m.(*wire.Batch)
		if !ok || len(b.Packets) == 0 {
			return m
		}
		roster, packets, at := w.rosters[b.Hash], slices.Clone(b.Packets), 0
		for _, item := range roster.Items {
			if !item.Bare() {
				if spoils(to, roster.Round, item.Client) {
					packets[at]++
				}
				at += submission.PacketSize
			}
		}
		return &wire.Batch{Hash: b.Hash, Body: b.Body, Packets: packets}
	}
}
