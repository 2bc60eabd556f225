package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
	"github.com/lanternwall/lanternwall/internal/ui/page"
)

// A terminal runs real commands in one folder, as a person would.
type terminal struct {
	t   *testing.T
	dir string
}

// A job is a command in the background.
type job struct {
	*exec.Cmd
	output string // the file it goes to
}

func (j job) printed() string { b, _ := os.ReadFile(j.output); return string(b) }

func (term terminal) path(name string) string { return filepath.Join(term.dir, name) }

func (term terminal) start(command ...string) job { return term.startWith(nil, command...) }

func (term terminal) startWith(input io.Reader, command ...string) job {
	output, err := os.CreateTemp(term.dir, "output")
	if err != nil {
		term.t.Fatal(err)
	}
	defer output.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	j := job{exec.CommandContext(ctx, command[0], command[1:]...), output.Name()}
	j.Stdin, j.Stdout, j.Stderr = input, output, output
	if command[0] != "go" {
		j.Dir = term.dir
	}
	if err := j.Start(); err != nil {
		term.t.Fatal(err)
	}
	term.t.Cleanup(func() { cancel(); j.Wait() })
	return j
}

// run expects a command to succeed or to fail, and to print a match of pattern.
func (term terminal) run(succeeds bool, pattern string, args ...string) string {
	term.t.Helper()
	j := term.start(append([]string{"lanternwall"}, args...)...)
	if err := j.Wait(); (err == nil) != succeeds || !regexp.MustCompile(pattern).MatchString(j.printed()) {
		term.t.Fatalf("lanternwall %q: %v; want %q in:\n%s", args, err, pattern, j.printed())
	}
	return j.printed()
}

func (term terminal) until(what string, done func() bool) {
	term.t.Helper()
	for end := time.Now().Add(3 * time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			term.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// await returns the groups of pattern once the job has printed it.
func (term terminal) await(j job, pattern string) (groups []string) {
	term.t.Helper()
	re := regexp.MustCompile(pattern)
	defer func() {
		if groups == nil {
			term.t.Log(j.printed())
		}
	}()
	term.until(pattern, func() bool { groups = re.FindStringSubmatch(j.printed()); return groups != nil })
	return groups
}

func (term terminal) stop(j job, signal os.Signal) {
	term.t.Helper()
	j.Process.Signal(signal)
	if err := j.Wait(); err != nil {
		term.t.Errorf("%v after %v: %v\n%s", j.Args, signal, err, j.printed())
	}
}

type demoURLs struct{ Bulletin, Client, Metrics, Desk, Door, Invitation string }

func (term terminal) demo(program ...string) (j job, urls demoURLs) {
	term.t.Helper()
	j = term.start(append(program, "demo", "--dir", term.path("d"), "--period", "2s", "--crowd", "5")...)
	term.await(j, "Ctrl-C|lanternwall: ")
	b, _ := os.ReadFile(term.path("d/demo.json"))
	if err := json.Unmarshal(b, &urls); err != nil || !strings.Contains(j.printed(), urls.Client) || !strings.Contains(j.printed(), urls.Bulletin) {
		term.t.Fatalf("demo.json: %v\n%s\n%s", err, b, j.printed())
	}
	return j, urls
}

// processes counts those with the demo's folder among their arguments.
func (term terminal) processes() (n int) {
	all, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range all {
		if b, _ := os.ReadFile(path); bytes.Contains(b, []byte(term.path("d"))) {
			n++
		}
	}
	return n
}

func download(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	b, _ := io.ReadAll(response.Body)
	return string(b)
}

func TestDemoFromALink(t *testing.T) {
	slowtest.Mark(t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	tab, stop, err := chromium.Start(ctx)
	if errors.Is(err, chromium.ErrMissing) {
		browsertest.Missing(t, "Chromium")
	} else if err != nil {
		t.Fatal(err)
	}
	defer stop()
	term := terminal{t, t.TempDir()}
	demo, urls := term.demo("lanternwall")
	if !strings.Contains(urls.Invitation, "/#lanternwall1") || !strings.Contains(demo.printed(), urls.Invitation) {
		t.Fatalf("the invitation is %q:\n%s", urls.Invitation, demo.printed())
	}
	browsertest.Do(t, tab, chromedp.Navigate(urls.Invitation), chromium.Begin())
	if err := chromium.Await(tab, chromium.Connected); err != nil {
		t.Fatal(err)
	}
	if browsertest.Eval[bool](t, tab, `document.body.innerText.includes("let it wait")`) {
		t.Error("the page says to let a post wait, and the demo's posts do not")
	}
	browsertest.Do(t, tab, chromedp.SendKeys(chromedp.CSS("#text"), "by the link"), chromium.Press("#send"), chromium.Press("#yes"))
	term.until("the post", func() bool { return strings.Contains(download(urls.Bulletin), "by the link") })
	term.run(false, "already been used", "join", "--home", "other", urls.Invitation)
	term.stop(demo, os.Interrupt)
}

func TestDemoFromPostToMirror(t *testing.T) {
	term := terminal{t, t.TempDir()}
	demo, urls := term.demo("lanternwall")
	if n := term.processes(); n != 1+7 || !strings.Contains(download(urls.Metrics), "lanternwall_") {
		t.Errorf("%d processes, or no metrics", n)
	}
	term.run(false, "already running", "demo", "--dir", "d")
	const fed, text, shown = "--federation=d/federation.toml", "hello \x1b[2J\u202e", `\| hello <U\+001B>\[2J<U\+202E>\n`
	follower := term.start("lanternwall", "read", fed, "--follow")
	mirror := term.start("lanternwall", "mirror", fed, "--dir", "copy", "--listen", "127.0.0.1:0")
	mirrorURL := term.await(mirror, `http://\S+/`)[0]
	// The command would clean this text. Another program need not.
	if err := page.Post(t.Context(), page.Request{Dir: term.path("d/client"), Text: text, Progress: func(string) {}}); err != nil {
		t.Fatal(err)
	}
	number := term.await(follower, `Round (\d+),.*\n  `+shown)[1]
	term.until("the mirror", func() bool { return strings.Contains(download(mirrorURL), "hello") })

	saved := term.run(true, `hello \\u001b\[2J\\u202e`, "read", fed, "--json", "--server", mirrorURL)
	var posts []string
	for n, line := range slices.Collect(strings.Lines(saved)) {
		var round struct {
			Round   int
			Status  string
			Posts   []string
			Signers []int
		}
		if err := json.Unmarshal([]byte(line), &round); err != nil || round.Round != n || len(round.Signers) < 5 || round.Posts == nil ||
			n < 2 && round.Status != "aborted" || len(round.Posts) > 0 && round.Status != "published" {
			t.Errorf("line %d: %v: %s", n, err, line)
		}
		posts = append(posts, round.Posts...)
	}
	if !slices.Equal(posts, []string{text}) {
		t.Errorf("the bulletin holds %q", posts)
	}
	term.run(true, `^Round \d+[^\n]*\n(  \|.*\n)?$`, "read", fed, "--last", "1", "--server", "3")
	term.run(true, "not been published yet", "read", fed, "--from", "99999")
	term.run(false, "in use", "mirror", fed, "--dir", "copy")
	term.run(false, "--listen", "mirror", fed, "--dir", "second", "--listen", strings.Trim(mirrorURL, "htp:/"))
	stranger := federationtest.New(federationtest.Options{}).Marshal()
	for name, content := range map[string]string{
		"all.json": saved, "forged.json": strings.Replace(saved, "hello", "jello", 1), "other.toml": string(stranger),
		"one.bin": download(mirrorURL + "api/v1/rounds/" + number + ".bin"), "empty": "",
	} {
		os.WriteFile(term.path(name), []byte(content), 0o600)
	}
	term.run(false, "another federation", "read", "--federation=other.toml", "--server", urls.Bulletin)

	term.stop(follower, os.Interrupt)
	term.stop(mirror, syscall.SIGTERM)
	term.stop(demo, os.Interrupt)
	if n := term.processes(); n != 0 {
		t.Errorf("%d processes are left", n)
	}

	// With every server gone, saved rounds still verify and the mirror still serves. It cannot know that it has the newest.
	term.run(false, "cannot read the bulletin", "read", fed)
	term.run(true, `(?s)`+shown+`.*`+shown+`.*Verified`, "verify", fed, "all.json", "one.bin")
	term.run(false, "do not rely on it", "verify", fed, "forged.json")
	term.run(false, "does NOT verify", "verify", fed, "empty")
	term.run(false, "another federation", "verify", "--federation=other.toml", "all.json")
	term.run(false, "another federation", "mirror", "--federation=other.toml", "--dir", "copy")
	mirror = term.start("lanternwall", "mirror", fed, "--dir", "copy", "--listen", "127.0.0.1:0")
	term.run(false, `(?s)`+shown+`.*cannot be sure`, "read", fed, "--server", term.await(mirror, `http://\S+/`)[0])
}

// The second half of what the demo says to try.
func TestDemoSurvivesItsOwnAdvice(t *testing.T) {
	slowtest.Mark(t)
	term := terminal{t, t.TempDir()}
	demo, _ := term.demo("lanternwall")
	advice := term.await(demo, `(?s)kill (\d+) (\d+)\n.*kill (\d+)\n.*server --home (\S+)`)
	kill := func(pids ...string) {
		left := term.processes() - len(pids)
		for _, pid := range pids {
			n, _ := strconv.Atoi(pid)
			syscall.Kill(n, syscall.SIGTERM)
		}
		term.until("servers to stop", func() bool { return term.processes() == left })
	}
	kill(advice[1], advice[2])
	term.run(true, "published in round", "post", "--home", "d/client", "with five")
	kill(advice[3])
	post := term.start("lanternwall", "post", "--home", "d/client", "with four")
	term.await(post, "stalled")
	// Four servers cannot know that no five go on, since two of them may lie. Each relies on a report for three seconds.
	time.Sleep(3 * time.Second)
	if out := term.run(false, "(?s)with five.*cannot be sure", "read", "--federation=d/federation.toml"); strings.Contains(out, "with four") {
		t.Error("four servers published")
	}
	term.start("lanternwall", "server", "--home", advice[4])
	if err := post.Wait(); err != nil {
		t.Errorf("%v\n%s", err, post.printed())
	}
}

func TestDemoLeavesNothingRunning(t *testing.T) {
	slowtest.Mark(t)
	term := terminal{t, t.TempDir()} // one folder for every run
	for _, c := range []struct {
		signal  syscall.Signal
		program []string
	}{{syscall.SIGKILL, []string{"lanternwall"}}, {syscall.SIGTERM, []string{"lanternwall"}}, {syscall.SIGTERM, []string{"go", "run", "."}}} {
		if c.program[0] == "go" && testing.Short() {
			continue
		}
		demo, _ := term.demo(c.program...)
		demo.Process.Signal(c.signal)
		term.until(fmt.Sprint("the end of ", c), func() bool { return term.processes() == 0 && term.demoIsUnlocked() })
	}
}

// demoIsUnlocked reports whether no process holds the demo's folder. A dying process loses its arguments before its locks.
func (term terminal) demoIsUnlocked() bool {
	unlock, err := durable.Lock(term.path("d"))
	if err == nil {
		unlock()
	}
	return err == nil
}

func TestDemoSparesOtherFolders(t *testing.T) {
	term := terminal{t, t.TempDir()}
	os.MkdirAll(term.path("d/client"), 0o700)
	term.run(false, "not made by the demo", "demo", "--dir", "d")
	if entries, _ := os.ReadDir(term.path("d")); len(entries) != 1 {
		t.Errorf("the folder now holds %v", entries)
	}
}

func TestDemoInABrowser(t *testing.T) {
	slowtest.Mark(t)
	ctx := browsertest.Open(t)
	_, urls := terminal{t, t.TempDir()}.demo("lanternwall")
	browsertest.Do(t, ctx, chromedp.Navigate(urls.Client), chromedp.SendKeys(chromedp.CSS("textarea"), "typed <b>here</b>"),
		chromedp.Click(chromedp.CSS("#send")), chromedp.Click(chromedp.CSS("#yes")), chromedp.WaitVisible(chromedp.CSS("#rounds .post")),
		chromedp.Navigate(urls.Bulletin), chromedp.WaitVisible(chromedp.CSS(".post")))
	if got := browsertest.Eval[string](t, ctx, `document.querySelector(".post").innerText`); got != "typed <b>here</b>" {
		t.Errorf("the bulletin shows %q", got)
	}
	browsertest.Screenshots(t, ctx, "demo")
}
