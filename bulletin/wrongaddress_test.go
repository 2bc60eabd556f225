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
