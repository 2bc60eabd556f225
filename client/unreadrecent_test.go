package client_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/client/abfile"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/page/view"
	"github.com/lanternwall/lanternwall/record"
)

// An unreadFolder cannot read the first page of recent posts.
type unreadFolder struct {
	client.Folder
	err error
}

func (f unreadFolder) ReadFile(name string) ([]byte, error) {
	if name == folder.RecentFile(0) {
		return nil, f.err
	}
	return f.Folder.ReadFile(name)
}

// A reader starts three times, and verifies one round each time. The second start meets an error.
func TestAReadErrorAtAStartCostsNoKeptPost(t *testing.T) {
	t.Parallel()
	for _, fault := range []error{syscall.EIO, syscall.EMFILE, abfile.ErrDamaged} {
		reading.simulate(t, period, 1, func(w *testFederation) {
			var news string
			for n, f := range []client.Folder{w.folder, unreadFolder{w.folder, fault}, w.folder} {
				v := view.New(view.Options{News: func(s string) { news += s }})
				v.Attach(must.Get(client.Open(client.Config{Folder: f})))
				r := &record.Record{Number: uint64(n + 1), Posts: []record.Post{{Text: "kept"}}}
				v.Apply(client.Event{Kind: client.Verified, Round: r.Number, Record: r})
			}
			var got [][2]uint64
			for _, r := range must.Get(must.Get(client.Open(client.Config{Folder: w.folder})).Recent()).Since(0) {
				got = append(got, [2]uint64{r.Number, r.Missed})
			}
			want, forGood := [][2]uint64{{1, 0}, {2, 1}, {3, 0}}, errors.Is(fault, abfile.ErrDamaged)
			if forGood {
				want = [][2]uint64{{2, 0}, {3, 0}}
			}
			if !slices.Equal(got, want) || strings.Contains(news, folder.RecentFile(0)) == forGood {
				t.Errorf("after %v, the rounds and gaps are %v, and the owner was told %q", fault, got, news)
			}
		})
	}
}

func TestAReaderSearchesAgainForTheNoticesThatItKept(t *testing.T) {
	t.Parallel()
	reading.simulate(t, period, 1, func(w *testFederation) {
		kept := must.Get(must.Get(client.Open(client.Config{Folder: w.folder})).Recent())
		kept.Add(&record.Record{Number: 0, Posts: []record.Post{{Text: "here"}}})
		kept.Add(&record.Record{Number: 1, Posts: []record.Post{{Text: "here"}, {Withheld: &record.Notice{}}}})
		w.keepsRecent = true
		w.run()
		w.until(4, 0.5)
		w.do(func() {
			if !slices.Equal(slices.Compact(w.textsWanted), []uint64{1}) {
				t.Errorf("it asked for the texts of rounds %v", w.textsWanted)
			}
		})
	})
}
