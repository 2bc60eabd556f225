package round

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

func TestHedgedRequest(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	type peer struct {
		takes           time.Duration
		helps, trickles bool
	}
	quick, slow, empty := peer{takes: 10 * ms, helps: true}, peer{takes: 3 * time.Second,
		helps: true}, peer{takes: 10 * ms}
	mute, trickle := peer{takes: never}, peer{takes: never, trickles: true}
	for name, test := range map[string]struct {
		peers []peer
		asked []time.Duration // when
		took  time.Duration
	}{
		"three are enough": {[]peer{quick, quick, quick, quick, quick, quick}, []time.Duration{0, 0, 0},
			10 * ms},
		"one falls short": {[]peer{empty, quick, quick, quick, quick, quick},
			[]time.Duration{0, 0, 0, 10 * ms}, 20 * ms},
		"two are mute": {[]peer{mute, mute, quick, quick, quick, quick},
			[]time.Duration{0, 0, 0, 510 * ms, 1010 * ms}, 1020 * ms},
		"its own link is slow": {[]peer{slow, slow, slow, quick, quick, quick}, []time.Duration{0, 0, 0},
			3 * time.Second},
		"the first three are mute": {[]peer{mute, mute, mute, quick, quick, quick}, []time.Duration{0, 0, 0},
			ProgressTimeout},
		"nobody has it": {[]peer{empty, empty, empty, empty, empty, empty},
			[]time.Duration{0, 0, 0, 10 * ms, 10 * ms, 10 * ms}, 20 * ms},
		"two liars keep up a trickle": {[]peer{empty, empty, empty, empty, trickle, trickle},
			[]time.Duration{0, 0, 0, 10 * ms, 10 * ms, 10 * ms}, 20*ms + 7*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h, start := bareHost(), time.Now()
				var asked []time.Duration
				helped, running := 0, 0
				ask := func(ctx context.Context, from int, progress func()) bool {
					p := test.peers[from-1]
					asked, running = append(asked, h.Since(start)), running+1
					defer func() { running-- }()
					for p.trickles && h.Sleep(ctx, time.Second) {
						progress()
					}
					if h.Sleep(ctx, p.takes) && p.helps {
						helped++
					}
					return p.helps
				}
				h.Locked(func() {
					h.Hedge(t.Context(), HedgedRequest{Peers: h.Others, Initial: 3, Grace: 7 * time.Second, Request: ask, Done: func() bool { return helped >= 3 }})
					if took := h.Since(start); took != test.took || !slices.Equal(asked, test.asked) {
						t.Errorf("it asked at %v and took %v, want %v and %v", asked, took, test.asked, test.took)
					}
					h.Sleep(t.Context(), HedgeDelay+ms)
					if running > 0 {
						t.Errorf("%d calls outlive it", running)
					}
				})
			})
		})
	}
}

// bareHost is server 7, with no log, peers, disk or archive.
func bareHost() *Host {
	return newHost(Config{Federation: federationtest.New(federationtest.Options{}).Federation, Scheduler: new(wait.Scheduler)}, 7)
}
