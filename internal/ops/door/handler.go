package door

import (
	"encoding/json"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// A refusal is a reason why a visitor gets no invitation.
type refusal struct {
	label    string // in the metrics
	status   int
	sentence string // for the visitor
	warning  string // for the newsroom
}

var (
	limitReached = refusal{"limit", http.StatusTooManyRequests,
		"This newsroom has let in as many people as it can today, so try again after midnight UTC.",
		"the daily limit is reached, so readers are turned away until midnight UTC: raise --daily-limit if you trust that they are real"}
	outOfStock = refusal{"empty", http.StatusServiceUnavailable,
		"This newsroom has no invitations left, so try again in a few days, or ask another newsroom.",
		"the stock is empty, so readers are turned away: add one with `lanternwall newsroom stock`"}
	outOfOrder = refusal{"fault", http.StatusServiceUnavailable,
		"This newsroom cannot give out invitations just now, so try again later.",
		"readers are turned away because of a fault"}
)

// Handler answers the door's own requests, and leaves the rest to the client's page.
func (d *Door) Handler(page http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /", page)
	mux.Handle("POST /invitation", withHeaders(d.invite))
	// Previews and crawlers follow links, and must not use the stock up.
	mux.Handle("GET /invitation", withHeaders(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Allow", http.MethodPost)
		http.Error(w, "Ask for an invitation with POST, or open this site's first page.", http.StatusMethodNotAllowed)
	}))
	mux.Handle("GET /door.json", withHeaders(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(map[string]any{"newsroom": d.Newsroom.Name, "daily_limit": d.dispenser.limit})
	}))
	mux.Handle("GET /"+BadgeFile, withHeaders(serveBadge))
	return mux
}

func withHeaders(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store") // a cache would give one invitation twice
		w.Header().Set("Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if fromExtension(r) {
			w.Header().Set("Access-Control-Allow-Origin", r.Header.Get("Origin"))
			w.Header().Set("Access-Control-Expose-Headers", "Retry-After")
		}
		next(w, r)
	}
}

// fromExtension admits any extension, because Firefox gives each installation an origin of its own.
func fromExtension(r *http.Request) bool {
	scheme, _, _ := strings.Cut(r.Header.Get("Origin"), "://")
	return scheme == "chrome-extension" || scheme == "moz-extension"
}

func (d *Door) invite(w http.ResponseWriter, r *http.Request) {
	// Otherwise any site could spend the stock through its visitors, even behind the newsroom's login.
	if !fromExtension(r) && new(http.CrossOriginProtection).Check(r) != nil {
		http.Error(w, "Another site cannot ask for an invitation, so open the newsroom's own address.", http.StatusForbidden)
		return
	}
	a := d.dispenser.ask()
	if a.invitation == nil {
		d.refuse(w, a.refusal)
		return
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	io.WriteString(w, a.invitation.String()+"\n")
}

func (d *Door) refuse(w http.ResponseWriter, why refusal) {
	d.dispenser.metrics.refusals.WithLabelValues(why.label).Inc()
	d.dispenser.warn(why.warning, nil)
	if why == limitReached {
		w.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(untilTomorrow(time.Now()).Seconds()))))
	}
	http.Error(w, why.sentence, why.status)
}
