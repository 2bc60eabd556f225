package bulletin_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation/federationtest"
)

func TestAWrongAddressIsNotAnEmptyBulletin(t *testing.T) {
	site := httptest.NewServer(http.NotFoundHandler())
	defer site.Close()
	reader := bulletin.NewReader(federationtest.New(federationtest.Options{}).Federation, site.URL)
	if _, err := reader.Latest(t.Context()); err == nil || errors.Is(err, bulletin.ErrNotPublished) {
		t.Errorf("the newest round: %v", err)
	}
}

// A reader's proxy answers for all seven servers, with a page of its own.
func TestAProxysOwn404IsNotAnEmptyBulletin(t *testing.T) {
	reader := bulletin.NewReader(federationtest.New(federationtest.Options{}).Federation)
	reader.Transport = transport(func(*http.Request) (*http.Response, error) { return respond(http.StatusNotFound, http.NoBody) })
	if _, err := reader.Latest(t.Context()); err == nil || errors.Is(err, bulletin.ErrNotPublished) {
		t.Errorf("the newest round: %v", err)
	}
	if _, err := reader.Round(t.Context(), 3); err == nil || errors.Is(err, bulletin.ErrNotPublished) {
		t.Errorf("round 3: %v", err)
	}
}
