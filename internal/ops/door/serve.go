package door

import (
	"context"
	"net"
	"net/http"
	"path/filepath"
	"sync"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/server/https"
	"github.com/lanternwall/lanternwall/internal/ui/web"
)

// Ports say where a door is served.
type Ports struct {
	Public  net.Listener
	HTTPS   *https.Settings // if set, Public speaks HTTPS
	Metrics net.Listener    // may be nil
}

// Serve serves the door and the client's page until ctx ends, with a server's limits. Call it once.
func (d *Door) Serve(ctx context.Context, p Ports, page http.Handler) {
	var others sync.WaitGroup
	defer others.Wait()
	problem := func() string { return "" }
	if p.HTTPS != nil {
		site := https.Open(filepath.Join(d.dispenser.dir, homedir.HTTPSDir), *p.HTTPS, d.dispenser.logger)
		p.Public, problem = site.Listener(p.Public), site.Problem
		others.Go(func() { site.KeepRenewed(ctx) })
	}
	d.dispenser.metrics.gauge("certificate_failing", "1 if the last attempt to get a certificate failed.",
		func() int { return min(len(problem()), 1) })
	if p.Metrics != nil {
		mux := http.NewServeMux()
		mux.Handle("GET /metrics", promhttp.HandlerFor(d.dispenser.metrics.registry, promhttp.HandlerOpts{}))
		others.Go(func() { web.Serve(ctx, p.Metrics, mux) })
	}
	web.Serve(ctx, p.Public, d.Handler(page))
}
