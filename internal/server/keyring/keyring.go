// Package keyring keeps a server's sealing keys on disk, one file each, so that
// a key can be erased on its own. See "Sealing keys" in docs/protocol/round.md.
package keyring

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/submission/fast"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

const suffix = ".v1.key"

// A Keyring holds at most one key for each serial number. Secret may be called
// from any goroutine, and the other methods from only one goroutine.
type Keyring struct {
	dir string

	mu   sync.RWMutex
	keys []key // copy-on-write
}

type key struct {
	serial uint64
	public []byte
	secret *submission.SealingSecret // nil, as is public, if the disk could not read the file
}

// Open reads the keys in dir. A file that is not a valid key is shredded: a lost key
// is replaced within two rounds, and half of a key is still a secret. A file that the disk cannot
// read may be readable at the next start. So it stays until its key would have been erased.
func Open(dir string) (*Keyring, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	k := &Keyring{dir: dir}
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		data, lost, err := durable.Salvage(path)
		if err != nil {
			return nil, err
		}
		serial, _ := strconv.ParseUint(strings.TrimSuffix(file.Name(), suffix), 10, 64)
		if lost && path == k.path(serial) {
			k.keys = append(k.keys, key{serial: serial})
		} else if secret, err := fast.ParseSealingSecret(data); err == nil && path == k.path(serial) {
			k.keys = append(k.keys, key{serial, secret.Public(), secret})
		} else if err := shred(path); err != nil {
			return nil, err
		}
	}
	return k, nil
}

func shred(path string) error {
	return durable.Shred(path, func() error { return durable.Remove(path) })
}

func (k *Keyring) path(serial uint64) string {
	return filepath.Join(k.dir, fmt.Sprint(serial, suffix))
}

func (k *Keyring) snapshot() []key {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.keys
}

func (k *Keyring) set(keys []key) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.keys = keys
}

// Secret returns the secret of a public key, or nil.
func (k *Keyring) Secret(public []byte) *submission.SealingSecret {
	for _, key := range k.snapshot() {
		if bytes.Equal(key.public, public) {
			return key.secret
		}
	}
	return nil
}

// Public returns the public key with that serial number. If there is no such key, Public
// first generates and saves one.
func (k *Keyring) Public(serial uint64) ([]byte, error) {
	for _, key := range k.snapshot() {
		if key.serial == serial && key.secret != nil {
			return key.public, nil
		}
	}
	data, public := submission.GenerateSealingKey()
	defer clear(data)
	secret, err := fast.ParseSealingSecret(data)
	if err != nil {
		return nil, err
	}
	// Every time, because whoever makes room on a full disk may delete the folder.
	if err := durable.MkdirAll(k.dir); err != nil {
		return nil, err
	}
	path := k.path(serial)
	if err := durable.Shred(path, func() error { return durable.WriteFile(path, data) }); err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(slices.Clone(k.snapshot()), func(key key) bool { return key.serial == serial })
	k.set(append(others, key{serial, public, secret}))
	return public, nil
}

// Erase destroys the keys with a serial number below newest, except those whose public
// key is in named.
func (k *Keyring) Erase(newest uint64, named [][]byte) error {
	var kept []key
	for _, key := range k.snapshot() {
		isNamed := slices.ContainsFunc(named, func(p []byte) bool { return bytes.Equal(p, key.public) })
		if key.serial >= newest || isNamed && key.secret != nil {
			kept = append(kept, key)
		} else if err := shred(k.path(key.serial)); err != nil {
			return err
		}
	}
	k.set(kept)
	return nil
}
