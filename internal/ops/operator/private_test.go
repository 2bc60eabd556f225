package operator

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

func portOf(t *testing.T, handler http.HandlerFunc) PrivatePort {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return PrivatePort(server.Listener.Addr().String())
}

// Each list is as long as the ledger allows, or else far longer than a status could hold. Each name
// is of the character that takes most room in JSON.
func TestTheStatusOfTheFullestLedgerCanBeRead(t *testing.T) {
	name, key := strings.Repeat("<", federation.MaxName), make([]byte, 32)
	n := ledger.Newsroom{Newsroom: federation.Newsroom{Name: name, Key: key, Quota: federation.MaxQuota}}
	for i := 4096; i > 0; i-- {
		n.Cancelled = append(n.Cancelled, ledger.SerialRange{First: federation.MaxQuota - 2*i, Last: federation.MaxQuota - 2*i})
	}
	motion := ledger.NewsroomMotion{NewsroomVote: ledger.NewsroomVote{Newsroom: key, Name: name, Expires: time.UnixMilli(math.MaxInt64)}}
	removals := slices.Repeat([]ledger.Removal{{Name: name, Newsroom: key}}, 50_000)
	removals[len(removals)-1].Serial = 7
	gaps := health.MissingTexts{Newest: slices.Repeat([]archive.Gap{{Reason: strings.Repeat("<", record.MaxReason)}}, wire.MaxGaps)}
	const pending = 64 * federation.Size
	status := health.Status{
		Version: 1, Removals: removals[:pending], MissingTexts: gaps,
		Peers: slices.Repeat([]health.PeerStatus{{MissingTexts: gaps}}, federation.Size-1),
	}
	status.SetMembers(slices.Repeat([]ledger.Newsroom{n}, federation.MaxNewsrooms),
		slices.Repeat([]ledger.NewsroomMotion{motion}, pending), removals)
	body, err := json.Marshal(status)
	if err != nil || len(body) > health.MaxStatus/2 {
		t.Fatalf("%d bytes, %v", len(body), err)
	}
	read, err := portOf(t, func(w http.ResponseWriter, _ *http.Request) { w.Write(body) }).Status(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if len(read.Newsrooms) != federation.MaxNewsrooms || read.Removed[len(read.Removed)-1].Serial != 7 {
		t.Error("it lacks a newsroom, or the newest removal")
	}
	if said := describeCancelled("are", read.Newsrooms[0]); !strings.Contains(said, "lower ranges: 4064") {
		t.Errorf("it does not say that ranges are left out: %s", said)
	}
}

func TestAnErrorOfThePrivatePortKeepsItsCause(t *testing.T) {
	for want, handler := range map[string]http.HandlerFunc{
		"EOF":         func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"is too long": func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, health.MaxStatus+1)) },
		"the true why": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "the true why", http.StatusInternalServerError)
		},
	} {
		if _, err := portOf(t, handler).Status(t.Context()); err == nil || !strings.Contains(err.Error(), want) ||
			strings.Contains(err.Error(), "no server answers") {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	silent := portOf(t, func(_ http.ResponseWriter, r *http.Request) { cancel(); <-r.Context().Done() })
	if _, err := silent.Status(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("when the call is cancelled: %v", err)
	}
}
