package bulletin_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// castServers gives each server a part: it Has round 0, Denies it, denied it Earlier, Fails or is Silent.
type castServers struct {
	fed   *federation.Federation
	parts string
	round []byte
}

func (c castServers) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	for i, card := range c.fed.Servers {
		if !strings.HasPrefix(r.URL.String(), card.URL+"/") {
			continue
		}
		switch c.parts[i] {
		case 'H':
			time.Sleep(time.Millisecond) // the liars are quicker
			w.Write(c.round)
		case 'D', 'E':
			w.Header().Set("Lanternwall-Age", map[byte]string{'D': "0", 'E': "1"}[c.parts[i]])
			w.WriteHeader(http.StatusNotFound)
		case 'F':
			w.WriteHeader(http.StatusServiceUnavailable)
		case 'S':
			<-r.Context().Done()
		}
	}
	return w.Result(), r.Context().Err()
}

func TestPublishedTakesTheWordOfThreeServers(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	round := recordtest.New(fed).Publish("a post").Bytes()
	for parts, want := range map[string]error{
		"DDHHHHH": nil, "DDFFFFH": nil, "DDDFFFF": nil, "SDDSDDD": nil,
		"DDFFFFF": bulletin.ErrUnsure, "DDEEEEE": bulletin.ErrUnsure,
	} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Second) // for the last replies
			reader := bulletin.NewReader(fed.Federation)
			reader.Transport = castServers{fed.Federation, parts, round}
			began := time.Now()
			for range 100 {
				if out, err := reader.Published(t.Context(), 0); out != strings.Contains(parts, "H") || !errors.Is(err, want) {
					t.Fatalf("%s: %v, %v", parts, out, err)
				}
			}
			if took := time.Since(began); took > 2*time.Second {
				t.Errorf("%s: took %v", parts, took)
			}
		})
	}
}
