package wire

import (
	"sync"
	"time"
)

const (
	// batchSize is how much of a message goes to the kernel at once. TLS would
	// otherwise make a system call for every 16 KiB.
	batchSize = 128 << 10
	// maxHeld is the most that may wait for the next message. The sender may pause
	// before that one, and the end of a large message should not wait too.
	maxHeld = 32 << 10
	// writeTimeout is how long the other side may take to read one batch.
	writeTimeout = 30 * time.Second
)

// batches are shared, so that an idle connection holds no buffer.
var batches = sync.Pool{New: func() any { return new([batchSize]byte) }}

// A socket lies under TLS and gathers the records of a message into batches.
type socket struct {
	*RecordLimiter

	mu       sync.Mutex // TLS also writes from Read, to send alerts
	batch    []byte     // nil unless gathering
	depth    int        // calls of gather that are not yet released
	hijacked bool       // the caller sets the deadlines
}

// gather holds writes back until a batch is full or release is called.
func (s *socket) gather() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.depth == 0 {
		s.batch = batches.Get().(*[batchSize]byte)[:0]
	}
	s.depth++
}

func (s *socket) release() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.depth--
	if s.depth > 0 {
		if len(s.batch) <= maxHeld {
			return nil
		}
		return s.flush()
	}
	err := s.flush()
	batches.Put((*[batchSize]byte)(s.batch[:batchSize]))
	s.batch = nil
	return err
}

// Write takes one TLS record at a time, which is far smaller than a batch.
func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.batch)+len(p) > cap(s.batch) {
		if err := s.flush(); err != nil {
			return 0, err
		}
	}
	if len(p) > cap(s.batch) {
		return s.write(p)
	}
	s.batch = append(s.batch, p...)
	return len(p), nil
}

func (s *socket) flush() (err error) {
	if len(s.batch) > 0 {
		_, err = s.write(s.batch)
		s.batch = s.batch[:0]
	}
	return err
}

func (s *socket) write(p []byte) (int, error) {
	if !s.hijacked {
		if err := s.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return 0, err
		}
	}
	return s.Conn.Write(p)
}
