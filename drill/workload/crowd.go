package workload

import (
	"math"
	"slices"
	"time"
)

// An Absence is a time during which a client is not running.
type Absence struct{ From, To time.Duration }

// Initial reports whether the client has not run before.
func (a Absence) Initial() bool { return a.From == -forever }

// Final reports whether the client never runs again.
func (a Absence) Final() bool { return a.To == forever }

// Absences are by client, in order of time.
type Absences map[int][]Absence

// At returns the absence in which a client is at the given time.
func (all Absences) At(client int, at time.Duration) (_ Absence, absent bool) {
	if i := slices.IndexFunc(all[client], func(a Absence) bool { return a.From <= at && at < a.To }); i >= 0 {
		return all[client][i], true
	}
	return Absence{}, false
}

// Absent reports whether a client is stopped at the given time.
func (all Absences) Absent(client int, at time.Duration) bool {
	_, absent := all.At(client, at)
	return absent
}

// Absences derives when each client is not running. A large crowd has many, so they are no part of the [Plan].
func (w *Workload) Absences() Absences {
	all := Absences{}
	if w.Visits.Share > 0 {
		w.planVisits(all)
	} else {
		w.planArrivals(all)
	}
	if w.Churn > 0 {
		w.planChurn(all)
	}
	return all
}

// Arrived returns how many clients have been started to stay, by the end of a period. They are those with the lowest
// indexes. Period 0 ends at the start.
func (w *Workload) Arrived(period int) int {
	share := 1.0
	if len(w.Present) > 0 {
		share = w.Present[min(max(period, 1), len(w.Present))-1]
	} else if period <= len(w.Posts) {
		share -= w.Visits.Share
	}
	return int(math.Round(share * float64(w.Clients)))
}

// IsVisitor reports whether a client only drops by, until the drain.
func (w *Workload) IsVisitor(client int) bool { return w.Visits.Share > 0 && client >= w.Arrived(0) }

func (w *Workload) planArrivals(all Absences) {
	r, client := w.randFor("present"), w.Arrived(0)
	for period := range w.Present {
		for ; client < w.Arrived(period+1); client++ {
			all[client] = []Absence{{-forever, w.Periods(period) + time.Duration(r.Int64N(int64(w.Period())))}}
		}
	}
	for ; client < w.Clients; client++ {
		all[client] = []Absence{{-forever, forever}}
	}
}

func (w *Workload) planVisits(all Absences) {
	r, length := w.randFor("visits"), seconds(w.Visits.ForS)
	for client := w.Arrived(0); client < w.Clients; client++ {
		left := -forever
		for period := range w.Posts {
			if r.Float64() < w.Visits.Chance {
				comes := w.Periods(period) + time.Duration(r.Int64N(int64(w.Period()-length)))
				all[client], left = append(all[client], Absence{left, comes}), comes+length
			}
		}
		all[client] = append(all[client], Absence{left, w.Length()})
	}
}

func (w *Workload) planChurn(all Absences) {
	r := w.randFor("churn")
	for period := range w.Posts {
		for client := range w.Clients {
			if r.Float64() >= w.Churn {
				continue
			}
			from := w.Periods(period) + time.Duration(r.Int64N(int64(w.Period())))
			if !all.Absent(client, from) && !w.IsVisitor(client) {
				all[client] = append(all[client], Absence{from, from + w.Periods(1+r.IntN(3))})
			}
		}
	}
}
