package bulletin_test

import (
	"bytes"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// Six servers withhold a post, and the seventh has moved. One of the six never sends its federation file.
func TestOneReadFindsATextAtAServerThatHasMoved(t *testing.T) {
	for _, oldAddress := range []string{"down", "silent"} {
		synctest.Test(t, func(t *testing.T) {
			old := federationtest.New(federationtest.Options{})
			now, log := old.Moved(7, federationtest.Addresses{URL: "http://new.example"}), recordtest.New(old)
			round := log.Publish("the last copy")
			r := bulletin.NewReader(old.Federation)
			r.Transport = transport(func(r *http.Request) (*http.Response, error) {
				switch url, isFile := "http://"+r.URL.Host, r.URL.Path == "/federation.toml"; {
				case url == old.Server(7).URL:
					return behaviours[oldAddress](nil, r)
				case isFile && url == old.Server(1).URL:
					return behaviours["silent"](nil, r)
				case isFile:
					return respond(http.StatusOK, bytes.NewReader(now.Marshal()))
				case url == now.Server(7).URL:
					return send(round)
				}
				return send(log.Without(round, "a court order", 1))
			})
			if got, err := r.Round(t.Context(), 0); err != nil || !got.Complete() {
				t.Errorf("with the old address %s, the round lacks its text: %v", oldAddress, err)
			}
		})
	}
}

func TestTwoServersCannotMakeAFederationFileLookWrong(t *testing.T) {
	for strangers, blamed := range map[int]bool{2: false, 3: true} {
		synctest.Test(t, func(t *testing.T) {
			w := newTestServers(t, 1)
			other := recordtest.New(federationtest.New(federationtest.Options{MinCrowd: 77})).Publish("elsewhere")
			w.bad = map[int]behaviour{1: down, 2: down, 3: down, 4: down, 5: down, 6: down, 7: down}
			for n := 1; n <= strangers; n++ {
				w.bad[n] = func(*testServers, *http.Request) (*http.Response, error) { return send(other) }
			}
			_, ofLatest := w.reader().Latest(t.Context())
			_, ofRound := w.reader().Round(t.Context(), 0)
			for _, err := range []error{ofLatest, ofRound} {
				if err == nil || errors.Is(err, record.ErrOtherFederation) != blamed {
					t.Errorf("with %d servers of another federation: %v", strangers, err)
				}
			}
		})
	}
}
