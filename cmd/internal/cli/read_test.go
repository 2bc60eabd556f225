package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestReadSendsYouAwayFromAFailingServer(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	path := filepath.Join(t.TempDir(), "federation.toml")
	os.WriteFile(path, fed.Marshal(), 0o600)
	newest := recordtest.New(fed).Publish("a post").Bytes()
	for _, damaged := range []string{"latest.bin", "0.bin"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, damaged) {
				w.WriteHeader(http.StatusInternalServerError)
			}
			w.Write(newest)
		}))
		defer server.Close()
		root := Root("")
		root.SetArgs([]string{"read", "--federation", path, "--server", server.URL})
		want := "cannot read the bulletin there (" + server.URL + ": answered with HTTP status 500): name another server, or leave out --server to ask all seven"
		if err := root.Execute(); err == nil || err.Error() != want {
			t.Errorf("with %s damaged: %v", damaged, err)
		}
	}
}

// Server 1 fails at each address, and announces another. Its error may be reported before or after the reader hears of that.
func TestAServerThatKeepsMovingCannotFloodTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fed := federationtest.New(federationtest.Options{})
		reader, lines := bulletin.NewReader(fed.Federation), 0
		report := RateLimitErrors(reader, func(string, error) { lines++ })
		for i := range 20 {
			left := fed.Server(1).URL
			fed = fed.Moved(1, federationtest.Addresses{URL: fmt.Sprintf("http://new%d.example", i)})
			if err := reader.Learn(fed.Federation); err != nil {
				t.Fatal(err)
			}
			report(left, io.EOF)
			report(fed.Server(1).URL, io.EOF)
		}
		if lines != 2 {
			t.Errorf("it made %d lines", lines)
		}
		lines = 0
		report(fed.Server(2).URL, io.EOF)
		time.Sleep(6 * time.Minute)
		if report(fed.Server(1).URL, io.EOF); lines != 2 {
			t.Error("another server's error, or a later one, is not reported")
		}
	})
}

func TestAServersNumberIsFollowedThroughAMove(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	flags := BulletinFlags{federation: filepath.Join(t.TempDir(), "federation.toml"), servers: []string{"3"}}
	os.WriteFile(flags.federation, fed.Marshal(), 0o600)
	_, reader, err := flags.Open()
	if err == nil {
		err = reader.Learn(fed.Moved(3, federationtest.Addresses{URL: "http://new.example"}).Federation)
	}
	if err != nil {
		t.Fatal(err)
	} else if url := reader.Sources()[0]; url != "http://new.example" {
		t.Errorf("it reads from %s", url)
	}
}
