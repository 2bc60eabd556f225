// Package encoder names the kinds of table, for a client.
package encoder

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/record"
)

// For returns the encoder of a round's table.
func For(fed *federation.Federation, round uint64, terms record.Terms) submission.Encoder {
	switch fed.Tables {
	case federation.Factored:
		return claim.Encoder{Shape: table.Standard}
	case federation.Whole:
		return upload.For(fed.ID(), round, terms)
	}
	panic("encoder: this program was built without " + string(fed.Tables) + " tables")
}
