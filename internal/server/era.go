package server

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/server/https"
	"github.com/lanternwall/lanternwall/internal/server/keyring"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file ends one era and begins the next. A server does that as it would restart, so
// that nothing in its memory outlives an era. See "Eras" in docs/protocol.md.

const (
	askEvery    = 500 * time.Millisecond // for news of a later era, while there may be some
	askWait     = 10 * time.Second
	doubtAfter  = 3 * time.Second // of not serving, a server wonders whether the others have gone on
	bequestWait = 5 * time.Minute
	maxBequest  = 64<<20 + 40*ledger.MaxEnrolled

	bequestChunk = 256 << 10
	// afterFalseFile is how long a server is not asked again once it has sent a file that
	// proves no later era. Refusing one can take 20 ms and 8 MB.
	afterFalseFile = 10 * time.Second
)

// Run runs a server until ctx ends, and then returns nil. It returns an error
// only if it cannot start.
func Run(ctx context.Context, config Config) error {
	known := federation.NewDirectory(config.Federation)
	if saved, err := federation.Load(filepath.Join(config.Home, homedir.DataDir, homedir.EraFile)); err == nil {
		if err := known.Merge(saved); err != nil { // the home's file may be from a backup
			return err
		}
	}
	if settings := config.Settings.HTTPS; settings != nil {
		config.https = https.Open(filepath.Join(config.Home, homedir.HTTPSDir), *settings, config.Logger)
	}
	for {
		config.Federation = known.Federation()
		run := runSeated
		if _, err := config.Federation.Number(config.Key); err != nil {
			run = runUnseated
		}
		next, err := run(ctx, config)
		if err != nil || ctx.Err() != nil {
			return err
		}
		if err := known.Merge(next); err != nil {
			return err
		}
		config.Logger.Info("the federation has changed", "era", next.Era(), "first_round", next.LastSuccession().First, "era_fingerprint", next.EraFingerprint())
		if seat := next.LastSuccession().Seat; slices.ContainsFunc(config.Settings.Routes, func(r homedir.Route) bool { return r.Server == seat }) {
			config.Logger.Warn("a route in "+homedir.SettingsFile+" may still lead to the departed server: correct it, and restart this one", "route", seat)
		}
		// The data folder will have it too, so a home folder that is read-only loses little.
		if err := homedir.SaveFederation(filepath.Join(config.Home, homedir.FederationFile), known.Federation()); err != nil {
			config.Logger.Warn("cannot keep the change in the federation file", "err", err)
		}
	}
}

// A succeeded is the cause with which an era's context ends when the next is known.
type succeeded struct{ next *federation.Federation }

func (succeeded) Error() string { return "the era is over" }

// successor returns the era for which ctx has ended, or nil.
func successor(ctx context.Context) *federation.Federation {
	s, _ := errors.AsType[succeeded](context.Cause(ctx))
	return s.next
}

// askAround asks each server of an era, whenever due, for news of a later one, until ctx ends.
func askAround(ctx context.Context, end context.CancelCauseFunc, known func() *federation.Federation, every time.Duration, due func() bool) {
	var asking sync.WaitGroup
	for n := 1; n <= federation.Size; n++ {
		asking.Go(func() {
			for ; ctx.Err() == nil; wait.Sleep(ctx, every) {
				if fed := known(); due() {
					call, cancel := context.WithTimeout(ctx, askWait)
					next, err := wire.FetchEra(call, nil, fed.Server(n).ClientAddress, fed)
					if cancel(); err == nil {
						end(succeeded{next})
					} else if errors.Is(err, wire.ErrFalseFile) {
						wait.Sleep(ctx, afterFalseFile)
					}
				}
			}
		})
	}
	asking.Wait()
}

// lookForSuccessor ends the era if others have left it. They take the old log with them,
// so a server that missed its last block can learn of it in no other way.
func (s *server) lookForSuccessor(ctx context.Context, end context.CancelCauseFunc) {
	var mu sync.Mutex
	served := time.Now()
	askAround(ctx, end, s.directory.Federation, askEvery, func() (due bool) {
		mu.Lock()
		defer mu.Unlock()
		if !s.stalled.Load() {
			served = time.Now()
		}
		s.replica.view(func(l *ledger.Ledger) { due = l.Frozen() })
		return due || time.Since(served) > doubtAfter
	})
}

// handOver signs the succession once the next era could begin from this disk alone, and
// ends this era once five have. Three of those are honest, and two of them stay.
func (s *server) handOver(ctx context.Context, end context.CancelCauseFunc) {
	var bequest []byte
	if s.replica.changed.Await(ctx, func() bool {
		s.replica.view(func(l *ledger.Ledger) {
			if l.Frozen() {
				bequest = l.NextEraSnapshot()
			}
		})
		return bequest != nil
	}) != nil || s.persist(ctx, func() error { return durable.WriteFile(s.bequestFile(s.fed.Era()+1), bequest) }) != nil {
		return
	}
	signed := false
	s.replica.changed.Await(ctx, func() bool {
		var succession federation.Succession
		s.replica.view(func(l *ledger.Ledger) { succession, _ = l.Succession() })
		if next, err := s.directory.Federation().NextEra(succession); err == nil {
			end(succeeded{next})
		} else if !signed && s.archive.Next() >= succession.First {
			signed = true
			s.post(ledger.SuccessionSignature{Signature: [64]byte(s.fed.SignSuccession(s.Key, succession))})
		}
		return false
	})
}

func (s *server) bequestFile(era int) string {
	return filepath.Join(s.data, fmt.Sprint("bequest-", era))
}

// enterEra clears the data folder of earlier eras, if it has not been. A crash at any
// point leaves it to be done again.
func (s *server) enterEra() error {
	path := filepath.Join(s.data, homedir.EraFile)
	if saved, err := federation.Load(path); s.fed.Era() == 0 || err == nil && saved.EraID() == s.fed.EraID() {
		return nil
	}
	err := eraseEras(s.data, s.fed.Era())
	if err == nil {
		err = durable.MkdirAll(filepath.Join(s.data, "log")) // or it would seem to have been lost
	}
	if err == nil {
		err = durable.WriteFile(path, s.fed.Marshal())
	}
	if err != nil {
		return fmt.Errorf("cannot prepare %s for the federation's new era (%w): check the disk and its permissions", s.data, err)
	}
	return nil
}

// eraseEras destroys the sealing keys, seeds, log and bequests of the eras before that one.
func eraseEras(data string, era int) error {
	keys, err := keyring.Open(filepath.Join(data, "keys"))
	if err != nil {
		return err
	}
	err = errors.Join(keys.Erase(1<<64-1, nil), durable.Remove(filepath.Join(data, "rounds")), durable.Remove(filepath.Join(data, "log")))
	for earlier := range era {
		err = errors.Join(err, durable.Remove(filepath.Join(data, fmt.Sprint("bequest-", earlier))))
	}
	return err
}

// inherit gives the replica its first ledger, from disk or from a peer. It returns
// sooner, with the federation, if a still later era turns up.
func (s *server) inherit(ctx context.Context) (next *federation.Federation, err error) {
	if s.fed.Era() == 0 {
		return nil, nil
	}
	path := s.bequestFile(s.fed.Era())
	saved, _ := os.ReadFile(path) // unreadable is as good as absent
	if first, err := ledger.NewEra(s.fed, saved); err == nil {
		s.replica.ledger = first
		return nil, nil
	}
	ctx, found := context.WithCancel(ctx)
	var fetching sync.WaitGroup
	var once sync.Once
	for i, from := range s.links.Others() {
		fetching.Go(func() {
			budget := newBulkLimiter()
			for pause := time.Duration(i) * askEvery / 2; wait.Sleep(ctx, pause); pause = askEvery {
				if first, bequest := s.fetchBequest(ctx, from, budget); first != nil {
					once.Do(func() {
						s.persist(ctx, func() error { return durable.WriteFile(path, bequest) })
						s.replica.ledger = first
						found()
					})
				}
			}
		})
	}
	defer fetching.Wait()
	defer found()
	// Those who have the bequest may have yet to hear, from this server, that the era has begun.
	return standBy(ctx, s.Config, fetchingBequest, askEvery)
}

// fetchBequest has a peer send the bequest twice. The succession names only its hash, so the
// first copy is hashed and dropped. That proves the size, and a liar can make the server hold no more.
func (s *server) fetchBequest(ctx context.Context, from int, budget *rate.Limiter) (*ledger.Ledger, []byte) {
	hash := sha256.New()
	size := s.readBequest(ctx, from, budget, hash, maxBequest)
	if [sha256.Size]byte(hash.Sum(nil)) != s.fed.LastSuccession().SnapshotHash {
		return nil, nil
	}
	kept := bytes.NewBuffer(make([]byte, 0, size))
	s.readBequest(ctx, from, budget, kept, size)
	first, _ := ledger.NewEra(s.fed, kept.Bytes()) // nil if it is false
	return first, kept.Bytes()
}

// readBequest copies at most limit bytes of a peer's bequest, and returns how many.
func (s *server) readBequest(ctx context.Context, from int, budget *rate.Limiter, to io.Writer, limit int) (size int) {
	ctx, cancel := context.WithTimeout(ctx, bequestWait)
	defer cancel()
	s.links.Call(ctx, from, &wire.WantEraSnapshot{}, bequestChunk+wire.Small, func(m wire.Message) error {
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

func (s *server) sendBequest(conn wire.Conn) error {
	file, err := os.Open(s.bequestFile(s.fed.Era()))
	if err != nil {
		return nil // the founding era has none
	}
	defer file.Close()
	for chunk := make([]byte, bequestChunk); ; {
		n, _ := io.ReadFull(file, chunk) // the asker sees by the hash if some is missing
		if n == 0 {
			return nil
		}
		if err := conn.Send(&wire.Data{Bytes: chunk[:n]}); err != nil {
			return err
		}
	}
}

// sendFederation answers a question about eras.
func sendFederation(conn wire.Conn, m *wire.WantFederation, era int, file func() []byte) error {
	if m.Era >= uint32(era) {
		return conn.Send(&wire.Done{})
	}
	return conn.Send(&wire.Data{Bytes: file()})
}
