package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/lanternwall/lanternwall/drill/history"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("report").Parse(pageText))

// A plot is drawn in a box of this size, with time to the right.
const plotWidth, plotHeight = 840, 150

// maxDots bounds the size of the page.
const maxDots = 4000

type point struct{ x, y float64 }

type series struct {
	Name   string
	Dots   bool
	Path   string
	points []point
}

type tick struct {
	At    float64
	Label string
}

type plot struct {
	Title  string
	Series []series
	Ticks  []tick
}

type band struct {
	X, Width float64
	Y        int
	Label    string
}

// WritePage writes the report as one HTML file that needs nothing else.
func (r *Report) WritePage(path string) error {
	view := struct {
		*Report
		About string
		Plots []plot
		Times []tick
		Bands []band
	}{Report: r, About: r.workload.About}
	if r.index.Start != nil && r.index.End != nil {
		length := r.index.End.T - r.index.Start.T
		view.Plots, view.Bands = r.plots(), r.bands()
		for t, every := 0.0, step(length/10); t <= length; t += every {
			view.Times = append(view.Times, tick{r.x(r.index.Start.T + t), fmt.Sprintf("%g s", t)})
		}
	}
	var text bytes.Buffer
	if err := page.Execute(&text, view); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

// x returns where a time lies in a plot.
func (r *Report) x(t float64) float64 {
	return math.Round(10*plotWidth*min(max((t-r.index.Start.T)/(r.index.End.T-r.index.Start.T), 0), 1)) / 10
}

// bands marks the faults, each server's in a row of its own.
func (r *Report) bands() (bands []band) {
	for _, s := range r.index.Faults {
		label := fmt.Sprintf("%d: %s", s.Server, s.Kind)
		bands = append(bands, band{r.x(s.From), max(r.x(s.To)-r.x(s.From), 1), 14 * (s.Server - 1), label})
	}
	return bands
}

func (r *Report) plots() []plot {
	var waits []point
	at, took := r.waits()
	for i := range at {
		// If there are too many waits to plot, every slow wait is kept, and a sample of the rest.
		if i%(len(at)/maxDots+1) == 0 || took[i] > r.Wait.P99 {
			waits = append(waits, point{at[i], took[i]})
		}
	}
	rounds := func(name string, value func(Round) float64) series {
		s := series{Name: name}
		for _, row := range r.Rounds {
			s.points = append(s.points, point{r.index.Start.T + row.Closed, value(row)})
		}
		return s
	}
	return []plot{
		r.draw("Wait of each post, by when it was handed over (s)", series{Dots: true, points: waits}),
		r.draw("Finalization and receipts (s)",
			rounds("close to co-signed", func(row Round) float64 { return row.Finalize }),
			rounds("last byte to receipt, p99", func(row Round) float64 { return row.Receipt.P99 })),
		r.draw("Participants", rounds("", func(row Round) float64 { return float64(row.Participants) })),
		r.draw("Posts",
			rounds("published", func(row Round) float64 { return float64(row.Posts) }),
			rounds("a whole table's capacity", func(row Round) float64 { return float64(row.Capacity) })),
		r.draw("Servers' CPU (cores)",
			r.servers(func(s *history.ServerSample) float64 { return s.CPU / s.Seconds })...),
		r.draw("Servers' intake (MB/s)",
			r.servers(func(s *history.ServerSample) float64 { return s.In / s.Seconds / 1e6 })...),
		r.draw("Servers' memory (MB)", r.servers(func(s *history.ServerSample) float64 { return s.RSS / 1e6 })...),
	}
}

// servers returns a line for each server. Each point adds the latest samples of the server's fronts.
func (r *Report) servers(value func(*history.ServerSample) float64) []series {
	all, totals, latest := make([]series, 7), make([]float64, 7), map[[2]int]float64{}
	for _, m := range r.measurements {
		if m.Server == nil {
			continue
		}
		n, process := m.Server.Number, [2]int{m.Server.Number, m.Server.Front}
		totals[n-1] += value(m.Server) - latest[process]
		latest[process] = value(m.Server)
		if s := &all[n-1]; m.Server.Front == 0 && r.index.Start.T <= m.T && m.T <= r.index.End.T {
			s.Name, s.points = fmt.Sprint(n), append(s.points, point{m.T, totals[n-1]})
		}
	}
	return slices.DeleteFunc(all, func(s series) bool { return len(s.points) == 0 })
}

func (r *Report) draw(title string, all ...series) plot {
	highest := 0.001
	for _, s := range all {
		for _, p := range s.points {
			highest = max(highest, p.y)
		}
	}
	every := step(highest / 4)
	steps := math.Ceil(highest / every)
	y := func(value float64) float64 { return math.Round(10*plotHeight*(1-value/(steps*every))) / 10 }
	result := plot{Title: title, Series: all}
	for i := 0.0; i <= steps; i++ {
		result.Ticks = append(result.Ticks, tick{y(i * every), fmt.Sprintf("%.6g", i*every)})
	}
	for i, s := range all {
		var path strings.Builder
		for j, p := range s.points {
			if s.Dots || j == 0 {
				fmt.Fprintf(&path, "M%g %gh0", r.x(p.x), y(p.y))
			} else {
				fmt.Fprintf(&path, "L%g %g", r.x(p.x), y(p.y))
			}
		}
		all[i].Path = path.String()
	}
	return result
}

// step returns the first of 1, 2 or 5 times a power of ten that is at least least.
func step(least float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(max(least, 1e-6))))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= least {
			return factor * power
		}
	}
	return 10 * power
}
