// Package door is a newsroom's way in for readers (docs/newsrooms.md). It gives an invitation to
// anyone who asks, from a stock that was made beforehand, up to a daily limit.
//
// It has no newsroom's key. It keeps nothing about a visitor, and erases each invitation that it gives.
package door

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// DefaultDailyLimit bounds the fake members that one door can admit in a day.
const DefaultDailyLimit = 1000

// CardFile is the newsroom's public card, in a door's folder.
const CardFile = "card.toml"

// A Door owns its folder until it is closed.
type Door struct {
	Federation *federation.Federation
	Newsroom   federation.Newsroom

	dispenser *dispenser
	claim     *durable.Claim
}

// Open opens a folder that [Prepare] has made. Stocks may be added to it at any time.
func Open(dir string, dailyLimit int, logger *slog.Logger) (d *Door, err error) {
	if dailyLimit < 1 || dailyLimit > federation.MaxQuota {
		return nil, fmt.Errorf("give a daily limit from 1 to %d", federation.MaxQuota)
	}
	const advice = "give the --home that `lanternwall newsroom stock` wrote, and let this user read it"
	d = new(Door)
	if d.Newsroom, err = homedir.ReadFile(filepath.Join(dir, CardFile), federation.ParseNewsroom, advice); err != nil {
		return nil, err
	}
	if d.Federation, err = homedir.ReadFile(filepath.Join(dir, homedir.FederationFile), federation.Parse, advice); err != nil {
		return nil, err
	}
	if d.claim, err = durable.Hold(dir); errors.Is(err, durable.ErrLocked) {
		return nil, fmt.Errorf("a door is already running in %s: stop it, or give this one a stock of its own", dir)
	} else if err != nil {
		return nil, fmt.Errorf("%w: let this user write to %s", err, dir)
	}
	if d.dispenser, err = startDispenser(dir, d.claim, d.Federation, d.Newsroom, dailyLimit, logger); err != nil {
		d.claim.Release()
		return nil, err
	}
	return d, nil
}

// Close releases the folder. Requests that come later are refused.
func (d *Door) Close() {
	d.dispenser.stop()
	d.claim.Release()
}

// Counts returns how many invitations are in stock, and how many have been given today.
func (d *Door) Counts() (inStock, givenToday int) { return d.dispenser.counts() }

// Prepare puts the public files that a door needs into dir. It refuses the folder of anyone else.
func Prepare(dir string, f *federation.Federation, newsroom federation.Newsroom) error {
	card, file := filepath.Join(dir, CardFile), filepath.Join(dir, homedir.FederationFile)
	if old, state, err := durable.Read(card); err != nil {
		return fmt.Errorf("%w: let this user read %s, or choose another folder", err, dir)
	} else if state == durable.Present && !bytes.Equal(old, newsroom.Marshal()) {
		return fmt.Errorf("%s is not this newsroom's card: choose another folder", card)
	}
	if old, state, err := durable.ReadChecked(file, federation.Parse); state == durable.Unknown {
		return fmt.Errorf("%w: let this user read %s, or choose another folder", err, dir)
	} else if state == durable.Present && old.ID() != f.ID() {
		return fmt.Errorf("%s is of another federation: choose another folder", file)
	}
	err := durable.MkdirAll(dir)
	if err == nil {
		err = errors.Join(durable.WritePublicFile(card, newsroom.Marshal()), homedir.SaveFederation(file, f))
	}
	if err != nil {
		return fmt.Errorf("cannot write to %s (%w): choose another folder", dir, err)
	}
	return nil
}
