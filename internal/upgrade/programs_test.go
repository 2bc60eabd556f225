//go:build unix

package upgrade_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/upgrade"
	"github.com/lanternwall/lanternwall/record"
)

const lastRelease = "77fa7de7"

// buildReleased builds a program from which this package upgrades.
func buildReleased(t *testing.T, released string) string {
	dir := t.TempDir()
	archive := exec.Command("git", "-C", "../..", "archive", "-o", filepath.Join(dir, "tree.tar"), released)
	if output, err := archive.CombinedOutput(); err != nil {
		t.Skipf("skipped: it needs git, and commit %s: %v %s", released, err, output)
	}
	build := exec.Command("sh", "-c", "tar -xf tree.tar && go build -trimpath -o old ./cmd/lanternwall")
	build.Dir = dir
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", released, err, output)
	}
	return filepath.Join(dir, "old")
}

// A rehearsal is a federation whose servers and clients are processes of either program.
type rehearsal struct {
	*localnet.Net
	t *testing.T
}

func (r rehearsal) try(program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(r.t.Context(), 2*time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, program, args...).CombinedOutput()
	return string(output), err
}

// run repeats a command until it succeeds, as an operator would while a server starts.
func (r rehearsal) run(program string, args ...string) (output string) {
	r.t.Helper()
	r.await(strings.Join(args, " ")+" succeed", func() (err error) {
		if output, err = r.try(program, args...); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	return output
}

func (r rehearsal) await(what string, check func() error) {
	r.t.Helper()
	for limit := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(limit) {
			r.t.Fatalf("never saw %s: %v", what, err)
		}
	}
}

func (r rehearsal) awaitOutput(p *localnet.Process, text string) {
	r.t.Helper()
	r.await(text, func() error {
		if output := must.Get(os.ReadFile(p.Log)); !bytes.Contains(output, []byte(text)) {
			return fmt.Errorf("%v said %s", p.Args, output)
		}
		return nil
	})
}

func (r rehearsal) start(program string, args ...string) *localnet.Process {
	p := &localnet.Process{Path: program, Args: args, Log: filepath.Join(r.t.TempDir(), "output")}
	must.Get(0, p.Start())
	r.t.Cleanup(p.Kill)
	return p
}

func (r rehearsal) restartServer(n int, program string) {
	r.Server(n).Stop()
	r.Server(n).Path = program
	must.Get(0, r.Server(n).Start())
}

func (r rehearsal) clientHome(n int) string { return filepath.Join(r.Dir, fmt.Sprint("client", n)) }

func (r rehearsal) startClient(n int, program string) *localnet.Process {
	p := r.start(program, "client", "--home", r.clientHome(n))
	r.awaitOutput(p, "Read and post at")
	return p
}

func (r rehearsal) post(n int, program, text string) *localnet.Process {
	return r.start(program, "post", "--home", r.clientHome(n), "--crowd", "0", "--no-wait", text)
}

// awaitPost waits until a post of client n is out, with no word from its owner.
func (r rehearsal) awaitPost(n int, program, text string) {
	r.t.Helper()
	r.await(text, func() error {
		if bulletin := r.run(program, "read", "--federation", r.FederationFile(), "--server", "2"); !strings.Contains(bulletin, text) {
			kept, _ := r.try(program, "post", "--kept", "--home", r.clientHome(n)) // which gets no answer, and so only lists
			return fmt.Errorf("the bulletin has %s\nand the client says %s", bulletin, kept)
		}
		return nil
	})
}

// lastRoundOf returns the round in which a post command last saw its post leave.
func (r rehearsal) lastRoundOf(posting *localnet.Process, program string) *record.Round {
	sent := regexp.MustCompile(`sending in round (\d+)`).FindAllSubmatch(must.Get(os.ReadFile(posting.Log)), -1)
	rounds := r.run(program, "read", "--federation", r.FederationFile(), "--server", "2", "--json", "--from", string(sent[len(sent)-1][1]))
	round := new(record.Round)
	must.Get(0, round.UnmarshalJSON([]byte(regexp.MustCompile(`(?m)^\{.*`).FindString(rounds))))
	return round
}

func (r rehearsal) status(n int) (*health.Status, error) {
	return must.Get(operator.PrivatePortOf(r.Home(n))).Status(r.t.Context())
}

func (r rehearsal) page(n int, path string) string {
	reply, err := http.Get(r.Federation.Server(n).URL + path)
	if err != nil {
		r.t.Fatal(err)
	}
	defer reply.Body.Close()
	return string(must.Get(io.ReadAll(reply.Body)))
}

func newRehearsal(t *testing.T, tables federation.Tables) rehearsal {
	addresses, release, err := localnet.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	rules := federation.Federation{Period: 2 * time.Second, Capacity: 10, Tables: tables}
	r := rehearsal{must.Get(localnet.Create(t.TempDir(), localnet.Plan{Rules: rules, Addresses: addresses})), t}
	t.Cleanup(func() {
		r.Stop()
		for n := 1; n <= federation.Size && t.Failed(); n++ {
			t.Logf("server %d:\n%s", n, must.Get(os.ReadFile(r.Server(n).Log)))
		}
	})
	return r
}

func TestAFederationOfTheLastReleaseUpgrades(t *testing.T) {
	slowtest.Mark(t)
	old, current := buildReleased(t, lastRelease), localnettest.Binary(t, "lanternwall")
	t.Run("factored", func(t *testing.T) { rehearse(t, old, current, federation.Factored) })
	t.Run("whole", func(t *testing.T) { rehearse(t, old, current, federation.Whole) })
}

func TestAFederationOfTheReleaseBeforeUpgrades(t *testing.T) {
	slowtest.Mark(t)
	rehearse(t, buildReleased(t, "cd2b45ab"), localnettest.Binary(t, "lanternwall"), federation.Factored)
}

// rehearse follows "Upgrading" in CHANGELOG.md. Server 7 is away throughout, and the operator of server 6 starts
// the new program too soon. So the other five must do it all.
func rehearse(t *testing.T, old, current string, tables federation.Tables) {
	r := newRehearsal(t, tables)
	began := time.Now()
	step := func(what string) { t.Logf("%4.1f s: %s", time.Since(began).Seconds(), what) }
	five := []int{1, 2, 3, 4, 5}
	fiveVote := func(program string, args ...string) {
		var voting sync.WaitGroup
		for _, n := range five {
			voting.Go(func() {
				if output, err := r.try(program, slices.Concat([]string{"vote"}, args, []string{"--home", r.Home(n)})...); err != nil {
					t.Errorf("server %d's vote %v: %v: %s", n, args, err, output)
				}
			})
		}
		voting.Wait()
	}
	const (
		saver, waiter, outcast = 1, 2, 3 // clients
		withheld, saved        = "Published, and withheld by one server.", "Saved, but not seen published."
		waiting, later         = "Written during the pause.", "Written afterwards."
	)

	step("the old program makes a history")
	must.Get(0, r.Start(old))
	for _, n := range five {
		r.run(old, "status", "--home", r.Home(n))
	}
	for _, n := range []int{saver, waiter, outcast} {
		r.run(old, "join", "--home", r.clientHome(n), r.Invite(uint32(n)).String())
	}
	saving, idle := r.startClient(saver, old), r.startClient(waiter, old)
	posting := r.post(saver, old, withheld)
	fiveVote(old, "remove", r.Federation.Newsrooms[0].Name, strconv.Itoa(outcast))
	fiveVote(old, "quota", r.Federation.Newsrooms[0].Name, "50")
	r.awaitOutput(posting, "published in round")
	posting.Wait()
	_, round, _ := strings.Cut(strings.TrimSpace(string(must.Get(os.ReadFile(posting.Log)))), "published in round ")
	r.run(old, "withhold", "--home", r.Home(1), "--reason", "An order", round, "1")
	history := r.run(old, "read", "--federation", r.FederationFile(), "--server", "2", "--json")

	step("the new program refuses a home that is not prepared")
	if output, err := r.try(current, "vote", "quota", r.Federation.Newsrooms[0].Name, "60", "--home", r.Home(1)); err == nil || !strings.Contains(output, "with that program") {
		t.Errorf("another vote through the old server said %s", output)
	}
	r.Server(7).Stop()
	r.Server(6).Stop()
	unprepared := contents(r.Home(6))
	r.restartServer(6, current)
	r.await("the refusal", func() error {
		if output, _ := r.try(current, "status", "--home", r.Home(6)); !strings.Contains(output, "run that program again") {
			return fmt.Errorf("status said %s", output)
		}
		return nil
	})
	if output, err := r.try(current, "withhold", "--home", r.Home(6), "--reason", "Too soon", round, "1"); err == nil || !strings.Contains(output, "with that program") {
		t.Errorf("withhold said %s", output)
	}
	if !maps.Equal(unprepared, contents(r.Home(6))) {
		t.Error("it has changed the home")
	}

	step("five vote, and the old program ends its era")
	unseen := r.post(saver, old, saved)
	r.awaitOutput(unseen, "saved by five")
	saving.Kill()
	fiveVote(current, "upgrade")
	var stoppedAt time.Time
	r.await("the old program exit", func() error {
		running := slices.DeleteFunc(slices.Clone(five), func(n int) bool { return !r.Server(n).Running() })
		if len(running) == len(five) {
			stoppedAt = time.Now()
		}
		// One that missed the era's last block needs its operator.
		if len(running) > 0 && time.Since(stoppedAt) < time.Second {
			return fmt.Errorf("%v are running", running)
		}
		step(fmt.Sprint("the old program has exited, but for ", running))
		return nil
	})
	fenced := five[slices.IndexFunc(five, func(n int) bool { return !r.Server(n).Running() })]
	if output, err := r.try(old, "server", "--home", r.Home(fenced)); err == nil || !regexp.MustCompile(`(may-begin|era\.toml)\.new: is a directory`).MatchString(output) {
		t.Fatalf("started again, the old program said %s", output)
	}
	r.awaitOutput(r.post(waiter, old, waiting), "queued")

	step("the new program begins the next")
	for _, n := range five {
		r.restartServer(n, current)
	}
	serving := func(n int) {
		r.await(fmt.Sprintf("server %d serving", n), func() error {
			for _, waiting := range five { // with a server missing, each needs its operator's word
				if s, err := r.status(waiting); err == nil && !s.State.TakesPart() {
					r.try(current, "resume", fmt.Sprint(s.NextRound-1), "--home", r.Home(waiting))
				}
			}
			s, err := r.status(n)
			if err == nil && (s.State != health.Serving || s.Era != 1) {
				return fmt.Errorf("%+v", s)
			}
			return err
		})
	}
	serving(1)
	r.awaitOutput(idle, "another version")
	idle.Stop()

	step("the clients upgrade, and the server that was away comes back")
	r.restartServer(7, current)
	r.startClient(saver, current)
	r.startClient(waiter, current)
	r.awaitOutput(r.post(saver, current, later), "published in round")
	r.awaitPost(waiter, current, waiting)
	if round := r.lastRoundOf(unseen, current); round.Outcome != record.Published {
		step(fmt.Sprintf("round %d is %v, so its saved post must go again", round.Number, round.Outcome))
		r.awaitPost(saver, current, saved)
	} else if len(round.Posts) != 1 || round.Posts[0].Text != saved {
		t.Errorf("round %d was published without its saved post", round.Number)
	}
	serving(6)
	serving(7)

	step("all is kept")
	for _, n := range []int{2, 6, 7} {
		var bulletin string
		r.await("the whole bulletin", func() error {
			bulletin = r.run(current, "read", "--federation", r.FederationFile(), "--server", strconv.Itoa(n))
			if !strings.Contains(bulletin, later) || !strings.Contains(bulletin, waiting) {
				return fmt.Errorf("server %d has %s", n, bulletin)
			}
			return nil
		})
		for _, text := range []string{withheld, saved, waiting, later} {
			if times := strings.Count(bulletin, text); times != 1 {
				t.Errorf("server %d has %q %d times", n, text, times)
			}
		}
		s := must.Get(r.status(n))
		if s.Fingerprint != r.Federation.Fingerprint() || s.Enrolled != 3 || len(s.Removed) != 1 || s.Newsrooms[0].Quota != 50 {
			t.Errorf("server %d has the status %+v", n, s)
		}
	}
	rounds := filepath.Join(r.Dir, "history.json")
	must.Get(0, os.WriteFile(rounds, []byte(history), 0o600))
	if verified := r.run(current, "verify", "--federation", filepath.Join(r.Home(2), "federation.toml"), rounds); !strings.Contains(verified, withheld) {
		t.Errorf("what the old program read verifies as %s", verified)
	}
	if page := r.page(1, "/round/"+round); strings.Contains(page, withheld) || !strings.Contains(page, "An order") {
		t.Errorf("the server that withheld a post shows %s", page)
	}
	if output := r.run(current, "vote", "upgrade", "--home", r.Home(1)); !strings.Contains(output, "Nothing to do") {
		t.Errorf("a second upgrade said %s", output)
	}
	r.Server(2).Stop()
	upgraded := contents(r.Home(2))
	if output, err := r.try(old, "server", "--home", r.Home(2)); err == nil || !strings.Contains(output, "version 3, and this program reads") {
		t.Errorf("in an upgraded home, the old program said %s", output)
	}
	for name, after := range contents(r.Home(2)) {
		if upgraded[name] != after {
			t.Errorf("the old program has changed %s in an upgraded home", name)
		}
	}
	step("done")
}

// A backup has no fence, but its server's vote stays in the log.
func TestVotersThatMoveDoNotRunTheNewEra(t *testing.T) {
	slowtest.Mark(t)
	knownbug.Mark(t, "fence-lost-in-a-move")
	old, current := buildReleased(t, lastRelease), localnettest.Binary(t, "lanternwall")
	r := newRehearsal(t, federation.Factored)
	must.Get(0, r.Start(old))
	for n := 1; n <= federation.Size; n++ {
		r.run(old, "status", "--home", r.Home(n))
	}
	for n := 1; n <= 3; n++ {
		r.run(current, "vote", "upgrade", "--home", r.Home(n))
		r.Server(n).Stop()
		for _, path := range must.Get(filepath.Glob(filepath.Join(r.Home(n), "data", "*"))) {
			if filepath.Base(path) != "archive" {
				must.Get(0, os.RemoveAll(path))
			}
		}
		must.Get(0, r.Server(n).Start())
		r.run(old, "status", "--home", r.Home(n))
	}
	r.run(current, "vote", "upgrade", "--home", r.Home(4))
	r.run(current, "vote", "upgrade", "--home", r.Home(5))
	r.awaitOutput(r.Server(1), "the federation has changed")
	for limit := time.Now().Add(2 * time.Minute); r.Server(1).Running() && time.Now().Before(limit); time.Sleep(100 * time.Millisecond) {
		if s, err := r.status(1); err == nil && s.Era == 1 && s.State == health.Serving {
			t.Fatal("the old program serves the new era")
		}
	}
}

// All seven are fenced, and none can replace its federation's file. Servers 1 and 2 are then restarted with the new program, as by systemd.
func TestAStrandedUpgradeIsRescued(t *testing.T) {
	slowtest.Mark(t)
	old, current := buildReleased(t, lastRelease), localnettest.Binary(t, "lanternwall")
	r := newRehearsal(t, federation.Factored)
	must.Get(0, r.Start(old))
	obstacle := func(n int) string { return filepath.Join(r.Home(n), "federation.toml.new") }
	for n := 1; n <= federation.Size; n++ {
		r.run(old, "status", "--home", r.Home(n))
		must.Get(0, upgrade.Fence(filepath.Join(r.Home(n), "data")))
		must.Get(0, os.MkdirAll(filepath.Join(obstacle(n), "x"), 0o700))
	}
	r.run(old, "join", "--home", r.clientHome(1), r.Invite(1).String())
	for n := 1; n <= federation.Quorum; n++ { // `vote upgrade` would refuse these homes
		r.run(old, "vote", "rules", "--min-crowd", strconv.Itoa(upgrade.Change(r.Federation).MinCrowd), "--home", r.Home(n))
	}
	var fingerprint string
	r.await("a server exit at its fence", func() error {
		for n := 1; n <= federation.Size; n++ {
			logged := regexp.MustCompile(`the federation has changed.*era_fingerprint="(.*)"`).FindSubmatch(must.Get(os.ReadFile(r.Server(n).Log)))
			if logged != nil && !r.Server(n).Running() {
				fingerprint = string(logged[1])
				return nil
			}
		}
		return errors.New("all are running")
	})
	r.Stop()
	for n := 1; n <= federation.Size; n++ { // one that was slow still has its log, and the test needs none to
		must.Get(0, errors.Join(os.RemoveAll(obstacle(n)), os.RemoveAll(filepath.Join(r.Home(n), "data", "log"))))
		must.Get(0, os.WriteFile(filepath.Join(r.Home(n), "data", "may-begin"), nil, 0o600))
	}
	for n := 1; n <= 2; n++ {
		r.restartServer(n, current)
		r.await("the new program run", func() error { _, err := r.status(n); return err })
		if output, err := r.try(current, "vote", "upgrade", "--home", r.Home(n), "--stranded", fingerprint); err == nil {
			t.Errorf("beside a running server it said %s", output)
		}
		r.Server(n).Stop()
	}

	sign := func(n int, args ...string) (string, error) {
		return r.try(current, slices.Concat([]string{"vote", "upgrade", "--home", r.Home(n), "--stranded"}, args)...)
	}
	var signatures []string
	var signer int
	for n := federation.Size; n >= 1; n-- { // two may have been stopped before they had the era's end
		if output, err := sign(n, fingerprint); err == nil {
			signatures, signer = append(signatures, strings.Split(output, "\n")[1]), n
		} else {
			t.Logf("server %d: %s", n, output)
		}
	}
	if len(signatures) < federation.Quorum {
		t.Fatalf("%d servers have signed", len(signatures))
	}
	before, four := contents(r.Home(signer)), signatures[:4:4]
	for want, args := range map[string][]string{
		"does not lead to that era": append([]string{strings.Repeat("0", 64)}, four...),
		"4 servers have signed":     {fingerprint, four[0], four[1], four[2], four[2]},
		"signature 5 of those":      append(append([]string{fingerprint}, four...), "junk"),
	} {
		if output, err := sign(signer, args...); err == nil || !strings.Contains(output, want) || !maps.Equal(before, contents(r.Home(signer))) {
			t.Errorf("want %q, and no change: %s", want, output)
		}
	}
	index := filepath.Join(r.Home(signer), "data", "archive", "index")
	whole := must.Get(os.ReadFile(index))
	must.Get(0, os.WriteFile(index, whole[:len(whole)-1], 0o600))
	if output, err := sign(signer, fingerprint); err == nil {
		t.Errorf("without the era's last round it said %s", output)
	}
	must.Get(0, os.WriteFile(index, whole, 0o600))
	logged := filepath.Join(r.Home(signer), "data", "log")
	must.Get(0, errors.Join(os.RemoveAll(logged), os.Mkdir(logged, 0o700),
		os.WriteFile(filepath.Join(logged, "0000000000000000.log"), must.Get(os.ReadFile("testdata/segment.bin")), 0o600)))
	if output, err := sign(signer, fingerprint); err != nil {
		t.Errorf("once the old program had begun another log, it said %s", output)
	}
	must.Get(0, os.RemoveAll(logged))
	if output, err := sign(signer, append([]string{fingerprint}, four...)...); err != nil {
		t.Fatal(output)
	}

	must.Get(0, r.Start(current))
	for n := 1; n <= federation.Size; n++ {
		if s := r.awaitServing(n, current); s.EraFingerprint != fingerprint || s.Enrolled != 1 {
			t.Errorf("server %d has the status %+v", n, s)
		}
	}
}

// awaitServing waits until server n serves in era 1. It gives the word to each server that waits in that era.
func (r rehearsal) awaitServing(n int, program string) (s *health.Status) {
	r.t.Helper()
	r.await(fmt.Sprintf("server %d serving", n), func() (err error) {
		for waiting := 1; waiting <= federation.Size; waiting++ {
			if s, err := r.status(waiting); err == nil && s.Era == 1 && !s.State.TakesPart() {
				r.try(program, "resume", fmt.Sprint(s.NextRound-1), "--home", r.Home(waiting))
			}
		}
		if s, err = r.status(n); err == nil && (s.State != health.Serving || s.Era != 1) {
			return fmt.Errorf("%+v", s)
		}
		return err
	})
	return s
}
