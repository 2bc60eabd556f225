package server

import (
	"bytes"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
)

// A round cuts its records up without looking at their length.
func TestARoundGetsOnlyRecordsOfItsSize(t *testing.T) {
	s := &server{Config: Config{Contents: homedir.Contents{Key: federationtest.New(federationtest.Options{}).Key(1)}}, data: t.TempDir()}
	files := &roundFiles{s: s}
	files.Load(t.Context(), 5, "held", 3)
	files.Append(t.Context(), 5, "held", nil, []byte("one"), []byte("no"), []byte("three"), []byte("two"))
	records, err := (&roundFiles{s: s}).Load(t.Context(), 5, "held", 3)
	if got := string(bytes.Join(records, []byte(" "))); got != "one two" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}
