// Package kinds names the kinds of table, for a server. Package encoder does so for
// a client, which must link no server. Nothing else in the product names a kind.
package kinds

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/whole"
)

// For returns one server's tables. An uplinkMbit other than zero limits the rate at which the
// server sends attachments.
func For(fed *federation.Federation, uplinkMbit int) round.Kind {
	switch fed.Tables {
	case federation.Factored:
		return factored.Standard
	case federation.Whole:
		return whole.New(factored.Standard, uplinkMbit)
	}
	panic("kinds: this program was built without " + string(fed.Tables) + " tables")
}
