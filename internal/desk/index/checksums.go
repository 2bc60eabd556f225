package index

import (
	"encoding/binary"
	"hash/crc32"
	"sync"
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// This file ends each page of the index with a checksum, since SQLite would take a damaged word for another word.
// It wraps SQLite's own layer of files (https://sqlite.org/vfs.html). A layer made with modernc.org/sqlite/vfs
// would need no package unsafe, but can neither lock against another process nor share a write-ahead log.

const pageSize, sumSize = 4096, 4

type filePage [pageSize]byte

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// sum depends on the offset, so that a page in the wrong place fails too.
func (p *filePage) sum(offset int64) uint32 {
	return crc32.Update(uint32(offset/pageSize), castagnoli, p[:pageSize-sumSize])
}

// createChecked makes an empty database whose pages keep room for a checksum, unless there is a file.
// No statement of SQL can ask for that room. https://sqlite.org/fileformat.html has the layout.
func createChecked(path string) error {
	if info, state, err := durable.Stat(path); err != nil || state == durable.Present && info.Size() > 0 {
		return err
	}
	var p filePage
	copy(p[:], "SQLite format 3\x00")
	binary.BigEndian.PutUint16(p[16:], pageSize)
	copy(p[18:], []byte{2, 2, sumSize, 64, 32, 32})       // a write-ahead log, the room, and three constants
	p[100] = 13                                           // the list of tables is one leaf,
	binary.BigEndian.PutUint16(p[105:], pageSize-sumSize) // with nothing in it
	binary.BigEndian.PutUint32(p[pageSize-sumSize:], p.sum(0))
	return durable.WriteFile(path, p[:])
}

// The types of the functions that are wrapped. SQLite keeps each Go function as a uintptr.
type (
	openFunc     = func(tls *libc.TLS, vfs, name, file uintptr, flags int32, outFlags uintptr) int32
	transferFunc = func(tls *libc.TLS, file, buffer uintptr, size int32, offset int64) int32
	traitsFunc   = func(tls *libc.TLS, file uintptr) int32
)

// cast converts between a uintptr and a function, or a pointer into SQLite's memory.
func cast[To, From any](from From) To { return *(*To)(unsafe.Pointer(&from)) }

// permanent returns a copy of value in SQLite's memory, which is never freed.
func permanent[T any](tls *libc.TLS, value T) uintptr {
	p := sqlite3.Xsqlite3_malloc(tls, int32(unsafe.Sizeof(value)))
	*cast[*T](p) = value
	return p
}

// A layer is what SQLite sees, followed by what that wraps.
type layer[T any] struct{ outer, inner T }

// checkedFiles returns the name of the layer that checks pages.
var checkedFiles = sync.OnceValue(func() string {
	const name = "checked"
	tls := libc.NewTLS()
	defer tls.Close()
	inner := *cast[*sqlite3.Tsqlite3_vfs](sqlite3.Xsqlite3_vfs_find(tls, 0))
	outer := inner
	outer.FzName, outer.FxOpen = must.Get(libc.CString(name)), cast[uintptr, openFunc](openChecked)
	sqlite3.Xsqlite3_vfs_register(tls, permanent(tls, layer[sqlite3.Tsqlite3_vfs]{outer, inner}), 0) // failing that, no index opens
	return name
})

// checkedMethods has the methods that stand in for each set of SQLite's own, for each kind of file.
var checkedMethods sync.Map

func openChecked(tls *libc.TLS, vfs, name, file uintptr, flags int32, outFlags uintptr) int32 {
	code := cast[openFunc](cast[*layer[sqlite3.Tsqlite3_vfs]](vfs).inner.FxOpen)(tls, vfs, name, file, flags, outFlags)
	kind := flags & (sqlite3.SQLITE_OPEN_MAIN_DB | sqlite3.SQLITE_OPEN_WAL)
	if code != sqlite3.SQLITE_OK || kind == 0 {
		return code
	}
	f := cast[*sqlite3.Tsqlite3_file](file)
	key := [2]uintptr{f.FpMethods, uintptr(kind)}
	methods, known := checkedMethods.Load(key)
	if !known {
		inner := *cast[*sqlite3.Tsqlite3_io_methods](f.FpMethods)
		outer := inner
		if kind == sqlite3.SQLITE_OPEN_WAL {
			outer.FxRead = cast[uintptr, transferFunc](readLogChecked)
		} else {
			outer.FxRead, outer.FxWrite = cast[uintptr, transferFunc](readChecked), cast[uintptr, transferFunc](writeChecked)
			outer.FxDeviceCharacteristics = cast[uintptr, traitsFunc](wholePagesOnly)
		}
		methods, _ = checkedMethods.LoadOrStore(key, permanent(tls, layer[sqlite3.Tsqlite3_io_methods]{outer, inner}))
	}
	f.FpMethods = methods.(uintptr)
	return code
}

func innerMethods(file uintptr) *sqlite3.Tsqlite3_io_methods {
	return &cast[*layer[sqlite3.Tsqlite3_io_methods]](cast[*sqlite3.Tsqlite3_file](file).FpMethods).inner
}

func readChecked(tls *libc.TLS, file, buffer uintptr, size int32, offset int64) int32 {
	code := cast[transferFunc](innerMethods(file).FxRead)(tls, file, buffer, size, offset)
	if size != pageSize || code != sqlite3.SQLITE_OK { // only the file's header is read by itself, and then again with its page
		return code
	}
	if p := cast[*filePage](buffer); binary.BigEndian.Uint32(p[pageSize-sumSize:]) != p.sum(offset) {
		return sqlite3.SQLITE_CORRUPT
	}
	return code
}

func writeChecked(tls *libc.TLS, file, buffer uintptr, size int32, offset int64) int32 {
	if size == pageSize {
		p := cast[*filePage](buffer)
		binary.BigEndian.PutUint32(p[pageSize-sumSize:], p.sum(offset))
	}
	return cast[transferFunc](innerMethods(file).FxWrite)(tls, file, buffer, size, offset)
}

func wholePagesOnly(tls *libc.TLS, file uintptr) int32 {
	return cast[traitsFunc](innerMethods(file).FxDeviceCharacteristics)(tls, file) &^ sqlite3.SQLITE_IOCAP_SUBPAGE_READ
}
