package ledger

import (
	"testing"
)

// These vectors were made by the last program that remembered no admissions.
func TestAnOlderLogReplaysToTheSameState(t *testing.T) {
	if !*update {
		checkVectors(t, "testdata/before-admissions.json", factored)
	}
}
