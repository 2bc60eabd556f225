package update

import (
	"bytes"
	"compress/flate"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestABombIsNotInflated(t *testing.T) {
	var bomb bytes.Buffer
	w := must.Get(flate.NewWriter(&bomb, flate.DefaultCompression))
	w.Write(make([]byte, 32<<20))
	w.Close()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := inflate(bomb.Bytes(), 1<<10)
	runtime.ReadMemStats(&after)
	if err == nil || after.TotalAlloc-before.TotalAlloc > 16<<20 {
		t.Errorf("%d bytes were allocated: %v", after.TotalAlloc-before.TotalAlloc, err)
	}
}

// The widest update of each kind, which is false only at its end. TestParsersUnderWebAssembly in
// internal/ui/browser runs this too. The limits are the threat model's, and count garbage as well.
func TestHostileInputCostsNoMoreThanItsBudget(t *testing.T) {
	log := recordtest.New(secrets)
	small, wide := log.Publish("a post"), *log.Publish("a post")
	for client := range uint32(record.MaxConvicted) {
		wide.Convicted = append(wide.Convicted, client)
	}
	wide.Posts = slices.Repeat([]record.Post{{Text: strings.Repeat("a", record.MaxText)}}, record.MaxUnprovenPosts)
	withDetails := func(detail wire.Detail, details []byte) *wire.Update {
		return &wire.Update{Brief: small.Brief(fed).Bytes(nil), Detail: detail, Details: details}
	}
	brief := small.Brief(fed)
	brief.Record.Convicted = wide.Convicted
	for name, test := range map[string]struct {
		update *wire.Update
		most   uint64 // MB
	}{
		"convictions": {&wire.Update{Brief: brief.Bytes(nil)}, 40},
		"digests":     {withDetails(wire.Digests, make([]byte, record.MaxUnprovenPosts*record.DigestSize)), 1},
		"posts":       {withDetails(wire.Posts, wide.PostBytes()), 30},
		"padding":     {withDetails(wire.DeflatedPosts, bytes.Repeat([]byte{0, 0, 0, 0xff, 0xff}, maxDeflated/5)), 1},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		began := time.Now()
		_, err := Verify(fed, test.update, nil)
		runtime.ReadMemStats(&after)
		took := (after.TotalAlloc - before.TotalAlloc) >> 20
		t.Logf("%s: %v and %d MB", name, time.Since(began), took)
		if err == nil || took > test.most {
			t.Errorf("%s took %d MB: %v", name, took, err)
		}
	}
}
