package clientport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/front/link"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A rawFront says whatever the test wants.
type rawFront struct {
	*link.Conn
	t       testing.TB
	frames  chan link.Frame // from the server, as long as there is room; no beats
	figures atomic.Pointer[link.Figures]
	paused  atomic.Bool
	ended   <-chan error
}

func (p *testPort) rawFront(name string) *rawFront {
	conn, ended := p.link(name)
	f := &rawFront{Conn: link.New(conn, true), t: p.t, frames: make(chan link.Frame, 1000), ended: ended}
	f.figures.Store(new(link.Figures))
	go f.Run(p.t.Context(), link.Handler{
		Frame: func(frame link.Frame) error {
			if frame.Payload = bytes.Clone(frame.Payload); frame.Kind != link.Beat {
				tryEnqueue(f.frames, frame)
			}
			return nil
		},
		Beat: func() []byte {
			if f.paused.Load() {
				<-p.t.Context().Done()
			}
			return coder.Append(nil, f.figures.Load().Serialize)
		},
	})
	f.Put(link.Hello, 0, make([]byte, 32))
	f.heard()
	return f
}

// heard returns the frames that have come since the last call.
func (f *rawFront) heard() []link.Frame { settle(); return drain(f.frames, cap(f.frames)) }

func (f *rawFront) isToldToClose() bool {
	return slices.ContainsFunc(f.heard(), func(frame link.Frame) bool { return frame.Kind == link.Close })
}

// wantEnd checks why the link has ended. Nil means that it has not.
func (f *rawFront) wantEnd(want error) {
	f.t.Helper()
	if got := endOf(f.ended); got != want {
		f.t.Errorf("the link has ended with %v, want %v", got, want)
	}
}

func endOf(ended <-chan error) error {
	if settle(); len(ended) == 0 {
		return nil
	}
	return <-ended
}

func caller(client uint32) []byte {
	return slices.Concat(roundtest.ClientKey(client).Public().(ed25519.PublicKey), make([]byte, 32))
}

func encode(m wire.Message) []byte {
	var b bytes.Buffer
	wire.Write(&b, m)
	return b.Bytes()
}

func frame(kind link.Kind, id uint64, payload []byte) []byte {
	header := binary.BigEndian.AppendUint64([]byte{byte(kind)}, id)
	return append(binary.BigEndian.AppendUint16(header, uint16(len(payload))), payload...)
}

var hello, opened = frame(link.Hello, 0, make([]byte, 32)), frame(link.Opened, 1, caller(1))

// junk is what ends a link.
var junk = map[string][]byte{
	"no hello":          opened,
	"two hellos":        slices.Concat(hello, hello),
	"no key":            frame(link.Hello, 0, nil),
	"a server's kind":   slices.Concat(hello, frame(link.Done, 0, nil)),
	"short figures":     slices.Concat(hello, frame(link.Beat, 0, []byte{1})),
	"a short caller":    slices.Concat(hello, frame(link.Opened, 1, make([]byte, 32))),
	"an ID used before": slices.Concat(hello, opened, frame(link.Closed, 1, nil), opened),
	"no such session":   slices.Concat(hello, frame(link.Message, 1, encode(&wire.Upload{}))),
}

func TestJunkFromAFrontEndsItsLink(t *testing.T) {
	withPort(t, func(t *testing.T, p *testPort) {
		p.SetFronts([]string{"a"})
		for name, stream := range junk {
			conn, ended := p.link("a")
			go io.Copy(io.Discard, conn)
			if conn.Write(stream); endOf(ended) != link.ErrBadFrame {
				t.Errorf("%s is taken", name)
			}
			conn.Close()
			settle()
		}
	})
}

func FuzzLink(f *testing.F) {
	for _, stream := range junk {
		f.Add(stream)
	}
	for _, m := range []wire.Message{&wire.Upload{}, &wire.Offer{}, &wire.Enrol{}, &wire.Follow{}, &wire.WantKeys{Round: 2}} {
		f.Add(slices.Concat(hello, opened, frame(link.Message, 1, encode(m)), frame(link.Fetch, 1, encode(m))))
	}
	p := idlePort(f)
	p.SetFronts([]string{"a"})
	p.enrol(1)
	p.publish("a")
	f.Fuzz(func(t *testing.T, stream []byte) {
		conn, ended := (&testPort{Port: p.Port, t: t}).link("a")
		conn.Write(stream)
		conn.Close()
		if <-ended; p.Connections() != 0 {
			t.Error("a slot has outlived its link")
		}
	})
}

// A client that could end a link could cut off everyone at its front.
func TestABadMessageEndsOnlyItsSession(t *testing.T) {
	withPort(t, func(t *testing.T, p *testPort) {
		p.SetFronts([]string{"a"})
		f, slow := p.rawFront("a"), encode(&wire.WantInvitationStates{})
		for i, payloads := range [][][]byte{{slow}, {nil}, {encode(&wire.Body{})}, {append(slow, 0)}, {slow, slow}, {slow, nil}} {
			id := uint64(i + 1)
			f.Put(link.Opened, id, caller(1))
			for _, payload := range payloads {
				f.Put(link.Message, id, payload)
			}
			if f.isToldToClose() != (i > 0) {
				t.Errorf("case %d: the wrong session goes on", i)
			}
		}
		f.wantEnd(nil)
	})
}

func TestARequestReadsOnlyWhatItHasAskedFor(t *testing.T) {
	const limit = 100_000
	for size, want := range map[int]bool{limit - 5: true, limit - 4: false, -1: false} {
		withPort(t, func(t *testing.T, p *testPort) {
			p.SetFronts([]string{"a"})
			f := p.rawFront("a")
			f.Put(link.Opened, 1, caller(1))
			f.heard()
			s := p.fronts.listed["a"].link.allSessions()[0]
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			s.request = &request{ctx: ctx, cancel: cancel}
			s.SetReadDeadline(time.Now().Add(p.fed.Period))
			go func() {
				if asked := <-f.frames; asked.Kind == link.Read && size >= 0 {
					f.Stream(ctx, link.Message, 1, &wire.Body{Bytes: make([]byte, size)})
				}
			}()
			if _, err := s.Receive(limit); (err == nil) != want || ctx.Err() != nil {
				t.Errorf("a body of %d bytes: %v", size, err)
			}
		})
	}
}

func TestAFrontsFloodIsBoundedAndPaced(t *testing.T) {
	withPort(t, func(t *testing.T, p *testPort) {
		p.SetFronts([]string{"a"})
		p.enrol(1)
		f, before, stranger := p.rawFront("a"), runtime.NumGoroutine(), caller(2)
		l := p.fronts.listed["a"].link
		for range maxStrangersRequests - 100 { // as if so many had come already
			l.strangers <- struct{}{}
		}
		for id := range uint64(1000) {
			f.Put(link.Opened, id+1, stranger)
			f.PutMessage(link.Message, id+1, &wire.WantInvitationStates{}) // which waits for the log
		}
		if f.heard(); runtime.NumGoroutine() > before+200 {
			t.Errorf("it has started %d goroutines", runtime.NumGoroutine()-before)
		}
		f.Put(link.Opened, 1001, caller(1))
		f.PutMessage(link.Message, 1001, &wire.Upload{Deal: new(wire.Deal)})
		if f.isToldToClose() {
			t.Error("strangers have kept a member from dealing")
		}

		l.pace.ReserveN(time.Now(), l.pace.Burst())
		l.pace.ReserveN(time.Now(), 3*requestRate)
		settle()
		f.Put(link.Opened, 1002, stranger)
		if len(f.heard()) > 0 {
			t.Error("it is heard while it is over its rate")
		}
		f.wantEnd(nil)
	})
}

// Each old round is a copy in the server's memory.
func TestAFrontThatNeverReadsDelaysNobodyAndIsCutOff(t *testing.T) {
	withPort(t, func(t *testing.T, p *testPort) {
		p.SetFronts([]string{"a", "b"})
		p.enrol(2)
		var texts []string
		for i := range 5000 {
			texts = append(texts, fmt.Sprintf("%0160d", i))
		}
		for range 6 {
			p.publish(texts...)
			texts = nil
		}
		archive := &flakyArchive{Archive: p.cache.archive, reads: 1}
		p.cache.archive = archive
		honest, before := p.runFront("b", 100), runtime.NumGoroutine()
		deaf, ended := p.link("a")
		deaf.Write(slices.Concat(hello, opened))
		for id := range uint64(5 * link.MaxFetches) {
			deaf.Write(frame(link.Fetch, id, encode(&wire.Follow{Detail: wire.Posts})))
			deaf.Write(frame(link.Message, 1, encode(&wire.Upload{})))
		}
		if settle(); archive.reads > 2 || runtime.NumGoroutine() > before+2*link.MaxFetches {
			t.Errorf("it has read %d copies, in %d goroutines", archive.reads-1, runtime.NumGoroutine()-before)
		}
		conn, began := honest.connect(2), time.Now()
		if conn.Send(&wire.Follow{Once: true, Detail: wire.Posts}); next(conn) == nil || time.Since(began) > 0 {
			t.Errorf("another front's client has waited for %v", time.Since(began))
		}
		for range 11 {
			deaf.Write(frame(link.Beat, 0, nil))
			time.Sleep(time.Second)
		}
		if endOf(ended) == nil {
			t.Error("it is still linked")
		}
	})
}

func TestAFrontFetchesOnlyWhatIsPublic(t *testing.T) {
	withPort(t, func(t *testing.T, p *testPort) {
		var mayServe atomic.Bool
		p.config.MayServeTexts = mayServe.Load
		p.publish("a")
		archive := &flakyArchive{Archive: p.cache.archive}
		p.cache.archive = archive
		p.SetFronts([]string{"a"})
		f := p.rawFront("a")
		for i, c := range []struct {
			request        wire.Message
			mayServe, want bool
		}{
			{&wire.Follow{From: 1}, true, false}, // and the operator is not told of a failed read
			{&wire.WantKeys{Round: 2}, true, false}, {&wire.WantKeys{Round: 2}, true, true},
			{&wire.Follow{Detail: wire.Posts}, false, false}, {&wire.Follow{Detail: wire.Posts}, true, true},
			{&wire.WantTexts{}, false, false}, {&wire.WantTexts{}, true, true},
			{&wire.Follow{Detail: wire.Digests}, false, true}, {&wire.WantRoots{}, true, false},
		} {
			mayServe.Store(c.mayServe)
			f.PutMessage(link.Fetch, 1, c.request)
			if _, refused := f.heard()[0].Message().(*wire.Done); refused == c.want {
				t.Errorf("case %d: refused: %v", i, refused)
			}
		}
	})
}

func TestAFrontHasNoMoreSessionsThanAnyHasSeats(t *testing.T) {
	p := idlePort(t)
	l := p.newLink(t.Context(), nil, false)
	for l.lastID < link.MaxSeats+maxStrangersRequests {
		l.lastID++
		l.sessions[l.lastID] = nil
	}
	if l.open(link.Frame{ID: l.lastID + 1, Payload: caller(1)}) == nil {
		t.Error("it may open one more")
	}
}

// A round may be published just as a session ends.
func TestASessionThatHasEndedTakesNoSlot(t *testing.T) {
	p := idlePort(t)
	l := p.newLink(t.Context(), nil, false)
	l.open(link.Frame{ID: 1, Payload: caller(1)})
	l.sessions[1].end()
	p.enrol(1)
	if l.sessions[1].sendStatus(true); p.Connections() != 0 {
		t.Error("it has a slot for good")
	}
}

// The client has expired, and come back through another server.
func TestAClientIsToldOfItsNewNumber(t *testing.T) {
	p := idlePort(t)
	p.enrol(1)
	l := p.newLink(t.Context(), nil, false)
	l.open(link.Frame{ID: 1, Payload: caller(1)})
	s := l.sessions[1]
	s.lastStatus.Client = 9
	if s.sendStatus(false); s.lastStatus.Client != 1 {
		t.Error("it is left with its old number")
	}
}

// If members shared fewer places than a front has seats, some could keep the rest from dealing while the server vouched.
func TestMembersSlowRequestsKeepNoOtherMemberOut(t *testing.T) {
	p := idlePort(t)
	p.enrol(1)
	l := p.newLink(t.Context(), nil, false)
	for range link.MaxSeats - 1 {
		tryEnqueue(l.members, struct{}{})
	}
	l.open(link.Frame{ID: 1, Payload: caller(1)})
	if !l.sessions[1].take(link.Frame{Payload: encode(&wire.Upload{Deal: new(wire.Deal)})}) {
		t.Error("its dealing is refused")
	}
	l.tasks.Wait()
}
