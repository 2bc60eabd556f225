package roots

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/lanternwall/lanternwall/internal/roots/rootstest"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const life = 30

var (
	ctx       = context.Background()
	id        = [32]byte{1}
	clientKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

// A dealing is one as its client knows it.
type dealing struct {
	*submission.Draft
	hash [32]byte
}

func deal(client uint32, first uint64, life int) dealing {
	d := submission.NewDraft(id, first, client)
	d.Deal(clientKey, life)
	return dealing{d, d.Header.Dealing}
}

// at returns what a server is to have of the dealing at a round.
func (d dealing) at(server int, round uint64) *Dealt {
	roots := d.Roots.Of(server)
	roots.Step(round - d.Dealing.First)
	return &Dealt{d.hash, round, submission.Kept{Dealing: d.Dealing.Context(), Roots: roots}}
}

func want(round uint64, hashes ...[32]byte) *wire.WantRoots {
	return &wire.WantRoots{Round: round, Dealings: hashes}
}

// crowd returns so many dealings, whose roots lead nowhere.
func crowd(n int, first uint64, life uint8) (dealt []*Dealt) {
	for client := range uint32(n) {
		d := &submission.Dealing{Client: client, First: first, Life: int(life)}
		dealt = append(dealt, DealtOf(d, &submission.ServerRoots{d.Hash()}))
	}
	return dealt
}

// storeOf returns a server's store with those dealings.
func storeOf(server int, disk Disk, dealings ...dealing) *Store {
	s := New(disk, life)
	must.Get(0, s.Load(ctx))
	for _, d := range dealings {
		must.Get(0, s.Add(ctx, []*Dealt{d.at(server, d.Dealing.First)}))
	}
	return s
}

// gives reports whether server 1's store has a dealing's roots at a round. It fails the test if they are false.
func gives(t testing.TB, s *Store, d dealing, round uint64) bool {
	t.Helper()
	var roots submission.ServerRoots
	ok := s.Get(&submission.Header{Round: round, Client: d.Dealing.Client, Dealing: d.hash}, &roots)
	if ok && roots != d.at(1, round).Roots {
		t.Errorf("false roots for round %d", round)
	}
	return ok
}

func advance(s *Store, floor uint64) error {
	s.StepTo(floor)
	return s.ReplaceOld(ctx)
}

func TestRootsAreGivenOnlyForTheirOwnClientAndRounds(t *testing.T) {
	d := deal(1, 5, life)
	s := storeOf(1, new(rootstest.Disk), d, d)
	for round := range uint64(life + 10) {
		if gives(t, s, d, round) != (5 <= round && round < 5+life) || s.Has(d.hash, round) != gives(t, s, d, round) {
			t.Errorf("round %d", round)
		}
	}
	if s.Get(&submission.Header{Round: 5, Client: 2, Dealing: d.hash}, new(submission.ServerRoots)) || s.Len() != 1 {
		t.Error("another number can use the dealing, or it is there twice")
	}
	if s.Get(new(submission.Header), new(submission.ServerRoots)) {
		t.Error("there are roots for no dealing")
	}
}

// A server that used the roots of a member's other dealing would have other shares than its peers.
// Two liars could then give it a false coin.
func TestTrapAMemberDealsTwice(t *testing.T) {
	named, other := deal(1, 5, life), deal(1, 5, life)
	s := storeOf(1, new(rootstest.Disk), other)
	if gives(t, s, named, 5) {
		t.Error("one dealing stands in for the other")
	}
	c, misled := NewCollector(id, 1, want(5, named.hash)), NewCollector(id, 1, want(5, named.hash))
	for from := 2; from <= submission.Servers; from++ {
		peer := storeOf(from, new(rootstest.Disk), named, other)
		if taken, _ := misled.Add(from, peer.Shared(id, want(5, other.hash), 0, from, 1)); taken != nil {
			t.Errorf("server %d repairs one dealing with the other's roots", from)
		}
		complete, liars := c.Add(from, peer.Shared(id, want(5, named.hash), 0, from, 1))
		if must.Get(0, s.Add(ctx, complete)); liars != nil || (len(complete) == 1) != (from == 4) {
			t.Errorf("after server %d's reply, %d dealings are newly complete", from, len(complete))
		}
	}
	if !gives(t, s, named, 5) || !gives(t, s, other, 5) {
		t.Error("one dealing has displaced the other")
	}
}

func TestAReplyNamesEachDealingOnce(t *testing.T) {
	d := deal(1, 5, life)
	request := want(9, [32]byte{}, d.hash)
	reply := storeOf(2, new(rootstest.Disk), d).Shared(id, request, 0, 2, 1)
	for _, place := range []uint16{0, 1, 2} {
		c := NewCollector(id, 1, request)
		_, before := c.Add(2, reply)
		if _, liars := c.Add(2, []wire.DealtRoots{{Place: place}}); before != nil || !slices.Equal(liars, []int{2}) || len(reply) != 1 {
			t.Errorf("a liar can pad its reply with place %d", place)
		}
	}
}

func TestTrapAPeerGetsNothingOfAPublishedRound(t *testing.T) {
	d, disk := deal(1, 5, life), new(rootstest.Disk)
	running, restarted := storeOf(1, disk, d), New(disk, life)
	running.StepTo(8)
	restarted.StepTo(8)
	restarted.StepTo(2) // its ledger is old
	must.Get(0, restarted.Load(ctx))
	for _, s := range []*Store{running, restarted} {
		for round := range uint64(12) {
			var kept []submission.Kept
			if round >= 8 {
				kept = append(kept, d.at(1, round).Kept)
			}
			if !slices.EqualFunc(s.Shared(id, want(round, d.hash), 0, 1, 2), submission.Share(id, kept, round, 1, 2),
				func(got wire.DealtRoots, want submission.Shared) bool { return got.Shared == want }) {
				t.Errorf("round %d", round)
			}
		}
	}
	if running.shardOf(d.hash).find(d.hash).Roots != d.at(1, 8).Roots {
		t.Error("a published round's roots are still in memory")
	}
}

func TestTrapASeizedDiskOpensFewPublishedRounds(t *testing.T) {
	for life, most := range map[int]uint64{life: MaxLag, 4: 3, 1: 0} {
		disk := new(rootstest.Disk)
		s := New(disk, life)
		var dealings []dealing
		for floor := uint64(1); floor < 60; floor++ {
			if must.Get(0, advance(s, floor)); floor < 15 {
				dealings = append(dealings, deal(uint32(floor), floor, life))
				must.Get(0, s.Add(ctx, []*Dealt{dealings[floor-1].at(1, floor)}))
			}
			thief := storeOf(1, disk)
			for _, d := range dealings {
				if floor > most && gives(t, thief, d, floor-most-1) {
					t.Fatalf("with a life of %d, the disk opens round %d in round %d", life, floor-most-1, floor)
				}
				if gives(t, thief, d, floor) != d.Dealing.Context().Covers(floor) || gives(t, s, d, floor) != d.Dealing.Context().Covers(floor) {
					t.Fatalf("with a life of %d, a dealing is lost in round %d", life, floor)
				}
			}
			if floor%7 == 0 { // the server is restarted
				s = New(disk, life)
				must.Get(0, s.Load(ctx))
			}
		}
		if disk.LoadRoots(ctx, func(file uint64, _ [][]byte) { t.Errorf("file %d is left", file) }); s.Len() > 0 {
			t.Errorf("%d dealings are left", s.Len())
		}
	}
}

// Roots cannot step back, so a round that lost them could not be opened.
func TestTrapADealingOutlastsEveryRoundThatMayUseIt(t *testing.T) {
	standing, displaced, pending, owed := deal(1, 5, life), deal(2, 5, life), deal(3, 11, life), deal(4, 12, life)
	s := storeOf(1, new(rootstest.Disk), standing, displaced, pending, owed)
	stands := map[[32]byte]uint32{standing.hash: 1}
	for floor := uint64(9); floor < 20; floor++ {
		for some := range s.Parts() {
			some.Retire(floor+3, func(client uint32, hash [32]byte) bool { return stands[hash] == client })
		}
		s.StepTo(floor)
		stands[pending.hash] = 3
		if !gives(t, s, standing, floor) || !gives(t, s, pending, 20) || gives(t, s, displaced, floor) != (floor <= 12) ||
			gives(t, s, owed, 20) != (floor <= 14) {
			t.Errorf("round %d", floor)
		}
	}
}

// A hookedDisk calls before ahead of each write. If that fails an append, it keeps only the first record.
type hookedDisk struct {
	rootstest.Disk
	before func() error
}

func (d *hookedDisk) AppendRoots(ctx context.Context, file uint64, records [][]byte) error {
	if err := d.before(); err != nil {
		return errors.Join(err, d.Disk.AppendRoots(ctx, file, records[:1]))
	}
	return d.Disk.AppendRoots(ctx, file, records)
}

func (d *hookedDisk) EraseRoots(ctx context.Context, file uint64) error {
	if err := d.before(); err != nil {
		return err
	}
	return d.Disk.EraseRoots(ctx, file)
}

func TestAFailedWriteLosesNothingThatWasThere(t *testing.T) {
	dealings := map[uint64][]dealing{2: {deal(1, 2, life), deal(2, 3, life)}, 5: {deal(3, 5, life), deal(4, 5, life)}}
	for cut, failed := 1, true; failed; cut++ {
		writes := 0
		disk := &hookedDisk{before: func() error {
			if writes++; writes == cut {
				return errors.New("no power")
			}
			return nil
		}}
		s, floor := New(disk, life), uint64(0)
		var promised []dealing
		for failed = false; !failed && floor < 28; {
			floor++
			var dealt []*Dealt
			for _, d := range dealings[floor] {
				dealt = append(dealt, d.at(1, d.Dealing.First))
			}
			if failed = advance(s, floor) != nil || s.Add(ctx, dealt) != nil; !failed {
				promised = append(promised, dealings[floor]...)
			}
		}
		if s.Len() != len(promised) || failed != (writes >= cut) {
			t.Errorf("write %d failed, and that was hidden", cut)
		}
		restarted := storeOf(1, &disk.Disk)
		for _, d := range promised {
			if !gives(t, restarted, d, floor) {
				t.Errorf("write %d failed, and client %d's dealing is lost", cut, d.Dealing.Client)
			}
		}
	}
}

// A slowDisk calls during once, when its first append is on disk and has not yet returned.
type slowDisk struct {
	rootstest.Disk
	during func()
}

func (d *slowDisk) AppendRoots(ctx context.Context, file uint64, records [][]byte) error {
	defer d.during()
	d.during = func() {}
	return d.Disk.AppendRoots(ctx, file, records)
}

func TestASlowWriteOutlastsTheAgeOfItsFile(t *testing.T) {
	d, disk := deal(1, 1, life), new(slowDisk)
	s := New(disk, life)
	disk.during = func() {
		if s.Has(d.hash, 1) {
			t.Error("the dealing is there before it is synced")
		}
		must.Get(0, advance(s, 15))
	}
	if must.Get(0, s.Add(ctx, []*Dealt{d.at(1, 1)})); !gives(t, storeOf(1, disk), d, 15) {
		t.Error("the file was erased under its writer")
	}
	must.Get(0, advance(s, 16))
	if thief := storeOf(1, disk); gives(t, thief, d, 5) || !gives(t, thief, d, 16) {
		t.Error("the old file is still there, or the dealing is not")
	}
}

// A standing dealing is repaired for the open round, and then a bucket of the round before needs it.
func TestEarlierRootsReplaceLaterOnes(t *testing.T) {
	d, disk := deal(1, 1, life), new(rootstest.Disk)
	s := New(disk, life)
	for _, round := range []uint64{15, 14, 16} {
		must.Get(0, s.Add(ctx, []*Dealt{d.at(1, round)}))
	}
	if must.Get(0, advance(s, 14)); !gives(t, s, d, 14) || !gives(t, storeOf(1, disk), d, 14) {
		t.Error("the earlier roots are lost")
	}
}

func TestARecordOfAnotherVersionIsLeftOut(t *testing.T) {
	d, disk := deal(1, 1, life), new(rootstest.Disk)
	record := coder.Append(nil, (&entry{hash: d.hash, Kept: d.at(1, 1).Kept}).serialize)
	disk.AppendRoots(ctx, 0, [][]byte{record[:recordSize-1], append([]byte{version + 1}, record[1:]...)})
	if storeOf(1, disk).Len() != 0 {
		t.Error("it was read")
	}
}

func TestConcurrentUse(t *testing.T) {
	disk := new(rootstest.Disk)
	s := New(disk, life)
	var dealings []dealing
	var wg sync.WaitGroup
	for client := range uint32(25) {
		d := deal(client, 1, life)
		dealings = append(dealings, d)
		wg.Go(func() {
			for round := uint64(life); round >= 25; round-- {
				if must.Get(0, s.Add(ctx, []*Dealt{d.at(1, round)})); !gives(t, s, d, round) {
					t.Error("a dealing is lost")
				}
			}
		})
		must.Get(0, advance(s, uint64(client)))
	}
	wg.Wait()
	restarted := storeOf(1, disk)
	if slices.ContainsFunc(dealings, func(d dealing) bool { return !gives(t, restarted, d, 25) }) {
		t.Error("a dealing is not on disk")
	}
}

// claim is all that a server does with the roots for one bare claim.
func claim(s *Store, h *submission.Header, seeds *submission.Seeds) (upload, receipt submission.MAC) {
	var roots submission.ServerRoots
	if !s.Get(h, &roots) {
		panic("no roots")
	}
	key := roots.MACKey(h, 1)
	roots.Seeds(h, 1, seeds)
	return key.Upload(h.Dealing), key.Receipt(h.Dealing, true)
}

func TestABareClaimAllocatesNothing(t *testing.T) {
	d := deal(1, 1, life)
	s, seeds := storeOf(1, new(rootstest.Disk), d), new(submission.Seeds)
	d.Header.Round++
	if n := testing.AllocsPerRun(10, func() { claim(s, d.Header, seeds) }); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

// BenchmarkStore has the dealings of 50,000 clients, ten rounds after they began.
func BenchmarkStore(b *testing.B) {
	const round = 11
	s, dealt := New(new(rootstest.Disk), submission.MaxLife), crowd(50_000, 1, submission.MaxLife)
	must.Get(0, s.Add(ctx, dealt))
	s.StepTo(round - 1)
	b.Run("a bare claim", func(b *testing.B) {
		var seeds submission.Seeds
		for i := 0; b.Loop(); i++ {
			d := dealt[i*7919%len(dealt)]
			claim(s, &submission.Header{Round: round, Client: d.Dealing.Client, Dealing: d.Hash}, &seeds)
		}
	})
	d := deal(1, 1, submission.MaxLife)
	request := want(round, slices.Repeat([][32]byte{d.hash}, wire.RootsPerReply)...)
	var replies [][]wire.DealtRoots
	for from := 2; from <= 4; from++ {
		s = storeOf(from, new(rootstest.Disk), d)
		s.StepTo(round - 1)
		replies = append(replies, s.Shared(id, request, 0, from, 1))
	}
	b.Run("serving 128", func(b *testing.B) {
		for b.Loop() {
			s.Shared(id, request, 0, 4, 1)
		}
	})
	b.Run("repairing 128", func(b *testing.B) {
		for b.Loop() {
			c := NewCollector(id, 1, request)
			for i, reply := range replies {
				c.Add(2+i, slices.Clone(reply))
			}
		}
	})
}
