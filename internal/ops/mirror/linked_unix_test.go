//go:build unix

package mirror_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ops/mirror"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/withhold"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestALinkedCopyOfTheArchiveRefusesNoStart(t *testing.T) {
	fed, dir := federationtest.New(federationtest.Options{}), t.TempDir()
	m := must.Get(mirror.Open(dir, fed.Federation))
	must.Get(0, errors.Join(
		m.Archive().Append(recordtest.New(fed).Publish("unlawful")), m.Close(),
		os.Link(filepath.Join(dir, "archive", "rounds"), filepath.Join(dir, "copy")),
		withhold.Save(filepath.Join(dir, withhold.File), withhold.List{{Post: 1}: {Reason: "why"}}),
	))
	m, err := mirror.Open(dir, fed.Federation)
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	if bytes.Contains(must.Get(m.Archive().Bytes(0)), []byte("unlawful")) || m.Archive().Unerased() == nil {
		t.Error("the text is served, or nothing says that it is still on the disk")
	}
}
