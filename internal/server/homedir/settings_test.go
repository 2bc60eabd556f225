package homedir

import (
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

const goodSettings = `version = 1
contact = 'rédaction@wall.example'

[listen]
clients = ':7401'
peers = '0.0.0.0:7402'
web = '[::]:https'
private = '127.0.0.1:7405'

[https]
host = 'wall.example'

[[route]]
server = 2
peer = '10.0.0.2:7402'
`

func TestEachSlipInTheSettingsIsNamed(t *testing.T) {
	for _, slip := range []struct{ old, typed, want string }{
		{"'rédaction@wall.example'", "desk@wall.example", "line 2, `contact = desk@wall.example`"},
		{"'rédaction@wall.example'", "“desk”", "straight quotes"},
		{"\n\n", "\nindex = \"true\"\n", "line 3, `index = \"true\"`"},
		{"\n\n", "\ncontact = 'again'\n", "line 3"},
		{"\n\n", "\nindx = true\n", "line 3: there is no setting called indx"},
		{"\n\n[https]", "\nindex = true\n[https]", "line 9: there is no setting called listen.index; a line belongs to the [heading]"},
		{"'10.0.0.2:7402'\n", "[\n", "line 1"},
		{"version = 1", "", "must begin with version = 1"},
		{":7401", ":74010", "clients under [listen] must be host:port, with a port from 1 to 65535"},
		{":7401", ":0", "clients under [listen]"},
		{":7401", "wall.example:", "clients under [listen]"},
		{":7401", "7401", "clients under [listen]"},
		{":7401", "192.168.1.300:7401", "clients under [listen]"},
		{"private = '127.0.0.1:7405'", "", "private under [listen]"},
		{":7405", ":7402", "peers and private under [listen] both have port 7402"},
		{"0.0.0.0:7402", ":7401", "clients and peers under [listen] both have port 7401"},
		{"'wall.example'", "'wall..example'", "HTTPS needs a host name"},
		{"10.0.0.2:7402", "10.0.0.2", "peer in the route to server 2"},
		{"10.0.0.2:7402", "10.0.0.2:74020", "peer in the route to server 2"},
		{"10.0.0.2:7402", "10.0.2:7402", "peer in the route to server 2"},
	} {
		_, err := ParseSettings([]byte(strings.Replace(goodSettings, slip.old, slip.typed, 1)))
		if err == nil || !strings.Contains(err.Error(), slip.want) || strings.Contains(err.Error(), "\n") {
			t.Errorf("%q: got %v, want one line with %q", slip.typed, err, slip.want)
		}
	}
}

func TestOnePortMayServeOnTwoAddresses(t *testing.T) {
	if err := (Listen{Clients: "10.0.0.1:443", Peers: ":7402", Web: "10.0.0.2:443", Private: "localhost:7405"}).Check(); err != nil {
		t.Error(err)
	}
}

func TestSettingsAreReadAsWindowsSavesThem(t *testing.T) {
	want := must.Get(ParseSettings([]byte(goodSettings)))
	crlf := strings.ReplaceAll(goodSettings, "\n", "\r\n")
	for _, saved := range []string{"\ufeff" + crlf, must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf))} {
		if got, err := ParseSettings([]byte(saved)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%.9q gives %+v, %v", saved, got, err)
		}
	}
}
