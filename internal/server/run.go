package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/withhold"
)

// shortageInterval is how often a server tries again to begin an era, while the machine is short of something or its disk fails.
const shortageInterval = time.Second

// Run runs a server until ctx ends, and then returns nil. It returns an error only if the
// server cannot start, has proof of a second history, or has its data moved from under it.
//
// A server passes from one era to the next as it would restart, so that no secret in its
// memory outlives an era. Only its [ports] stay open. See "Eras" in docs/protocol/federation.md.
func Run(ctx context.Context, config Config) error {
	if err := checkNotForked(config); err != nil {
		return err
	}
	newest, err := config.NewestFederation()
	if err != nil {
		return err
	}
	known := federation.NewDirectory(newest)
	ports := newPorts(config)
	defer ports.close()
	config.withheld = withhold.NewKeeper(config.Path(withhold.File))
	config.tookPart = new(atomic.Bool)
	for ; ; config.warm = true {
		config.Federation = known.Federation()
		runEra := runSeated
		if _, err := config.Federation.Number(config.Key); err != nil {
			runEra = runUnseated
		}
		next, err := runEra(ctx, config, ports)
		for config.warm && passingCause(err) != nil {
			config.Logger.Warn("cannot begin the new era yet, and will try again", "err", passingCause(err))
			ports.close() // so that callers turn to another server
			if !wait.Sleep(ctx, shortageInterval) {
				return nil
			}
			next, err = runEra(ctx, config, ports)
		}
		if err != nil || ctx.Err() != nil {
			return err
		}
		if err := known.Merge(next); err != nil {
			return err
		}
		succession := next.LastSuccession()
		config.Logger.Info("the federation has changed",
			"era", next.Era(), "first_round", succession.First, "era_fingerprint", next.EraFingerprint())
		toChangedSeat := func(r homedir.Route) bool { return r.Server == succession.Seat }
		if slices.ContainsFunc(config.Settings.Routes, toChangedSeat) {
			config.Logger.Warn("a route in "+homedir.SettingsFile+
				" may still lead to the departed server: correct it, and restart this one", "route", succession.Seat)
		}
		// The data folder will have the new era too, so a home folder that is read-only loses little.
		err = homedir.SaveFederation(config.Path(homedir.FederationFile), known.Federation())
		if config.eraUnsaved = err != nil; config.eraUnsaved {
			config.Logger.Warn("cannot keep the change in the federation file", "err", err)
		}
	}
}

// saveEra must come before the last era's log is erased. That log may have the only other copy of the succession.
func (c Config) saveEra() error {
	if !c.eraUnsaved {
		return nil
	}
	data := c.Path(homedir.DataDir)
	err := durable.MkdirAll(data)
	if err == nil {
		err = durable.WriteFile(filepath.Join(data, homedir.NextEraFile), c.Federation.Marshal())
	}
	if err != nil {
		return fmt.Errorf("cannot keep the federation's new era in %s (%w): check the disk and its permissions", data, err)
	}
	return nil
}

// passingCause returns the cause of err if the disk fails, or the machine lacks files, room or memory, and otherwise nil.
// An era fails so only before the server has voted in it. The rest of err is advice for damage, and would mislead.
func passingCause(err error) error {
	is := func(cause syscall.Errno) bool { return errors.Is(err, cause) }
	passing := []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOSPC, syscall.EDQUOT, syscall.ENOMEM, syscall.ENOBUFS, syscall.EROFS}
	if !durable.Lost(err) && !slices.ContainsFunc(passing, is) {
		return nil
	}
	if failed, named := errors.AsType[*fs.PathError](err); named {
		return failed
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno
}
