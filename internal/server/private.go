package server

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/ui/web"
)

// A privatePort serves the operator: health, status, metrics, votes and the word to go on.
type privatePort struct {
	address string // as in the settings
	fed     *federation.Federation
	self    int
	replica *replica.Replica
	log     *replica.Log
	state   *stateChecker
	status  *statusReporter
	metrics http.Handler
}

func (p *privatePort) serve(ctx context.Context, l net.Listener) {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", p.metrics)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		state, _ := p.state.current()
		if state != health.Serving {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintln(w, state)
	})
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		sendJSON(w, p.status.current())
	})
	mux.HandleFunc("GET /status/confirmed", p.sendConfirmedStatus)
	mux.HandleFunc("POST /motion", p.handleMotion)
	mux.HandleFunc("POST /resume", p.handleWord)
	web.Serve(ctx, l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p.rebound(r) {
			http.Error(w, "ask for this port by its address, or as localhost", http.StatusForbidden)
		} else {
			mux.ServeHTTP(w, r)
		}
	}))
}

// rebound reports whether a request came to loopback under a name that the operator did not choose.
// A web page can point its own name there, and then read the port through the operator's browser.
func (p *privatePort) rebound(r *http.Request) bool {
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	name := (&url.URL{Host: r.Host}).Hostname()
	chosen, _, _ := net.SplitHostPort(p.address)
	return local.AddrPort().Addr().IsLoopback() && net.ParseIP(name) == nil && name != "localhost" && name != chosen
}

// confirmTimeout is how long an operator's command waits for the peers' reports.
const confirmTimeout = 5 * time.Second

// sendConfirmedStatus sends a status whose ledger is as new as the request.
func (p *privatePort) sendConfirmedStatus(w http.ResponseWriter, req *http.Request) {
	ctx, cancel := context.WithTimeout(req.Context(), confirmTimeout)
	defer cancel()
	if p.log.Confirm(ctx) != nil {
		http.Error(w, "this server cannot vote while too few others confirm that it is up to date: "+
			"see `lanternwall status`, and vote again", http.StatusConflict)
		return
	}
	sendJSON(w, p.status.current())
}

// sendJSON sends a whole value, or an error.
func sendJSON(w http.ResponseWriter, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Write(append(body, '\n'))
}

// handleMotion submits the operator's vote on a newsroom, a member, a change or a stuck
// round. The port gives no authority: the statement must come signed with this server's key.
func (p *privatePort) handleMotion(w http.ResponseWriter, req *http.Request) {
	raw, _ := io.ReadAll(io.LimitReader(req.Body, order.MaxStatement))
	statement, err := ledger.Parse(p.fed, raw)
	if err != nil || !castByOperator(statement.Statement) || statement.From != p.self {
		http.Error(w, "that is not a motion signed with this server's key", http.StatusForbidden)
	} else if _, err := p.replica.Check(raw); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	} else {
		p.log.Submit(raw)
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
