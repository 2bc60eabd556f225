package door

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// A dispenser takes invitations from the stocks. One goroutine serves all who wait together, so
// they share its syncs. It holds none in advance, so a crash loses only those that were being sent.
type dispenser struct {
	dir      string
	claim    *durable.Claim
	fed      *federation.Federation
	newsroom federation.Newsroom
	limit    int
	logger   *slog.Logger
	metrics  *metrics
	warnings sync.Map // a *rate.Sometimes for each message

	requests          chan chan<- answer
	stopping, stopped chan struct{}

	mu    sync.Mutex // guards the folder's files, and the tally
	tally tally      // as on disk
}

// An answer has an invitation or a refusal.
type answer struct {
	invitation *federation.Invitation
	refusal    refusal
}

func startDispenser(
	dir string, claim *durable.Claim, f *federation.Federation, newsroom federation.Newsroom, limit int, logger *slog.Logger,
) (d *dispenser, err error) {
	d = &dispenser{dir: dir, claim: claim, fed: f, newsroom: newsroom, limit: limit, logger: logger,
		requests: make(chan chan<- answer), stopping: make(chan struct{}), stopped: make(chan struct{})}
	if d.tally, err = loadTally(dir); err != nil {
		return nil, err
	}
	d.metrics = newMetrics(limit, d.counts)
	go d.run()
	return d, nil
}

func (d *dispenser) stop() {
	close(d.stopping)
	<-d.stopped
}

// ask returns an invitation only once the disk has it as given.
func (d *dispenser) ask() answer {
	reply := make(chan answer, 1)
	select {
	case d.requests <- reply:
		return <-reply
	case <-d.stopping:
		return answer{refusal: outOfOrder}
	}
}

func (d *dispenser) run() {
	defer close(d.stopped)
	for {
		select {
		case first := <-d.requests:
			waiting := append([]chan<- answer{first}, d.othersWaiting()...)
			invitations, refusal := d.take(len(waiting))
			for i, reply := range waiting {
				if i < len(invitations) {
					reply <- answer{invitation: invitations[i]}
				} else {
					reply <- answer{refusal: refusal}
				}
			}
		case <-d.stopping:
			return
		}
	}
}

func (d *dispenser) othersWaiting() (waiting []chan<- answer) {
	for {
		select {
		case reply := <-d.requests:
			waiting = append(waiting, reply)
		default:
			return waiting
		}
	}
}

// take marks up to wanted invitations as given, and returns them. If they are fewer, it says why.
func (d *dispenser) take(wanted int) (invitations []*federation.Invitation, why refusal) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.inPlace() {
		return nil, outOfOrder
	}
	t := d.tally.at(time.Now())
	allowed := min(wanted, d.limit-t.used())
	stocks := d.openStocks(t)
	defer closeAll(stocks)
	why = outOfStock
	for _, s := range stocks {
		drawn, err := d.draw(s, t, allowed-len(invitations))
		if invitations = append(invitations, drawn...); err != nil {
			d.warn("cannot read a stock: check the disk, or add another stock", err)
			why = outOfOrder
		}
	}
	t.Today += len(invitations)
	if t.Day != d.tally.Day || !maps.Equal(t.Given, d.tally.Given) {
		if err := t.save(d.dir); err != nil {
			d.warn("cannot record what is given, so nobody can join: check the disk and its permissions", err)
			return nil, outOfOrder
		}
		d.tally = t
	}
	for _, s := range stocks {
		if err := s.erase(t.Given[s.id]); err != nil {
			d.warn("cannot erase invitations that were given: check the disk", err)
		} else if t.Given[s.id] >= s.count {
			s.Close()
			os.Remove(s.Name()) // if that fails, only zeros are left
		}
	}
	if !d.inPlace() {
		return nil, outOfOrder
	} else if t.used() >= d.limit {
		return invitations, limitReached
	}
	return invitations, why
}

// inPlace reports whether the folder is still this door's alone. A second door would give the same invitations.
func (d *dispenser) inPlace() bool {
	err := d.claim.Check()
	if err != nil {
		d.warn("the door has lost its lock on its folder, so nobody can join: start it again", err)
	}
	return err == nil
}

// draw moves the tally past the next n good invitations of a stock, or as many as it has, and returns them.
// It stops at one that it cannot read, because all that it passes is erased.
func (d *dispenser) draw(s *stock, t tally, n int) (invitations []*federation.Invitation, _ error) {
	for ; len(invitations) < n && t.Given[s.id] < s.count; t.Given[s.id]++ {
		entry, err := s.read(t.Given[s.id])
		if err != nil {
			return invitations, err
		}
		if invitation, err := federation.RestoreInvitation(d.fed, d.newsroom.Key, entry); err != nil {
			d.warn("a stock has damaged invitations, which are skipped: check the disk", fmt.Errorf("%s: %w", s.Name(), err))
		} else {
			invitations = append(invitations, invitation)
		}
	}
	return invitations, nil
}

// openStocks opens the stocks that can be used, the oldest first. It moves the tally past all that is erased.
func (d *dispenser) openStocks(t tally) (stocks []*stock) {
	files, _, err := durable.List(d.dir)
	problems, prefix := []error{err}, headerPrefix(d.fed, d.newsroom.Key)
	for _, file := range files {
		if !strings.HasSuffix(file.Name(), stockSuffix) {
			continue
		}
		s, err := openStock(filepath.Join(d.dir, file.Name()), prefix)
		if err != nil {
			problems = append(problems, err)
			continue
		}
		for s.isErased(t.Given[s.id]) {
			t.Given[s.id]++
		}
		stocks = append(stocks, s)
	}
	if err := errors.Join(problems...); err != nil {
		d.warn("a stock cannot be used", err)
	}
	slices.SortFunc(stocks, func(a, b *stock) int { return cmp.Compare(a.first, b.first) })
	return stocks
}

func closeAll(stocks []*stock) {
	for _, s := range stocks {
		s.Close()
	}
}

func (d *dispenser) counts() (inStock, givenToday int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	t := d.tally.at(time.Now())
	stocks := d.openStocks(t)
	defer closeAll(stocks)
	for _, s := range stocks {
		inStock += s.count - t.Given[s.id]
		t.Given[s.id] = s.count // a second copy of it adds none
	}
	return inStock, t.used()
}

// warn logs a message at most once an hour. A line for each visitor would be a record of when they came.
func (d *dispenser) warn(message string, err error) {
	seldom, _ := d.warnings.LoadOrStore(message, &rate.Sometimes{Interval: time.Hour})
	seldom.(*rate.Sometimes).Do(func() {
		if err == nil {
			d.logger.Warn(message)
		} else {
			d.logger.Warn(message, "err", err)
		}
	})
}
