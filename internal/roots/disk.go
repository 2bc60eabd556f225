package roots

import (
	"context"
	"maps"
	"slices"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// Roots are only ever appended, to a file that is named after the oldest unpublished round. So a file
// opens no round before that one, and a power cut can tear only what was not yet promised. When a
// file is old, what is still needed of it is appended anew, and then it is destroyed.

// MaxLag is the most published rounds that the files can open.
const MaxLag = 10

const (
	version    = 2
	recordSize = 1 + 32 + submission.ContextSize + 1 + submission.RootsSize
	// FilesPerRound numbers the files. A round's first is the round times this.
	FilesPerRound = 10_000
	// perFile is how many dealings fill a file, of 19 MB. A file is read whole.
	perFile = 1 << 15
	// perWrite is how many dealings move to a new file in one write.
	perWrite = perFile / 4
	// agingTogether is how many of a round's files grow old in one round. The next so many do a round sooner,
	// or all that a repair has brought would be written again at once, which could take longer than a round.
	agingTogether = 16
)

// Disk holds numbered files of records. A method that fails tries again until ctx ends. What has been
// written outlasts a power cut.
type Disk interface {
	// LoadRoots passes on the intact records of each file, in any order of files, or of several at once. Found keeps none.
	LoadRoots(ctx context.Context, found func(file uint64, records [][]byte)) error
	// AppendRoots adds records to a file, which it makes if need be. It keeps no reference to them.
	AppendRoots(ctx context.Context, file uint64, records [][]byte) error
	// EraseRoots overwrites a file, and deletes it.
	EraseRoots(ctx context.Context, file uint64) error
}

type file struct {
	records int // also those that are under way
	writers int // appends that are under way
}

func (e *entry) serialize(c *coder.Coder) {
	v := uint8(version)
	coder.Number(c, &v, 1)
	c.Require(v == version)
	c.Fixed(e.hash[:])
	e.Dealing.Serialize(c)
	coder.Number(c, &e.steps, 1)
	e.Roots.Serialize(c)
}

// Load reads the files. What they have lost is simply not there, and can be repaired.
func (s *Store) Load(ctx context.Context) error {
	return s.disk.LoadRoots(ctx, func(number uint64, records [][]byte) {
		s.mu.Lock()
		s.files[number] = &file{records: len(records)}
		s.mu.Unlock()
		e := &entry{file: number}
		defer clear(e.Roots[:])
		for _, record := range records {
			if coder.Parse(record, e.serialize) {
				e.need = e.Dealing.Life
				s.with(e, (*shard).put)
			}
		}
	})
}

// with calls f with the shard that an entry belongs in, and with its lock.
func (s *Store) with(e *entry, f func(*shard, *entry)) {
	shard := s.shardOf(e.hash)
	shard.Lock()
	defer shard.Unlock()
	f(shard, e)
}

// Add stores copies of some dealings, in one write. They are there once it has returned nil, unless
// all their rounds are published.
func (s *Store) Add(ctx context.Context, dealt []*Dealt) error {
	entries := make([]entry, 0, len(dealt))
	for _, d := range dealt {
		if !s.Has(d.Hash, d.Round) {
			entries = append(entries, entry{hash: d.Hash, steps: uint8(d.Round - d.Dealing.First), need: d.Dealing.Life, Kept: d.Kept})
		}
	}
	return s.write(ctx, entries, func(shard *shard, e *entry) {
		e.stepTo(s.floor.Load()) // a round may have been published meanwhile
		shard.put(e)
	})
}

// write steps entries that nobody else has, and appends them to the newest file. Then it calls written
// for each, with the lock, and overwrites them.
func (s *Store) write(ctx context.Context, entries []entry, written func(*shard, *entry)) error {
	defer clear(entries)
	s.mu.Lock()
	floor := s.floor.Load()
	if entries = slices.DeleteFunc(entries, func(e entry) bool { return e.end() <= floor }); len(entries) == 0 {
		s.mu.Unlock()
		return nil
	}
	number, f := s.newest(floor)
	f.records += len(entries)
	f.writers++
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		f.writers--
	}()

	b := coder.Append(make([]byte, 0, len(entries)*recordSize), func(c *coder.Coder) {
		for i := range entries {
			entries[i].stepTo(floor)
			entries[i].file = number
			entries[i].serialize(c)
		}
	})
	defer clear(b)
	if err := s.disk.AppendRoots(ctx, number, slices.Collect(slices.Chunk(b, recordSize))); err != nil {
		return err
	}
	for i := range entries {
		s.with(&entries[i], written)
	}
	return nil
}

// newest returns a round's first file that has room.
func (s *Store) newest(round uint64) (uint64, *file) {
	for number := round * FilesPerRound; ; number++ {
		if s.files[number] == nil {
			s.files[number] = new(file)
		}
		if s.files[number].records < perFile {
			return number, s.files[number]
		}
	}
}

// oldFiles returns the files that [Store.StepTo] has left too far behind. Nothing more is written to them.
func (s *Store) oldFiles() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.files)), func(number uint64) bool {
		sooner := min(number%FilesPerRound/agingTogether, s.lag-1)
		return number/FilesPerRound+s.lag-sooner > s.floor.Load() || s.files[number].writers > 0
	})
}

// ReplaceOld moves the dealings of old files to the newest, and destroys those files. Calls must not overlap.
func (s *Store) ReplaceOld(ctx context.Context) error {
	old := s.oldFiles()
	if len(old) == 0 {
		return nil
	}
	if err := s.moveFrom(ctx, old); err != nil {
		return err
	}
	for _, number := range old {
		if err := s.disk.EraseRoots(ctx, number); err != nil {
			return err
		}
		s.mu.Lock()
		delete(s.files, number)
		s.mu.Unlock()
	}
	return nil
}

func (s *Store) moveFrom(ctx context.Context, old []uint64) error {
	isOld := func(e *entry) bool {
		_, found := slices.BinarySearch(old, e.file)
		return found
	}
	var moving [][32]byte
	for some := range s.Parts() {
		some.each(func(_ uint32, e *entry) {
			if isOld(e) {
				moving = append(moving, e.hash)
			}
		})
	}
	buffer := make([]entry, min(len(moving), perWrite))
	for some := range slices.Chunk(moving, perWrite) {
		for i, hash := range some {
			buffer[i].hash = hash // if it has gone, then the rest stays zero, and is not written
			s.with(&buffer[i], func(shard *shard, copied *entry) {
				if e := shard.find(hash); e != nil {
					*copied = *e
				}
			})
		}
		if err := s.write(ctx, buffer[:len(some)], func(shard *shard, moved *entry) {
			if e := shard.find(moved.hash); e != nil && isOld(e) { // or it has gone, or an earlier copy has come
				e.file = moved.file
			}
		}); err != nil {
			return err
		}
	}
	return nil
}
