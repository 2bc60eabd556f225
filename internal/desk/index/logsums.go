package index

import (
	"bytes"
	"encoding/binary"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// This file checks the write-ahead log's own sums (https://sqlite.org/fileformat.html#wal_file_format).
// SQLite reads them only after a crash, and then takes damage for the end of the log.
// They are right from the moment of writing only because the writer has cache_spill off.

const (
	logHeaderSize, frameHeaderSize = 32, 24
	frameSize                      = frameHeaderSize + pageSize
	logSumSize                     = 8 // a sum ends each header, and the salts come before it
)

// logSum carries a sum on over some data, in the byte order that the log's header names.
func logSum(logHeader, sum []byte, data ...[]byte) []byte {
	var order binary.ByteOrder = binary.LittleEndian
	if logHeader[3]&1 == 1 {
		order = binary.BigEndian
	}
	a, b := binary.BigEndian.Uint32(sum), binary.BigEndian.Uint32(sum[4:])
	for _, d := range data {
		for ; len(d) > 0; d = d[8:] {
			a += order.Uint32(d) + b
			b += order.Uint32(d[4:]) + a
		}
	}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, a), b)
}

func readLogChecked(tls *libc.TLS, file, buffer uintptr, size int32, offset int64) int32 {
	read := cast[transferFunc](innerMethods(file).FxRead)
	code := read(tls, file, buffer, size, offset)
	fetch := func(size int, offset int64) []byte {
		p := tls.Alloc(size)
		defer tls.Free(size)
		if code == sqlite3.SQLITE_OK {
			code = read(tls, file, p, int32(size), offset)
		}
		return bytes.Clone(libc.GoBytes(p, size))
	}

	header := fetch(logHeaderSize, 0)
	sound := bytes.Equal(logSum(header, make([]byte, logSumSize), header[:24]), header[24:])
	if size >= pageSize { // a page, or after a crash a whole frame
		start := offset + int64(size) - frameSize
		before := start - pageSize // the end of the header before this frame's
		if start == logHeaderSize {
			before = start
		}
		frame, page := fetch(frameHeaderSize, start), libc.GoBytes(buffer, int(size))[size-pageSize:]
		adds := bytes.Equal(logSum(header, fetch(logSumSize, before-logSumSize), frame[:8], page), frame[16:])
		salted := bytes.Equal(frame[8:16], header[16:24])
		leftOver := size == frameSize && !adds && !salted // from before the log was begun anew
		sound = adds && salted || leftOver
	}
	if code == sqlite3.SQLITE_OK && !sound {
		return sqlite3.SQLITE_CORRUPT
	}
	return code
}
