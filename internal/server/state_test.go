package server

import (
	"context"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// Its log has never run. A reader should turn to another server, and not wait.
func TestAServerThatKnowsThatItIsBehindRefusesAtOnce(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	config := order.Config{Self: 1, Key: fed.Key(1).Order}
	for i, card := range fed.Servers {
		config.Keys[i] = card.Order
	}
	log := must.Get(order.New(config, replica.New(fed.Federation)))
	state := &stateChecker{log: replica.NewLog(log, log.Submit, fed.Federation, fed.Key(1))}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, complete := range []*time.Time{nil, new(time.Now())} {
		state.complete.Store(complete)
		if err := state.confirm(ctx); err != errUnconfirmed {
			t.Errorf("last complete at %v: %v", complete, err)
		}
	}
}
