package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// A State says what a look at stored data found. The functions that return one
// also return an error, unless the state is [Present] or [Absent].
type State int

const (
	// Unknown means that the look failed, so the data may be there and whole. It never
	// permits erasing, replacing, signing or reporting success.
	Unknown State = iota
	// Present means that the data is there, and that it passed its check if it has one.
	Present
	// Absent means that the file system says that nothing has the name.
	Absent
	// Damaged means that every byte was read, and that they failed their check.
	Damaged
)

// Read reads a whole file.
func Read(path string) ([]byte, State, error) { return look(path, os.ReadFile) }

// ReadChecked reads a whole file and decodes it. The file is [Damaged] if decode fails.
func ReadChecked[T any](path string, decode func([]byte) (T, error)) (T, State, error) {
	var none T
	data, state, err := Read(path)
	if state != Present {
		return none, state, err
	}
	value, err := decode(data)
	if err != nil {
		return none, Damaged, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return value, Present, nil
}

// Stat describes what path leads to.
func Stat(path string) (fs.FileInfo, State, error) { return look(path, os.Stat) }

// Lstat is [Stat], but describes a link itself.
func Lstat(path string) (fs.FileInfo, State, error) { return look(path, os.Lstat) }

// List lists a folder by name: all of it, or nothing.
func List(dir string) ([]fs.DirEntry, State, error) { return look(dir, os.ReadDir) }

// Open opens a file with the flags of [os.OpenFile].
func Open(path string, flag int) (*os.File, State, error) {
	return look(path, func(path string) (*os.File, error) { return os.OpenFile(path, flag, 0o600) })
}

// NotExist returns the error for a caller that must report [Absent] as one. No other state's error is [fs.ErrNotExist].
func NotExist(path string) error { return &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist} }

func look[T any](path string, at func(string) (T, error)) (T, State, error) {
	var none T
	found, err := at(path)
	if err == nil {
		return found, Present, nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		if err = brokenLink(path); err == nil {
			return none, Absent, nil
		}
	}
	return none, Unknown, err
}

// brokenLink fails if path goes through a link that leads nowhere, as a link to a disk that is not mounted does.
func brokenLink(path string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		if parent := filepath.Dir(path); parent != path {
			return brokenLink(parent)
		}
		return nil
	}
	if err != nil || info.Mode()&fs.ModeSymlink == 0 {
		return err
	}
	if _, err = os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is a link that leads nowhere", path)
	}
	return err
}
