package faulttest

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// byPath are the calls whose second argument is a path. The first of the others is an open file.
var (
	byPath = map[uint32]string{unix.SYS_OPENAT: "open", unix.SYS_NEWFSTATAT: "stat", unix.SYS_READLINKAT: "readlink",
		unix.SYS_MKDIRAT: "mkdir", unix.SYS_RENAMEAT: "rename", unix.SYS_UNLINKAT: "unlink"}
	byFile = map[uint32]string{unix.SYS_READ: "read", unix.SYS_PREAD64: "read", unix.SYS_GETDENTS64: "list", unix.SYS_FSTAT: "stat",
		unix.SYS_LSEEK: "seek", unix.SYS_WRITE: "write", unix.SYS_PWRITE64: "write", unix.SYS_FTRUNCATE: "truncate", unix.SYS_FSYNC: "sync"}
)

// These are seccomp_notif and seccomp_notif_resp, of seccomp_unotify(2).
type (
	notice struct {
		id         uint64
		_, _       uint32
		call, arch uint32
		_          uint64
		args       [6]uint64
	}
	answer struct {
		id    uint64
		_     int64
		errno int32
		flags uint32
	}
)

// failCall runs the operation on a thread of its own, whose calls wait for this goroutine's answer.
func failCall(n int, errno syscall.Errno, operation func()) (failed string, err error) {
	var listener uintptr
	ready, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // for good, so that the filter ends with the goroutine
		listener, err = filterThread()
		if close(ready); err == nil {
			operation()
		}
	}()
	if <-ready; err != nil {
		return "", err
	}
	defer unix.Close(int(listener))
	for {
		select {
		case <-done:
			return failed, nil
		default:
		}
		var call notice
		waiting := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if unix.Poll(waiting, 10); waiting[0].Revents&unix.POLLIN == 0 || !ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) {
			continue
		}
		reply := answer{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		if call.call != unix.SYS_WRITE || !strings.HasSuffix(call.String(), "testlog.txt") { // in which go test notes each file
			if n--; n == -1 {
				failed, reply = call.String(), answer{id: call.id, errno: -int32(errno)}
			}
		}
		for !ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&reply)) { // only a signal can make it fail
		}
	}
}

func ioctl(fd, request uintptr, argument unsafe.Pointer) bool {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(argument))
	return errno == 0
}

// filterThread makes the thread's calls on files wait for an answer through the listener.
func filterThread() (listener uintptr, err error) {
	const load, ifEqual, give = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	const callNumber, thirdArgument = 0, 32
	allow := unix.SockFilter{Code: give, K: unix.SECCOMP_RET_ALLOW}
	// Go's scheduler wakes itself by reading and writing eight bytes, and must never wait for a goroutine.
	program := []unix.SockFilter{
		{Code: load, K: callNumber}, {Code: ifEqual, K: unix.SYS_READ, Jt: 1}, {Code: ifEqual, K: unix.SYS_WRITE, Jf: 3},
		{Code: load, K: thirdArgument}, {Code: ifEqual, K: 8, Jf: 1}, allow,
		{Code: load, K: callNumber},
	}
	for _, calls := range []map[uint32]string{byPath, byFile} {
		for call := range calls {
			program = append(program, unix.SockFilter{Code: ifEqual, K: call, Jf: 1}, unix.SockFilter{Code: give, K: unix.SECCOMP_RET_USER_NOTIF})
		}
	}
	program = append(program, allow)
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV, // so no call is asked about twice
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})))
	if errno != 0 {
		return 0, errno
	}
	return listener, nil
}

func (c *notice) String() string {
	if name, ok := byFile[c.call]; ok {
		path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", c.args[0]))
		return name + " " + path
	}
	path := make([]byte, 512)
	if memory, err := os.Open("/proc/self/mem"); err == nil {
		defer memory.Close()
		memory.ReadAt(path, int64(c.args[1]))
	}
	path, _, _ = bytes.Cut(path, []byte{0})
	return byPath[c.call] + " " + string(path)
}
