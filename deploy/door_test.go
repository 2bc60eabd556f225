package deploy_test

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ops/door"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestDoorAlerts(t *testing.T) { run(t, "promtool", "test", "rules", "door-alerts_test.yml") }

func TestOnlySeriesThatADoorExportsAreNamed(t *testing.T) {
	fed, dir := federationtest.New(federationtest.Options{}).Federation, t.TempDir()
	must.Get(0, door.Prepare(dir, fed, fed.Newsrooms[0]))
	d := must.Get(door.Open(dir, 1, slog.New(slog.DiscardHandler)))
	ports := door.Ports{Public: must.Get(net.Listen("tcp", "127.0.0.1:0")), Metrics: must.Get(net.Listen("tcp", "127.0.0.1:0"))}
	var serving sync.WaitGroup
	serving.Go(func() { d.Serve(t.Context(), ports, http.NotFoundHandler()); d.Close() })
	t.Cleanup(serving.Wait)
	metrics := fetch("http://" + ports.Metrics.Addr().String() + "/metrics")
	for _, file := range []string{"door-alerts.yml", "../docs/newsrooms.md"} {
		found := regexp.MustCompile(`lanternwall_\w+(\{.*?\})?`).FindAllString(string(must.Get(os.ReadFile(file))), -1)
		if len(found) == 0 {
			t.Errorf("%s names no series", file)
		}
		for _, series := range found {
			if !strings.Contains(metrics, " "+series+" ") && !strings.Contains(metrics, "\n"+series+" ") {
				t.Errorf("%s names %s, which a door does not export", file, series)
			}
		}
	}
}

func fetch(url string) string {
	response := must.Get(http.Get(url))
	defer response.Body.Close()
	return string(must.Get(io.ReadAll(response.Body)))
}
