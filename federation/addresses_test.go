package federation_test

import (
	"bytes"
	"cmp"
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestAFileWithAnAlteredOrUnsignedAddressIsRefused(t *testing.T) {
	good := string(example().Marshal())
	signatures := regexp.MustCompile(`address_signature = .*\n`).FindAllString(good, -1)
	for _, c := range [][2]string{
		{"127.0.0.1:7411", "127.0.0.2:7411"},
		{"127.0.0.1:7412", "127.0.0.1:7422"},
		{"127.0.0.1:7413", "relay.example:7413"},
		{"http://127.0.0.1:7414", "https://127.0.0.1:7414"},
		{"address_version = 1", "address_version = 2"},
		{"address_version = 1\n", ""},
		{signatures[0], ""},
		{signatures[0], signatures[1]},
		{"address_version = 1\n" + signatures[0], ""},
	} {
		_, err := federation.Parse([]byte(strings.Replace(good, c[0], c[1], 1)))
		if !errors.Is(err, federation.ErrUnsigned) || !strings.HasPrefix(err.Error(), "server 1: ") {
			t.Errorf("%q in place of %q: %v", c[1], c[0], err)
		}
	}
}

func TestWhatAnAddressMayBe(t *testing.T) {
	f := example()
	for want, changes := range map[bool][]federation.Addresses{
		true: {
			{ClientAddress: "[2001:db8::1]:65535"}, {PeerAddress: "xn--bcher-kva.example:1"},
			{URL: "https://example.org/the/wall"}, {Version: 1<<63 - 1},
		},
		false: {
			{ClientAddress: "a:0"}, {ClientAddress: "a:65536"}, {PeerAddress: ":7402"}, {OrderAddress: "bücher.example:1"},
			{OrderAddress: "a:1\n"}, {ClientAddress: strings.Repeat("a", 254) + ":1"},
			{URL: "https://user@example.org"}, {URL: "https://example.org/"}, {URL: "https://example.org/?x="}, {Version: 1 << 63},
		},
	} {
		for _, c := range changes {
			a := f.Server(1).Addresses
			a.Version, a.ClientAddress, a.PeerAddress = cmp.Or(c.Version, a.Version), cmp.Or(c.ClientAddress, a.ClientAddress), cmp.Or(c.PeerAddress, a.PeerAddress)
			a.OrderAddress, a.URL = cmp.Or(c.OrderAddress, a.OrderAddress), cmp.Or(c.URL, a.URL)
			if _, err := f.Key(1).Sign(a); (err == nil) != want {
				t.Errorf("%+v: %v", c, err)
			}
		}
	}
}

func TestADirectoryMovesOnlyForwardAndOnTheServersOwnWord(t *testing.T) {
	first := example()
	second := first.Moved(3, federationtest.Addresses{Client: "second.example:1"})
	third := second.Moved(3, federationtest.Addresses{Client: "third.example:1"})
	rival := second.Moved(3, federationtest.Addresses{Client: "rival.example:1"})
	d := federation.NewDirectory(first.Federation)
	if learnt, err := d.Learn(4, third.Server(3).Addresses); learnt || err == nil {
		t.Errorf("server 3 signed for server 4: %v", err)
	}
	for _, f := range []*federationtest.Federation{third, second, first, rival} {
		d.Merge(f.Federation)
		if !bytes.Equal(d.Federation().Marshal(), third.Marshal()) {
			t.Errorf("after hearing of %s it has %s", f.Server(3).ClientAddress, d.Federation().Server(3).ClientAddress)
		}
	}
	if first.Server(3).Version != federation.FirstVersion {
		t.Error("the federation that it started from was changed")
	}
}

func FuzzParseAddresses(f *testing.F) {
	e := example()
	f.Add(e.Server(1).Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		a, err := federation.ParseAddresses(b)
		if err != nil {
			return
		}
		if !bytes.Equal(a.Bytes(), b) || len(b) > federation.MaxAddresses {
			t.Fatal("a second encoding")
		}
		// Whatever a lying server signs, the file that others then write must load.
		card := e.Server(1)
		card.Addresses = must.Get(e.Key(1).Sign(a))
		if again, err := federation.ParseServerCard(card.Marshal()); err != nil || again.Addresses != card.Addresses {
			t.Fatalf("%+v came back as %+v: %v", card, again, err)
		}
	})
}
