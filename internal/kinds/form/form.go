// Package form names the kinds of table, for a client.
package form

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/record"
)

// For returns the form of a round's table.
func For(fed *federation.Federation, round uint64, terms record.Terms) submission.Form {
	return upload.For(fed.ID(), round, terms)
}
