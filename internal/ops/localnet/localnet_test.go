package localnet

import (
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"
)

// TestMain lets the test program stand in as a child: "listen" holds a port
// until it ends, and "parent" starts such a child.
func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == "listen" {
		listener, _ := net.Listen("tcp", os.Args[2])
		time.Sleep(time.Minute)
		listener.Close()
	} else if len(os.Args) == 4 && os.Args[1] == "parent" {
		helper("listen", os.Args[2], os.Args[3]).Start()
		time.Sleep(time.Minute)
	} else {
		m.Run()
	}
}

func helper(role, address, log string) *Process {
	program, _ := os.Executable()
	return &Process{Path: program, Args: []string{role, address, log}, Log: log}
}

func reserve(t *testing.T) Addresses {
	a, release, err := Reserve()
	if err != nil {
		t.Error(err)
		return a
	}
	t.Cleanup(release)
	return a
}

func awaitListening(t *testing.T, address string, want bool) {
	t.Helper()
	for limit := time.Now().Add(30 * time.Second); time.Now().Before(limit); time.Sleep(10 * time.Millisecond) {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			conn.Close()
		}
		if (err == nil) == want {
			return
		}
	}
	t.Fatalf("listening on %s never became %v", address, want)
}

func TestParallelRunsGetDifferentPorts(t *testing.T) {
	var bases sync.Map
	var runs sync.WaitGroup
	for range 24 { // more than enough for random choices to collide
		runs.Go(func() {
			if _, taken := bases.LoadOrStore(reserve(t).BasePort, true); taken {
				t.Error("two runs got one block")
			}
		})
	}
	runs.Wait()
}

func TestProcessStartsAgain(t *testing.T) {
	address := reserve(t).Of(1, Web)
	p := helper("listen", address, filepath.Join(t.TempDir(), "log"))
	for _, end := range []func(){p.Kill, p.Stop} {
		if err := p.Start(); err != nil {
			t.Fatal(err)
		}
		awaitListening(t, address, true)
		end()
		if p.Running() || p.PID() != 0 || p.Wait() == nil {
			t.Fatal("the process outlived its end")
		}
		awaitListening(t, address, false)
	}
}

func TestProcessDiesWithItsParent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can tie a child to its parent")
	}
	address := reserve(t).Of(1, Web)
	parent := helper("parent", address, filepath.Join(t.TempDir(), "log"))
	if err := parent.Start(); err != nil {
		t.Fatal(err)
	}
	awaitListening(t, address, true)
	parent.Kill()
	awaitListening(t, address, false)
}
