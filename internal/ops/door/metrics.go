package door

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics are counts of invitations. There are none of visits or downloads.
type metrics struct {
	registry *prometheus.Registry
	refusals *prometheus.CounterVec
}

func newMetrics(limit int, counts func() (inStock, givenToday int)) *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.gauge("stock", "Invitations that are left to give.", func() int { n, _ := counts(); return n })
	m.gauge("given_today", "Invitations given since midnight UTC.", func() int { _, n := counts(); return n })
	m.gauge("daily_limit", "The most invitations that are given in a day.", func() int { return limit })
	m.refusals = promauto.With(m.registry).NewCounterVec(prometheus.CounterOpts{
		Name: "lanternwall_door_refusals_total", Help: "Requests that got no invitation.",
	}, []string{"reason"})
	for _, why := range []refusal{limitReached, outOfStock, outOfOrder} {
		m.refusals.WithLabelValues(why.label)
	}
	return m
}

func (m *metrics) gauge(name, help string, value func() int) {
	promauto.With(m.registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "lanternwall_door_" + name, Help: help},
		func() float64 { return float64(value()) })
}
