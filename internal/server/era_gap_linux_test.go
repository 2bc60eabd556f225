package server_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/front/remote"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Readers ask server 1 and its front for an old round, while that server is between two eras.
func TestTheSiteAnswersThroughAChangeOfEra(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	own, file := g.Addresses.Local(1, localnet.Web), filepath.Join(t.TempDir(), "east.front")
	elsewhere := func(address string) string { return strings.Replace(address, "127.0.0.1:", "127.0.0.2:", 1) }
	must.Get(0, operator.AddFront(g.Home(1), "east", file, operator.FrontOptions{Clients: elsewhere(g.fed.Server(1).ClientAddress), Web: elsewhere(own)}))
	replies := make(chan error, 2)
	ask := func() {
		for _, address := range []string{own, elsewhere(own)} {
			conn, err := net.Dial("tcp", address)
			if err != nil {
				replies <- err
				continue
			}
			io.WriteString(conn, "GET /api/v1/rounds/0 HTTP/1.0\r\n\r\n")
			go func() {
				defer conn.Close()
				response, err := http.ReadResponse(bufio.NewReader(conn), nil)
				if err == nil && response.StatusCode != http.StatusOK {
					err = fmt.Errorf("%s answers %s", address, response.Status)
				}
				replies <- err
			}()
		}
	}
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		config.WrapSubmit = func(submit func([]byte)) func([]byte) { return submit } // rounds run by the clock
		if n == 1 {
			config.Logger = slog.New(slog.NewTextHandler(io.MultiWriter(&g.logs[n], tripwire{"the federation has changed", ask}), nil))
		}
		return config
	}
	g.start(allServers...)
	front := must.Get(remote.Load(file))
	front.Logger = slog.New(slog.NewTextHandler(&g.logs[1], nil))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { remote.Run(t.Context(), front) })
	g.waitUntil("the front is linked", func() bool { return strings.Contains(g.logs[1].String(), "msg=linked") })
	g.waitPublished(0, allServers...)
	change := operator.ChangeRequest{Period: g.fed.Period + time.Second}
	for n := 1; n <= 5; n++ {
		g.waitUntil("a vote is cast", func() bool { _, err := operator.VoteForChange(t.Context(), g.Home(n), change); return err == nil })
	}
	g.waitUntil("both have replied", func() bool { return len(replies) == 2 })
	for range 2 {
		if err := <-replies; err != nil {
			t.Error(err)
		}
	}
}

// Server 1 loses its seat. Its front has nothing to wait for. On a busy machine it may miss the farewell, and shut its ports anyway.
func TestTheFrontOfARetiredServerHoldsNoCaller(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	knownbug.MarkSometimes(t, "retired-front")
	g, file, home := createCluster(t, federation.DefaultTables), filepath.Join(t.TempDir(), "east.front"), filepath.Join(t.TempDir(), "newcomer")
	clients := strings.Replace(g.fed.Server(1).ClientAddress, "127.0.0.1:", "127.0.0.2:", 1)
	must.Get(0, operator.AddFront(g.Home(1), "east", file, operator.FrontOptions{Clients: clients, Web: homedir.NoWeb}))
	g.adjust = func(_ context.Context, _ int, config server.Config) server.Config {
		config.WrapSubmit = func(submit func([]byte)) func([]byte) { return submit } // rounds run by the clock
		return config
	}
	g.start(allServers...)
	front := must.Get(remote.Load(file))
	front.Logger = slog.New(slog.NewTextHandler(&g.logs[1], nil))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { remote.Run(t.Context(), front) })
	g.waitUntil("the front is linked", func() bool { return strings.Contains(g.logs[1].String(), "msg=linked") })
	must.Get(0, operator.Init(home, operator.Site{Name: "Newcomer", Host: "127.0.0.1", Port: g.Addresses.Number(1, localnet.Spare)}))
	card := must.Get(operator.Apply(io.Discard, home, g.fed, g.fed.Fingerprint()))
	change := operator.ChangeRequest{Seat: 1, Card: filepath.Join(home, operator.CardFile), Fingerprint: card.Fingerprint()}
	for n := 2; n <= 6; n++ {
		g.waitUntil("a vote is cast", func() bool { _, err := operator.VoteForChange(t.Context(), g.Home(n), change); return err == nil })
	}
	g.waitUntil("server 1 has retired", func() bool { return strings.Contains(g.logs[1].String(), "has retired") })
	retired := time.Now()
	g.waitUntil("the front has shut its port", func() bool {
		conn, err := net.Dial("tcp", clients)
		return err != nil || conn.Close() != nil
	})
	if held := time.Since(retired); held > 5*time.Second {
		t.Errorf("it held callers for %v", held)
	}
}
