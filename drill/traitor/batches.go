package traitor

import (
	"bytes"
	"context"
	"crypto/rand"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"sync"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file follows the batches that the wrapped server sees, and makes batches that it knows nothing of.

// A knownBatch is a batch that the traitor has seen, or forged.
type knownBatch struct {
	roster *batch.Roster
	body   []byte                   // if it is forged
	subs   []*submission.Submission // likewise
}

type knownBatches struct {
	mu     sync.Mutex
	byHash map[[32]byte]knownBatch
	// dealings has the hash of each client's newest dealing that a roster has named.
	dealings map[uint32][32]byte
}

// remember keeps a batch for as long as its round may be unpublished.
func (t *traitor) remember(hash [32]byte, b knownBatch) {
	k := &t.batches
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.byHash == nil {
		k.byHash, k.dealings = map[[32]byte]knownBatch{}, map[uint32][32]byte{}
	}
	if _, known := k.byHash[hash]; known {
		return
	}
	maps.DeleteFunc(k.byHash, func(_ [32]byte, old knownBatch) bool { return old.roster.Round+4 < b.roster.Round })
	k.byHash[hash] = b
	for _, item := range b.roster.Items {
		if _, contributor := submission.ContributorOf(item.Client); !contributor {
			t.maxClient.Store(max(t.maxClient.Load(), item.Client))
		}
		if !item.Bare() {
			k.dealings[item.Client] = item.Dealing
		}
	}
}

func (k *knownBatches) find(hash [32]byte) (b knownBatch, known bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	b, known = k.byHash[hash]
	return b, known
}

// requests asks for every batch of a round, and for the roots of every dealing, admitted or not.
func (k *knownBatches) requests(round uint64) (all []wire.Message) {
	k.mu.Lock()
	defer k.mu.Unlock()
	hashes := slices.DeleteFunc(slices.Collect(maps.Keys(k.byHash)), func(h [32]byte) bool { return k.byHash[h].roster.Round != round })
	for some := range slices.Chunk(hashes, wire.MaxWanted) {
		all = append(all, &wire.WantBatches{Round: round, Hashes: some})
	}
	for some := range slices.Chunk(slices.Collect(maps.Values(k.dealings)), wire.MaxWanted) {
		all = append(all, &wire.WantRoots{Round: round, Dealings: some})
	}
	return append(all, &wire.WantUnlogged{Round: round})
}

func (t *traitor) format(round uint64) batch.Format {
	return batch.Format{Federation: t.fed.ID(), Round: round, Life: submission.Life(t.fed.Period), Claim: t.tables.claimSize()}
}

// observeBatch remembers a batch that the wrapped server has been sent.
func (t *traitor) observeBatch(round uint64, m *wire.Batch) {
	if b, err := t.format(round).Parse(t.self, m.Body); err == nil {
		t.remember(m.Hash, knownBatch{roster: b.Roster()})
	}
}

// honestPassesNeeded returns how many honest servers, beside the colluders, can get all of a batch admitted.
func (t *traitor) honestPassesNeeded(hash [32]byte) int {
	b, known := t.batches.find(hash)
	if known && !slices.ContainsFunc(b.roster.Items, func(item batch.Item) bool { return !item.Bare() }) {
		return federation.Faulty + 1 - len(t.Keys)
	}
	return federation.Quorum - len(t.Keys)
}

// passAll has the colluders pass every item of some batches, whatever their MACs.
func (l submitter) passAll(round uint64, hashes [][32]byte) {
	e := ledger.Answers{Round: round}
	for _, hash := range hashes {
		e.Answers = append(e.Answers, ledger.Answer{Batch: hash, Passed: bytes.Repeat([]byte{0xff}, batch.MaxItems/8)})
	}
	l.submitAsAll(e)
}

// withoutCensored takes the censored clients out of an answer.
func (t *traitor) withoutCensored(a ledger.Answer) (passed ledger.Places) {
	b, known := t.batches.find(a.Batch)
	if !known {
		return a.Passed
	}
	for place, item := range b.roster.Items {
		if a.Passed.Has(place) && !t.censored(item.Client) {
			passed.Add(place)
		}
	}
	return passed
}

// emptyRoster returns a roster of some clients, for which there is no batch.
func emptyRoster(round uint64, clients ...uint32) ledger.Roster {
	r := batch.Roster{Round: round}
	rand.Read(r.Body[:])
	for _, client := range clients {
		r.Items = append(r.Items, batch.Item{Client: client, Dealing: r.Body})
	}
	return ledger.Roster{Roster: r}
}

// paddedRoster returns the roster of so many items, of which only the first can count.
func paddedRoster(round uint64, client uint32, items int) ledger.Roster {
	return emptyRoster(round, slices.Repeat([]uint32{client}, items)...)
}

func (t *traitor) anyClient() uint32 { return 1 + mathrand.Uint32N(max(t.maxClient.Load(), 1)) }

// forgeBatches logs a batch of forgeries for each open round, now and then. A forgery is a malformed table
// in the name of an honest client, under a dealing of the traitor's own. Its packets and MACs are all valid.
// So only the dealing's key and signature keep the servers from admitting it, and then excluding that client.
func (l submitter) forgeBatches(ctx context.Context) {
	for _, round := range l.liveRounds()[1:] {
		terms, ok := l.terms(round)
		if !ok || terms.None() {
			continue
		}
		subs := l.tables.forgeContributions(round, terms)
		for range 4 {
			subs = append(subs, l.tables.forge(round, l.anyClient(), terms).Seal(terms.SealingKeys))
		}
		b := l.format(round).Pack(l.self, subs)
		roster := b.Roster()
		if round%3 == 0 { // a false roster, by which three passes would do
			for i := range roster.Items {
				roster.Items[i].Dealing = [32]byte{}
			}
		}
		l.remember(roster.Hash(l.fed.ID(), l.self), knownBatch{roster, b.Body, subs})
		l.signAndSubmit(ledger.Roster{Roster: *roster})
	}
	wait.Sleep(ctx, l.fed.Period/2)
}

// serveForged sends those of the wanted batches that the wrapped server knows nothing of.
func (c *peerConn) serveForged(m *wire.WantBatches) {
	for _, hash := range m.Hashes {
		if b, _ := c.t.batches.find(hash); b.body != nil {
			c.Conn.Send(&wire.Batch{Hash: hash, Body: b.body, Packets: batch.PacketsFor(b.subs, c.peer)})
		}
	}
}

// forgedBody returns the body of the forgery with that hash, or nil.
func (k *knownBatches) forgedBody(claim [32]byte) []byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, b := range k.byHash {
		for _, sub := range b.subs {
			if sub.Header.Hash() == claim {
				return sub.Body
			}
		}
	}
	return nil
}
