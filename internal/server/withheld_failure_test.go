package server_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/withhold"
)

// Folders stand in the way of the round's new file, as a full disk would.
func TestAWithholdingThatFailsIsReportedAndEndsNoStart(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	place, _ := publishUnlawful(t, g, g.enrol())
	g.start(1)
	g.waitServing(1)
	g.waitPublished(g.closeRound(), 1)
	file := filepath.Join(g.dataDir(1), "archive", "apart", fmt.Sprint(place.Round))
	must.Get(0, os.MkdirAll(file+".new", 0o700))
	must.Get(0, withhold.Save(filepath.Join(g.Home(1), withhold.File), withhold.List{place: {Reason: "an order", Serial: 1}}))
	g.waitUntil("its status warns", func() bool { return g.advises(1, "may still be served") })

	g.stop(1)
	must.Get(0, os.Mkdir(file, 0o700)) // a start removes the other
	g.start(1)
	g.waitUntil("it says what it waits for", func() bool { return bytes.Contains(g.getPrivate(1, "/status"), []byte("by itself: cannot erase")) })
	must.Get(0, os.Remove(file))
	g.waitUntil("it has applied the list", func() bool { return g.status(1).MissingTexts.Total == 1 && !g.advises(1, "may still be served") })
}
