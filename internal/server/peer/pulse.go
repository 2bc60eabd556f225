package peer

import (
	"errors"
	"net"
	"time"

	"github.com/lanternwall/lanternwall/internal/wire"
)

// A call may rightly wait long for a reply, as a round's feed does. TCP cannot tell that from a dead peer if a
// proxy answers in its place. So the server of a call sends pulses, and the caller hangs up on silence.
const (
	pulseInterval = 2 * time.Second
	maxSilence    = 5 * pulseInterval
)

var errFastPulse = errors.New("the peer sends more pulses than any honest one")

// startPulses sends pulses on conn until stop is called. One may come after that. If one cannot be sent, it calls gone.
func (l *Links) startPulses(conn wire.Sender, gone func()) (stop func()) {
	stopped := make(chan struct{})
	first := time.AfterFunc(l.pulseInterval, func() {
		for conn.Send(&wire.Pulse{}) == nil {
			select {
			case <-stopped:
				return
			case <-time.After(l.pulseInterval):
			}
		}
		gone()
	})
	return func() { first.Stop(); close(stopped) }
}

// An impatientSocket closes itself if a read brings no byte for so long. A slow reply keeps it open.
type impatientSocket struct {
	net.Conn
	patience time.Duration
}

func (s impatientSocket) Read(p []byte) (int, error) {
	defer time.AfterFunc(s.patience, func() { s.Close() }).Stop()
	return s.Conn.Read(p)
}

// A pulseReader drops the pulses among the replies.
type pulseReader struct {
	wire.Conn
	interval time.Duration
	earliest time.Time // at which the pulses so far could have come, at twice the honest rate
}

func (r *pulseReader) Receive(limit int) (wire.Message, error) {
	for {
		m, err := r.Conn.Receive(limit)
		if _, isPulse := m.(*wire.Pulse); !isPulse {
			return m, err
		}
		if r.earliest = r.earliest.Add(r.interval / 2); r.earliest.After(time.Now()) {
			return nil, errFastPulse
		}
	}
}
