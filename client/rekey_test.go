package client_test

import (
	"errors"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// A fillingFolder takes only so many writes.
type fillingFolder struct {
	client.Folder
	room int
}

func (f *fillingFolder) WriteFile(name string, data []byte) error {
	if f.room--; f.room < 0 {
		return errors.New("no space left on device")
	}
	return f.Folder.WriteFile(name, data)
}

// Flash memory keeps the old files. The change is cut short after each of its writes, and the post is only in the changes.
func TestNoOutboxOpensAcrossAChangeOfPassphrase(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	const passphrase = "five quite random words here"
	for writes := 1; writes <= 3; writes++ {
		withPage.simulate(t, period, 1, func(w *testFederation) {
			files := func(passphrase string) (*folder.Identity, func(string) ([]byte, bool, error)) {
				outbox := must.Get(w.folder.ReadFile(folder.OutboxFile))
				return must.Get(folder.OpenIdentity(must.Get(w.folder.ReadFile(folder.IdentityFile)), passphrase)),
					func(name string) ([]byte, bool, error) { return outbox, name == folder.OutboxFile, nil }
			}
			w.run()
			w.until(2, 0.7)
			w.post("a secret")
			w.until(2, 0.9)
			w.kill()
			oldIdentity, oldOutbox := files("")
			if err := client.SetPassphrase(&fillingFolder{w.folder, writes}, "", passphrase); (err == nil) != (writes == 3) {
				t.Errorf("after %d of its 3 writes, it returns %v", writes, err)
			}
			for range 2 {
				if queue := must.Get(client.Open(client.Config{Folder: w.folder, Passphrase: passphrase})).Waiting(); len(queue) != 1 || queue[0].Kept != 0 {
					t.Errorf("after %d writes the queue is %+v", writes, queue)
				}
			}
			newIdentity, newOutbox := files(passphrase)
			if _, err := newIdentity.ReadState(oldOutbox, false); err == nil {
				t.Errorf("after %d writes, the new identity opens an old outbox", writes)
			}
			if _, err := oldIdentity.ReadState(newOutbox, false); err == nil {
				t.Errorf("after %d writes, the unlocked identity opens a new outbox", writes)
			}
		})
	}
}
