package order

import (
	"context"
	"errors"
	"sync"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A Confirmer asks each peer so often at most, however many wait. That is a fifth of the requests that a peer allows.
const confirmsPerSecond, confirmBurst = 20, 10

var errNotVoting = errors.New("the peer is not taking part")

// A Confirmer shows that a Log is as new as a question. A process that was paused cannot tell that from its
// clock, or from the reports that it has. So it asks after the question. See "Answering" in docs/protocol/recovery.md.
type Confirmer struct {
	log     *Log
	heights map[int]*wait.Poll[int64] // for each peer
}

// NewConfirmer returns a Confirmer that works while its Run does.
func NewConfirmer(log *Log) *Confirmer {
	c := &Confirmer{log, map[int]*wait.Poll[int64]{}}
	for peer := 1; peer <= servers; peer++ {
		if peer != log.cfg.Self {
			c.heights[peer] = wait.NewPoll[int64](confirmsPerSecond, confirmBurst)
		}
	}
	return c
}

// Run asks the peers for reports while anyone waits for them, until ctx ends.
func (c *Confirmer) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for peer, poll := range c.heights {
		wg.Go(func() {
			poll.Run(ctx, func(ctx context.Context) (int64, error) {
				height, err := c.askHeight(ctx, peer)
				if err != nil {
					wait.Sleep(ctx, retryInterval) // or readers could set the pace of handshakes
				}
				return height, err
			})
		})
	}
}

// askHeight returns the height that a peer claims. It needs no proof, since a false one only keeps that peer from counting.
func (c *Confirmer) askHeight(ctx context.Context, peer int) (int64, error) {
	raw, err := c.log.sendRequest(ctx, peer, request{kind: reportRequest}, reportTimeout)
	if err != nil {
		return 0, err
	}
	r, err := parseReport(raw)
	if err != nil {
		return 0, err
	}
	if !r.voting { // its disk may be old
		return 0, errNotVoting
	}
	return r.height(), nil
}

// Confirm returns nil once the App has every block that five servers had applied before the call. It fails only when ctx ends.
//
// It waits to reach the heights of any four peers, whose reports were requested after the call. With this server
// they are five, so one of them is an honest server among any other five. No peer's height is needed,
// so two liars cannot hold it up.
func (c *Confirmer) Confirm(ctx context.Context) error {
	for !c.log.Status().Current { // this server's own disk may be old
		if !wait.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(c.heights))
	for _, poll := range c.heights {
		go func() { results <- c.reach(ctx, poll) }()
	}
	for range quorum - 1 {
		if err := <-results; err != nil {
			return err
		}
	}
	return nil
}

// reach waits until the log is as high as a peer says that it is. It fails only when ctx ends.
func (c *Confirmer) reach(ctx context.Context, poll *wait.Poll[int64]) error {
	for chain := c.log.chain; ctx.Err() == nil; {
		if height, err := poll.Ask(ctx); err == nil {
			return chain.advanced.Await(ctx, func() bool { return chain.head().height >= height })
		}
	}
	return ctx.Err()
}
