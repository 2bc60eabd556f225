package archive

import (
	"os"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

// ReadAt fills p from round n's encoding, starting at offset. It reads no more of the disk than
// that, so it checks nothing. And a round changes when a post is withheld. So the caller must
// compare what it has read with a hash of what [Archive.Bytes] returned.
func (a *Archive) ReadAt(n uint64, p []byte, offset int64) error {
	a.mu.Lock()
	next, b, outdated := a.next, a.recent[n%cachedRounds], a.outdated[n]
	a.mu.Unlock()
	if outdated {
		return errCorrupt
	}
	if n < next && n+cachedRounds >= next && offset+int64(len(p)) <= int64(len(b)) {
		copy(p, b[offset:])
		return nil
	}
	a.rewriteMu.RLock()
	defer a.rewriteMu.RUnlock()
	separate, state, err := durable.Open(separatePath(a.dir, n), os.O_RDONLY)
	if state == durable.Present {
		defer separate.Close()
		_, err = separate.ReadAt(p, spool.HeaderSize+offset)
	} else if state == durable.Absent {
		var e *indexEntry
		if e, err = a.readIndex(n); err == nil {
			_, err = a.rounds.ReadAt(p, e.Offset+spool.HeaderSize+offset)
		}
	}
	return err
}
