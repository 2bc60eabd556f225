package abfile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"syscall/js"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/promise"
)

// ErrStorage means that the browser does not let the page keep files.
var ErrStorage = errors.New("the browser's storage cannot be used")

// A Folder is a client's folder in the browser's origin private file system (OPFS). Each file is a
// [SlotPair], whose two slots are written alternately. A Folder works only in a dedicated worker.
// Its access handles are exclusive and are never closed, so no other worker can use the files.
type Folder struct {
	OnCleared func() // is called when a write finds that the browser has deleted the file

	mu    sync.Mutex
	files map[string]SlotPair
}

// ReadFile implements client.Folder.
func (f *Folder) ReadFile(name string) (data []byte, err error) {
	err = f.with(name, func(file SlotPair) error { data, err = file.Read(); return err })
	if err != nil {
		return nil, &fs.PathError{Op: "read", Path: name, Err: err}
	}
	return data, nil
}

// WriteFile implements client.Folder. A browser may let writes to a deleted file succeed, so it
// then looks for the file. That wait also lets the worker answer its page between any two writes.
func (f *Folder) WriteFile(name string, data []byte) error {
	return f.with(name, func(file SlotPair) error {
		err := catching(func() error { return file.Write(data) })
		_, lost := find(name+".0", false)
		if thrown, ok := lost.(js.Error); ok && thrown.Get("name").String() == "NotFoundError" {
			f.OnCleared()
		}
		return cmp.Or(err, lost)
	})
}

func catching(do func() error) (err error) {
	defer func() {
		if thrown := recover(); thrown != nil { // which is how syscall/js reports an exception
			err = fmt.Errorf("%w: %v", ErrStorage, thrown)
		}
	}()
	return do()
}

func (f *Folder) with(name string, use func(SlotPair) error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return catching(func() error {
		file, err := f.pair(name)
		if err != nil {
			return err
		}
		return use(file)
	})
}

func (f *Folder) pair(name string) (file SlotPair, err error) {
	if f.files == nil {
		f.files = map[string]SlotPair{}
	}
	file = f.files[name]
	for i := range file {
		if file[i] == nil {
			if file[i], err = open(fmt.Sprint(name, ".", i)); err != nil {
				return file, fmt.Errorf("%w: %w", ErrStorage, err)
			}
			f.files[name] = file
		}
	}
	return file, nil
}

func find(name string, create bool) (js.Value, error) {
	root, err := promise.Await(js.Global().Get("navigator").Get("storage").Call("getDirectory"))
	if err != nil {
		return js.Value{}, err
	}
	return promise.Await(root.Call("getFileHandle", name, map[string]any{"create": create}))
}

func open(name string) (Slot, error) {
	file, err := find(name, true)
	if err != nil {
		return nil, err
	}
	// After a reload, the old worker's files can stay open for a moment.
	for range 100 {
		var access js.Value
		if access, err = promise.Await(file.Call("createSyncAccessHandle")); err == nil {
			return handle{access}, nil
		}
		time.Sleep(100 * time.Millisecond)
	}
	return nil, err
}

type handle struct{ js.Value }

func (h handle) Read() ([]byte, error) {
	content := make([]byte, h.Call("getSize").Int())
	buffer := js.Global().Get("Uint8Array").New(len(content))
	if h.Call("read", buffer, map[string]any{"at": 0}).Int() != len(content) {
		return nil, ErrStorage
	}
	js.CopyBytesToGo(content, buffer)
	return content, nil
}

func (h handle) Overwrite(content []byte) error {
	buffer := js.Global().Get("Uint8Array").New(len(content))
	js.CopyBytesToJS(buffer, content)
	if h.Call("write", buffer, map[string]any{"at": 0}).Int() != len(content) {
		return ErrStorage
	}
	h.Call("flush")
	return nil
}
