package page

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/ui/page/view"
)

func TestPostDoesNotWaitForAClientThatIsOutForGood(t *testing.T) {
	queued := []client.Kind{client.Accepted, client.Queued}
	for name, c := range map[string]struct {
		condition string
		post      view.Post
		givesUp   bool
	}{
		"removed":           {"excluded", view.Post{Steps: queued}, true},
		"suspended":         {"suspended", view.Post{Steps: queued}, false},
		"the post has left": {"excluded", view.Post{Steps: queued, Late: true}, false},
		"being cancelled":   {"excluded", view.Post{Steps: queued, Hold: view.Cancelling, Unsaved: true}, false},
		"being erased":      {"excluded", view.Post{Steps: queued, Hold: view.Erasing}, false},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			p := c.post
			if r.URL.Query().Get("since") != "0" {
				p.Steps = []client.Kind{client.Accepted, client.Queued, client.Cancelled}
			}
			json.NewEncoder(w).Encode(view.State{Version: 1, Condition: c.condition, Posts: []view.Post{p}})
		}))
		api := &apiClient{ctx: t.Context(), transport: new(http.Transport), base: server.URL + "/"}
		_, err := api.watch(0, "", func(string) {}, func(string, client.Kind) string { return "" })
		if server.Close(); errors.Is(err, errOutForGood) != c.givesUp {
			t.Errorf("%s: %v", name, err)
		}
	}
}
