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
		dial := map[bool]func(context.Context, DialFunc, string, ed25519.PrivateKey, ed25519.PublicKey) (Conn, error){
			false: Dial, true: DialSpare,
		}[c.spare]
		_, err := dial(t.Context(), func(context.Context, string, string) (net.Conn, error) { return near, nil }, "", key, public)
		if spare := <-said; spare != c.spare || (err == nil) != (c.refusal == nil) {
			t.Errorf("%+v: spare is %v, and the error %v", c, spare, err)
		}
		near.Close()
	}
}
