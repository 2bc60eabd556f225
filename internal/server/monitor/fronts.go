package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwall/lanternwall/internal/server/health"
)

// FrontGauges adds gauges for whichever fronts are listed at each scrape.
func (m *Metrics) FrontGauges(fronts func() []health.Front) {
	describe := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc(metricPrefix+name, help, append(labels, "front"), nil)
	}
	condition := describe("front_condition", "1 for the condition that a front is in.", "condition")
	connections := describe("front_connections", "A front's connections from enrolled clients.")
	seats := describe("front_seats", "The most connections that a front takes from clients.")
	twice := describe("front_twice", "1 if a second process has lately tried to link with a front's key.")
	one := map[bool]int{true: 1}
	m.registry.MustRegister(uncheckedCollector(func(out chan<- prometheus.Metric) {
		for _, f := range fronts() {
			gauge := func(d *prometheus.Desc, value int, labels ...string) {
				out <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, float64(value), append(labels, f.Name)...)
			}
			for _, c := range health.FrontConditions {
				gauge(condition, one[f.Condition == c], string(c))
			}
			gauge(connections, f.Connections)
			gauge(seats, f.Seats)
			gauge(twice, one[f.Twice])
		}
	}))
}

// An uncheckedCollector has series that are not known beforehand.
type uncheckedCollector func(chan<- prometheus.Metric)

func (uncheckedCollector) Describe(chan<- *prometheus.Desc)       {}
func (f uncheckedCollector) Collect(out chan<- prometheus.Metric) { f(out) }
