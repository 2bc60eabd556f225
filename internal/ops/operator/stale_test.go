package operator

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
)

// The server was paused while a suspension was lifted, and its operator now votes to suspend.
func TestAStaleLedgerDoesNotSayThatThereIsNothingToVoteOn(t *testing.T) {
	fed, now := federationtest.New(federationtest.Options{}), time.Unix(1e9, 0)
	at := func(ledgerTime time.Time, version uint64) *health.Status {
		n := ledger.Newsroom{Newsroom: fed.Newsrooms[0], Suspended: version%2 == 1}
		n.Version = version
		return &health.Status{Version: 1, Server: 1, Time: now, LedgerTime: ledgerTime, Newsrooms: []health.Newsroom{{Newsroom: n}}}
	}
	for version, want := range map[uint64]string{1: "Nothing to vote on", 2: "Carried"} {
		var votes atomic.Uint64
		port := portOf(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				votes.Add(1)
			}
			json.NewEncoder(w).Encode(at(now, version+votes.Load()))
		})
		v := voter{config: homedir.Contents{Federation: fed.Federation, Key: fed.Key(1)}, private: port, status: at(now.Add(-3*time.Second), 1)}
		said, err := v.voteOnNewsroom(t.Context(), fed.Newsrooms[0].Name, func(m *ledger.NewsroomVote) { m.Suspended = true }, now)
		if err != nil || !strings.HasPrefix(said, want) {
			t.Errorf("got %q, %v, want %q", said, err, want)
		}
	}
}

// The server was paused while another motion carried, which ended its vote. Its operator now votes again.
func TestAStaleLedgerDoesNotSayThatAVoteIsCast(t *testing.T) {
	fed, now := federationtest.New(federationtest.Options{}), time.Unix(1e9, 0)
	at := func(ledgerTime time.Time, version uint64, voted bool) *health.Status {
		n := ledger.Newsroom{Newsroom: fed.Newsrooms[0]}
		n.Version = version
		s := &health.Status{Version: 1, Server: 1, Time: now, LedgerTime: ledgerTime}
		var motions []ledger.NewsroomMotion
		if voted {
			vote := ledger.NewsroomVote{Newsroom: n.Key, Name: n.Name, Quota: n.Quota, Suspended: true, Version: version + 1}
			motions = append(motions, ledger.NewsroomMotion{NewsroomVote: vote, Servers: []int{1}})
		}
		s.SetMembers([]ledger.Newsroom{n}, motions, nil)
		return s
	}
	var voted atomic.Bool
	port := portOf(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			voted.Store(true)
		}
		json.NewEncoder(w).Encode(at(now, 2, voted.Load()))
	})
	v := voter{config: homedir.Contents{Federation: fed.Federation, Key: fed.Key(1)}, private: port, status: at(now.Add(-3*time.Second), 1, true)}
	said, err := v.voteOnNewsroom(t.Context(), fed.Newsrooms[0].Name, func(m *ledger.NewsroomVote) { m.Suspended = true }, now)
	if err != nil || !strings.HasPrefix(said, "Voted") || !voted.Load() {
		t.Errorf("got %q, %v, and a vote was sent: %v", said, err, voted.Load())
	}
}
