package wire

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"testing"
)

func TestAHandshakeWaitsForItsTurnAndSaysIfItIsSpare(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	for _, c := range []struct {
		spare   bool
		refusal error
	}{{false, nil}, {true, nil}, {false, errors.New("no turn")}} {
		acceptor, _ := NewAcceptor(key, func(ed25519.PublicKey) bool { return true })
		said := make(chan bool, 1)
		acceptor = acceptor.InTurn(func(_ context.Context, spare bool) error { said <- spare; return c.refusal })
		near, far := net.Pipe()
		go acceptor.Accept(t.Context(), far)
		dial := ClientPort{Identity: public, Spare: c.spare}.Dial
		_, err := dial(t.Context(), func(context.Context, string, string) (net.Conn, error) { return near, nil }, "", key)
		if spare := <-said; spare != c.spare || (err == nil) != (c.refusal == nil) {
			t.Errorf("%+v: spare is %v, and the error %v", c, spare, err)
		}
		near.Close()
	}
}
