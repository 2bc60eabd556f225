package factored

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/record"
)

// The window has at least two slices, so that one can arrive while another is checked. More than
// maxWindow gain little, and each has tasks that wake at every message.
const (
	minWindow = 2
	maxWindow = 64
)

// windowsAhead is for how many windows beyond its own a server makes its product shares (journal/fast-widening.md).
const windowsAhead = 3

// window returns how many slices of that size are revealed at a time.
func (k Kind) window(size, participants int) int {
	return min(max(max(k.Window, k.WindowEach*participants)/(federation.Size*size), minWindow), maxWindow)
}

// Texts reveals the sheet, and widens it if it does not peel. The server goes on helping its peers
// until the round has ended. From then on the record is on three honest disks, or void.
func (f *Table) Texts(_ context.Context, result *record.Record) error {
	r := f.r
	s, err := f.revealsOf(r.Unended, result.Verdict)
	if err != nil {
		return err
	}
	s.release()
	sheet, err := s.accept(0)
	if err != nil {
		return err
	}
	r.MarkStage("sheet")
	var w *tally.Widening
	var basis ledger.Basis
	r.Unlocked(func() {
		var peeled bool
		result.Posts, result.Count, peeled = s.crowd.Read(sheet)
		if most := f.kind.WidenAbove; !peeled || most > 0 && result.Count > most {
			w = s.crowd.Widen(sheet)
			basis = ledger.Basis{Sheets: w.G(), Sheet: sha256.Sum256(sheet)}
		}
	})
	if w == nil {
		return nil
	}
	if err := r.NoteWidening(); err != nil {
		return err
	}
	// One widening at a time bounds the memory and the disk.
	if err := r.Await(s.ctx, func() bool { return r.PreviousFinal }); err != nil {
		return err
	}
	r.MarkStage("previous")
	sheets, err := widen(s, w, basis)
	if err != nil {
		return err
	}
	r.MarkWidening(w.G())
	r.Unlocked(func() { result.Posts, result.Count, result.Unrecovered = w.Read(sheets) })
	return nil
}

// A widening is one server's work on the slices. Their public parts go to disk, since only a check
// of the last reveal needs them again.
type widening struct {
	s      *reveals
	w      *tally.Widening
	hashes [][32]byte // of each slice's public part, once it is on disk; else zero
}

// widen reveals every slice, a window at a time, and then the wider sheets.
func widen(s *reveals, w *tally.Widening, basis ledger.Basis) ([]byte, error) {
	r, g := s.r, &widening{s: s, w: w, hashes: make([][32]byte, w.Slices())}
	s.basis = basis
	s.window = s.kind.window(w.Slice(0).Size(), s.crowd.Len())
	for i := range w.Slices() {
		s.add(w.Slice(i))
	}
	r.Spawn(g.commitAhead)
	var slices task.Group
	for i := range w.Slices() {
		if r.Await(s.ctx, func() bool { return i < s.window || g.hashes[i-s.window] != [32]byte{} }) != nil {
			break
		}
		s.moveTo(1 + max(0, i+1-s.window))
		r.Start(&slices, func() { g.reveal(i) })
	}
	if r.Join(&slices); s.ctx.Err() != nil {
		return nil, s.ctx.Err()
	}
	last := s.add(w.Sheets(g.load))
	s.moveTo(last.Number())
	return s.accept(last.Number())
}

// commitAhead gets the slices' hashes into the log before the window reaches them. Beside a faulty server
// every slice needs a check, and each window would otherwise stand still for two blocks.
func (g *widening) commitAhead() {
	s := g.s
	for _, v := range s.all[1 : 1+g.w.Slices()] {
		if s.r.Await(s.ctx, func() bool { return v.Number() < s.horizon() }) == nil && !v.committed {
			s.productShare(v)
		}
	}
}

// reveal accepts slice i, multiplies it into this server's share of the wider sheets, and writes it.
func (g *widening) reveal(i int) {
	public, err := g.s.accept(1 + i)
	var hash [32]byte
	if err != nil || !g.s.compute(func() { g.w.Add(i, public); hash = sha256.Sum256(public) }) {
		return
	}
	if g.s.r.Write(sliceFile(i), public) == nil {
		g.hashes[i] = hash
		g.s.r.Changed.Broadcast()
	}
}

func sliceFile(i int) string { return fmt.Sprint("slice-", i) }

var errSliceLost = errors.New("a slice is not on disk")

// load reads a slice's public part. It is called without the lock. If the file is damaged, the slice
// is revealed again, and the last reveal's checks wait for that.
func (g *widening) load(i int) (public []byte, err error) {
	r := g.s.r
	public, _ = r.Disk.Read(r.Number, sliceFile(i)) // what cannot be read has another hash
	hash := sha256.Sum256(public)
	r.Locked(func() {
		if hash == g.hashes[i] {
			return
		}
		if err = errSliceLost; g.hashes[i] != [32]byte{} {
			g.hashes[i] = [32]byte{}
			r.Monitor.Damaged(r.Number, "the file "+sliceFile(i)+" is not what was written")
			last := g.s.all[len(g.s.all)-1]
			last.lost++
			r.Spawn(func() {
				g.reveal(i)
				g.s.all[1+i].gathering = nil
				last.lost--
				r.Changed.Broadcast()
			})
		}
	})
	return public, err
}
