package wire

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"net"
	"reflect"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A testFront has a certificate up to round 10.
type testFront struct {
	port                  ClientPort
	identity, key, client ed25519.PrivateKey
	certificate           *FrontCertificate
	next                  uint64
}

func publicOf(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

func newTestFront() *testFront {
	f := &testFront{next: 10}
	f.port = ClientPort{Federation: [32]byte{1}, Next: func() uint64 { return f.next }}
	f.port.Identity, f.identity = newKey()
	_, f.key = newKey()
	_, f.client = newKey()
	f.certificate = f.certify(10)
	return f
}

func (f *testFront) certify(last uint64) *FrontCertificate {
	return CertifyFront(f.identity, f.port.Federation, publicOf(f.key), last)
}

// listen returns a way to the front, and its end of the one connection, which is nil if the handshake fails.
func (f *testFront) listen(t *testing.T, protocols ...string) (DialFunc, <-chan *TLSConn) {
	l, accepted := must.Get(net.Listen("tcp", "127.0.0.1:0")), make(chan *TLSConn, 1)
	acceptor := must.Get(NewFrontAcceptor(f.key, func() *FrontCertificate { return f.certificate }))
	acceptor.config.NextProtos = append(protocols, acceptor.config.NextProtos...)
	near := must.Get(net.Dial("tcp", l.Addr().String()))
	far := must.Get(l.Accept())
	l.Close()
	t.Cleanup(func() { near.Close(); far.Close() })
	go func() {
		conn, _, _ := acceptor.Accept(t.Context(), far)
		accepted <- conn
	}()
	return func(context.Context, string, string) (net.Conn, error) { return near, nil }, accepted
}

func (f *testFront) connect(t *testing.T) (client Conn, front *TLSConn) {
	dial, accepted := f.listen(t)
	return must.Get(f.port.Dial(t.Context(), dial, "", f.client)), <-accepted
}

func TestAClientShowsItsKeyOnlyToAFrontThatItsServerHasCertified(t *testing.T) {
	otherPublic, other := newKey()
	for name, c := range map[string]struct {
		spoil func(*testFront)
		want  error
	}{
		"sound":              {func(*testFront) {}, nil},
		"another server's":   {func(f *testFront) { f.identity = other; f.certificate = f.certify(10) }, ErrWrongKey},
		"another federation": {func(f *testFront) { f.port.Federation[0]++ }, ErrWrongKey},
		"another front's":    {func(f *testFront) { f.certificate = CertifyFront(f.identity, f.port.Federation, otherPublic, 10) }, ErrWrongKey},
		"lengthened":         {func(f *testFront) { f.certificate.Last++ }, ErrWrongKey},
		"expired":            {func(f *testFront) { f.next++ }, ErrExpired},
	} {
		f := newTestFront()
		c.spoil(f)
		dial, accepted := f.listen(t)
		_, err := f.port.Dial(t.Context(), dial, "", f.client)
		if shown := <-accepted != nil; !errors.Is(err, c.want) || shown != (c.want == nil) {
			t.Errorf("%s: the error is %v, and the key was shown: %v", name, err, shown)
		}
	}
}

func TestNoOtherDiallerAcceptsAFront(t *testing.T) {
	for _, p := range []Protocol{PeerProtocol(0), PeerProtocol(1), LogProtocol([32]byte{1}), FrontProtocol, FrontCallProtocol, FrontBackProtocol} {
		f := newTestFront()
		dial, _ := f.listen(t, string(p))
		if _, err := p.Dial(t.Context(), dial, "", f.client, f.port.Identity); !errors.Is(err, ErrWrongKey) {
			t.Errorf("%s: %v", p, err)
		}
	}
}

func TestAConnectionToAFrontLastsOnlyWhileItsCertificateIsRenewed(t *testing.T) {
	for name, c := range map[string]struct {
		renewal func(*testFront) *FrontCertificate
		want    error
	}{
		"renewed":  {func(f *testFront) *FrontCertificate { return f.certify(12) }, nil},
		"none":     {nil, ErrExpired},
		"too late": {func(f *testFront) *FrontCertificate { return f.certify(11) }, ErrExpired},
		"repeated": {func(f *testFront) *FrontCertificate { f.next = 10; return f.certify(10) }, ErrBadMessage},
		"forged":   {func(f *testFront) *FrontCertificate { return &FrontCertificate{12, f.certificate.Signature} }, ErrWrongKey},
	} {
		f := newTestFront()
		client, front := f.connect(t)
		if f.next = 12; c.renewal != nil {
			front.Send(c.renewal(f))
		}
		front.Send(&Era{1})
		if _, err := client.Receive(MaxControlMessage); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAFrontCannotSpeakForItsServer(t *testing.T) {
	f, status, asked := newTestFront(), &Status{Client: 7, Next: 9}, &WantInvitationStates{1, 2}
	otherPublic, other := newKey()
	attest := func(on Binding, request, m Message) *Attested {
		return Attest(f.identity, on, publicOf(f.client), request, m)
	}
	bare := func(m Message) func(Binding) Message { return func(Binding) Message { return m } }
	altered := func(m Message) func(Binding) Message {
		return func(on Binding) Message { return &Attested{m, attest(on, nil, status).Signature} }
	}
	_, earlier := f.connect(t)
	stalled := &Status{Client: 7, Next: 9, Stalled: true}
	for name, c := range map[string]struct {
		request Message
		sent    func(Binding) Message
		want    Message
	}{
		"a Status":                 {nil, altered(status), status},
		"a Status after a request": {asked, altered(status), status},
		"a stall":                  {nil, altered(stalled), stalled},
		"a bare Status":            {nil, bare(status), nil},
		"an altered Status":        {nil, altered(&Status{Client: 7, Next: 10}), nil},
		"another connection's":     {nil, bare(attest(earlier.Binding(), nil, status)), nil},
		"another client's":         {nil, func(on Binding) Message { return Attest(f.identity, on, otherPublic, nil, status) }, nil},
		"another server's":         {nil, func(on Binding) Message { return Attest(other, on, publicOf(f.client), nil, status) }, nil},
		"a reply":                  {asked, func(on Binding) Message { return attest(on, asked, &Done{}) }, &Done{}},
		"another request's reply":  {asked, func(on Binding) Message { return attest(on, &WantInvitationStates{2, 2}, &Done{}) }, nil},
		"bare states":              {asked, bare(&InvitationStates{}), nil},
		"a bare Done":              {&Cancel{}, bare(&Done{}), nil},
		"a bare Refusal":           {&Cancel{}, bare(&Refusal{}), nil},
		"no enrolment":             {&Enrol{}, bare(&Refusal{}), &Refusal{}},
	} {
		client, front := f.connect(t)
		if c.request != nil {
			client.Send(c.request)
		}
		front.Send(c.sent(front.Binding()))
		if m, err := client.Receive(MaxControlMessage); !reflect.DeepEqual(m, c.want) || m == nil && err != errNotAttested {
			t.Errorf("%s: %+v, %v", name, m, err)
		}
	}
}

func TestOnlyFourKindsOfMessageAreAttested(t *testing.T) {
	for _, m := range []Message{&Era{1}, &Attested{Message: &Done{}}} {
		if _, err := Read(bytes.NewReader(encoded(&Attested{Message: m})), MaxControlMessage); !errors.Is(err, ErrBadMessage) {
			t.Errorf("%T: %v", m, err)
		}
	}
}

func TestWhatIsSignedForAFront(t *testing.T) {
	certificate := (&FrontCertificate{Last: 4}).signed([32]byte{1}, []byte{2}, []byte{3})
	attested := (&Attested{Message: &Done{}}).signed(Binding{1}, []byte{2}, &WantInvitationStates{3, 4})
	for _, c := range [][3]string{
		{string(certificate), "lanternwall/v1 front certificate", "00" + "01" + zeros(31) + "02" + "03" + "0000000000000004"},
		{string(attested), "lanternwall/v1 attested", "00" + "01" + zeros(31) + "02" + "2b" + "18" + "00000003" + "0004"},
	} {
		if c[0] != c[1]+string(must.Get(hex.DecodeString(c[2]))) {
			t.Errorf("%q", c[0])
		}
	}
}

func TestACertificateReachesSomeRoundsAheadAndAnHourAtMost(t *testing.T) {
	for period, most := range map[time.Duration]uint64{30 * time.Second: 120, time.Minute: 60, time.Hour: 8} {
		for next := range uint64(300) {
			if ahead := LastCertifiedRound(next, period) - next; ahead > most || ahead < most*3/4 {
				t.Fatalf("with a period of %v, it reaches %d rounds past %d", period, ahead, next)
			}
		}
	}
}
