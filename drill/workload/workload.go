// Package workload reads the description of a drill and derives from its seed
// who posts what and when, who drops out and who stops. Every part of a drill
// derives the same plan by itself, so the parts need not talk to each other.
// The format is described in docs/drill.md.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
)

// A Workload says what the clients and the servers go through.
type Workload struct {
	Name          string            `json:"name"`
	About         string            `json:"about"`
	Seed          int64             `json:"seed"`
	Clients       int               `json:"clients"`
	Members       int               `json:"members,omitempty"` // enrolled in all, if more than the clients and attackers
	Present       []float64         `json:"present"`           // see [Workload.Arrived]
	Visits        Visits            `json:"visits,omitzero"`
	Fronts        int               `json:"fronts,omitempty"` // see [Workload.FrontsPerServer]
	Tables        federation.Tables `json:"tables"`
	Capacity      int               `json:"capacity"`
	PeriodS       float64           `json:"period_s"`
	QuietCapacity int               `json:"quiet_capacity"`
	MinCrowd      int               `json:"min_crowd"`
	Posts         []int             `json:"posts"`
	Arrival       string            `json:"arrival"`
	Skew          float64           `json:"skew"`
	Texts         string            `json:"texts"`
	Dropout       float64           `json:"dropout"`
	Readers       float64           `json:"readers"`
	Browsers      int               `json:"browsers"` // the first so many clients are tabs of Chromium
	Churn         float64           `json:"churn"`
	Slow          Slow              `json:"slow"`
	Thin          Thin              `json:"thin"`
	CPU           []CPU             `json:"cpu,omitempty"`
	RTTMillis     float64           `json:"rtt_ms"`
	Attacks       []Attack          `json:"attacks"`
	Faults        []Fault           `json:"faults"`
	Replacements  []Replacement     `json:"replacements,omitempty"`
	Drain         int               `json:"drain"`
}

// Visits has a share of the clients only drop by: in each period, with some chance, for so many seconds.
type Visits struct {
	Share  float64 `json:"share"`
	Chance float64 `json:"chance"`
	ForS   float64 `json:"for_s"`
}

// Slow puts a share of the clients on a thin uplink.
type Slow struct {
	Share float64 `json:"share"`
	KbitS float64 `json:"kbit_s"`
}

// Thin caps what one server can take in from the others. The checker does not
// excuse that server, so the cap must leave it enough for a round.
type Thin struct {
	Server int     `json:"server"`
	MbitS  float64 `json:"mbit_s"`
}

// A CPU limits the processor time of each server and each swarm, from a period until the next
// entry or the drain. A limit is a multiple of what that process used on average from the start to
// the first entry. Zero is no limit.
type CPU struct {
	Period  int     `json:"period"`
	Servers float64 `json:"servers,omitempty"`
	Clients float64 `json:"clients,omitempty"`
}

// OfServers returns the servers' limit.
func (c CPU) OfServers() float64 { return c.Servers }

// OfClients returns the swarms' limit.
func (c CPU) OfClients() float64 { return c.Clients }

// Limits reports whether any entry of CPU has a limit of that kind.
func (w *Workload) Limits(of func(CPU) float64) bool {
	return slices.ContainsFunc(w.CPU, func(c CPU) bool { return of(c) > 0 })
}

// CPUSpan returns when entry i of CPU holds, counted from the start.
func (w *Workload) CPUSpan(i int) (on, off time.Duration) {
	on, off = w.Periods(w.CPU[i].Period-1), w.Length()
	if i+1 < len(w.CPU) {
		off = w.Periods(w.CPU[i+1].Period - 1)
	}
	return on, off
}

// CPUAt returns the limits that hold so long after the start.
func (w *Workload) CPUAt(at time.Duration) CPU {
	for i, c := range w.CPU {
		if on, off := w.CPUSpan(i); on <= at && at < off {
			return c
		}
	}
	return CPU{}
}

// An Attack adds clients that attack in every round from a period on.
type Attack struct {
	Period  int    `json:"period"`
	Clients int    `json:"clients"`
	Kind    string `json:"kind"`
}

// A Fault affects some servers for a time.
type Fault struct {
	Period  int      `json:"period"`
	At      float64  `json:"at"`
	Servers []int    `json:"servers"`
	Kind    string   `json:"kind"`
	ForS    *float64 `json:"for_s,omitempty"` // nil: to the end
}

// A Replacement has the operators vote, from a period on, to give a server's seat to a newcomer.
type Replacement struct {
	Period int `json:"period"`
	Server int `json:"server"`
}

// The kinds of attack and of fault.
var (
	Convictable = []string{"garbage", "one-word", "stuff", "two-posts", "negative", "wrong-key"}
	Harmless    = []string{"bad-shares", "bad-macs", "bad-dealing", "two-dealings", "split", "replay", "cancel", "collide", "blanket", "spam", "flood"}
	Benign      = []string{"kill", "pause", "cut", "cut-peers", "wipe", "rollback", "kill-fronts", "full-disk", "skew", "upgrade"}
	Hostile     = []string{"lie", "equivocate", "withhold", "censor", "frame", "pry", "obstruct", "exhaust", "bloat"}
)

// ClockSkew is how far ahead the fault "skew" sets a server's clock.
const ClockSkew = 20 * time.Second

// Load reads a workload file.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("correct the workload %s: %w", path, err)
	}
	return w, nil
}

// Parse reads a workload, fills in its defaults and checks it.
func Parse(data []byte) (*Workload, error) {
	var given struct {
		Seed          *int64 `json:"seed"`
		QuietCapacity *int   `json:"quiet_capacity"`
		MinCrowd      *int   `json:"min_crowd"`
	}
	if err := json.Unmarshal(data, &given); err != nil {
		return nil, err
	}
	w := &Workload{
		Tables: federation.DefaultTables, Capacity: 1000, PeriodS: 30, Arrival: "spread", Texts: "mixed", Drain: 10,
	}
	strict := json.NewDecoder(bytes.NewReader(data))
	strict.DisallowUnknownFields()
	if err := strict.Decode(w); err != nil {
		return nil, err
	}
	if given.Seed == nil {
		return nil, errors.New(`it needs a "seed"`)
	}
	if given.QuietCapacity == nil {
		w.QuietCapacity = w.Capacity
	}
	if given.MinCrowd == nil {
		w.MinCrowd = max(w.Clients/2, 1)
	}
	return w, w.validate()
}

func (w *Workload) validate() error {
	var first error
	need := func(ok bool, format string, args ...any) {
		if !ok && first == nil {
			first = fmt.Errorf(format, args...)
		}
	}
	share := func(x float64) bool { return 0 <= x && x <= 1 }
	need(w.Clients > 0, `"clients" must be at least 1`)
	need(w.Tables.Validate() == nil, `"tables" must be "factored" or "whole"`)
	need(0 <= w.Browsers && w.Browsers <= w.Clients, `"browsers" must be between 0 and "clients"`)
	need(w.Capacity > 0, `"capacity" must be at least 1`)
	need(w.PeriodS > 0, `"period_s" must be positive`)
	need(0 < w.QuietCapacity && w.QuietCapacity <= w.Capacity, `"quiet_capacity" must be between 1 and "capacity"`)
	need(w.MinCrowd > 0, `"min_crowd" must be at least 1`)
	need(len(w.Posts) > 0 && slices.Min(w.Posts) >= 0, `"posts" must list a number, 0 or more, for each period`)
	need(w.Arrival == "spread" || w.Arrival == "together", `"arrival" must be "spread" or "together"`)
	need(w.Texts == "mixed" || w.Texts == "full" || w.Texts == "same", `"texts" must be "mixed", "full" or "same"`)
	need(w.Skew >= 0 && w.RTTMillis >= 0 && w.Drain >= 0, `"skew", "rtt_ms" and "drain" cannot be negative`)
	need(share(w.Dropout) && share(w.Churn) && share(w.Readers) && share(w.Slow.Share),
		`"dropout", "churn", "readers" and the share of "slow" must be between 0 and 1`)
	need(w.Members == 0 || w.Members >= w.Clients, `"members" cannot be fewer than "clients"`)
	need(w.Present == nil || 0 < len(w.Present) && len(w.Present) <= len(w.Posts) && slices.IsSorted(w.Present) &&
		share(w.Present[0]) && share(slices.Max(w.Present)),
		`"present" must list shares between 0 and 1 that never fall, and no more of them than "posts" has periods`)
	need(w.Visits == Visits{} || share(w.Visits.Share) && share(w.Visits.Chance) && 0 < seconds(w.Visits.ForS) && seconds(w.Visits.ForS) < w.Period(),
		`"visits" needs a "share" and a "chance" between 0 and 1, and a positive "for_s" below the period`)
	need(w.Visits == Visits{} || w.Present == nil, `"visits" cannot go with "present"`)
	need(w.Arrived(0) >= max(w.Browsers, 1), `"present" and "visits" must leave one client, and all the "browsers", running at the start`)
	need(w.Fronts >= 0, `"fronts" cannot be negative`)
	need(w.neededFronts() == 0 || len(w.Replacements) == 0, `"replacements" cannot go with so many "clients": a newcomer has no fronts`)
	need(w.Slow.Share == 0 || w.Slow.KbitS > 0, `"slow" needs a positive "kbit_s"`)
	need(w.Thin == Thin{} || 1 <= w.Thin.Server && w.Thin.Server <= 7 && w.Thin.MbitS > 0,
		`"thin" needs a "server" from 1 to 7 and a positive "mbit_s"`)
	previous := 1 // the steady use is measured before the first entry
	for _, c := range w.CPU {
		need(previous < c.Period && c.Period <= len(w.Posts) && c.Servers >= 0 && c.Clients >= 0,
			`the entries of "cpu" need rising periods, from 2 to the last of "posts", and no negative limit`)
		previous = c.Period
	}
	need(len(w.CPU) == 0 || len(w.Replacements) == 0, `"replacements" cannot go with "cpu"`)
	for _, a := range w.Attacks {
		kinds := slices.Concat(Convictable, Harmless)
		need(slices.Contains(kinds, a.Kind), "attack kind %q is none of %v", a.Kind, kinds)
		need(a.Period >= 1 && a.Clients >= 1, `attack %q needs a "period" and "clients" of at least 1`, a.Kind)
	}
	for _, f := range w.Faults {
		kinds := slices.Concat(Benign, Hostile)
		need(slices.Contains(kinds, f.Kind), "fault kind %q is none of %v", f.Kind, kinds)
		need(f.Period >= 1 && share(f.At),
			`fault %q needs a "period" of at least 1 and an "at" between 0 and 1`, f.Kind)
		need(len(f.Servers) > 0 && slices.Min(f.Servers) >= 1 && slices.Max(f.Servers) <= 7,
			`fault %q needs "servers" from 1 to 7`, f.Kind)
		need(f.ForS == nil || *f.ForS >= 0, `fault %q cannot have a negative "for_s"`, f.Kind)
	}
	replaced := map[int]bool{}
	for _, r := range w.Replacements {
		need(r.Period >= 1 && 1 <= r.Server && r.Server <= 7 && !replaced[r.Server],
			`a replacement needs a "period" of at least 1, and a "server" from 1 to 7 that no other has`)
		replaced[r.Server] = true
		// Relays and attackers know only the founders' addresses.
		cut := slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Kind == "cut" || f.Kind == "cut-peers" })
		need(!cut && w.RTTMillis == 0 && w.Thin == Thin{} && len(w.Attacks) == 0,
			`"replacements" cannot go with "rtt_ms", "thin", "attacks" or cuts`)
	}
	return first
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// Period is the length of a round.
func (w *Workload) Period() time.Duration { return seconds(w.PeriodS).Round(time.Millisecond) }

// Periods returns the length of n periods.
func (w *Workload) Periods(n int) time.Duration { return time.Duration(n) * w.Period() }

// Length is how long new posts are handed out.
func (w *Workload) Length() time.Duration { return w.Periods(len(w.Posts)) }

// FirstCapacity is the capacity in the terms of the run's first rounds. Those of factored tables have none.
func (w *Workload) FirstCapacity() int {
	if w.Tables == federation.Factored {
		return 0
	}
	return w.Capacity
}

// RTT is the round trip between servers.
func (w *Workload) RTT() time.Duration { return seconds(w.RTTMillis / 1000) }

// TotalClients is the number of clients, attackers included.
func (w *Workload) TotalClients() int {
	n := w.Clients
	for _, a := range w.Attacks {
		n += a.Clients
	}
	return n
}

// forever is the end of a fault that lasts to the end of the run.
const forever = 1000 * time.Hour

// Span returns when a fault begins and ends, counted from the start.
func (w *Workload) Span(f Fault) (on, off time.Duration) {
	on = w.Periods(f.Period-1) + seconds(f.At*w.PeriodS)
	if f.ForS == nil {
		return on, forever
	}
	return on, on + seconds(*f.ForS)
}

// FaultsOf returns the faults of a server that are of one of the given kinds.
func (w *Workload) FaultsOf(server int, kinds ...string) []Fault {
	var faults []Fault
	for _, f := range w.Faults {
		if slices.Contains(f.Servers, server) && slices.Contains(kinds, f.Kind) {
			faults = append(faults, f)
		}
	}
	return faults
}

// Colluders returns the servers that are ever hostile at the same time as the
// given one, itself included.
func (w *Workload) Colluders(server int) []int {
	var colluders []int
	for _, mine := range w.FaultsOf(server, Hostile...) {
		on, off := w.Span(mine)
		for _, f := range w.Faults {
			if from, to := w.Span(f); slices.Contains(Hostile, f.Kind) && from <= off && on <= to {
				colluders = append(colluders, f.Servers...)
			}
		}
	}
	slices.Sort(colluders)
	return slices.Compact(colluders)
}
