package client

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// A Folder is where a client keeps its key and its queue. Only one client may use a folder at a
// time, though that client may write several files at once. A folder should never go back to an
// earlier state. A client that finds that it has reports [CopyFound], and its posts are [Kept].
type Folder interface {
	// ReadFile returns an error that matches fs.ErrNotExist for a missing file.
	ReadFile(name string) ([]byte, error)
	// WriteFile replaces a file, all or nothing. It is durable on return.
	WriteFile(name string, data []byte) error
}

// A Dir is a [Folder] on disk.
type Dir struct {
	path  string
	claim *durable.Claim
	load  func(path string) ([]byte, durable.State, error) // is [durable.Read], but for tests

	mu    sync.Mutex
	known map[string]knownFile // each of the vitalFiles, as last read or written
}

type knownFile struct {
	data []byte
	info fs.FileInfo
}

// vitalFiles are those without which a saved post cannot be read back.
var vitalFiles = []string{folder.IdentityFile, folder.OutboxFile}

// ErrFolderGone is returned by [Dir.WriteFile]. The client then saves nothing, and takes no part in rounds.
var ErrFolderGone = errors.New("the folder, or a file in it, was moved, deleted or replaced while the client ran, " +
	"so nothing more is saved or sent: stop this client, and start it again")

// OpenDir claims the folder at path until Close, and creates it if need be.
func OpenDir(path string) (*Dir, error) {
	if err := durable.MkdirAll(path); err != nil {
		return nil, fmt.Errorf("cannot make the folder (%w): choose another", err)
	}
	claim, err := durable.Hold(path)
	if errors.Is(err, durable.ErrLocked) {
		return nil, fmt.Errorf("a client is already running in %s: use that one, or stop it first", path)
	} else if err != nil {
		return nil, fmt.Errorf("cannot use the folder (%w): check that it is yours", err)
	}
	return &Dir{path: path, claim: claim, load: durable.Read, known: map[string]knownFile{}}, nil
}

// ReadFile implements [Folder].
func (d *Dir) ReadFile(name string) ([]byte, error) {
	data, err := d.read(name)
	d.note(name, data, err == nil)
	return data, err
}

func (d *Dir) read(name string) ([]byte, error) {
	path, err := d.locate(name)
	if err != nil {
		return nil, err
	}
	data, state, err := d.load(path)
	if state == durable.Absent {
		return nil, durable.NotExist(path)
	}
	return data, err
}

// locate returns where a file is kept. It follows a symbolic link, or a write would leave the old
// content at the link's target. A link that leads nowhere is not a missing file.
func (d *Dir) locate(name string) (string, error) {
	path := filepath.Join(d.path, name)
	if _, notLink := os.Readlink(path); notLink != nil {
		return path, nil
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", fmt.Errorf("%s is a link that leads nowhere (%v): mount its disk, or mend the link", path, err)
	}
	return target, nil
}

// WriteFile implements [Folder]. It overwrites the version that it replaces: an
// old outbox would say which texts this client published.
//
// It checks the folder first, so as not to overwrite another client's posts, and again afterwards,
// so as not to confirm what the next start would not find.
func (d *Dir) WriteFile(name string, data []byte) error {
	if err := d.check(); err != nil {
		return err
	}
	err := d.replace(name, data)
	return cmp.Or(d.check(), err)
}

func (d *Dir) replace(name string, data []byte) error {
	path, err := d.locate(name)
	if err != nil {
		return err
	}
	d.note(name, nil, false) // until the write succeeds, either version may be there
	err = overwrite(path, data)
	d.note(name, data, err == nil)
	return err
}

func overwrite(path string, data []byte) error {
	return durable.Shred(path, func() error { return durable.WriteFile(path, data) })
}

// note remembers what a file holds, or that this is not known.
func (d *Dir) note(name string, data []byte, isKnown bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if delete(d.known, name); isKnown && slices.Contains(vitalFiles, name) {
		d.remember(name, data)
	}
}

// remember needs mu.
func (d *Dir) remember(name string, data []byte) {
	info, _, _ := durable.Stat(filepath.Join(d.path, name)) // without it, any change counts as a replacement
	d.known[name] = knownFile{slices.Clone(data), info}
}

// check returns nil only if the folder is still this client's, and as the client left it. A file that
// has been damaged in place is written again, since this process may have the only sound copy.
func (d *Dir) check() error {
	if err := d.claim.Check(); errors.Is(err, durable.ErrGone) {
		return ErrFolderGone
	} else if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, known := range d.known {
		data, _, err := d.load(filepath.Join(d.path, name))
		if err == nil && !bytes.Equal(data, known.data) || durable.Lost(err) {
			err = d.mend(name, known)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Dir) mend(name string, known knownFile) error {
	if info, _, err := durable.Stat(filepath.Join(d.path, name)); err != nil {
		return err
	} else if !os.SameFile(info, known.info) {
		return ErrFolderGone
	}
	path, err := d.locate(name)
	if err != nil {
		return err
	}
	defer d.remember(name, known.data)
	return overwrite(path, known.data)
}

// Close lets another client use the folder.
func (d *Dir) Close() error {
	d.claim.Release()
	return nil
}

// Memory is a [Folder] that leaves nothing on disk. Its zero value is empty.
type Memory struct{ files sync.Map }

// ReadFile implements [Folder].
func (m *Memory) ReadFile(name string) ([]byte, error) {
	data, ok := m.files.Load(name)
	if !ok {
		return nil, fs.ErrNotExist
	}
	return slices.Clone(data.([]byte)), nil
}

// WriteFile implements [Folder].
func (m *Memory) WriteFile(name string, data []byte) error {
	m.files.Store(name, slices.Clone(data))
	return nil
}

var (
	// ErrNotJoined is returned for a folder that holds no client.
	ErrNotJoined = errors.New("the folder holds no client: run lanternwall join with an invitation first")
	// ErrLocked is returned for a locked folder when no passphrase is given.
	ErrLocked = folder.ErrLocked
	// ErrPassphrase is returned for the wrong passphrase.
	ErrPassphrase = folder.ErrPassphrase
	// ErrShortPassphrase is returned for a new passphrase that fails [CheckPassphrase].
	ErrShortPassphrase = errors.New("the passphrase is too short: use 15 characters or more, such as five random words")
)

// minPassphrase is the length that NIST SP 800-63B-4 asks of a password that is the only factor.
const minPassphrase = 15

// CheckPassphrase returns [ErrShortPassphrase] unless a new passphrase has 15 characters
// or more, or is empty, which means none. A folder that already has a shorter passphrase still opens.
func CheckPassphrase(passphrase string) error {
	if passphrase != "" && utf8.RuneCountInString(passphrase) < minPassphrase {
		return ErrShortPassphrase
	}
	return nil
}

// SetPassphrase locks a folder with a new passphrase, or unlocks the folder for good if next is empty.
// The outbox gets a new key too. No client may be running in the folder, and one that was opened before must be opened again.
// If only the outbox's key could not be changed, the error says so. The folder then has the new passphrase, and [Open] tries again.
func SetPassphrase(f Folder, current, next string) error {
	if err := CheckPassphrase(next); err != nil {
		return err
	}
	id, err := readIdentity(f, current)
	if err != nil {
		return err
	}
	if err := finishRekeying(f, id, current); err != nil {
		return err
	}
	id.Rekey()
	if err := f.WriteFile(folder.IdentityFile, id.Seal(next)); err != nil {
		return err
	}
	if err := finishRekeying(f, id, next); err != nil {
		return fmt.Errorf("the new passphrase is set, but older copies of the folder's files may still open its posts (%w): "+
			"make room on the disk, and lock the folder again, with the new passphrase as the present one", err)
	}
	return nil
}

// finishRekeying writes the outbox with its new key, if it has one, and then erases the old key.
func finishRekeying(f Folder, id *folder.Identity, passphrase string) error {
	if !id.IsRekeying() {
		return nil
	}
	if _, err := f.ReadFile(folder.OutboxFile); !errors.Is(err, fs.ErrNotExist) { // a lost outbox must still look lost
		fed, err := readFederation(f, id)
		if err != nil {
			return err
		}
		state, err := readState(Config{Folder: f, Autosave: true}, id)
		if err != nil {
			return err
		}
		state.UseFederation(fed)
		if err := f.WriteFile(folder.OutboxFile, id.SealState(state)); err != nil {
			return err
		}
	}
	id.EndRekeying()
	return f.WriteFile(folder.IdentityFile, id.Seal(passphrase))
}

func readIdentity(f Folder, passphrase string) (*folder.Identity, error) {
	file, err := f.ReadFile(folder.IdentityFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotJoined
	} else if err != nil {
		return nil, err
	}
	return folder.OpenIdentity(file, passphrase)
}

func readState(cfg Config, id *folder.Identity) (*folder.State, error) {
	return id.ReadState(func(name string) ([]byte, bool, error) {
		file, err := cfg.Folder.ReadFile(name)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, false, nil
		}
		return file, true, err
	}, cfg.Autosave)
}

func readFederation(f Folder, id *folder.Identity) (*federation.Federation, error) {
	if file, err := f.ReadFile(folder.FederationFile); err == nil {
		if fed, err := federation.Parse(file); err == nil && fed.ID() == id.Federation {
			return fed, nil
		}
	}
	return nil, errors.New("the folder's " + folder.FederationFile + " is damaged, " +
		"or not of the federation it joined: replace it with the copy that any of the servers publishes")
}
