package client

import (
	"context"
	"errors"

	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file follows the federation as its servers and rules change (docs/protocol/federation.md,
// "Eras"). A session lasts for one era, so c.fed changes only between two sessions.

var errOtherEra = errors.New("the server is of another era")

// fetchEra asks whoever is at an address for proof of a later era, and keeps that era for
// [Client.enterEra].
func (c *Client) fetchEra(ctx context.Context, dial wire.DialFunc, address string, first ...wire.Message) {
	next, err := wire.FetchEra(ctx, dial, address, c.fed, first...)
	if err != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.nextEra == nil || next.Extends(c.nextEra) {
		c.nextEra = next
	}
}

// eraIsOver reports whether a later era has been proved.
func (c *Client) eraIsOver() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nextEra != nil
}

// enterEra moves on to the later era, if one has been proved. No connection may be open.
func (c *Client) enterEra() (entered bool) {
	c.mu.Lock()
	next := c.nextEra
	if next == nil {
		c.mu.Unlock()
		return false
	}
	c.state.UseFederation(next)
	c.state.Outbox.UseRules(next, random())
	c.fed, c.nextEra = next, nil
	c.fitGrace()
	c.mu.Unlock()
	// If either write fails, the next run learns of the era again.
	if c.save() == nil {
		c.folder.WriteFile(folder.FederationFile, next.Marshal())
	}
	return true
}
