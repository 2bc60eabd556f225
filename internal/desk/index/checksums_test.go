package index

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/desk/query"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestNoDamagedPageHidesAPost(t *testing.T) {
	dir, texts := t.TempDir(), make([]string, 400)
	for i := range texts {
		texts[i] = fmt.Sprint("tip", KeyOf(fmt.Sprint(i)))
	}
	x := must.Get(Open(dir))
	must.Get(0, x.Add(Round{Texts: texts}))
	must.Get(0, x.Close())
	sound := must.Get(os.ReadFile(filepath.Join(dir, file)))
	for at := pageSize; at <= len(sound); at += pageSize {
		dir, altered := t.TempDir(), append([]byte{}, sound...)
		clear(altered[at-200 : at-sumSize])
		must.Get(0, os.WriteFile(filepath.Join(dir, file), altered, 0o600))
		x := must.Get(Open(dir))
		next, _, _ := x.Next(t.Context()) // zero if the index has been begun anew
		hits, err := x.Search(t.Context(), Search{Query: must.Get(query.Parse("tip*"))})
		if x.Close(); next > 0 && len(hits) != len(texts) && !damaged(err) {
			t.Errorf("with page %d damaged, there are %d hits: %v", at/pageSize, len(hits), err)
		}
	}
}
