package server

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAReplyThatCannotBeMadeIsAnError(t *testing.T) {
	w := httptest.NewRecorder()
	sendJSON(w, time.Date(10000, time.January, 1, 0, 0, 0, 0, time.UTC))
	if w.Code != http.StatusInternalServerError {
		t.Errorf("status %d, with %q", w.Code, w.Body)
	}
}
