package roots

import (
	"context"
	"slices"
	"testing"
	"unsafe"

	"github.com/lanternwall/lanternwall/internal/roots/rootstest"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestADealingTakesLittleMoreThanItsRoots(t *testing.T) {
	if size := int(unsafe.Sizeof(entry{})); size > submission.RootsSize+96 {
		t.Errorf("%d bytes", size)
	}
}

// inOneShard makes dealings of every life up to ten share a shard.
func inOneShard(n int, first uint64) []*Dealt {
	dealt := crowd(n, first, 0)
	for _, d := range dealt {
		d.Hash[0], d.Dealing.Life = 0, 1+d.Hash[2]%10
	}
	return dealt
}

func TestDealingsComeAndGoWithoutATraceThoughTheirKeysCollide(t *testing.T) {
	defer func(usual func([32]byte) uint32) { keyOf = usual }(keyOf)
	keyOf = func(hash [32]byte) uint32 { return uint32(hash[1]) }
	s := New(new(rootstest.Disk), life)
	var all []*Dealt
	var pages []*page
	for floor := uint64(1); floor <= 15; floor++ {
		if s.StepTo(floor); floor <= 5 {
			all = append(all, inOneShard(partSize/2, floor)...)
			must.Get(0, s.Add(ctx, all[len(all)-partSize/2:]))
		}
		pages = append(pages, s.shards[0].pages...)
		for _, d := range all {
			e, roots := s.shards[0].find(d.Hash), d.Roots
			if roots.Step(floor - d.Round); (e != nil) != d.Dealing.Covers(floor) || e != nil && e.Roots != roots {
				t.Fatalf("in round %d a dealing is lost, kept too long or not stepped", floor)
			}
		}
	}
	if slices.ContainsFunc(pages, func(p *page) bool { return *p != page{} }) || len(s.shards[0].pages)+len(s.shards[0].byKey) > 0 {
		t.Error("something is left in memory")
	}
}

// Otherwise a file could be destroyed with the only copy of a dealing.
func TestNoDealingIsMissedWhileOthersAreDropped(t *testing.T) {
	s, dealt := New(new(rootstest.Disk), life), inOneShard(4*partSize, 1)
	must.Get(0, s.Add(ctx, dealt))
	seen, floor := map[[32]byte]bool{}, uint64(1)
	for some := range s.Parts() {
		some.each(func(_ uint32, e *entry) { seen[e.hash] = true })
		floor += 2
		s.StepTo(floor)
	}
	if s.Len() == 0 || slices.ContainsFunc(dealt, func(d *Dealt) bool { return d.Dealing.Covers(floor) && !seen[d.Hash] }) {
		t.Error("one was missed")
	}
}

// A countingDisk keeps only how many records each file has.
type countingDisk map[uint64]int

func (d countingDisk) LoadRoots(_ context.Context, found func(uint64, [][]byte)) error {
	for file := range d {
		found(file, nil)
	}
	return nil
}

func (d countingDisk) AppendRoots(_ context.Context, file uint64, records [][]byte) error {
	d[file] += len(records)
	return nil
}

func (d countingDisk) EraseRoots(_ context.Context, file uint64) error { delete(d, file); return nil }

func TestAFullFileGrowsNoMore(t *testing.T) {
	disk := countingDisk{}
	s := New(disk, life)
	for some := range slices.Chunk(crowd(perFile+1, 1, life), perWrite) {
		must.Get(0, s.Add(ctx, some))
	}
	const first = MaxLag * FilesPerRound
	if must.Get(0, advance(s, MaxLag)); len(disk) != 2 || disk[first] != perFile || disk[first+1] != 1 {
		t.Errorf("the files have %v records", disk)
	}
}

func TestTheFilesOfARepairGrowOldOverSeveralRounds(t *testing.T) {
	disk := countingDisk{}
	for file := range uint64((MaxLag + 1) * agingTogether) {
		disk[FilesPerRound+file] = perFile
	}
	s := storeOf(1, disk)
	for age, left := range []int{11, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0} {
		if must.Get(0, advance(s, 1+uint64(age))); len(disk) != left*agingTogether {
			t.Errorf("%d files are left after %d rounds", len(disk), age)
		}
	}
}
