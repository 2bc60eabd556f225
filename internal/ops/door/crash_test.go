package door

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

const childVariable = "LANTERNWALL_TEST_DOOR"

func TestMain(m *testing.M) {
	dir := os.Getenv(childVariable)
	if dir == "" {
		os.Exit(m.Run())
	}
	d := must.Get(Open(dir, federation.MaxQuota, slog.Default()))
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	fmt.Println(listener.Addr())
	d.Serve(context.Background(), Ports{Public: listener}, http.NotFoundHandler())
}

func TestKillsUnderLoadGiveNoneTwice(t *testing.T) {
	slowtest.Mark(t)
	const kills, visitors, inStock = 30, 16, 20_000
	f := newFixture(t, federation.MaxQuota)
	f.stock(1, inStock)
	f.Close()
	var mu sync.Mutex
	seen := map[uint32]bool{}
	for kill := range kills {
		child := exec.CommandContext(t.Context(), os.Args[0])
		child.Env, child.Stderr = append(os.Environ(), childVariable+"="+f.dir), os.Stderr
		out := must.Get(child.StdoutPipe())
		must.Get(0, child.Start())
		var address string
		must.Get(fmt.Fscan(out, &address))
		killSoon := sync.OnceFunc(func() {
			time.AfterFunc(time.Duration(kill)*500*time.Microsecond, func() { child.Process.Kill() })
		})
		var crowd sync.WaitGroup
		for range visitors {
			crowd.Go(func() {
				for text, ok := post(address); ok; text, ok = post(address) {
					killSoon()
					invitation, err := federation.ParseInvitation(text)
					if err != nil {
						t.Errorf("after %d kills the door says %s", kill, text)
						return
					}
					mu.Lock()
					if seen[invitation.Serial] {
						t.Errorf("after %d kills, invitation %d was given again", kill, invitation.Serial)
					}
					seen[invitation.Serial] = true
					mu.Unlock()
				}
			})
		}
		crowd.Wait()
		killSoon()
		child.Wait()
	}
	f.open()
	left, _ := f.Counts()
	lost := inStock - left - len(seen)
	if len(seen) < kills || lost < 0 || lost > kills*visitors {
		t.Errorf("%d were received, and %d are left", len(seen), left)
	}
	t.Logf("%d received, %d lost", len(seen), lost)
}

func post(address string) (text string, ok bool) {
	response, err := http.Post("http://"+address+"/invitation", "", nil)
	if err != nil {
		return "", false
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err == nil
}
