package submission

// EraseGODEBUG is the GODEBUG under which the runtime leaves no copy of what a [Sender]
// overwrites. The runtime then overwrites freed memory; it does not move a stack to shrink it,
// which abandons the old one; and it does not interrupt a goroutine by a signal,
// which saves the registers.
const EraseGODEBUG = "clobberfree=1,gcshrinkstackoff=1,asyncpreemptoff=1"

// Aside calls f on a stack of its own, which is then overwritten and freed. A goroutine that
// called a [Sender] itself would be left with a stack of 128 KB.
func Aside(f func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		leaveNoTrace(f)
	}()
	<-done
}

// leaveNoTrace calls f, and overwrites the stack that f used.
//
//go:noinline
func leaveNoTrace(f func()) {
	// The first call grows the stack, which would otherwise be moved, secrets and all.
	clearStack()
	defer clearStack()
	f()
}

// clearStack overwrites the stack below its caller, deeper than a sender reaches.
//
//go:noinline
func clearStack() {
	var stack [112 << 10]byte
	erase(stack[:])
}

//go:noinline
func erase(b []byte) { clear(b) }
