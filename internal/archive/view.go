package archive

import (
	"bytes"
	"io"
	"os"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

// View shows what [Archive.Bytes] returns to use, without loading it. The round does not change until
// use returns, so use must be quick and must not call the archive.
func (a *Archive) View(n uint64, use func(encoded *io.SectionReader) error) error {
	a.mu.Lock()
	onDisk := n < a.next && !a.outdated[n] && (n+cachedRounds < a.next || a.recent[n%cachedRounds] == nil)
	a.mu.Unlock()
	if onDisk {
		if intact, err := a.viewOnDisk(n, use); intact {
			return err
		}
	}
	b, err := a.Bytes(n) // which knows what to do about damage
	if err != nil {
		return err
	}
	return use(io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b))))
}

// ViewEvidence is View for a caller that passes on no post. A server allows it while it holds its texts back.
func (a *Archive) ViewEvidence(n uint64, use func(encoded *io.SectionReader) error) error {
	return a.View(n, use)
}

// viewOnDisk calls use only if round n is intact.
func (a *Archive) viewOnDisk(n uint64, use func(*io.SectionReader) error) (intact bool, err error) {
	a.rewriteMu.RLock()
	defer a.rewriteMu.RUnlock()
	var encoded *io.SectionReader
	if separate, state, _ := durable.Open(separatePath(a.dir, n), os.O_RDONLY); state == durable.Present {
		defer separate.Close()
		encoded, intact = spool.Salt(n).Section(separate, 0)
	} else if state == durable.Absent {
		if e, err := a.readIndex(n); err == nil {
			encoded, intact = spool.Salt(n).Section(a.rounds, e.Offset)
		}
	}
	if !intact {
		return false, nil
	}
	a.noteRead(n, nil)
	return true, use(encoded)
}
