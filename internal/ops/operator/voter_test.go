package operator

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
)

func TestAVoteOutlastsAStatusThatGetsNoAnswer(t *testing.T) {
	var questions atomic.Int32
	port := portOf(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && questions.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		json.NewEncoder(w).Encode(health.Status{
			Version: 1, Server: 1, Rounds: []health.RoundStatus{{Number: 5, Stage: health.Stuck, VoidVotes: []int{1}}},
		})
	})
	fed := federationtest.New(federationtest.Options{})
	v := voter{config: homedir.Contents{Federation: fed.Federation, Key: fed.Key(1)}, private: port, status: new(health.Status)}
	said, err := v.cast(t.Context(), ledger.VoidVote{Round: 5}, func(s *health.Status) (string, bool) { return voidProgress(s, 5) })
	if err != nil || !strings.Contains(said, "1 of the 5 votes") {
		t.Errorf("got %q, %v", said, err)
	}
}
