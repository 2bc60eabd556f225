package factored

import (
	"crypto/rand"
	"runtime"
	"runtime/metrics"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// BenchmarkWorstRound gives one server's peak memory at 50,000 clients, who all post. It holds four
// rounds of the widest table, which is the most that the ledger allows while that server keeps up.
// There is no network and no log: a gigabyte stands for those. Run it with -benchtime 1x -cpu 16.
func BenchmarkWorstRound(b *testing.B) {
	const clients, w = 50_000, table.MaxWidth
	go connlimit.TuneGC(b.Context(), 150)
	rest := make([]byte, 1<<30)
	rand.Read(rest)
	sent := &submission.Header{Claim: make([]byte, w.SelectorsSize()+claim.MaskedSize)}
	receive := func() *tally.Round {
		r := &tally.Round{Width: w, Server: 1}
		for range clients {
			header := must.Get(submission.ParseHeader(sent.Bytes()))
			header.Hash()
			header.Bytes() // for the disk
			r.Clients = append(r.Clients, share.Of(submission.Held{Header: header, Seeds: new(submission.Seeds)}, 1, w))
		}
		return r
	}
	var usage syscall.Rusage
	step := func(name string, do func()) {
		cpu := func() time.Duration {
			syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
			return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		}
		before := cpu()
		do()
		b.ReportMetric((cpu() - before).Seconds(), "cpu-s/"+name)
	}
	for b.Loop() {
		rounds := []*tally.Round{receive(), receive(), receive()}
		step("receive", func() { rounds = append(rounds, receive()) })
		a := rounds[0].Audit(claim.Coin{})
		step("audit", func() { claims, tests := a.Claims(); tests(claims) })
		step("tags", func() { a.Table(tally.Tags, w, nil).ProductShare() })
		step("texts-1400", func() { a.Table(tally.Texts, 512, nil).ProductShare() })
		step("texts-all", func() { a.Table(tally.Texts, w, nil).ProductShare() })
		for range 3 { // the next rounds come, as the oldest are published
			rounds[0], a = nil, nil
			rounds = append(rounds[1:], receive())
		}
		runtime.GC()
		runtime.KeepAlive(rounds)
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	runtime.KeepAlive(rest)
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	b.ReportMetric(float64(live[0].Value.Uint64())/1e9, "live-GB")
	b.ReportMetric(float64(usage.Maxrss)*1024/1e9, "peak-GB")
}
