package wire

import (
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestAFrontIsToldWhetherItsKeyIsRefusedUnderEachProtocol(t *testing.T) {
	server, identity := newKey()
	_, peer := newKey()
	_, front := newKey()
	only := func(p Protocol, key ed25519.PrivateKey) *Acceptor {
		return must.Get(p.NewAcceptor(identity, func(k ed25519.PublicKey) bool { return k.Equal(key.Public()) }))
	}
	acceptor := only(protocol, peer).Or(only(FrontProtocol, front))
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	for i, c := range []struct {
		protocol Protocol
		key      ed25519.PrivateKey
		want     error
	}{
		{FrontProtocol, front, nil}, {protocol, peer, nil}, {FrontProtocol, peer, ErrUnlisted}, {protocol, front, ErrUnlisted},
		{FrontProtocol, front, io.EOF}, // a server that stops has refused nobody
	} {
		go func() {
			if conn, _, err := acceptor.Accept(t.Context(), must.Get(l.Accept())); err == nil {
				if c.want != io.EOF {
					GreetFront(conn.Hijack(), true)
				}
				conn.Close()
			}
		}()
		conn, https, err := c.protocol.DialAsFront(t.Context(), l.Addr().String(), c.key, server)
		if !errors.Is(err, c.want) || https != (err == nil) {
			t.Errorf("case %d: %v", i, err)
		} else if err == nil {
			conn.Close()
		}
	}
}

func TestAClientTakesNoStrangerForAFront(t *testing.T) {
	f := newTestFront()
	if _, err := f.port.Dial(t.Context(), nil, echo(t, f.key, publicOf(f.client)), f.client); !errors.Is(err, ErrWrongKey) {
		t.Errorf("with no certificate: %v", err)
	}
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	acceptor := must.Get(NewFrontAcceptor(f.key, func() *FrontCertificate { return f.certificate }))
	acceptor.config.NextProtos = nil
	go func() { acceptor.Accept(t.Context(), must.Get(l.Accept())) }()
	if _, err := f.port.Dial(t.Context(), nil, l.Addr().String(), f.client); err == nil {
		t.Error("it takes a front that agrees on no protocol")
	}
}
