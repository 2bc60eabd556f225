package datadir

import (
	"bytes"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
)

// A round cuts its records up without looking at their length.
func TestARoundGetsOnlyRecordsOfItsSize(t *testing.T) {
	dir, identity := &Dir{path: t.TempDir()}, federationtest.New(federationtest.Options{}).Key(1).Identity
	files := dir.RoundFiles(identity)
	files.Load(t.Context(), 5, "held", 3)
	files.Append(t.Context(), 5, "held", nil, []byte("one"), []byte("no"), []byte("three"), []byte("two"))
	records, err := dir.RoundFiles(identity).Load(t.Context(), 5, "held", 3)
	if got := string(bytes.Join(records, []byte(" "))); got != "one two" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}
