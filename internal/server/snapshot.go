package server

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/datadir"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/upgrade"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	snapshotTimeout = 5 * time.Minute // to fetch one copy
	maxSnapshot     = ledger.MaxEraSnapshot
	snapshotChunk   = 256 << 10
)

// eraSnapshots stores, fetches and serves era snapshots. An era's snapshot is the state of
// the ledger from which that era starts. The founding era has none.
type eraSnapshots struct {
	fed   *federation.Federation
	data  *datadir.Dir
	links *peer.Links
}

// save writes an era's snapshot to the disk. It fails only if ctx ends.
func (e *eraSnapshots) save(ctx context.Context, era int, snapshot []byte) error {
	return e.data.Retry(ctx, func() error { return durable.WriteFile(e.data.EraSnapshotPath(era), snapshot) })
}

// load returns this era's first ledger from the disk, or nil if there is no valid snapshot.
func (e *eraSnapshots) load() *ledger.Ledger {
	saved, _, _ := durable.Read(e.data.EraSnapshotPath(e.fed.Era())) // a peer has the same bytes
	return e.firstLedger(saved)
}

// firstLedger returns nil unless the snapshot is the one that the succession names.
func (e *eraSnapshots) firstLedger(snapshot []byte) *ledger.Ledger {
	if sha256.Sum256(snapshot) != e.fed.LastSuccession().SnapshotHash {
		return nil
	}
	first, _ := ledger.NewEra(e.fed, upgrade.EraSnapshot(e.fed, snapshot))
	return first
}

// fetchFromAny asks every peer for this era's snapshot. It returns the first valid one and its ledger, or nil if ctx ends first.
func (e *eraSnapshots) fetchFromAny(ctx context.Context) (first *ledger.Ledger, snapshot []byte) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var fetching sync.WaitGroup
	var once sync.Once
	holding := make(chan struct{}, federation.Faulty+1) // copies in memory, of which liars can stall all but one
	for i, from := range e.links.Others() {
		fetching.Go(func() {
			budget := rate.NewLimiter(bulkRate, maxSnapshot) // the size is not known yet
			for delay := time.Duration(i) * eraPollInterval / 2; wait.Sleep(ctx, delay); delay = eraPollInterval {
				holding <- struct{}{}
				if l, encoded := e.fetch(ctx, from, budget); l != nil {
					once.Do(func() { first, snapshot = l, encoded })
					stop()
				}
				<-holding
			}
		})
	}
	fetching.Wait()
	return first, snapshot
}

// fetch has a peer send the snapshot twice. The succession names only the snapshot's hash,
// so the first copy is hashed and dropped. That proves the size, and a liar cannot make the
// server hold more than the true size.
func (e *eraSnapshots) fetch(ctx context.Context, from int, budget *rate.Limiter) (*ledger.Ledger, []byte) {
	hash := sha256.New()
	size := e.download(ctx, from, budget, hash, maxSnapshot)
	if [sha256.Size]byte(hash.Sum(nil)) != e.fed.LastSuccession().SnapshotHash {
		return nil, nil
	}
	snapshot := bytes.NewBuffer(make([]byte, 0, size))
	e.download(ctx, from, budget, snapshot, size)
	return e.firstLedger(snapshot.Bytes()), snapshot.Bytes()
}

// download copies at most limit bytes of a peer's snapshot, and returns how many it copied.
func (e *eraSnapshots) download(ctx context.Context, from int, budget *rate.Limiter, to io.Writer, limit int) int {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	size := 0
	e.links.Call(ctx, from, &wire.WantEraSnapshot{}, snapshotChunk+wire.MaxControlMessage, func(m wire.Message) error {
		data, ok := m.(*wire.Data)
		if !ok || size+len(data.Bytes) > limit {
			return errUnexpected
		}
		size += len(data.Bytes)
		to.Write(data.Bytes)
		return budget.WaitN(ctx, max(len(data.Bytes), minBulkCost))
	})
	return size
}

// send sends a peer this era's snapshot, in chunks.
func (e *eraSnapshots) send(conn wire.Conn) error {
	file, state, _ := durable.Open(e.data.EraSnapshotPath(e.fed.Era()), os.O_RDONLY)
	if state != durable.Present {
		return nil // the founding era has none
	}
	defer file.Close()
	for chunk := make([]byte, snapshotChunk); ; {
		n, _ := io.ReadFull(file, chunk) // the peer sees by the hash if some is missing
		if n == 0 {
			return nil
		}
		if err := conn.Send(&wire.Data{Bytes: chunk[:n]}); err != nil {
			return err
		}
	}
}
