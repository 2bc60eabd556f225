package peer

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// subscribe calls a server that sends a pulse so often, and gives up after half a minute.
func subscribe(t *testing.T, pulse time.Duration, handle Handler) error {
	server := links(t, 2, "")
	server.pulseInterval = pulse
	address, _ := run(t, server, "127.0.0.1:0", handle)
	caller := links(t, 5, address)
	caller.pulseInterval, caller.maxSilence = 100*time.Millisecond, dialTimeout
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err := caller.Call(ctx, 2, &wire.Subscribe{}, wire.MaxControlMessage, func(m wire.Message) error {
		t.Errorf("the caller was given %T", m)
		return nil
	})
	if ctx.Err() != nil {
		t.Error("the call did not end")
	}
	return err
}

func answerAfter(d time.Duration) Handler {
	return func(ctx context.Context, _ int, _ wire.Message, conn wire.Conn) error {
		wait.Sleep(ctx, d)
		return conn.Send(&wire.Done{})
	}
}

// A server that sends no pulse is what a proxy shows of a dead one: TCP is answered, and nothing comes.
func TestACallToADeadPeerEndsThoughTCPIsAnswered(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	if subscribe(t, time.Hour, answerAfter(time.Hour)) == nil {
		t.Error("the call succeeded")
	}
}

func TestACallToALivePeerOutlastsItsSilence(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	if err := subscribe(t, 100*time.Millisecond, answerAfter(dialTimeout*3/2)); err != nil {
		t.Error(err)
	}
}

func TestALiarCannotSendPulsesWithoutEnd(t *testing.T) {
	if err := subscribe(t, time.Microsecond, answerAfter(5*time.Second)); !errors.Is(err, errFastPulse) {
		t.Error(err)
	}
}
