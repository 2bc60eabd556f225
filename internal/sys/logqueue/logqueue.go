// Package logqueue writes a log in the background, so that a stuck pipe, terminal or disk stops nothing else.
package logqueue

import (
	"io"
	"sync"
	"time"
)

const (
	maxWaiting = 1 << 20 // bytes
	maxFlush   = 2 * time.Second
)

// A Writer takes each Write as one line. When too many wait, it drops the oldest.
type Writer struct {
	out    io.Writer
	notice func(dropped int) []byte

	mu      sync.Mutex
	lines   []string
	size    int           // of lines
	dropped int           // since the last notice that was written
	drained chan struct{} // nil while nothing is being written
}

// New returns a Writer to out. Where lines are missing, it puts the line that notice makes of their number.
func New(out io.Writer, notice func(dropped int) []byte) *Writer {
	return &Writer{out: out, notice: notice}
}

// Write never waits for the output, and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lines, w.size = append(w.lines, string(line)), w.size+len(line)
	for w.size > maxWaiting && len(w.lines) > 1 {
		w.pop()
		w.dropped++
	}
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain()
	}
	return len(line), nil
}

func (w *Writer) pop() string {
	line := w.lines[0]
	w.lines[0] = ""
	w.lines, w.size = w.lines[1:], w.size-len(line)
	return line
}

func (w *Writer) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.lines) > 0 {
		line, dropped := w.pop(), w.dropped
		w.dropped = 0
		w.mu.Unlock()
		dropped = w.send(line, dropped)
		w.mu.Lock()
		w.dropped += dropped
	}
	close(w.drained)
	w.drained = nil
}

// send writes a line that follows so many dropped ones. It returns how many are still to be reported.
func (w *Writer) send(line string, dropped int) int {
	if dropped > 0 {
		if _, err := w.out.Write(w.notice(dropped)); err != nil {
			return dropped + 1
		}
	}
	if _, err := io.WriteString(w.out, line); err != nil {
		return 1
	}
	return 0
}

// Flush waits until no line is left, or for two seconds.
func (w *Writer) Flush() {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(maxFlush):
		}
	}
}
