package cli

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// runWith runs a command with a federation's file, and returns all that it printed.
func runWith(t *testing.T, fed *federationtest.Federation, args ...string) (string, error) {
	path := filepath.Join(t.TempDir(), "federation.toml")
	os.WriteFile(path, fed.Marshal(), 0o600)
	var out bytes.Buffer
	root := Root("")
	root.SetOut(&out)
	root.SetErr(&out)
	root.SetArgs(append(args, "--federation", path))
	err := root.Execute()
	return out.String(), err
}

func TestVerifyTakesOneHistoryInAnyOrder(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	a, b := recordtest.New(fed), recordtest.New(fed)
	for range 12 {
		a.Publish("one history")
		b.Publish("another")
	}
	verify := func(rounds ...*record.Round) error {
		args := []string{"verify"}
		for i, r := range rounds {
			args = append(args, filepath.Join(t.TempDir(), fmt.Sprint(i)))
			os.WriteFile(args[i+1], r.Bytes(), 0o600)
		}
		_, err := runWith(t, fed, args...)
		return err
	}
	var shuffled []*record.Round
	for i := range 24 {
		shuffled = append(shuffled, a.Rounds[i*5%12])
	}
	if err := verify(shuffled...); err != nil {
		t.Error(err)
	}
	for _, n := range [][2]int{{0, 0}, {3, 3}, {3, 4}, {4, 3}, {4, 5}, {7, 11}, {8, 10}} {
		if err := verify(a.Rounds[n[0]], b.Rounds[n[1]]); err == nil || !strings.Contains(err.Error(), "contradict") {
			t.Errorf("rounds %v of two histories: %v", n, err)
		}
	}
}

// The only server has rounds 0 and 1, and is catching up.
func TestReadShowsWhatThereIsAndSaysThatItIsUnsure(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	log := recordtest.New(fed)
	log.Publish("the first post")
	log.Publish("the second post")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n := len(log.Rounds)
		if fmt.Sscanf(r.URL.Path, "/api/v1/rounds/%d", &n); n < len(log.Rounds) {
			w.Write(log.Rounds[n].Bytes())
		} else {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	for flag, rounds := range map[string]int{"--from=0": 2, "--from=1": 1, "--from=2": 0, "--last=1": 0} {
		out, err := runWith(t, fed, "read", "--server", server.URL, flag)
		if err == nil || !strings.Contains(err.Error(), "cannot be sure") ||
			strings.Count(out, "co-signed by") != rounds || strings.Contains(out, "not been published") {
			t.Errorf("read %s ends with %v, and prints:\n%s", flag, err, out)
		}
	}
}
