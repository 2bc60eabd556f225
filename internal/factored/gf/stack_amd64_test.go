//go:build !purego && !race

package gf

import (
	"bytes"
	"runtime/debug"
	"testing"
	"unsafe"
)

// The assembly keeps round keys, and the end of the stream, on its stack.
func TestStreamsLeaveNothingOnTheStack(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // the collector may shrink the stack
	for path := range paths() {
		if path == plain {
			continue
		}
		key, stream := [32]byte{}, make([]byte, 63)
		for i := range key { // a hash function would itself leave the key on the stack
			key[i] = byte(i*i + 77)
		}
		stack := stackAfter(stream, &key)
		if bytes.Contains(stack, key[:16]) || bytes.Contains(stack, stream[48:]) {
			t.Errorf("%s: the key or the stream is still on the stack", path)
		}
	}
}

// stackAfter returns what AddStream leaves below its caller's frame.
//
//go:noinline
func stackAfter(dst []byte, key *[32]byte) []byte {
	below := make([]byte, 6000)
	growStack(len(dst))
	var top byte
	AddStream(dst, key)
	copy(below, unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(&top), -len(below))), len(below)))
	return below
}

//go:noinline
func growStack(i int) byte {
	var room [16384]byte
	room[i]++
	return room[i/2]
}
