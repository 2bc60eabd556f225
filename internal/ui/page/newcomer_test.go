package page

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

func TestPostGivesTheMinutesOnlyOnAScreen(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("since") == "0" {
			io.WriteString(w, `{"version": 1, "newcomer": 2190000, "posts": [{"id": "A", "hold": "newcomer"}]}`)
		}
	}))
	defer server.Close()
	for _, onScreen := range []bool{false, true} {
		c, said := &apiClient{t.Context(), new(http.Transport), server.URL + "/", onScreen}, ""
		c.watch(0, "A", func(sentence string) { said += sentence }, c.describe)
		if !strings.HasPrefix(said, "held") || strings.Contains(said, "37 min") != onScreen {
			t.Errorf("on a screen %v: %q", onScreen, said)
		}
	}
}

func TestATerminalIsToldOfTheWaitEveryTenMinutes(t *testing.T) {
	var told []int64
	minutes := []int64{0, 0, 22, 22, 21, 20, 19, 11, 10, 9, 14, 1, 0, 0, 3}
	for i, now := range minutes[1:] {
		if waitNews(minutes[i], now) != "" {
			told = append(told, now)
		}
	}
	if !slices.Equal(told, []int64{22, 20, 10, 14, 1, 0, 3}) {
		t.Errorf("it was told of %v", told)
	}
}
