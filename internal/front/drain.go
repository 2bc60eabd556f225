package front

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"net"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/front/link"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file sends clients elsewhere when that costs them nothing. See "Draining" in docs/implementation/front-link.md.

// drain returns when the last client has left, or after two periods. A client that uploads here leaves
// after its next receipts. Its uploads are at most a period and a half apart, so only then is it
// safe to send the others away.
func (f *front) drain(ctx context.Context, listeners []net.Listener) {
	f.draining.Store(true)
	f.link.Put(link.Draining, 0, nil)
	for _, l := range listeners {
		l.Close()
	}
	defer func() { // or the server might take the end of the link for a crash
		select {
		case <-f.drainHeard:
		case <-ctx.Done():
		}
	}()
	const steps, firstIdle, lastIdle = 64, 50, 58
	for step := range steps {
		sessions := f.allSessions()
		for _, s := range sessions {
			if step >= firstIdle && rand.N(max(lastIdle-step, 1)) == 0 && s.uploading.Load() == 0 {
				s.disconnect()
			}
		}
		if len(sessions) == 0 || !wait.Sleep(ctx, 2*f.fed.Pace()/steps) {
			return
		}
	}
}

// dismiss tells every client of the next era, and hangs up. Each then asks for its file, so it first stops accepting.
func (f *front) dismiss(listeners []net.Listener) {
	for _, l := range listeners {
		l.Close()
	}
	for _, s := range f.allSessions() {
		s.post(letter{message: f.farewell.Load(), last: true})
	}
}

// noteSent follows an upload to its end. It is called by the task that sends the outbox.
func (s *session) noteSent(m wire.Message) {
	switch m := m.(type) {
	case *wire.UploadReply:
		if m.Reply != wire.Send && m.Reply != wire.Admitted {
			s.uploading.CompareAndSwap(m.Round, 0)
		}
	case *wire.Receipt:
		if m.Round != s.receipts.Round {
			s.receipts.Round, s.receipts.From = m.Round, 0
		}
		s.receipts.From |= m.From
		count := bits.OnesCount8(s.receipts.From)
		if count < federation.Quorum {
			return
		}
		if s.uploading.CompareAndSwap(m.Round, 0); s.front.draining.Load() {
			var patience time.Duration
			if count < federation.Size { // two of these may be false
				patience = s.front.fed.Pace() / 16
			}
			time.AfterFunc(patience, func() {
				if s.uploading.Load() == 0 {
					s.disconnect()
				}
			})
		}
	}
}
