package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// A ceremonyTest is seven operators, each with a folder that init has made, and a terminal.
type ceremonyTest struct {
	terminal
	addresses localnet.Addresses
	jobs      [federation.Size + 1]job // by operator, from 1
	keyboards [federation.Size + 1]io.Writer
	before    string
}

var seven = []int{1, 2, 3, 4, 5, 6, 7}

func home(n int) string { return fmt.Sprint("s", n) }

func newCeremonyTest(t *testing.T) *ceremonyTest {
	t.Parallel()
	addresses, release, err := localnet.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	c := &ceremonyTest{terminal: terminal{t, t.TempDir()}, addresses: addresses}
	for _, n := range seven {
		c.run(true, "ceremony open", "init", "--home", home(n), "--name", fmt.Sprint("Group ", n), "--host", "127.0.0.1", "--port", fmt.Sprint(addresses.Number(n, localnet.Clients)))
	}
	c.run(true, "", "newsroom", "init", "--home", "gazette", "--name", "Gazette")
	c.before = c.folders()
	return c
}

// folders returns all that is in the seven folders.
func (c *ceremonyTest) folders() (all string) {
	for _, home := range must.Get(filepath.Glob(c.path("s?"))) {
		must.Get(0, filepath.WalkDir(home, func(path string, f os.DirEntry, err error) error {
			if all += path; err == nil && !f.IsDir() {
				all += string(must.Get(os.ReadFile(path)))
			}
			return err
		}))
	}
	return all
}

func (c *ceremonyTest) untouched() {
	c.t.Helper()
	if c.folders() != c.before {
		c.t.Fatal("a folder has changed")
	}
}

func (c *ceremonyTest) ceremony(n int, args ...string) {
	in, keyboard, err := os.Pipe()
	if err != nil {
		c.t.Fatal(err)
	}
	defer in.Close()
	c.t.Cleanup(func() { keyboard.Close() })
	c.jobs[n], c.keyboards[n] = c.startWith(in, append([]string{"lanternwall", "ceremony", "--home", home(n)}, args...)...), keyboard
}

func (c *ceremonyTest) open(n int, flags ...string) (address string) {
	c.ceremony(n, append([]string{"open", "--name", "Wall", "--min-crowd", "1", "--period", "3s", "--newsroom", "gazette/card.toml=5"}, flags...)...)
	return c.await(c.jobs[n], `ceremony join (\S+)\n`)[1]
}

func (c *ceremonyTest) join(address string, operators ...int) {
	for _, n := range operators {
		c.ceremony(n, "join", address)
	}
	for _, n := range operators {
		c.await(c.jobs[n], fmt.Sprintf(`Group %d \S+ has joined`, n))
	}
}

// compare returns the fingerprint that all seven are shown.
func (c *ceremonyTest) compare() string {
	var shown []string
	for _, n := range seven {
		shown = append(shown, c.await(c.jobs[n], `Fingerprint: (.*)\n(?s:.*)yes or no`)[1])
	}
	if len(slices.Compact(shown)) != 1 {
		c.t.Fatalf("they are shown %q", shown)
	}
	return shown[0]
}

func (c *ceremonyTest) typeAnswer(word string, operators ...int) {
	for _, n := range operators {
		fmt.Fprintln(c.keyboards[n], word)
	}
}

func (c *ceremonyTest) end(succeed bool, pattern string, operators ...int) {
	c.t.Helper()
	for _, n := range operators {
		if err := c.jobs[n].Wait(); (err == nil) != succeed || !regexp.MustCompile(pattern).MatchString(c.jobs[n].printed()) {
			c.t.Fatalf("operator %d: %v; want %q in:\n%s", n, err, pattern, c.jobs[n].printed())
		}
	}
}

func (c *ceremonyTest) crash(n int) {
	c.jobs[n].Process.Kill()
	c.jobs[n].Wait()
}

// The guide's three commands each, init, ceremony and server, lead to a published post.
func TestACeremonyWithoutFiles(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("skipped: runs seven servers")
	}
	c := newCeremonyTest(t)
	address := c.open(4)
	c.join(address, 1, 2, 3, 5, 6)
	c.run(true, `Group 6 +\S+ +joined(?s:.*)Waiting for 1 more`, "ceremony", "status", address)
	c.join(address, 7)
	fingerprint := c.compare()
	c.typeAnswer("yes", 1, 2, 3, 4, 5, 6)
	c.await(c.jobs[7], `(?s)(has confirmed.*){6}`)
	c.untouched()
	c.typeAnswer("yes", 7)
	c.end(true, "All seven have confirmed. This is server", seven...)
	t.Log(c.jobs[4].printed())

	for _, n := range seven {
		c.jobs[n] = c.start("lanternwall", "server", "--home", home(n))
	}
	for _, n := range seven {
		c.await(c.jobs[n], fingerprint+`(?s:.*)round is out`)
	}
	invitation := c.run(true, "", "newsroom", "invite", "--home", "gazette", "--federation", "s1/federation.toml")
	c.run(true, "", "join", "--home", "source", regexp.MustCompile(`\S{100,}`).FindString(invitation))
	c.await(c.start("lanternwall", "client", "--home", "source"), "http://")
	c.run(true, "(?i)published", "post", "--home", "source", "--crowd", "0", "--no-wait", "The first post.")
	c.run(true, "The first post", "read", "--federation", "s7/federation.toml")
}

func TestACeremonyCutShortByCrashes(t *testing.T) {
	slowtest.Mark(t)
	c := newCeremonyTest(t)
	first := c.open(1)
	c.join(first, 2, 3, 4, 5, 6, 7)
	fingerprint := c.compare()
	c.typeAnswer("yes", 1, 2, 3)
	c.await(c.jobs[7], `(?s)(has confirmed.*){3}`)
	c.crash(1)
	second := c.open(1)
	c.end(false, "Nothing here has changed", 2, 3, 4, 5, 6, 7)
	c.untouched()

	// One who crashes after confirming is waited for, and comes back to the same seat.
	c.join(second, 2, 3, 4, 5, 6, 7)
	c.typeAnswer("yes", 2)
	c.await(c.jobs[1], `Group 2 \S+ has confirmed`)
	c.crash(2)
	c.typeAnswer("yes", 1, 3, 4, 5, 6, 7)
	c.end(true, "This is server", 3, 4, 5, 6, 7)
	c.run(false, "too late", "ceremony", "abort", second)
	c.join(second, 2)
	c.compare()

	// The worst moment: six have installed it, and the opener dies. Anyone can hold it again.
	c.crash(1)
	c.crash(2)
	c.join(c.open(5), 1, 2, 3, 4, 6, 7)
	if again := c.compare(); again != fingerprint {
		t.Errorf("the same cards and rules gave %s, and then %s", fingerprint, again)
	}
	c.typeAnswer("yes", seven...)
	c.end(true, "This is server", seven...)
	c.run(true, fingerprint, "federation", "show", "s2/federation.toml")
}

func TestTwoCeremoniesAtOnce(t *testing.T) {
	slowtest.Mark(t)
	c := newCeremonyTest(t)
	one, other := c.open(1), c.open(2)
	c.join(one, 3, 4, 5)
	c.join(other, 6, 7)
	c.run(true, "Waiting for 3 more.*ceremony of their own", "ceremony", "status", one)
	c.run(false, "already in a ceremony.*Ctrl-C", "ceremony", "join", one, "--home", home(2))
	c.jobs[2].Process.Signal(syscall.SIGINT)
	c.end(false, "aborted by Group 2. Nothing here has changed", 2, 6, 7)
	c.join(one, 2, 6, 7)
	c.compare()
	c.typeAnswer("yes", seven...)
	c.end(true, "This is server", seven...)
}

func TestWaysToEndACeremony(t *testing.T) {
	slowtest.Mark(t)
	c := newCeremonyTest(t)
	c.run(false, "minimum crowd must be", "ceremony", "open", "--home", home(1), "--name", "Wall", "--min-crowd", "0")
	c.run(false, "run `lanternwall init` first", "ceremony", "open", "--name", "Wall", "--min-crowd", "1")
	address := c.open(1, "--timeout", "1s")
	c.end(false, "ran out of time", 1)
	c.run(false, "no ceremony answers.*ask the opener", "ceremony", "join", address, "--home", home(2))

	address = c.open(1)
	c.join(address, 2)
	c.run(true, "is over", "ceremony", "abort", address)
	c.end(false, "was aborted", 1, 2)

	// The address has leaked, and a stranger is quicker than operator 7.
	address = c.open(1)
	c.join(address, 2, 3, 4, 5, 6)
	c.run(true, "", "init", "--home", "stranger", "--name", "Group 7", "--host", "127.0.0.2")
	at, _, _ := strings.Cut(address, "/")
	c.run(false, "another code", "ceremony", "join", at+"/"+strings.Repeat("a", 26), "--home", "stranger")
	c.run(false, "no keyboard", "ceremony", "join", address, "--home", "stranger")
	c.run(false, "someone has yours: tell the others", "ceremony", "join", address, "--home", home(7))
	c.typeAnswer("no", 3)
	c.end(false, "you did not confirm", 3)
	c.end(false, "aborted by Group 3", 1, 2, 4, 5, 6)
	c.untouched()
}
