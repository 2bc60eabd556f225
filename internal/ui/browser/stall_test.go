package browser_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func TestJoiningDuringAStallDoesNotBlameTheConnection(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	r, p := newTestFederation(t, 3*time.Second), newPhone(t)
	const tooFew = "Too few of the servers are working"
	for _, c := range []struct {
		kill   []int
		serial uint32 // a link names the three servers after this one
		want   string
	}{
		{[]int{5, 6, 7}, 3, tooFew}, // four say that they are stalled
		{nil, 4, "They may be down"},
		{[]int{3, 4}, 7, tooFew}, // only two answer
	} {
		for _, server := range c.kill {
			r.Server(server).Kill()
		}
		p.open(r.Invite(c.serial).Link(r.page))
		p.await(`!document.querySelector("#again").hidden`)
		if said := eval[string](p, `document.querySelector("#step").innerText`); !strings.Contains(said, c.want) {
			t.Errorf("%+v: the page says %q", c, said)
		}
	}
}
