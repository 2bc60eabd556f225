package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestWriteReplacesAndLeavesNothingElse(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a", "b")
	path := filepath.Join(dir, "file")
	if err := errors.Join(MkdirAll(dir), WriteFile(path, []byte("longer")), WriteFile(path, []byte("new"))); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(dir); string(data) != "new" || len(files) != 1 {
		t.Errorf("the folder has %v, and the file %q", files, data)
	}
	if err := errors.Join(Remove(dir), Remove(dir)); err != nil {
		t.Fatal(err)
	}
	if err := WriteFile(path, nil); err == nil {
		t.Error("wrote into a folder that was removed")
	}
}

func TestLock(t *testing.T) {
	dir := t.TempDir()
	unlock, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Lock(dir); !errors.Is(err, ErrLocked) {
		t.Errorf("second lock: %v", err)
	}
	unlock()
	if unlock, err = Lock(dir); err != nil {
		t.Fatalf("lock after unlock: %v", err)
	}
	unlock()
}

// watchSyncs notes each path that is synced. Syncs fail while *failure is not nil.
func watchSyncs(t *testing.T) (synced map[string]bool, failure *error) {
	synced, failure = map[string]bool{}, new(error)
	original := syncPath
	t.Cleanup(func() { syncPath = original })
	syncPath = func(path string) error {
		synced[path] = *failure == nil
		return *failure
	}
	return synced, failure
}

func TestAFolderThatExistsIsStillSyncedIfItsMakerDidNotGetThatFar(t *testing.T) {
	synced, failure := watchSyncs(t)
	parent := t.TempDir()
	*failure = errors.New("the disk failed")
	if err := MkdirAll(filepath.Join(parent, "a")); err == nil {
		t.Fatal("a failed sync was no error")
	}
	*failure = nil
	if err := MkdirAll(filepath.Join(parent, "a", "b")); err != nil || !synced[parent] {
		t.Errorf("synced %v, and %v", synced, err)
	}
}

func TestLockSyncsWhatAKilledOwnerLeft(t *testing.T) {
	synced, _ := watchSyncs(t)
	dir := t.TempDir()
	inner, file := filepath.Join(dir, "inner"), filepath.Join(dir, "inner", "file")
	if err := errors.Join(os.Mkdir(inner, 0o700), os.WriteFile(file, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	unlock, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer unlock()
	for _, path := range []string{filepath.Dir(dir), dir, inner, file} {
		if !synced[path] {
			t.Errorf("%s is not synced", path)
		}
	}
}
