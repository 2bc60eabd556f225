package order

import (
	"context"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

const (
	// gossipInterval is the least time between two beats.
	gossipInterval = 10 * time.Millisecond
	// restInterval is the most. It bounds the delay of whatever nobody stirs for.
	restInterval = 100 * time.Millisecond
)

// A pacer says when gossip looks for something to send. The engine would have two goroutines for
// each peer poll, each on its own timer, and waking for those was most of an idle server's work.
// Here they all wake on one beat, which is quick only while something happens.
type pacer struct {
	beat    wait.Signal
	stirred chan struct{}
	lively  bool // the last beat followed a stir; belongs to await
}

func newPacer() *pacer { return &pacer{stirred: make(chan struct{}, 1)} }

// stir says that there may be something to send, now or once the engine has taken in a message.
func (p *pacer) stir() { notify(p.stirred) }

// await waits until the next beat is due, and reports whether ctx has lasted. A stir is followed by two beats.
func (p *pacer) await(ctx context.Context) bool {
	pause, stirred := restInterval, p.stirred
	if p.lively {
		pause, stirred = gossipInterval, nil
	}
	select {
	case <-stirred:
		p.lively = true
	case <-time.After(pause):
		if p.lively = len(p.stirred) > 0; p.lively {
			<-p.stirred
		}
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// IsRunning is where each of the engine's gossip loops begins, so they wait here for the beat.
// A loop that has just sent something goes on at once.
func (l *link) IsRunning() bool {
	if l.justSent.Add(-1) < 0 {
		l.justSent.Add(1)
		select {
		case <-l.network.pacer.beat.Next():
		case <-l.ctx.Done():
		}
	}
	return l.ctx.Err() == nil
}
