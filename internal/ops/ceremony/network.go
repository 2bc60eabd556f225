package ceremony

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strings"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	protocol wire.Protocol = wire.Version + " ceremony"

	maxRequest  = 8 << 10
	maxReply    = 2 * federation.MaxFile
	callTimeout = 10 * time.Second
	maxRetries  = 30 // a second apart, before an opener that has answered is taken for gone
)

// An Address is where a ceremony is held, and the secret code that lets an operator in.
type Address struct{ hostPort, code string }

var addressPattern = regexp.MustCompile(`^([][A-Za-z0-9._:-]+:[0-9]+)/([A-Za-z2-7]{26,64})$`)

// ParseAddress reads the result of [Address.String].
func ParseAddress(s string) (Address, error) {
	match := addressPattern.FindStringSubmatch(s)
	if match == nil {
		return Address{}, errors.New("that is not a ceremony's address: copy all of it from the opener, with the code after the slash, like wall.example.org:7401/4fq7…")
	}
	return Address{match[1], strings.ToLower(match[2])}, nil
}

func (a Address) String() string { return a.hostPort + "/" + a.code }

// key returns the opener's TLS key. It is derived from the code, so that the code is
// sent only to someone who knows the code already.
func (a Address) key() ed25519.PrivateKey {
	seed := sha256.Sum256([]byte("lanternwall/v1 ceremony" + a.code))
	return ed25519.NewKeyFromSeed(seed[:])
}

// serve answers one request on each connection, until stop is called.
func serve(l net.Listener, a Address, t *coordinator) (stop func()) {
	acceptor, err := protocol.NewAcceptor(a.key(), func(ed25519.PublicKey) bool { return true })
	if err != nil {
		panic(err) // an Ed25519 key can always sign its certificate
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		limits := connlimit.Limits{Unauthenticated: 256, Total: 256, Timeout: callTimeout, Rate: 200}
		connlimit.Serve(ctx, l, limits, func(ctx context.Context, raw net.Conn, _ func()) {
			var r request
			conn, from, _, err := acceptor.AcceptUnauthenticated(ctx, raw, 2*maxRequest)
			if err == nil && receive(conn, maxRequest, &r) == nil {
				send(conn, t.handle(from, r, time.Now()))
			}
		})
	}()
	return func() {
		time.Sleep(pollInterval) // for the last answer to leave
		cancel()
		<-stopped
	}
}

// callAs returns a callFunc that authenticates to the opener with the key own.
func (a Address) callAs(own ed25519.PrivateKey) callFunc {
	return withRetries(a.hostPort, func(ctx context.Context, r request) (reply, error) {
		r.Code = a.code
		return a.call(ctx, own, r)
	})
}

// withRetries retries through a short outage of an opener that has answered before, and explains
// any other failure.
func withRetries(hostPort string, call callFunc) callFunc {
	answered := false
	return func(ctx context.Context, r request) (reply, error) {
		for try := 0; ; try++ {
			v, err := call(ctx, r)
			switch {
			case err == nil:
				answered = true
				return v, nil
			case errors.Is(err, wire.ErrWrongKey):
				return reply{}, fmt.Errorf("the ceremony at %s has another code. %s: check for a typing slip, or ask the opener for the new address",
					hostPort, nothingChanged)
			case errors.Is(err, wire.ErrOtherVersion):
				return reply{}, fmt.Errorf("the opener at %s runs another version of Lanternwall. %s: compare `lanternwall version`, and all install the same",
					hostPort, nothingChanged)
			case !answered:
				return reply{}, fmt.Errorf("no ceremony answers at %s: ask the opener whether it is still open, and whether their firewall lets you in",
					hostPort)
			case r.Installed || try == maxRetries || !wait.Sleep(ctx, time.Second):
				return reply{}, fmt.Errorf("the opener at %s has stopped answering. %s: run this again if the ceremony is still open, or else hold a new one with the same rules",
					hostPort, nothingChanged)
			}
		}
	}
}

func (a Address) call(ctx context.Context, own ed25519.PrivateKey, r request) (v reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	conn, err := protocol.Dial(ctx, nil, a.hostPort, own, a.key().Public().(ed25519.PublicKey))
	if err != nil {
		return v, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if err = send(conn, r); err == nil {
		err = receive(conn, maxReply, &v)
	}
	if err == nil {
		err = v.check()
	}
	return v, err
}

var errMalformed = errors.New("malformed message")

// check bounds how much a reply can put on a screen.
func (v reply) check() error {
	if len(v.Seats) > federation.Size || len(v.AbortedBy) > federation.MaxName {
		return errMalformed
	}
	for _, s := range v.Seats {
		if len(s.Name) > federation.MaxName || len(s.Address) > federation.MaxAddress {
			return errMalformed
		}
	}
	return nil
}

func send(conn wire.Conn, message any) error {
	b, _ := json.Marshal(message) // strings, numbers and booleans always encode
	return conn.Send(&wire.Data{Bytes: b})
}

func receive(conn wire.Conn, limit int, message any) error {
	m, _ := conn.Receive(limit)
	data, ok := m.(*wire.Data)
	if !ok {
		return errMalformed
	}
	return json.Unmarshal(data.Bytes, message)
}
