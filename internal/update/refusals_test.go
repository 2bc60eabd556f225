package update

import (
	"bytes"
	"compress/flate"
	"runtime"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestABombIsNotInflated(t *testing.T) {
	var bomb bytes.Buffer
	w := must.Get(flate.NewWriter(&bomb, flate.DefaultCompression))
	w.Write(make([]byte, 32<<20))
	w.Close()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := inflate(bomb.Bytes(), 1<<10)
	if runtime.ReadMemStats(&after); err == nil || after.TotalAlloc-before.TotalAlloc > 16<<20 {
		t.Errorf("%d bytes were allocated: %v", after.TotalAlloc-before.TotalAlloc, err)
	}
}
