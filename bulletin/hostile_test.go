package bulletin_test

import (
	"compress/gzip"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// Each response holds a true round, so only the limit can make the reader refuse it.
func TestAReaderTakesNeitherLongHeadersNorGzip(t *testing.T) {
	log := recordtest.New(federationtest.New(federationtest.Options{}))
	round := log.Publish("a post").Bytes()
	for name, handler := range map[string]http.HandlerFunc{
		"honest": func(w http.ResponseWriter, _ *http.Request) { w.Write(round) },
		"headers": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Padding", strings.Repeat("a", 100<<10))
			w.Write(round)
		},
		"gzip": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Encoding", "gzip")
			zipped := gzip.NewWriter(w)
			zipped.Write(round)
			zipped.Close()
		},
	} {
		web := httptest.NewServer(handler)
		_, err := bulletin.NewReader(log.Federation.Federation, web.URL).Round(t.Context(), 0)
		web.Close()
		if (err == nil) != (name == "honest") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAReaderReadsLittleOfAnErrorPage(t *testing.T) {
	page := &io.LimitedReader{R: endless{}, N: 10 << 20}
	r := bulletin.NewReader(federationtest.New(federationtest.Options{}).Federation, "http://liar.example")
	r.Transport = transport(func(*http.Request) (*http.Response, error) { return respond(http.StatusNotFound, page) })
	r.Round(t.Context(), 0)
	if page.N < 9<<20 {
		t.Errorf("it read %d bytes", 10<<20-page.N)
	}
}

func TestAReaderRefusesARoundThatDoesNotParse(t *testing.T) {
	r := bulletin.NewReader(federationtest.New(federationtest.Options{}).Federation, "http://liar.example")
	r.Transport = transport(func(*http.Request) (*http.Response, error) { return respond(http.StatusOK, strings.NewReader("junk")) })
	if _, err := r.Round(t.Context(), 0); err == nil {
		t.Error("it was taken")
	}
}

// After a 101, net/http hands over the connection itself, which no context ends.
func TestAReplyThatSwitchesProtocolsEndsLikeAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, liar := net.Pipe()
		defer liar.Close()
		r := bulletin.NewReader(federationtest.New(federationtest.Options{}).Federation, "http://liar.example")
		r.Transport = transport(func(*http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusSwitchingProtocols, Body: conn}, nil
		})
		failed := make(chan error, 1)
		go func() { _, err := r.Latest(t.Context()); failed <- err }()
		select {
		case err := <-failed:
			if err == nil {
				t.Error("the reader has a round")
			}
		case <-time.After(time.Hour):
			t.Error("the reader still waits")
		}
	})
}
