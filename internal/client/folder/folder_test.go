package folder

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
)

func example() *Identity {
	return &Identity{Key: ed25519.NewKeyFromSeed(make([]byte, 32)), Enrolment: make([]byte, federation.EnrolmentSize), Reads: true, Proxy: "socks5://tor:9050"}
}

// FuzzIdentity tries its input as the file, and as what the file encrypts.
func FuzzIdentity(f *testing.F) {
	file := example().Seal("")
	head := file[:2+saltSize]
	plain, _ := identityCipher(head, "").Open(nil, nil, file[len(head):], head)
	f.Add(file)
	f.Add(plain)
	f.Fuzz(func(t *testing.T, b []byte) {
		id, err := OpenIdentity(b, "")
		if err != nil {
			if id, err = parseIdentity(b); err != nil {
				return
			}
		}
		if again, err := OpenIdentity(id.Seal(""), ""); err != nil || !reflect.DeepEqual(id, again) {
			t.Errorf("%+v came back as %+v, %v", id, again, err)
		}
	})
}

func FuzzState(f *testing.F) {
	id := example()
	s := &State{Number: 7, Confirmed: true}
	s.Moves[6] = Move{2, strings.Repeat("a", federation.MaxAddress), "https://wall.example.org"}
	s.Outbox.Add(1, "text", outbox.Guards{}, time.Unix(1, 0))
	f.Add(id.SealState(s))
	size := len(id.SealState(new(State)))
	f.Fuzz(func(t *testing.T, file []byte) {
		got, err := id.OpenState(file)
		if err == nil && (len(file) != size || got.Number != 7 || got.Moves != s.Moves || !bytes.Equal(got.Outbox.Image(), s.Outbox.Image())) {
			t.Errorf("opened %+v", got)
		}
	})
}
