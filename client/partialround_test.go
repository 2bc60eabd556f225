package client_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// A dyingFolder takes so many more writes, and loses the rest.
type dyingFolder struct {
	client.Memory
	writesLeft int
}

func (f *dyingFolder) WriteFile(name string, data []byte) error {
	if f.writesLeft--; f.writesLeft < 0 {
		return nil
	}
	return f.Memory.WriteFile(name, data)
}

// A round fills one page and begins the next. The client is killed between the two writes. After
// its restart it verifies that round again.
func TestAReaderKeepsNoPartOfARound(t *testing.T) {
	fed, f := federationtest.New(federationtest.Options{}), &dyingFolder{writesLeft: 1000}
	cfg := client.Config{Folder: f, Read: true}
	must.Get(0, client.Create(cfg, fed.Federation, fed.Invite(1)))
	round := func(n uint64) *record.Record {
		r := &record.Record{Number: n}
		for i := range 1000 {
			r.Posts = append(r.Posts, record.Post{Text: fmt.Sprintf("%04d", i) + strings.Repeat("x", 156)})
		}
		return r
	}
	recent := must.Get(must.Get(client.Open(cfg)).Recent())
	recent.Add(round(2))
	f.writesLeft = 1
	recent.Add(round(3))

	f.writesLeft = 1000
	recent = must.Get(must.Get(client.Open(cfg)).Recent())
	recent.Add(round(3))
	for _, kept := range recent.Since(0) {
		if len(kept.Texts) != 1000 {
			t.Errorf("the page is given round %d with %d of its 1000 posts", kept.Number, len(kept.Texts))
		}
	}
}
