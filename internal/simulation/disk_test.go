package simulation

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/record"
)

// A disk is what of a server outlasts a power cut. Its slices are only appended to.
type disk struct {
	height  int // of the log
	files   map[fileName][][]byte
	keys    map[uint64]sealingKey // by serial number
	archive []archived
	roots   map[uint64][]savedRoots // by file
}

const batchFile = "batches"

// savedRoots are a record of package roots, and what it is of.
type savedRoots struct {
	record  []byte
	dealing [32]byte
	round   uint64
}

func (d *disk) hasRoots(dealing [32]byte, round uint64) bool {
	for _, file := range d.roots {
		if slices.ContainsFunc(file, func(s savedRoots) bool { return s.dealing == dealing && s.round <= round }) {
			return true
		}
	}
	return false
}

type fileName struct {
	round uint64
	name  string
}

type sealingKey struct {
	public []byte
	secret *submission.SealingSecret
}

type archived struct {
	*record.Round
	source func() *update.Source
}

func newDisk() *disk {
	return &disk{files: map[fileName][][]byte{}, keys: map[uint64]sealingKey{}, roots: map[uint64][]savedRoots{}}
}

func (d *disk) backup() *disk {
	return &disk{d.height, maps.Clone(d.files), maps.Clone(d.keys), slices.Clip(d.archive), maps.Clone(d.roots)}
}

func (d *disk) sliceFiles() []fileName {
	return slices.DeleteFunc(slices.Collect(maps.Keys(d.files)), func(f fileName) bool { return !strings.HasPrefix(f.name, "slice-") })
}

func (s *server) failing() bool { return s.w.now.Before(s.fullUntil) }

// sync makes some changes to the disk, which takes time. A crash meanwhile leaves the
// first few of them, or none, or all without the server having learned so.
func (r *serverRun) sync(ctx context.Context, changes int, change func(i int)) error {
	for r.failing() {
		r.block(ctx, nil, time.Second)
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	torn := r.IntN(changes + 1)
	for i := range changes + 1 {
		if i == torn {
			r.mayCrash("a write")
			r.sleep(r.upTo(max(r.w.slowDisk, 10*time.Millisecond)))
		}
		if i < changes {
			change(i)
		}
	}
	return nil
}

// fakeDisk is one run's [round.Disk].
type fakeDisk struct{ *serverRun }

func (f fakeDisk) Failing() bool { return f.failing() }

func (f fakeDisk) Load(ctx context.Context, round uint64, file string, size int) (records [][]byte, err error) {
	f.maybeDelay()
	for _, record := range f.disk.files[fileName{round, file}] {
		f.w.require(size == 0 || len(record) == size,
			"server %d wrote a record of %d bytes, and wants %d", f.number, len(record), size)
		records = append(records, slices.Clone(record))
	}
	return records, nil
}

func (f fakeDisk) put(name fileName, records [][]byte) {
	f.w.require(name.round >= f.erased, "erasure: server %d writes to round %d after erasing it", f.number, name.round)
	f.disk.files[name] = records
}

func (f fakeDisk) Append(ctx context.Context, round uint64, file string, records ...[]byte) error {
	name := fileName{round, file}
	for i := 0; file == batchFile && i < len(records); i++ {
		f.w.noteBatch(round, records[i])
	}
	return f.sync(ctx, len(records), func(i int) { f.put(name, append(slices.Clip(f.disk.files[name]), slices.Clone(records[i]))) })
}

func (f fakeDisk) Write(ctx context.Context, round uint64, file string, data []byte) error {
	if strings.HasPrefix(file, "slice-") && f.chance(f.w.sliceRot) {
		data, f.rotted = f.w.flipBit(data), true
	}
	return f.sync(ctx, 1, func(int) { f.put(fileName{round, file}, [][]byte{slices.Clone(data)}) })
}

func (f fakeDisk) Read(round uint64, file string) ([]byte, error) {
	return slices.Concat(f.disk.files[fileName{round, file}]...), nil
}

func (f fakeDisk) Erase(ctx context.Context, floor, next uint64) error {
	f.w.checkErase(f.server, floor)
	return f.sync(ctx, 1, func(int) {
		f.erased = max(f.erased, floor)
		maps.DeleteFunc(f.disk.files, func(name fileName, _ [][]byte) bool {
			return name.round < floor && (name.round < next || name.name != round.RecordFile)
		})
	})
}

func (f fakeDisk) LoadRoots(_ context.Context, found func(file uint64, records [][]byte)) error {
	for _, file := range slices.Sorted(maps.Keys(f.disk.roots)) {
		var records [][]byte
		for _, saved := range f.disk.roots[file] {
			records = append(records, saved.record)
		}
		found(file, records)
	}
	return nil
}

func (f fakeDisk) AppendRoots(ctx context.Context, file uint64, records [][]byte) error {
	return f.sync(ctx, len(records), func(i int) {
		saved, d := savedRoots{record: slices.Clone(records[i]), dealing: [32]byte(records[i][1:])}, submission.Context{}
		coder.Parse(saved.record[33:][:submission.ContextSize], d.Serialize)
		saved.round = d.First + uint64(saved.record[33+submission.ContextSize])
		f.disk.roots[file] = append(slices.Clip(f.disk.roots[file]), saved)
	})
}

func (f fakeDisk) EraseRoots(ctx context.Context, file uint64) error {
	return f.sync(ctx, 1, func(int) { delete(f.disk.roots, file) })
}

// keyring is one run's [round.Keyring].
type keyring struct{ *serverRun }

func (k keyring) secret(public []byte) *submission.SealingSecret {
	for _, key := range k.disk.keys {
		if bytes.Equal(key.public, public) {
			return key.secret
		}
	}
	return nil
}

func (k keyring) Public(ctx context.Context, serial uint64) (public []byte, err error) {
	if _, ok := k.disk.keys[serial]; !ok {
		secret, public := submission.GenerateSealingKey()
		err = k.sync(ctx, 1, func(int) { k.disk.keys[serial] = sealingKey{public, must.Get(submission.ParseSealingSecret(secret))} })
	}
	return k.disk.keys[serial].public, err
}

func (k keyring) Erase(ctx context.Context, newest uint64, named [][]byte) error {
	for _, serial := range slices.Sorted(maps.Keys(k.disk.keys)) {
		if key := k.disk.keys[serial]; serial < newest && !contains(named, key.public) {
			k.w.checkKeyErase(k.server, key.public)
			k.sync(ctx, 1, func(int) { delete(k.disk.keys, serial) })
		}
	}
	return nil
}

// fakeArchive is one run's [round.Archive].
type fakeArchive struct{ *serverRun }

func (s fakeArchive) NextRound() uint64 { return uint64(len(s.disk.archive)) }

func (s fakeArchive) Bytes(n uint64) ([]byte, error) {
	if n >= s.NextRound() {
		return nil, errors.New("no such round")
	}
	return s.disk.archive[n].Bytes(), nil
}

func (s fakeArchive) Leaves(from uint64, count int) (leaves [][]byte, _ error) {
	if s.w.damagedLeaf != nil && s.w.damagedLeaf(s.number, from) {
		return nil, errors.New("damaged")
	}
	for _, r := range s.disk.archive[from:][:count] {
		leaves = append(leaves, r.Leaf(s.w.fed.Federation))
	}
	return leaves, nil
}

func (s fakeArchive) newest() *record.Round {
	if s.NextRound() == 0 {
		return nil
	}
	return s.disk.archive[s.NextRound()-1].Round
}

func (s fakeArchive) Draft(r *record.Record) ([]byte, record.Proof, error) {
	s.w.checkRecord(s.number, r)
	s.drafted = r.Number
	return record.Draft(s.w.fed.Federation, s.newest(), r)
}

func (s fakeArchive) Publish(ctx context.Context, round *record.Round) error {
	w, fed := s.w, s.w.fed.Federation
	round = must.Get(record.ParseRound(round.Bytes()))
	signers, err := round.Verify(fed)
	w.require(err == nil,
		"promise 1: server %d publishes round %d, signed by %v: %v", s.number, round.Number, signers, err)
	w.require(round.Number == s.NextRound() && (round.Number == 0 || round.Follows(fed, s.newest())),
		"promise 1: server %d publishes round %d out of sequence", s.number, round.Number)
	if round.Number > s.drafted {
		w.logf("took a record: server %d, round %d", s.number, round.Number)
	}
	err = s.sync(ctx, 1, func(int) {
		source := sync.OnceValue(func() *update.Source { return update.NewSource(fed, round, false) })
		s.disk.archive = append(s.disk.archive, archived{round, source})
		w.checkPublished(s.server, &round.Record)
	})
	s.changed.Broadcast()
	return err
}
