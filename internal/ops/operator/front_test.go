package operator

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/faulttest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// homeWithFront returns the home of a stopped server that lists the front east, and that front's file.
func homeWithFront(t *testing.T) (home, file string) {
	addresses, release, err := localnet.Reserve()
	must.Get(0, err)
	t.Cleanup(release)
	home = must.Get(localnet.Create(t.TempDir(), localnet.Plan{Addresses: addresses})).Home(1)
	file = filepath.Join(home, "east.front")
	must.Get(0, AddFront(home, "east", file, FrontOptions{}))
	return home, file
}

func TestARefusedFrontChangesNothing(t *testing.T) {
	home, east := homeWithFront(t)
	list, west := filepath.Join(home, homedir.FrontsFile), filepath.Join(home, "west.front")
	contents := func() string { return string(must.Get(os.ReadFile(list))) + string(must.Get(os.ReadFile(east))) }
	before := contents()
	_, unknown := RemoveFront(t.Context(), home, "west")
	for want, err := range map[string]error{
		"no front called":     unknown,
		"already":             AddFront(home, "east", west, FrontOptions{}),
		"is in the way":       AddFront(home, "west", east, FrontOptions{}),
		"cannot name a front": AddFront(home, "../west", west, FrontOptions{}),
		"cannot write":        AddFront(home, "west", filepath.Join(west, "x"), FrontOptions{}),
		"server must be":      AddFront(home, "west", west, FrontOptions{Server: ":7402"}),
		"clients must be":     AddFront(home, "west", west, FrontOptions{Clients: "none"}),
		"web must be":         AddFront(home, "west", west, FrontOptions{Web: "443"}),
		"both have port 1":    AddFront(home, "west", west, FrontOptions{Clients: ":1", Web: ":1"}),
		"folder with --home":  AddFront(t.TempDir(), "west", west, FrontOptions{}),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q: %v", want, err)
		}
	}
	if contents() != before || !homedir.Missing(west) {
		t.Error("a file has changed")
	}
}

func TestFrontsThatAreAddedAndRemovedAtOnceAllCount(t *testing.T) {
	home, _ := homeWithFront(t)
	var commands sync.WaitGroup
	for i := range 4 {
		commands.Go(func() {
			must.Get(0, AddFront(home, fmt.Sprint(i), filepath.Join(home, fmt.Sprint(i)), FrontOptions{Web: "none"}))
		})
	}
	must.Get(RemoveFront(t.Context(), home, "east"))
	commands.Wait()
	var shown strings.Builder
	if must.Get(0, ListFronts(t.Context(), home, &shown)); !strings.HasSuffix(shown.String(), "FRONT\n0\n1\n2\n3\n") {
		t.Error(shown.String())
	}
	for name, key := range must.Get(homedir.LoadFronts(filepath.Join(home, homedir.FrontsFile))) {
		if f := must.Get(homedir.LoadFront(filepath.Join(home, name))); !ed25519.PublicKey(key[:]).Equal(f.Key().Public()) {
			t.Errorf("the file of %s has another key", name)
		}
	}
}

func TestADamagedFileOfFrontsIsRefusedAndItsSecretIsNotShown(t *testing.T) {
	home, file := homeWithFront(t)
	list := filepath.Join(home, homedir.FrontsFile)
	secret := string(must.Get(must.Get(homedir.LoadFront(file)).Seed.MarshalText()))
	load := map[string]func() error{
		file: func() error { _, err := homedir.LoadFront(file); return err },
		list: func() error { _, err := homedir.LoadFronts(list); return err },
	}
	for _, c := range [][4]string{
		{file, "version = 1", "version = 2\nnew = 1", "its version is 2"},
		{file, secret, secret[:40], "is wrong"},
		{file, secret + "'", secret, "is wrong"},
		{file, "secret =", "#", "not a front's file"},
		{file, "server = '", "server = ':", "server must be"},
		{list, "version = 1", "version = 2\nnew = 1", "its version is 2"},
		{list, "version = 1", "", "its version is 0"},
		{list, "east = '", "east = 'A", "no key"},
		{list, "east =", "East =", "cannot name a front"},
	} {
		path, sound := c[0], must.Get(os.ReadFile(c[0]))
		os.WriteFile(path, []byte(strings.Replace(string(sound), c[1], c[2], 1)), 0o600)
		if err := load[path](); err == nil || !strings.Contains(err.Error(), c[3]) || strings.Contains(err.Error(), secret[:20]) {
			t.Errorf("want %q: %v", c[3], err)
		}
		os.WriteFile(path, sound, 0o600)
	}
	if os.Chmod(file, 0o644); load[file]() == nil && runtime.GOOS != "windows" {
		t.Error("a file that all can read is taken")
	}
}

func TestAdviceOnFronts(t *testing.T) {
	for want, change := range map[string]func(*health.Status){
		"east   3        9      ok\n": func(*health.Status) {},
		"All is well":                 func(s *health.Status) { s.Fronts[0].Condition = health.FrontDrained },
		"Front east is not linked":    func(s *health.Status) { s.Fronts[0].Condition = health.FrontUnlinked },
		"Front east is full":          func(s *health.Status) { s.Fronts[0].Condition, s.Fronts[0].Trouble = health.FrontUnwell, "is full" },
		"the file is stolen":          func(s *health.Status) { s.Fronts[0].Twice = true },
		"faulty, because of that":     func(s *health.Status) { s.FrontsProblem = "of that" },
		"last list of fronts":         func(s *health.Status) { s.FrontListProblem = "why" },
	} {
		s := healthy()
		s.Fronts = []health.Front{{Name: "east", Condition: health.FrontOK, Connections: 3, Seats: 9}}
		change(s)
		var shown strings.Builder
		report := Assess(s)
		if report.Print(&shown); !strings.Contains(shown.String(), want) || strings.Contains(shown.String(), "%!") {
			t.Errorf("want %q:\n%s", want, &shown)
		}
	}
}

func TestRemovingAFrontInACopyOfTheHomeIsNoSuccess(t *testing.T) {
	home, _ := homeWithFront(t)
	status := healthy()
	status.Version, status.Home, status.Fronts = 1, "another folder", []health.Front{{Name: "east"}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(status) }))
	defer server.Close()
	path := filepath.Join(home, homedir.SettingsFile)
	settings := strings.Replace(string(must.Get(os.ReadFile(path))), string(must.Get(PrivatePortOf(home))), server.Listener.Addr().String(), 1)
	must.Get(0, os.WriteFile(path, []byte(settings), 0o600))
	if said, err := RemoveFront(t.Context(), home, "east"); err == nil || !strings.Contains(err.Error(), "still has it") {
		t.Errorf("it says %q, %v", said, err)
	}
}

func TestNoFailedCallListsAFrontThatHasNoFile(t *testing.T) {
	slowtest.Mark(t)
	model, _ := homeWithFront(t)
	faulttest.Each(t, func(t *testing.T, run faulttest.Run) {
		home := t.TempDir()
		must.Get(0, os.CopyFS(home, os.DirFS(model)))
		must.Get(0, os.Chmod(filepath.Join(home, homedir.KeyFile), 0o600))
		file := filepath.Join(home, "west.front")
		var err error
		run(func() { err = AddFront(home, "west", file, FrontOptions{}) })
		_, listed := must.Get(homedir.LoadFronts(filepath.Join(home, homedir.FrontsFile)))["west"]
		if listed == homedir.Missing(file) || err == nil && !listed {
			t.Errorf("it is listed: %v, and its file is missing: %v, after %v", listed, homedir.Missing(file), err)
		}
	})
}

func TestAMoveSaysWhatItsFrontsNeed(t *testing.T) {
	home, _ := homeWithFront(t)
	for _, c := range []struct {
		to   Site
		says bool
	}{{Site{URL: "https://elsewhere.example"}, false}, {Site{Host: "new.example", Port: 7401}, true}} {
		var out strings.Builder
		must.Get(0, Move(&out, home, c.to, time.Now()))
		if strings.Contains(out.String(), "server = 'new.example:7402'") != c.says {
			t.Errorf("after a move to %+v it says: %s", c.to, &out)
		}
	}
}
