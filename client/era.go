package client

import (
	"context"
	"errors"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file follows the federation as its servers and rules change (docs/protocol.md,
// "Eras"). A session lasts for one era, so c.fed changes only between two sessions.

var errOtherEra = errors.New("the server is of another era")

// askEra asks whoever is at an address for proof of a later era, and keeps that for [Client.enterEra].
func (c *Client) askEra(ctx context.Context, dial wire.DialFunc, address string) {
	next, err := wire.FetchEra(ctx, dial, address, c.fed)
	if err != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next == nil || next.Extends(c.next) {
		c.next = next
	}
}

// eraIsOver reports whether a later era has been proved.
func (c *Client) eraIsOver() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.next != nil
}

// enterEra moves on to the later era, if one has been proved. No connection may be open.
func (c *Client) enterEra() (entered bool) {
	c.mu.Lock()
	next := c.next
	if next == nil {
		c.mu.Unlock()
		return false
	}
	for n := 1; n <= federation.Size; n++ {
		if !next.Server(n).Identity.Equal(c.fed.Server(n).Identity) {
			c.state.Moves[n-1] = folder.Move{} // or it would outrank the newcomer's address
		}
	}
	c.fed, c.next = next, nil
	c.mu.Unlock()
	// In this order, so that the folder never has an old holder's move with a new card.
	// If either write fails, the next run learns of the era again.
	if c.save() == nil {
		c.folder.WriteFile(folder.FederationFile, next.Marshal())
	}
	return true
}
