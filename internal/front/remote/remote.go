// Package remote runs a front as a process of its own. It dials the server again and again, and has
// the front's ports open while it is linked, and through a change of era.
package remote

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	dialTimeout          = 5 * time.Second
	minRedial, maxRedial = 100 * time.Millisecond, time.Second
)

// Config is all that [Run] needs.
type Config struct {
	homedir.Front
	File   string
	Logger *slog.Logger
	// WrapClient, if set, lets a drill record or alter what clients are sent.
	WrapClient func(key ed25519.PublicKey, conn wire.Conn) wire.Conn
}

// Load returns the configuration of the front whose file is at path.
func Load(path string) (Config, error) {
	f, err := homedir.LoadFront(path)
	return Config{Front: f, File: path, Logger: slog.Default()}, err
}

// Run runs a front until ctx ends, and then drains it. It returns an error only if trying again cannot help.
func Run(ctx context.Context, c Config) error {
	var tuning sync.WaitGroup
	defer tuning.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tuning.Go(func() { connlimit.TuneGC(ctx, 100) })
	c.Logger = c.Logger.With("front", c.Name)
	seldom, hasLinked := &rate.Sometimes{Interval: time.Minute}, false
	ports := &ports{config: c}
	defer ports.close()
	unlisted := &rate.Sometimes{Interval: time.Minute}
	wasAway := false // the server has been down since the last link
	for pause := minRedial; ; pause = min(2*pause, maxRedial) {
		conn, secure, err := c.dial(ctx, wire.FrontProtocol)
		if ports.opened = false; err == nil {
			err = ports.serve(ctx, conn, secure)
		}
		changing := ports.isChanging()
		failure, _ := errors.AsType[*net.OpError](err)
		wasAway = hasLinked && !ports.opened && !changing && (wasAway || failure != nil && failure.Op == "dial")
		if !changing {
			ports.close()
		}
		switch {
		case ctx.Err() != nil:
			c.Logger.Info("stopped")
			return nil
		case ports.err != nil:
			return ports.err
		case changing:
			pause, hasLinked = minRedial/2, true
		case ports.opened:
			c.Logger.Warn("the link has broken, so this front takes no clients until it has another", "err", err)
			pause, hasLinked = minRedial, true
		case wasAway && errors.Is(err, wire.ErrUnlisted): // it may have been restored without its list
			unlisted.Do(func() {
				c.Logger.Warn("the server no longer lists this front, which will keep trying", "check",
					"unless you have removed it, run `lanternwall front add` there, and put the new file in place of "+c.File)
			})
		case errors.Is(err, wire.ErrUnlisted):
			return fmt.Errorf("%w: run `lanternwall front add` there, and use the new file", err)
		case !hasLinked && errors.Is(err, wire.ErrWrongKey):
			return fmt.Errorf("%s is not the port for peers of the server that made %s: correct the address there, or run `lanternwall front add` on this server", c.Server, c.File)
		case !hasLinked && errors.Is(err, wire.ErrOtherVersion):
			return fmt.Errorf("%w: install the server's version here", err)
		default:
			seldom.Do(func() {
				c.Logger.Warn("cannot link, and will keep trying", "server", c.Server, "err", err, "check",
					"that the server runs, that this is its port for peers, that its firewall lets this machine in, and that no other process runs this front")
			})
		}
		if wait.Sleep(ctx, pause) && !changing { // its server may have moved, or have given this front a new key
			if f, err := homedir.LoadFront(c.File); err == nil {
				c.Front, ports.config.Front = f, f
			}
		}
	}
}

func (c Config) dial(ctx context.Context, p wire.Protocol) (_ net.Conn, https bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return p.DialAsFront(ctx, c.Server, c.Key(), c.Identity[:])
}
