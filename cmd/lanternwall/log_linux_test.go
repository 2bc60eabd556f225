package main

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Each program writes to a pipe that is full from the start, or whose reader has gone.
func TestOutputThatIsNotReadStopsNothing(t *testing.T) {
	slowtest.Mark(t)
	for _, program := range []string{"server", "mirror", "client"} {
		for _, pipe := range []string{"full", "closed"} {
			t.Run(program+"/"+pipe, func(t *testing.T) {
				t.Parallel()
				args, works := prepareToRun(t, program)
				reader, writer, err := os.Pipe()
				must.Get(0, err)
				defer reader.Close()
				defer writer.Close()
				if pipe == "closed" {
					reader.Close()
				}
				writer.SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
				writer.Write(make([]byte, 2<<20))

				cmd := exec.Command("lanternwall", args...)
				cmd.Stdout, cmd.Stderr = writer, writer
				must.Get(0, cmd.Start())
				defer time.AfterFunc(time.Minute, func() { cmd.Process.Kill() }).Stop()
				ended := make(chan error, 1)
				go func() { ended <- cmd.Wait() }()
				for !works() {
					select {
					case err := <-ended:
						t.Fatal("it never answered:", err)
					case <-time.After(50 * time.Millisecond):
					}
				}
				cmd.Process.Signal(syscall.SIGTERM)
				if err := <-ended; err != nil {
					t.Error("it did not stop cleanly:", err)
				}
			})
		}
	}
}

// prepareToRun returns a program's arguments, and a function that reports whether it answers.
func prepareToRun(t *testing.T, program string) (args []string, works func() bool) {
	addresses, release, err := localnet.Reserve()
	must.Get(0, err)
	t.Cleanup(release)
	net, dir := must.Get(localnet.Create(t.TempDir(), localnet.Plan{Addresses: addresses})), t.TempDir()
	answers := func(url string) bool {
		reply, err := (&http.Client{Timeout: time.Second}).Get(url)
		return err == nil && reply.Body.Close() == nil
	}
	at := addresses.Of(1, localnet.Web)
	works = func() bool { return answers("http://" + at + "/style.css") }
	switch program {
	case "server":
		return []string{program, "--home", net.Home(1)}, works
	case "mirror":
		return []string{program, "--federation", net.FederationFile(), "--server", net.Federation.Server(2).URL, "--dir", dir, "--listen", at}, works
	}
	folder := must.Get(client.OpenDir(dir))
	defer folder.Close()
	must.Get(0, client.Create(client.Config{Folder: folder}, net.Federation, net.Invite(1)))
	return []string{program, "--home", dir, "--proxy", "none"}, func() bool {
		url, _ := os.ReadFile(filepath.Join(dir, "page.url"))
		return answers(strings.TrimSpace(string(url)))
	}
}
