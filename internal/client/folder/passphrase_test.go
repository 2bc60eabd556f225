package folder

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func TestAPassphraseOpensInEitherUnicodeForm(t *testing.T) {
	slowtest.Mark(t)
	const composed, decomposed, mixed = "caf\u00e9 d\u00e9put\u00e9", "cafe\u0301 de\u0301pute\u0301", "caf\u00e9 de\u0301put\u00e9"
	id := &Identity{Key: ed25519.NewKeyFromSeed(make([]byte, 32)), Enrolment: make([]byte, federation.EnrolmentSize)}
	file := id.Seal("")
	header := slices.Clone(file[:2+saltSize])
	plain, _ := identityCipher(header, "").Open(nil, nil, file[len(header):], header)
	header[1] = 1
	asEarlierReleases := func(passphrase string) []byte {
		return identityCipher(header, passphrase).Seal(slices.Clone(header), nil, plain, header)
	}
	for i, c := range []struct {
		file  []byte
		typed string
		want  error
	}{
		{id.Seal(composed), decomposed, nil}, {id.Seal(mixed), composed, nil}, {id.Seal(composed), "cafe depute", ErrPassphrase},
		{asEarlierReleases(mixed), mixed, nil}, {asEarlierReleases(decomposed), composed, nil},
	} {
		if _, err := OpenIdentity(c.file, c.typed); !errors.Is(err, c.want) {
			t.Errorf("case %d: %v", i, err)
		}
	}
}
