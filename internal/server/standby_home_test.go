package server_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func TestAServerThatStandsByAnswersOnlyForItsOwnHome(t *testing.T) {
	slowtest.Mark(t)
	g, copied := createCluster(t, federation.DefaultTables), t.TempDir()
	copyFolder(t, g.Home(1), copied)
	must.Get(0, os.WriteFile(filepath.Join(g.Home(1), homedir.KeyFile), federation.NewServerKey().Marshal(), 0o600))
	must.Get(0, os.WriteFile(filepath.Join(g.Home(1), homedir.WaitingFile), nil, 0o600))
	g.start(1)
	says := func(home, words string) func() bool {
		return func() bool {
			_, err := operator.StatusOf(t.Context(), home)
			return err != nil && strings.Contains(err.Error(), words)
		}
	}
	g.waitUntil("it stands by", says(g.Home(1), "waiting for a seat"))
	g.waitUntil("the copy is told apart", says(copied, "runs from another folder"))
}
