package folder

import (
	"crypto/cipher"
	"errors"
	"strconv"
)

// ErrStorageDamaged is how a browser's folder says that it has read a file, and found it corrupt.
var ErrStorageDamaged = errors.New("the browser's storage is damaged")

// RecentFile returns the name of one page of the posts that a reader keeps.
func RecentFile(page int) string { return "recent" + strconv.Itoa(page) }

func (id *Identity) recentCipher() cipher.AEAD {
	return newCipher([]byte("lanternwall/v1 recent file\x00"), id.Federation[:], id.Key.Seed())
}

// SealRecent encrypts a page of recent posts. The posts are public, but they show when the client ran.
func (id *Identity) SealRecent(snapshot []byte) []byte {
	return id.recentCipher().Seal(nil, nil, snapshot, nil)
}

// OpenRecent undoes [Identity.SealRecent].
func (id *Identity) OpenRecent(file []byte) ([]byte, error) {
	return id.recentCipher().Open(nil, nil, file, nil)
}
