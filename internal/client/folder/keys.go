package folder

import (
	"crypto/cipher"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// Keys are the servers' sealing keys, as the client last fetched them. A client that is soon back need not
// fetch them again. They are public, but they show when the client ran.
type Keys [federation.Size][]byte

const keysVersion = 1

func (k *Keys) serialize(c *coder.Coder) {
	for i := range k {
		c.Bytes(&k[i], coder.Any)
	}
}

func (id *Identity) keysCipher() cipher.AEAD {
	return newCipher([]byte("lanternwall/v1 keys file\x00"), id.Federation[:], id.Key.Seed())
}

// SealKeys encrypts the keys. The result has one size, even if a server has no key.
func (id *Identity) SealKeys(k Keys) []byte {
	plain := make([]byte, federation.Size*(4+submission.SealingKeySize))
	copy(plain, coder.Append(nil, k.serialize))
	return id.keysCipher().Seal(nil, nil, plain, []byte{keysVersion})
}

// OpenKeys undoes [Identity.SealKeys]. A file that is damaged, or of another version, has none.
func (id *Identity) OpenKeys(file []byte) (k Keys) {
	plain, _ := id.keysCipher().Open(nil, nil, file, []byte{keysVersion})
	coder.Parse(plain, k.serialize)
	return k
}
