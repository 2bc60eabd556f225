package main

import (
	"crypto/tls"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// The guide for newsrooms, from a stock to a reader who has joined.
func TestADoorLetsAReaderInAndKeepsNothingOfThem(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("skipped: builds the page, and runs seven servers")
	}
	c := newCeremonyTest(t)
	public, metrics := c.addresses.Of(1, localnet.Spare), c.addresses.Of(2, localnet.Spare)
	a := c.authority(c.addresses.Number(1, localnet.Spare), 90*24*3600)
	c.join(c.open(1), seven[1:]...)
	c.compare()
	c.typeAnswer("yes", seven...)
	c.end(true, "This is server", seven...)
	newsroom := func(succeeds bool, pattern string, args ...string) {
		t.Helper()
		c.run(succeeds, pattern, append([]string{"newsroom", args[0], "--home", "gazette", "--federation", "s1/federation.toml"}, args[1:]...)...)
	}
	newsroom(false, "add --offline", "stock", "--count", "3")
	for _, n := range seven {
		c.jobs[n] = c.start("lanternwall", "server", "--home", home(n))
	}
	for _, n := range seven {
		c.await(c.jobs[n], "round is out")
	}
	newsroom(false, "leaves room for 5: give --count 5 or less", "stock", "--count", "6")
	newsroom(true, "", "cancel", "1")
	newsroom(false, "1 is cancelled already: give --from 2", "stock", "--count", "3")
	newsroom(true, "serials 2 to 4 to door/2-4.stock", "stock", "--count", "3", "--from", "2")
	newsroom(true, "serials 5 to 5", "invite")

	door := c.trusting(a, "door", "--home", "door", "--host", "localhost", "--authority", a.directory,
		"--listen", public, "--metrics", metrics, "--daily-limit", "1")
	c.await(door, `(?s)link for readers: https://localhost/\n.*<a href="https://localhost/"|lanternwall: `)
	c.await(door, "new certificate|cannot get|lanternwall: ")
	quiet := door.printed()
	reader := &http.Client{Transport: &http.Transport{DialContext: readerDialer.DialContext, TLSClientConfig: &tls.Config{RootCAs: a.roots}}}
	visit := func(method, path string, status int) string {
		t.Helper()
		url := fmt.Sprintf("https://localhost:%d/%s?my-own-mark", c.addresses.Number(1, localnet.Spare), path)
		request := must.Get(http.NewRequest(method, url, nil))
		request.Header.Set("User-Agent", "my-own-mark")
		response, err := reader.Do(request)
		if err != nil {
			t.Fatalf("%v\n%s", err, door.printed())
		}
		defer response.Body.Close()
		if response.StatusCode != status || len(response.Cookies()) > 0 {
			t.Errorf("%s %s: %s, %v", method, path, response.Status, response.Header)
		}
		return string(must.Get(io.ReadAll(response.Body)))
	}
	if page := visit("GET", "", 200); !strings.Contains(page, "Gazette") || !strings.Contains(page, `data-unguarded="false"`) {
		t.Errorf("the page is:\n%s", page)
	}
	invitation := visit("POST", "invitation", 200)
	junk := must.Get(readerDialer.Dial("tcp", public))
	io.WriteString(junk, "my-own-mark\r\n\r\n")
	junk.Close()
	c.run(true, "", "join", "--home", "reader", invitation)
	if door.printed() != quiet {
		t.Errorf("a visit was logged:\n%s", door.printed())
	}
	visit("POST", "invitation", 429)
	newsroom(true, `2-4 +for a door: 2 unused, 1 used\n`, "list")
	if got := download("http://" + metrics + "/metrics"); !strings.Contains(got, "\nlanternwall_door_stock 2\n") {
		t.Errorf("the metrics are:\n%s", got)
	}
	visit("GET", "metrics", 404)

	c.stop(door, syscall.SIGTERM)
	kept := door.printed()
	filepath.WalkDir(c.path("door"), func(path string, _ fs.DirEntry, _ error) error {
		b, _ := os.ReadFile(path)
		kept += path + string(b)
		return nil
	})
	for _, trace := range []string{readerAddress, "my-own-mark", strings.TrimSpace(invitation), "newsroom.key", "newsroom key"} {
		if strings.Contains(kept, trace) {
			t.Errorf("the door has %q", trace)
		}
	}
}

func TestADoorRefusesWhatIsUnsafe(t *testing.T) {
	term := terminal{t, t.TempDir()}
	must.Get(0, os.WriteFile(term.path("federation.toml"), federationtest.New(federationtest.Options{}).Marshal(), 0o600))
	term.run(true, "", "newsroom", "init", "--home", "gazette", "--name", "Gazette")
	stock := []string{"newsroom", "stock", "--home", "gazette", "--offline"}
	term.run(false, "key, which must stay off", append(stock, "--count", "2", "--out", "gazette")...)
	term.run(false, "--count of 1 or more", append(stock, "--count", "0")...)
	term.run(false, "choose another folder", append(stock, "--count", "2", "--out", "federation.toml/door")...)
	term.run(true, "serials 1 to 2 ", append(stock, "--count", "2")...)
	term.run(false, "key, which must stay off", "door", "--home", "gazette")
	term.run(false, "without HTTPS", "door", "--home", "door", "--listen", ":0")
	term.run(false, "needs a host name", "door", "--home", "door", "--host", "127.0.0.1")
}

func TestTheDemosDoorGivesInvitations(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	term := terminal{t, t.TempDir()}
	demo, urls := term.demo("lanternwall")
	response := must.Get(http.Post(urls.Door+"invitation", "", nil))
	defer response.Body.Close()
	term.run(true, "", "join", "--home", "reader", string(must.Get(io.ReadAll(response.Body))))
	term.await(demo, "door +"+urls.Door+"\n")
	term.stop(demo, os.Interrupt)
}
