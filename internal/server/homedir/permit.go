package homedir

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// PermitFile, in the data folder, is there while a key has signed nothing in the log
// that comes next, and lets the server begin that log. No backup has it, and it is lost with the data.
const PermitFile = "may-begin"

// Permit returns the [PermitFile] of an order key that has signed nothing in that era, or in a later one.
// For a key that has never signed, the era is zero.
func Permit(key ed25519.PublicKey, eraID [32]byte) []byte {
	return fmt.Appendf(nil, "lanternwall/v1 permit for key %x from era %x\n", key, eraID)
}

// Permits reports whether a [PermitFile] lets server n begin the log of fed's era. An empty one
// lets any: earlier programs wrote those, and an operator may. But a folder loses it when it is first opened.
func Permits(file []byte, fed *federation.Federation, n int) bool {
	names := func(eraID [32]byte) bool { return bytes.Equal(file, Permit(fed.Server(n).Order, eraID)) }
	return len(file) == 0 || names([32]byte{}) ||
		slices.ContainsFunc(fed.Eras(), func(era *federation.Federation) bool { return names(era.EraID()) })
}

// PermitNewKey lets a key that is being made begin a log. No other key that is put in that home may.
func PermitNewKey(dir string, key *federation.ServerKey) error {
	if err := durable.MkdirAll(filepath.Join(dir, DataDir)); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, DataDir, PermitFile), Permit(key.Order.Public().(ed25519.PublicKey), [32]byte{}))
}
