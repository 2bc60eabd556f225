package wire

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// vectors has a message of every kind, and its encoding.
var vectors = []struct {
	message Message
	hex     string
}{
	{&Status{federation.Enrolled, 7, 9, true, 1000, submission.Admission{Round: 8, Header: [4]byte{1, 2, 3, 4}}, federation.Ticket{}, NewKeys{}}, "01" + "01" + "00000007" + "0000000000000009" + "01" + "00000000000003e8" + "0000000000000008" + "01020304" + "00"},
	{&Status{Standing: federation.Enrolled, NewKeys: NewKeys{2: {Round: 3}}}, "01" + "01" + zeros(33) + "04" + "0000000000000003" + zeros(8+1216+64)},
	{&NewKey{3, 4, [1216]byte{5}, [64]byte{6}}, "39" + "0000000000000003" + "0000000000000004" + "05" + zeros(1215) + "06" + zeros(63)},
	{&Enrol{[]byte{1}}, "02" + "0000000101"},
	{&Refusal{Used}, "0301"},
	{&FrontCertificate{3, [64]byte{9}}, "1a" + "0000000000000003" + "09" + zeros(63)},
	{&Attested{&Refusal{Used}, [64]byte{9}}, "1b" + "0301" + "09" + zeros(63)},
	{&Follow{258, true, Posts, true}, "04" + "0000000000000102" + "01" + "02" + "01"},
	{&Update{300, true, []byte{7}, Digests, []byte{8}}, "0b" + "ac02" + "01" + "0107" + "01" + "0108"},
	{&Round{[]byte{1}}, "05" + "0000000101"},
	{&Upload{3, nil, [4]byte{1}, [16]byte{2}, []byte{4}, submission.MACs{6: {5}}}, "09" + "03" + "00" + "0104" + "02" + zeros(15) + zeros(48) + "05" + zeros(7) + "01000000"},
	{&Upload{Deal: &Deal{submission.Signed{1}, [7][1616]byte{6: {2}}}, Claim: []byte{}}, "09" + "00" + "01" + "00" + zeros(16+56) + "01" + zeros(767) + zeros(6*1616) + "02" + zeros(1615)},
	{&UploadReply{3, Undealt}, "07" + "0000000000000003" + "06"},
	{&Receipt{3, 0x42, submission.MACs{1: {8}, 6: {9}}}, "0a" + "03" + "42" + "08" + zeros(7) + "09" + zeros(7)},
	{&WantKeys{3}, "0d" + "0000000000000003"},
	{&Keys{3, [7][]byte{6: {9}}}, "0e" + "0000000000000003" + zeros(6*4) + "0000000109"},
	{&WantAttendance{3}, "0f" + "0000000000000003"},
	{&Attendance{3, []byte{9}}, "10" + "0000000000000003" + "0000000109"},
	{&WantBatches{3, [][32]byte{{9}}}, "20" + "0000000000000003" + "00000001" + "09" + zeros(31)},
	{&Batch{[32]byte{9}, []byte{1}, []byte{}}, "35" + "09" + zeros(31) + "0000000101" + "00000000"},
	{&WantUnlogged{3}, "36" + "0000000000000003"},
	{&Receipts{4, []submission.MAC{{5}}}, "22" + "00000004" + "00000001" + "05" + zeros(7)},
	{&WantRoots{3, [][32]byte{{9}}}, "25" + "0000000000000003" + "00000001" + "09" + zeros(31)},
	{&WantFragments{3, true, 4, []ClaimID{{5, [32]byte{9}}}}, "37" + "0000000000000003" + "01" + "00000004" + "00000001" + "00000005" + "09" + zeros(31)},
	{&Fragment{5, []byte{1, 2}}, "38" + "00000005" + "00000002" + "0102"},
	{&WantBucket{3, 5}, "2c" + "0000000000000003" + "00000005"},
	{&Roots{[]DealtRoots{{1, submission.Shared{Dealing: submission.Context{Key: [32]byte{2}, Client: 3, First: 4, Life: 5}, Roots: submission.SharedRoots{{7}}}}}},
		"26" + "00000001" + "0001" + "02" + zeros(31) + "00000003" + "0000000000000004" + "05" + "07" + zeros(479)},
	{&Offer{3, true}, "06" + "0000000000000003" + "01"},
	{&Body{[]byte{1, 2}}, "08" + "000000020102"},
	{&Moved{7, []byte{9}}, "0c" + "07" + "0000000109"},
	{&Subscribe{3}, "21" + "0000000000000003"},
	{&Share{6, []byte{}}, "23" + "00000006" + "00000000"},
	{&Cosignature{[]byte{1}}, "24" + "0000000101"},
	{&Vouch{true, false}, "34" + "01" + "00"},
	{&Witness{2, [32]byte{31: 9}}, "30" + "00000002" + strings.Repeat("00", 31) + "09"},
	{&WantAudit{3}, "31" + "0000000000000003"},
	{&WantProducts{3, 1, 2, 5}, "2d" + "0000000000000003" + "00000001" + "00000002" + "00000005"},
	{&Product{1, 5, []byte{9}}, "2e" + "00000001" + "00000005" + "00000001" + "09"},
	{&WantSum{3}, "27" + "0000000000000003"},
	{&WantRecord{3}, "2f" + "0000000000000003"},
	{&WantRounds{3}, "28" + "0000000000000003"},
	{&LogRequest{[]byte{1}}, "29" + "0000000101"},
	{&Data{[]byte{1}}, "2a" + "0000000101"},
	{&Done{}, "2b"},
	{&Pulse{}, "3b"},
	{&Era{2}, "14" + "00000002"},
	{&WantFederation{2}, "15" + "00000002"},
	{&WantEraSnapshot{}, "32"},
	{&Head{3, [32]byte{1}, [7][72]byte{6: {2}}}, "33" + "0000000000000003" + "01" + zeros(31) + zeros(6*72) + "02" + zeros(71)},
	{&WantTexts{3}, "3c" + "0000000000000003"},
	{&WantGaps{true}, "3d01"},
	{&Gaps{[]byte("v1"), 9, []Gap{{3, 1, []byte("a")}}, true}, "3e" + "000000027631" + "00000009" + "00000001" + "0000000000000003" + "00000001" + "0000000161" + "01"},
	{&Rejoin{federation.RejoinRequest{Client: [32]byte{1}, Ticket: federation.Ticket{2}, Signature: [64]byte{3}}}, "16" + "01" + zeros(31) + "02" + zeros(15) + "03" + zeros(63)},
	{&Cancel{federation.Cancellation{Newsroom: [32]byte{1}, First: 2, Last: 3, Signature: [64]byte{4}}}, "17" + "01" + zeros(31) + "00000002" + "00000003" + "04" + zeros(63)},
	{&WantInvitationStates{1, 2}, "18" + "00000001" + "0002"},
	{&InvitationStates{9, true, []federation.InvitationState{federation.InvitationUsed, federation.InvitationCancelled}}, "19" + "00000009" + "01" + "000000020201"},
}

func zeros(n int) string { return hex.EncodeToString(make([]byte, n)) }

func TestOnlyAnExpiredClientIsSentATicket(t *testing.T) {
	m := &Status{Standing: federation.Expired, Ticket: federation.Ticket{7}}
	b := encode(t, m)
	if got, _ := Read(bytes.NewReader(b), MaxControlMessage); !reflect.DeepEqual(got, m) || len(b) != len(encode(t, new(Status)))+len(m.Ticket) {
		t.Errorf("%x decodes as %+v", b, got)
	}
}

func TestInvitationStatesComeInPages(t *testing.T) {
	for _, m := range []Message{&WantInvitationStates{1, MaxInvitationStates + 1}, &InvitationStates{States: make([]federation.InvitationState, MaxInvitationStates+1)}, &InvitationStates{States: []federation.InvitationState{federation.InvitationRemoved + 1}}} {
		if _, err := Read(bytes.NewReader(encode(t, m)), 1<<20); err == nil {
			t.Errorf("a %T passes", m)
		}
	}
}

func encode(t testing.TB, m Message) []byte {
	var b bytes.Buffer
	if err := Write(&b, m); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

func TestVectors(t *testing.T) {
	kinds := map[kind]bool{}
	for _, v := range vectors {
		kinds[v.message.kind()] = true
	}
	if len(kinds) != len(newMessage) {
		t.Errorf("vectors for %d of %d kinds", len(kinds), len(newMessage))
	}
	for _, v := range vectors {
		b := encode(t, v.message)
		if got := hex.EncodeToString(b); got != v.hex {
			t.Errorf("%T encodes as %s, want %s", v.message, got, v.hex)
		}
		if m, err := Read(bytes.NewReader(b), len(b)); err != nil || !reflect.DeepEqual(m, v.message) {
			t.Errorf("%T decodes as %v, %v", v.message, m, err)
		}
		if _, err := Read(bytes.NewReader(b), len(b)-1); !errors.Is(err, coder.ErrTooLarge) {
			t.Errorf("%T one byte over the limit: %v", v.message, err)
		}
		for n := range b {
			if _, err := Read(bytes.NewReader(b[:n]), len(b)); err == nil {
				t.Errorf("%T was accepted with only %d bytes", v.message, n)
			}
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, v := range vectors {
		f.Add(encode(f, v.message))
	}
	f.Add([]byte{8, 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		r := bytes.NewReader(data)
		m, err := Read(r, MaxControlMessage)
		if err == nil && !bytes.Equal(encode(t, m), data[:len(data)-r.Len()]) {
			t.Fatalf("%T has two encodings", m)
		}
	})
}

func newKey() (ed25519.PublicKey, ed25519.PrivateKey) {
	public, private, _ := ed25519.GenerateKey(nil)
	return public, private
}

// echo runs a server that lets in one key and sends back one message.
func echo(t *testing.T, own ed25519.PrivateKey, allowed ed25519.PublicKey) (address string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	acceptor, _ := NewAcceptor(own, func(k ed25519.PublicKey) bool { return k.Equal(allowed) })
	go func() {
		raw, err := l.Accept()
		if err != nil {
			return
		}
		defer raw.Close()
		if c, _, err := acceptor.Accept(t.Context(), raw); err == nil {
			if m, err := c.Receive(1 << 20); err == nil {
				c.Send(m)
			}
		}
	}()
	return l.Addr().String()
}

func TestKeysArePinnedBothWays(t *testing.T) {
	serverPublic, serverKey := newKey()
	clientPublic, clientKey := newKey()
	otherPublic, otherKey := newKey()
	sent := &Body{make([]byte, 3*writeBufferSize+40)}
	rand.Read(sent.Bytes)
	roundTrip := func(own ed25519.PrivateKey, expect ed25519.PublicKey) (Message, error) {
		c, err := Dial(t.Context(), nil, echo(t, serverKey, clientPublic), own, expect)
		if err != nil {
			return nil, err
		}
		defer c.Close()
		if curve := c.(*TLSConn).tls.ConnectionState().CurveID; curve != tls.X25519MLKEM768 {
			t.Errorf("key exchange is %v", curve)
		}
		c.Send(sent)
		return c.Receive(1 << 20)
	}
	if m, err := roundTrip(clientKey, serverPublic); err != nil || !reflect.DeepEqual(m, sent) {
		t.Errorf("with the right keys: %v", err)
	}
	if _, err := roundTrip(clientKey, otherPublic); !errors.Is(err, ErrWrongKey) {
		t.Errorf("with an impostor as server: %v", err)
	}
	if _, err := roundTrip(otherKey, serverPublic); err == nil {
		t.Error("an unknown key was served")
	}
}

// Messages carry no version of their own: the handshake settles it for all.
func TestAnotherVersionIsRefused(t *testing.T) {
	_, serverKey := newKey()
	clientPublic, clientKey := newKey()
	for _, offered := range [][]string{{"lanternwall/6"}, {"lanternwall/1"}, {"lanternwall/2"}, {"lanternwall/4"}, {"lanternwall/4", "lanternwall/1"}, {"lanternwall/5", "lanternwall/1"}, nil} {
		config, _ := PinnedTLS(clientKey, nil, protocol)
		config.NextProtos, config.VerifyConnection = offered, nil // so only the server can refuse
		c, err := tls.Dial("tcp", echo(t, serverKey, clientPublic), config)
		if err == nil {
			Write(c, &Offer{Round: 1})
			_, err = Read(c, MaxControlMessage)
			c.Close()
		}
		if want := slices.Contains(offered, "lanternwall/6"); (err == nil) != want {
			t.Errorf("offering %q: %v", offered, err)
		}
	}
}

func TestOnlyTheServerItselfCanSayThatItRunsAnotherVersion(t *testing.T) {
	public, key := newKey()
	_, otherKey := newKey()
	for name, c := range map[string]struct {
		key    ed25519.PrivateKey
		speaks []Protocol
		dial   Protocol
		want   bool
	}{
		"the first version":      {key, []Protocol{"lanternwall/1"}, protocol, true},
		"a later version":        {key, []Protocol{"lanternwall/7", "lanternwall/1"}, protocol, true},
		"in a later era":         {key, []Protocol{"lanternwall/1 era 2"}, PeerProtocol(2), true},
		"this version":           {key, withFallbacks(protocol), protocol, false},
		"another era":            {key, withFallbacks(PeerProtocol(1)), PeerProtocol(2), false},
		"an impostor":            {otherKey, []Protocol{"lanternwall/1"}, protocol, false},
		"an impostor with alert": {otherKey, []Protocol{"x"}, protocol, false},
	} {
		config := must.Get(PinnedTLS(c.key, func(ed25519.PublicKey) bool { return true }, c.speaks...))
		listener := must.Get(tls.Listen("tcp", "127.0.0.1:0", config))
		go func() {
			if conn, err := listener.Accept(); err == nil {
				io.Copy(io.Discard, conn)
				conn.Close()
			}
		}()
		conn, err := c.dial.Dial(t.Context(), nil, listener.Addr().String(), otherKey, public)
		if errors.Is(err, ErrOtherVersion) != c.want || (err == nil) != (name == "this version") {
			t.Errorf("%s: %v", name, err)
		} else if err == nil {
			conn.Close()
		}
		listener.Close()
	}
}

// A writeCounter counts the writes to a connection.
type writeCounter struct {
	net.Conn
	writes int
}

func (c *writeCounter) Write(p []byte) (int, error) {
	c.writes++
	return c.Conn.Write(p)
}

// connect returns the dialling end of a connection whose other end reads nothing, or everything.
func connect(t *testing.T, read bool) (*TLSConn, *writeCounter) {
	public, key := newKey()
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	go func() {
		acceptor := must.Get(NewAcceptor(key, func(ed25519.PublicKey) bool { return true }))
		if _, _, err := acceptor.Accept(t.Context(), far); err == nil && read {
			io.Copy(io.Discard, far)
		}
	}()
	counter := &writeCounter{Conn: near}
	dial := func(context.Context, string, string) (net.Conn, error) { return counter, nil }
	conn := must.Get(protocol.Dial(t.Context(), dial, "", key, public))
	counter.writes = 0
	return conn, counter
}

func TestOnlySmallMessagesWaitInTheBuffer(t *testing.T) {
	conn, counter := connect(t, true)
	conn.Buffered(func() error {
		for range 100 {
			conn.Send(&Done{})
		}
		if counter.writes != 0 {
			t.Errorf("small messages took %d writes", counter.writes)
		}
		conn.Send(&Data{Bytes: make([]byte, maxHeld)})
		if counter.writes != 1 {
			t.Errorf("after a large message there were %d writes", counter.writes)
		}
		return conn.Send(&Done{})
	})
	if counter.writes != 2 {
		t.Errorf("there were %d writes in all", counter.writes)
	}
}

func TestAHijackedConnectionKeepsItsOwnDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := connect(t, false)
		stream, began := conn.Hijack(), time.Now()
		stream.SetWriteDeadline(began.Add(time.Second))
		if _, err := stream.Write([]byte("unread")); err == nil || time.Since(began) != time.Second {
			t.Errorf("the write ended after %v: %v", time.Since(began), err)
		}
	})
}
