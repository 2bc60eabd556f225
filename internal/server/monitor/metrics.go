package monitor

import (
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/record"
)

// metricPrefix starts the name of each metric.
const metricPrefix = "lanternwall_"

// Metrics are totals. None has a label or a value that comes from one client.
type Metrics struct {
	registry *prometheus.Registry

	received, sent, auditCPU       prometheus.Counter
	events                         map[round.Event]prometheus.Counter
	posts, unrecovered, convicted  prometheus.Counter
	widenings, wideningSeconds     prometheus.Counter
	rounds, lies                   *prometheus.CounterVec
	participants, capacity, sheets prometheus.Gauge
	finalize                       prometheus.Histogram
}

func newMetrics(fed *federation.Federation) *Metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	with := promauto.With(registry)
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, labels)
	}
	counter := func(name, help string) prometheus.Counter { return counters(name, help).WithLabelValues() }
	gauge := func(name, help string) prometheus.Gauge {
		return with.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
	}

	m := &Metrics{
		registry: registry,
		received: counter("received_bytes_total", "Bytes read from clients, readers and peers."),
		sent:     counter("sent_bytes_total", "Bytes written to clients, readers and peers."),
		auditCPU: counter("audit_cpu_seconds_total", "CPU time of the whole process while an audit was running."),
		events: map[round.Event]prometheus.Counter{
			round.Rejected: counter("rejected_parts_total", "Parts of submissions that failed a check."),
			round.Repaired: counter("repaired_total", "Admitted submissions that had to be fetched from peers."),
		},
		posts:           counter("posts_total", "Posts published."),
		unrecovered:     counter("unrecovered_total", "Posts that a table did not determine, and that were sent again."),
		convicted:       counter("convicted_total", "Convictions for a malformed table."),
		rounds:          counters("rounds_total", "Rounds finished, by outcome.", "outcome"),
		lies:            counters("lies_total", "Times that a peer was caught lying, by what about.", "server", "about"),
		participants:    gauge("participants", "The crowd of the last round."),
		capacity:        gauge("capacity", "The capacity in the newest terms."),
		widenings:       counter("widenings_total", "Rounds whose posts overflowed one sheet."),
		wideningSeconds: counter("widening_seconds_total", "Time that this server spent on widenings that it finished."),
		sheets:          gauge("sheets", "The sheets of the last round that this server widened."),
		finalize: with.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "finalize_seconds", Help: "From a round's close until it was co-signed.",
			Buckets: []float64{0.5, 1, 2, 3, 4, 6, 10, 30, 60},
		}),
	}
	// Series start at zero, so that an alert on an increase sees the first one.
	for outcome := record.Published; outcome.Valid(); outcome++ {
		m.rounds.WithLabelValues(outcome.String())
	}
	gauge("period_seconds", "The federation's period.").Set(fed.Period.Seconds())
	gauge("min_crowd", "The fewest participants for which a round is opened.").Set(float64(fed.MinCrowd))
	return m
}

// Gauge adds a gauge whose value is computed at each scrape.
func (m *Metrics) Gauge(name, help string, labels map[string]string, value func() float64) {
	opts := prometheus.GaugeOpts{Name: metricPrefix + name, Help: help, ConstLabels: labels}
	m.registry.MustRegister(prometheus.NewGaugeFunc(opts, value))
}

// Handler serves the metrics to Prometheus.
func (m *Metrics) Handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}

func (m *Metrics) countPublished(round *record.Round, now time.Time) {
	m.rounds.WithLabelValues(round.Outcome.String()).Inc()
	m.posts.Add(float64(len(round.Posts)))
	m.unrecovered.Add(float64(round.Unrecovered))
	m.convicted.Add(float64(len(round.Convicted)))
	m.participants.Set(float64(round.Participants))
	m.capacity.Set(float64(round.Next.Capacity))
	m.finalize.Observe(now.Sub(round.Closed).Seconds())
}

func (m *Metrics) countWidening(work round.Work) {
	for _, stage := range work.Stages {
		if stage.Name == round.StageWidening {
			m.widenings.Inc()
			m.wideningSeconds.Add(stage.Took.Seconds())
			m.sheets.Set(float64(work.Sheets))
		}
	}
}

// Meter counts a connection's bytes into the totals.
func (m *Metrics) Meter(conn net.Conn) net.Conn { return meteredConn{conn, m} }

// MeterListener applies [Metrics.Meter] to each connection that l accepts.
func (m *Metrics) MeterListener(l net.Listener) net.Listener { return meteredListener{l, m} }

type meteredListener struct {
	net.Listener
	m *Metrics
}

func (l meteredListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.m.Meter(conn), nil
}

type meteredConn struct {
	net.Conn
	m *Metrics
}

// NetConn returns the connection underneath.
func (c meteredConn) NetConn() net.Conn { return c.Conn }

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.m.received.Add(float64(n))
	return n, err
}

func (c meteredConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.m.sent.Add(float64(n))
	return n, err
}
