package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/front/webrelay"
	"github.com/lanternwall/lanternwall/internal/server/clientport"
	"github.com/lanternwall/lanternwall/internal/server/fronts"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// twiceFor is how long the operator is told that a second process has tried to link as a front.
const twiceFor = 10 * time.Minute

// A frontHost hands the fronts' connections to the parts that serve them, and reports on the fronts.
type frontHost struct {
	gate    *fronts.Gate
	clients *clientport.Port
	hub     *webrelay.Hub
	logger  *slog.Logger
	twice   sync.Map // of each name, when a second process was last reported
}

// open lets the listed fronts in.
func (h *frontHost) open() {
	h.gate.Listed, h.gate.Handle = h.clients.SetFronts, h.handle
	h.gate.Reload()
}

func (h *frontHost) handle(ctx context.Context, name string, protocol wire.Protocol, conn net.Conn) {
	switch protocol {
	case wire.FrontCallProtocol:
		h.hub.ServeCalls(ctx, conn)
	case wire.FrontBackProtocol:
		h.hub.ServeBack(ctx, conn)
	default:
		h.report(name, h.clients.ServeLink(ctx, name, conn))
	}
}

// report says why a link has ended.
func (h *frontHost) report(name string, err error) {
	if !errors.Is(err, clientport.ErrLinked) {
		h.logger.Info("a front's link has ended", "front", name, "why", err)
	} else if !h.ranTwice(name) {
		h.twice.Store(name, time.Now())
		h.logger.Warn("a link has been refused", "front", name, "why", err)
	}
}

func (h *frontHost) ranTwice(name string) bool {
	at, _ := h.twice.Load(name)
	last, _ := at.(time.Time)
	return time.Since(last) < twiceFor
}

// status reads the list first, so that a command that has changed it sees the effect.
func (h *frontHost) status() (all []health.Front) {
	h.gate.Reload()
	for _, f := range h.clients.Fronts()[1:] {
		condition := health.FrontOK
		switch {
		case f.Draining && f.Linked:
			condition = health.FrontDraining
		case f.Draining:
			condition = health.FrontDrained
		case !f.Linked:
			condition = health.FrontUnlinked
		case f.Trouble != "":
			condition = health.FrontUnwell
		}
		all = append(all, health.Front{
			Name: f.Name, Condition: condition, Trouble: f.Trouble, Connections: int(f.Used), Seats: int(f.Seats), Twice: h.ranTwice(f.Name),
		})
	}
	return all
}
