package server

import (
	"net"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/record"
)

// metrics are totals. None has a label or a value that comes from one client.
type metrics struct {
	registry *prometheus.Registry

	received, sent, auditCPU      prometheus.Counter
	events                        map[round.Event]prometheus.Counter
	posts, unrecovered, convicted prometheus.Counter
	rounds, lies                  *prometheus.CounterVec
	participants, capacity        prometheus.Gauge
	finalize                      prometheus.Histogram
}

func newMetrics(s *server) *metrics {
	const prefix = "lanternwall_"
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	with := promauto.With(registry)
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
	}
	counter := func(name, help string) prometheus.Counter { return counters(name, help).WithLabelValues() }
	gauge := func(name, help string) prometheus.Gauge {
		return with.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	live := func(name, help string, labels prometheus.Labels, value func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help, ConstLabels: labels}, value)
	}

	m := &metrics{
		registry: registry,
		received: counter("received_bytes_total", "Bytes read from clients, readers and peers."),
		sent:     counter("sent_bytes_total", "Bytes written to clients, readers and peers."),
		auditCPU: counter("audit_cpu_seconds_total", "CPU time of the whole process while an audit was running."),
		events: map[round.Event]prometheus.Counter{
			round.Rejected: counter("rejected_parts_total", "Parts of submissions that failed a check."),
			round.Dropped:  counter("dropped_forwards_total", "Parts not forwarded because a peer was too slow."),
			round.Repaired: counter("repaired_total", "Admitted submissions that had to be fetched from peers."),
		},
		posts:        counter("posts_total", "Posts published."),
		unrecovered:  counter("unrecovered_total", "Posts that a table did not determine, and that were sent again."),
		convicted:    counter("convicted_total", "Convictions for a malformed table."),
		rounds:       counters("rounds_total", "Rounds finished, by outcome.", "outcome"),
		lies:         counters("lies_total", "Times that a peer was caught lying, by what about.", "server", "about"),
		participants: gauge("participants", "The crowd of the last round."),
		capacity:     gauge("capacity", "The capacity in the newest terms."),
		finalize: with.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "finalize_seconds", Help: "From a round's close until it was co-signed.",
			Buckets: []float64{0.5, 1, 2, 3, 4, 6, 10, 30, 60},
		}),
	}
	// Series start at zero, so that an alert on an increase sees the first one.
	for outcome := record.Published; outcome.Valid(); outcome++ {
		m.rounds.WithLabelValues(outcome.String())
	}
	for i := range s.fed.Servers {
		if number := strconv.Itoa(i + 1); i+1 != s.self {
			for _, about := range allLies {
				m.lies.WithLabelValues(number, string(about))
			}
			labels := prometheus.Labels{"server": number}
			live("peer_connected", "1 if the log is connected to that peer.", labels, func() float64 { return one(s.log.Status().Peers[i].Connected) })
			live("peer_height", "The height that a peer's log reports.", labels, func() float64 { return float64(s.log.Status().Peers[i].Height) })
		}
	}
	for _, state := range []health.State{health.Serving, health.DiskFailing, health.CatchingUp, health.LogStalled, health.Repairing} {
		live("state", "1 for the state that the server is in.", prometheus.Labels{"state": string(state)}, func() float64 {
			now, _ := s.state()
			return one(now == state)
		})
	}
	live("height", "The height of this server's log.", nil, func() float64 { return float64(s.log.Status().Height) })
	live("next_round", "The first round not yet published here.", nil, func() float64 { return float64(s.archive.Next()) })
	live("connections", "Connections from enrolled clients.", nil, func() float64 { return float64(s.clients.count()) })
	gauge("seats", "The most connections that this server takes from clients.").Set(float64(s.seats))
	gauge("period_seconds", "The federation's period.").Set(s.fed.Period.Seconds())
	gauge("min_crowd", "The fewest participants for which a round is opened.").Set(float64(s.fed.MinCrowd))
	return m
}

func one(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (m *metrics) published(round *record.Round, now time.Time) {
	m.rounds.WithLabelValues(round.Outcome.String()).Inc()
	m.posts.Add(float64(len(round.Posts)))
	m.unrecovered.Add(float64(round.Unrecovered))
	m.convicted.Add(float64(len(round.Convicted)))
	m.participants.Set(float64(round.Participants))
	m.capacity.Set(float64(round.Next.Capacity))
	m.finalize.Observe(now.Sub(round.Closed).Seconds())
}

// meter counts a connection's bytes into the totals.
func (m *metrics) meter(conn net.Conn) net.Conn { return metered{conn, m} }

type meteredListener struct {
	net.Listener
	m *metrics
}

func (l meteredListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.m.meter(conn), nil
}

type metered struct {
	net.Conn
	m *metrics
}

func (c metered) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.m.received.Add(float64(n))
	return n, err
}

func (c metered) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.m.sent.Add(float64(n))
	return n, err
}
