package server

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/ui/web"
)

// servePrivate serves the operator's port.
func (s *server) servePrivate(ctx context.Context, l net.Listener) {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		state, _ := s.state()
		if state != health.Serving {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintln(w, state)
	})
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(s.status())
	})
	mux.HandleFunc("POST /motion", s.takeMotion)
	web.Serve(ctx, l, mux)
}

// takeMotion posts a vote on a newsroom, a member, a change or a stuck round. The port gives no
// authority: the statement must come signed with this server's key.
func (s *server) takeMotion(w http.ResponseWriter, req *http.Request) {
	raw, _ := io.ReadAll(io.LimitReader(req.Body, order.MaxStatement))
	statement, err := ledger.Parse(s.fed, raw)
	if err != nil || !castByOperator(statement.Statement) || statement.From != s.self {
		http.Error(w, "that is not a motion signed with this server's key", http.StatusForbidden)
	} else if _, err := s.replica.Check(raw); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	} else {
		s.submit(raw)
		w.WriteHeader(http.StatusAccepted)
	}
}

func castByOperator(statement ledger.Statement) bool {
	switch statement.(type) {
	case ledger.NewsroomVote, ledger.ChangeVote, ledger.RemovalVote, ledger.VoidVote:
		return true
	}
	return false
}

func (s *server) serveWeb(ctx context.Context, l net.Listener, tunnels *connlimit.ChanListener) {
	connlimit.LimitUnsent(l)
	site := web.WithRemovals(web.Handler(s.directory.Federation, s.archive, s.siteOptions()), s.removals)
	s.servePublic(ctx, meteredListener{l, s.metrics}, web.WithTunnels(s.WrapWeb(site), tunnels))
}

func (s *server) siteOptions() web.Options {
	return web.Options{Contact: cmp.Or(s.Settings.Contact, s.fed.Server(s.self).Name), Index: s.Settings.Index}
}

// newTunnels returns the listener for clients that come by the web port.
func (c Config) newTunnels() *connlimit.ChanListener {
	tunnels := connlimit.NewChanListener()
	if c.https != nil {
		tunnels.Weight = 8 // with TLS inside TLS, 1,000 strangers could take over 100 MB
	}
	return tunnels
}

// servePublic serves the web port, over HTTPS if the settings ask for it.
func (c Config) servePublic(ctx context.Context, l net.Listener, handler http.Handler) {
	var keeping sync.WaitGroup
	defer keeping.Wait()
	if c.https != nil {
		l = c.https.Listener(l)
		keeping.Go(func() { c.https.Keep(ctx) })
	}
	web.Serve(ctx, l, handler)
}
