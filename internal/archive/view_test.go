package archive

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

func TestAViewShowsARoundOnlyIfItIsIntact(t *testing.T) {
	a := open(t, t.TempDir())
	fill(t, a, logOf(10).Rounds)
	must.Get(0, a.Withhold(Withheld{{Round: 1, Post: 1}: "why"}))
	for n, at := range map[uint64]int64{2: 0, 3: 5, 4: spool.HeaderSize + 20} { // the length, its sum, the round
		must.Get(a.rounds.WriteAt([]byte("??"), must.Get(a.readIndex(n)).Offset+at))
	}
	for n := range uint64(11) {
		var shown [][]byte
		err := a.View(n, func(encoded *io.SectionReader) error {
			shown = append(shown, must.Get(io.ReadAll(encoded)))
			return nil
		})
		switch {
		case n == 10 && errors.Is(err, ErrNotFound), 2 <= n && n <= 4 && errors.Is(err, errCorrupt) && a.damaged[n]:
			if len(shown) > 0 {
				t.Errorf("round %d was shown", n)
			}
		case err != nil || len(shown) != 1 || !bytes.Equal(shown[0], must.Get(a.Bytes(n))):
			t.Errorf("round %d was shown %d times: %v", n, len(shown), err)
		}
	}
}
