package wire

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// dialFakeServer returns a dialler for a server with a fresh key, which reads one message and sends replies.
func dialFakeServer(t *testing.T, replies ...Message) DialFunc {
	return func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		_, key := newKey()
		go func() {
			defer far.Close()
			conn, _, err := must.Get(NewAcceptor(key, func(ed25519.PublicKey) bool { return true })).Accept(t.Context(), far)
			if err == nil {
				_, err = conn.Receive(MaxControlMessage)
			}
			for i := 0; err == nil && i < len(replies); i++ {
				err = conn.Send(replies[i])
			}
		}()
		return near, nil
	}
}

func TestOnlyALaterEraIsNews(t *testing.T) {
	founded := federationtest.New(federationtest.Options{})
	known := founded.Replaced(1, 10)
	later := &Data{known.Replaced(2, 20).Marshal()}
	if next, err := FetchEra(t.Context(), dialFakeServer(t, &Era{2}, &Moved{Server: 1}, &Status{}, later), "", known.Federation); err != nil || next.Era() != 2 {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		replies []Message
		want    error
	}{
		"the same era":        {[]Message{&Data{known.Marshal()}}, errNoLaterEra},
		"an earlier one":      {[]Message{&Data{founded.Marshal()}}, errNoLaterEra},
		"another federation":  {[]Message{&Data{federationtest.New(federationtest.Options{}).Replaced(1, 1).Replaced(2, 2).Marshal()}}, federation.ErrOtherFederation},
		"a fork":              {[]Message{&Data{founded.Replaced(1, 10).Replaced(2, 20).Marshal()}}, federation.ErrForked},
		"nonsense":            {[]Message{&Data{[]byte("nonsense")}}, nil},
		"a false file":        {[]Message{&Data{[]byte("nonsense")}}, ErrFalseFile},
		"nothing":             {nil, nil},
		"no news":             {[]Message{&Done{}, later}, errNoLaterEra},
		"an endless greeting": {append(slices.Repeat([]Message{&Status{}}, maxUnsolicited), later), errNoLaterEra},
	} {
		if _, err := FetchEra(t.Context(), dialFakeServer(t, test.replies...), "", known.Federation); err == nil || test.want != nil && !errors.Is(err, test.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// One byte to a TLS record makes the file twenty times as long. Padding would do worse.
func TestAFileInTinyRecordsIsNotReadToItsEnd(t *testing.T) {
	known := federationtest.New(federationtest.Options{})
	var message bytes.Buffer
	Write(&message, &Data{append(known.Replaced(1, 10).Marshal(), bytes.Repeat([]byte("\n"), 100_000)...)})
	dial := func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		_, key := newKey()
		go func() {
			defer far.Close()
			acceptor := must.Get(NewAcceptor(key, func(ed25519.PublicKey) bool { return true }))
			c, _, err := acceptor.Accept(t.Context(), far)
			if err == nil {
				_, err = c.Receive(MaxControlMessage)
			}
			for err == nil && message.Len() > 0 {
				_, err = c.tls.Write(message.Next(1))
			}
		}()
		return near, nil
	}
	if _, err := FetchEra(t.Context(), dial, "", known.Federation); !errors.Is(err, errReadLimit) {
		t.Error(err)
	}
}
