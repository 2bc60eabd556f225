package mirror_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ops/mirror"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestAMirrorReplacesNoFederationFileThatItDidNotMake(t *testing.T) {
	fed := federationtest.New(federationtest.Options{}).Federation
	for _, theirs := range [][]byte{federationtest.New(federationtest.Options{MinCrowd: 77}).Marshal(), []byte("my notes")} {
		dir := t.TempDir()
		path := filepath.Join(dir, "federation.toml")
		must.Get(0, os.Mkdir(filepath.Join(dir, "archive"), 0o700)) // which is not a mirror's
		must.Get(0, os.WriteFile(path, theirs, 0o600))
		if m, err := mirror.Open(dir, fed); err == nil {
			m.Close()
		}
		if !bytes.Equal(must.Get(os.ReadFile(path)), theirs) {
			t.Errorf("it replaced %.20q", theirs)
		}
	}
}
