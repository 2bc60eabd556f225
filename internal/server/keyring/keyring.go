// Package keyring keeps a server's sealing keys on disk, one file each, so that
// a key can be erased on its own. See "Sealing keys" in docs/protocol/round.md.
package keyring

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/submission/fast"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// noteSuffix, after the name of the keys' folder, names an empty file beside it. See [Keyring.NotOverwritten].
const noteSuffix = "-not-overwritten"

// A Keyring holds one era's keys. Secret and NotOverwritten may be called
// from any goroutine, and the other methods from only one goroutine.
type Keyring struct {
	dir string
	era int

	mu   sync.RWMutex
	keys []key // copy-on-write
}

type key struct {
	serial uint64
	public []byte
	secret *submission.SealingSecret // nil, as is public, if the disk could not read the file
}

// Open reads the keys in dir. A file that is not a valid key of this era is shredded: a lost key
// is replaced within two rounds, and half of a key is still a secret. A file that the disk cannot
// read may be readable at the next start. So it stays until its key would have been erased.
func Open(dir string, era int) (*Keyring, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	files, _, err := durable.List(dir)
	if err != nil {
		return nil, err
	}
	k := &Keyring{dir: dir, era: era}
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		data, lost, err := durable.Salvage(path)
		if err != nil {
			return nil, err
		}
		number, _, _ := strings.Cut(file.Name(), ".")
		serial, _ := strconv.ParseUint(number, 10, 64)
		named := path == k.path(serial)
		if lost && named {
			k.keys = append(k.keys, key{serial: serial})
		} else if secret, err := fast.ParseSealingSecret(data); err == nil && named {
			k.keys = append(k.keys, key{serial, secret.Public(), secret})
		} else if err := k.shred(path); err != nil {
			return nil, err
		}
	}
	return k, nil
}

func (k *Keyring) shred(path string) error { return Shred(k.dir, path) }

// Shred removes a secret's file, even if it cannot be overwritten: the secret is safer without a name.
// The keyring in dir then reports that.
func Shred(dir, path string) error {
	return Note(dir, durable.ShredOrFail(path, func() error { return durable.Remove(path) }))
}

// unnoted has the keyrings' folders for which a note could not be saved.
var unnoted sync.Map

// Note turns [durable.ErrNotOverwritten] into a report by the keyring in dir. It returns any other error.
func Note(dir string, err error) error {
	if !errors.Is(err, durable.ErrNotOverwritten) {
		return err
	}
	if durable.WriteFile(dir+noteSuffix, nil) != nil {
		unnoted.Store(dir, true)
	}
	return nil
}

// NotOverwritten reports whether an erased key or root may be left on the disk. That lasts until the operator deletes the note of it.
func (k *Keyring) NotOverwritten() bool {
	_, note, _ := durable.Lstat(k.dir + noteSuffix)
	_, unsaved := unnoted.Load(k.dir)
	return note != durable.Absent || unsaved
}

func fileName(era int, serial uint64) string {
	if era == 0 {
		return fmt.Sprintf("%d.v1.key", serial)
	}
	return fmt.Sprintf("%d.era-%d.v1.key", serial, era)
}

func (k *Keyring) path(serial uint64) string { return filepath.Join(k.dir, fileName(k.era, serial)) }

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

// GapAfter reports whether a secret is missing between that of a public key and the last one.
func (k *Keyring) GapAfter(public []byte) bool {
	keys := k.snapshot()
	at := slices.IndexFunc(keys, func(key key) bool { return bytes.Equal(key.public, public) })
	if at < 0 {
		return true
	}
	first := keys[at].serial
	last, later := first, uint64(0)
	for _, key := range keys {
		if key.serial > first && key.secret != nil {
			last, later = max(last, key.serial), later+1
		}
	}
	return later < last-first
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
	if err := k.keepOnly(func(key key) bool { return key.serial != serial }); err != nil {
		return nil, err
	}
	path := k.path(serial) // where a failed attempt may have left a key that was never posted
	if err := durable.WriteFile(path, data); err != nil {
		return nil, err
	}
	k.set(append(slices.Clip(k.snapshot()), key{serial, public, secret}))
	return public, nil
}

// Erase destroys the keys with a serial number below newest, except those whose public
// key is in named.
func (k *Keyring) Erase(newest uint64, named [][]byte) error {
	return k.keepOnly(func(key key) bool {
		isNamed := slices.ContainsFunc(named, func(p []byte) bool { return bytes.Equal(p, key.public) })
		return key.serial >= newest || isNamed && key.secret != nil
	})
}

func (k *Keyring) keepOnly(keep func(key) bool) error {
	var kept []key
	for _, key := range k.snapshot() {
		if keep(key) {
			kept = append(kept, key)
		} else if err := k.shred(k.path(key.serial)); err != nil {
			return err
		}
	}
	k.set(kept)
	return nil
}
