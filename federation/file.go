package federation

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/lanternwall/lanternwall/internal/sys/textfile"
)

// MaxFile is more than the size of any valid federation file, in bytes.
const MaxFile = 1 << 20

// Each file begins with a format line, which gives its kind and version.
const (
	federationFormat  = "lanternwall/v1 federation"
	cardFormat        = "lanternwall/v1 server card"
	serverKeyFormat   = "lanternwall/v1 server key"
	newsroomFormat    = "lanternwall/v1 newsroom card"
	newsroomKeyFormat = "lanternwall/v1 newsroom key"
)

var strictBase64 = base64.StdEncoding.Strict()

type federationFile struct {
	Name          string         `toml:"name"`
	Period        string         `toml:"period"`
	Tables        Tables         `toml:"tables"`
	Capacity      int            `toml:"capacity"`
	QuietCapacity int            `toml:"quiet_capacity,omitempty"`
	Ceiling       int            `toml:"ceiling,omitempty"`
	MinCrowd      int            `toml:"min_crowd"`
	Absence       string         `toml:"absence,omitempty"`
	Servers       []serverFile   `toml:"server"`
	Newsrooms     []newsroomFile `toml:"newsroom,omitempty"`

	Successions []successionFile `toml:"succession,omitempty"`
}

type serverFile struct {
	Name          string    `toml:"name"`
	ClientAddress string    `toml:"client_address"`
	PeerAddress   string    `toml:"peer_address"`
	OrderAddress  string    `toml:"order_address"`
	URL           string    `toml:"url"`
	Version       uint64    `toml:"address_version"`
	Signature     string    `toml:"address_signature"`
	Identity      base64Key `toml:"identity_key"`
	Order         base64Key `toml:"order_key"`
	Log           base64Key `toml:"log_key"`
	Witness       base64Key `toml:"witness_key"`
}

type newsroomFile struct {
	Name  string    `toml:"name"`
	Key   base64Key `toml:"key"`
	Quota int       `toml:"quota,omitempty"`
}

type serverKeyFile struct {
	Identity base64Key `toml:"identity_secret"`
	Order    base64Key `toml:"order_secret"`
	Log      base64Key `toml:"log_secret"`
	Witness  base64Key `toml:"witness_secret"`
}

type newsroomKeyFile struct {
	Secret base64Key `toml:"secret"`
}

// A base64Key is a public key or a private key's seed, in base64.
type base64Key string

func encodeKey(key []byte) base64Key { return base64Key(base64.StdEncoding.EncodeToString(key)) }

// bytes returns nil unless k is the canonical encoding of 32 bytes.
func (k base64Key) bytes() []byte {
	key, _ := base64.StdEncoding.DecodeString(string(k))
	if len(key) != 32 || encodeKey(key) != k {
		return nil
	}
	return key
}

func (s ServerCard) file() serverFile {
	return serverFile{s.Name, s.ClientAddress, s.PeerAddress, s.OrderAddress, s.URL,
		s.Version, base64.StdEncoding.EncodeToString(s.Signature[:]),
		encodeKey(s.Identity), encodeKey(s.Order), encodeKey(s.Log), encodeKey(s.Witness)}
}

func (s serverFile) server() ServerCard {
	// A version or signature that is left out, or cut short, fails as a wrong value does.
	a := Addresses{Version: max(s.Version, FirstVersion), ClientAddress: s.ClientAddress,
		PeerAddress: s.PeerAddress, OrderAddress: s.OrderAddress, URL: s.URL}
	signature, err := strictBase64.DecodeString(s.Signature)
	if err == nil && len(signature) == len(a.Signature) && s.Version != 0 {
		a.Signature = [ed25519.SignatureSize]byte(signature)
	}
	return ServerCard{s.Name, a, s.Identity.bytes(), s.Order.bytes(), s.Log.bytes(), s.Witness.bytes()}
}

// Load reads and validates a federation file.
func Load(path string) (*Federation, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the federation file (%w); give the path of a federation.toml", err)
	}
	f, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s is not a valid federation file (%w); get a fresh copy from one of its operators",
			path, err)
	}
	return f, nil
}

// Parse reads and validates the contents of a federation file. For a file that a
// server has sent, use [ParseCopy].
func Parse(data []byte) (*Federation, error) { return parse(data, nil) }

// ErrOtherFederation is returned by [ParseCopy] for the file of another federation.
var ErrOtherFederation = errors.New("it is the file of another federation")

// ParseCopy is [Parse] for a file that must be of the federation with that ID. Anyone
// can invent a federation with a long history. ParseCopy refuses such a file before checking
// its history. So a false file costs the signature checks of the true file, and at most those
// of one more succession.
func ParseCopy(data []byte, id [32]byte) (*Federation, error) { return parse(data, &id) }

func parse(data []byte, id *[32]byte) (*Federation, error) {
	var file federationFile
	if err := decode(data, federationFormat, &file); err != nil {
		return nil, err
	}
	period, err := time.ParseDuration(file.Period)
	if err != nil {
		return nil, errors.New("the period must be a duration, like 30s")
	}
	// A file names its tables, so that its meaning does not hang on a default.
	if err := file.Tables.Validate(); err != nil {
		return nil, err
	}
	if len(file.Servers) != Size {
		return nil, fmt.Errorf("it lists %d servers, not %d", len(file.Servers), Size)
	}
	f := &Federation{Name: file.Name, Period: period, Tables: file.Tables, Capacity: file.Capacity,
		QuietCapacity: file.QuietCapacity, Ceiling: file.Ceiling, MinCrowd: file.MinCrowd}
	if f.Absence, err = time.ParseDuration(cmp.Or(file.Absence, "0")); err != nil {
		return nil, errors.New("the absence must be a duration, like 2160h")
	}
	for i, s := range file.Servers {
		f.Servers[i] = s.server()
	}
	for _, n := range file.Newsrooms {
		f.Newsrooms = append(f.Newsrooms, Newsroom{n.Name, n.Key.bytes(), n.Quota})
	}
	f.SetDefaults()
	if err := f.Validate(); err != nil {
		return nil, err
	}
	if id != nil && f.ID() != *id {
		return nil, ErrOtherFederation
	}
	for i, s := range file.Successions {
		if f, err = s.nextEra(f); err != nil {
			return nil, fmt.Errorf("succession %d: %w", i+1, err)
		}
	}
	return f, nil
}

// Marshal returns the contents of federation.toml: the founding cards and rules,
// and every succession since.
func (f *Federation) Marshal() []byte {
	founded := f.At(0)
	file := federationFile{Name: f.Name, Period: founded.Period.String(), Tables: f.Tables, Capacity: f.Capacity,
		QuietCapacity: f.QuietCapacity, Ceiling: f.Ceiling, MinCrowd: founded.MinCrowd,
		Successions: f.successionFiles()}
	if f.Absence != 0 {
		file.Absence = f.Absence.String()
	}
	for i, s := range founded.Servers {
		file.Servers = append(file.Servers, f.currentCard(i+1, s).file())
	}
	for _, n := range f.Newsrooms {
		file.Newsrooms = append(file.Newsrooms, newsroomFile{n.Name, encodeKey(n.Key), n.Quota})
	}
	// The fingerprint is left out on purpose: a copy in a comment would be
	// compared in place of the real one, and anyone can edit a comment.
	return encode("A Lanternwall federation. Servers are numbered 1 to 7 in this order.\n"+
		"# Do not edit it: each server signs its addresses, and the fingerprint covers the rest.",
		federationFormat, file)
}

// Marshal returns the server's public card, as a file.
func (s ServerCard) Marshal() []byte {
	return encode("A server's public card. Send it to whoever assembles the federation.", cardFormat, s.file())
}

// ParseServerCard reads and validates a server's public card.
func ParseServerCard(data []byte) (ServerCard, error) {
	var file serverFile
	if err := decode(data, cardFormat, &file); err != nil {
		return ServerCard{}, err
	}
	return file.server(), file.server().Validate()
}

// Marshal returns the newsroom's public card, as a file. It leaves out the
// quota, which is not the newsroom's to choose.
func (n Newsroom) Marshal() []byte {
	return encode("A newsroom's public card. Send it to the federation's operators.", newsroomFormat,
		newsroomFile{Name: n.Name, Key: encodeKey(n.Key)})
}

// ParseNewsroom reads and validates a newsroom's public card.
func ParseNewsroom(data []byte) (Newsroom, error) {
	var file newsroomFile
	if err := decode(data, newsroomFormat, &file); err != nil {
		return Newsroom{}, err
	}
	n := Newsroom{Name: file.Name, Key: file.Key.bytes()}
	return n, n.Validate()
}

// Marshal returns the contents of server.key.
func (k *ServerKey) Marshal() []byte {
	return encode("SECRET. A server's keys: back them up, and send them to nobody.", serverKeyFormat, serverKeyFile{
		encodeKey(k.Identity.Seed()), encodeKey(k.Order.Seed()), encodeKey(k.Log.Seed()), encodeKey(k.Witness.Seed())})
}

// ParseServerKey reads the contents of server.key.
func ParseServerKey(data []byte) (*ServerKey, error) {
	var file serverKeyFile
	if err := decode(data, serverKeyFormat, &file); err != nil {
		return nil, err
	}
	k := &ServerKey{file.Identity.private(), file.Order.private(), file.Log.private(), file.Witness.private()}
	if k.Identity == nil || k.Order == nil || k.Log == nil || k.Witness == nil {
		return nil, errors.New("a key is missing or cut short")
	}
	return k, nil
}

// MarshalNewsroomKey returns the contents of newsroom.key.
func MarshalNewsroomKey(key ed25519.PrivateKey) []byte {
	return encode("SECRET. A newsroom's key: whoever has it can print invitations.", newsroomKeyFormat,
		newsroomKeyFile{encodeKey(key.Seed())})
}

// ParseNewsroomKey reads the contents of newsroom.key.
func ParseNewsroomKey(data []byte) (ed25519.PrivateKey, error) {
	var file newsroomKeyFile
	if err := decode(data, newsroomKeyFormat, &file); err != nil {
		return nil, err
	}
	key := file.Secret.private()
	if key == nil {
		return nil, errors.New("the key is missing or cut short")
	}
	return key, nil
}

func (k base64Key) private() ed25519.PrivateKey {
	seed := k.bytes()
	if seed == nil {
		return nil
	}
	return ed25519.NewKeyFromSeed(seed)
}

func encode(comment, format string, file any) []byte {
	body, err := toml.Marshal(file)
	if err != nil {
		panic(err) // strings and integers always encode
	}
	return fmt.Appendf(nil, "# %s\nformat = '%s'\n\n%s", comment, format, body)
}

// decode refuses another format, and any field that file does not have.
func decode(data []byte, format string, file any) error {
	if len(data) > MaxFile {
		return errors.New("it is too large")
	}
	data = textfile.Decode(data)
	if err := checkLimits(data); err != nil {
		return err
	}
	found, unknown, err := scanKeys(data, reflect.TypeOf(file).Elem())
	switch {
	case err != nil:
		return err
	case found != format:
		return fmt.Errorf("its format is %.64q, not %q", found, format)
	case unknown != nil:
		return fmt.Errorf("it has an unknown field, %.64q", unknown)
	}
	return redactTOMLError(toml.Unmarshal(data, file))
}

const (
	// maxDepth is how deeply brackets may nest. Our files need two levels. The TOML parser
	// recurses, and its own limit of 10,000 overflows a browser's stack for WebAssembly.
	maxDepth = 4
	// maxItems limits the keys, tables and items of lists, each of which takes the parser a
	// hundred bytes or more. The largest valid file has under 13,000.
	maxItems = 16 << 10
)

// checkLimits refuses a file that is too deep or has too many items, before the parser sees
// it. It need only tell punctuation from comments and strings, up to the parser's first error.
func checkLimits(data []byte) error {
	depth, items := 0, 0
	for i := 0; i < len(data); i++ {
		switch c := data[i]; c {
		case '#':
			for i < len(data) && data[i] != '\n' {
				i++
			}
		case '\'', '"':
			if bytes.HasPrefix(data[i:], []byte{c, c, c}) {
				return errors.New("it has a multi-line string")
			}
			for i++; i < len(data) && data[i] != c; i++ {
				if c == '"' && data[i] == '\\' {
					i++
				}
			}
		case '[', '{':
			depth++
			items++
		case ']', '}':
			depth--
		case '=', ',', '.':
			items++
		}
		if depth > maxDepth || items > maxItems {
			return errors.New("it is nested too deeply, or has too many items")
		}
	}
	return nil
}

// scanKeys returns a file's format, and the first key that has no place in a struct of type
// root. Its work grows only with the file's length. The decoder's work grows with the
// square of the number of keys, to half a minute for a file that a lying server can send.
func scanKeys(data []byte, root reflect.Type) (format string, unknown []byte, err error) {
	var p unstable.Parser
	p.Reset(data)
	for table := root; p.NextExpression(); {
		e, at := p.Expression(), table
		if e.Kind != unstable.KeyValue {
			at = root
		}
		var name []byte
		var parent reflect.Type
		for key := e.Key(); key.Next(); parent, at = at, fieldType(at, name) {
			name = key.Node().Data
		}
		switch {
		case e.Kind != unstable.KeyValue:
			table = at
		case hasKeys(e.Value()):
			at = nil
		case parent == root && string(name) == "format":
			format, at = string(e.Value().Data), root
		}
		if at == nil && unknown == nil {
			unknown = append([]byte{}, name...)
		}
	}
	if bad, ok := errors.AsType[*unstable.ParserError](p.Error()); ok {
		before := data[:min(max(cap(data)-cap(bad.Highlight), 0), len(data))]
		return "", nil, fmt.Errorf("line %d is malformed", 1+bytes.Count(before, []byte("\n")))
	}
	return format, unknown, p.Error()
}

// fieldType returns the type that a key has in t, or that of its elements, or nil.
func fieldType(t reflect.Type, key []byte) reflect.Type {
	for i := 0; t != nil && t.Kind() == reflect.Struct && i < t.NumField(); i++ {
		field := t.Field(i)
		if name, _, _ := strings.Cut(field.Tag.Get("toml"), ","); name != string(key) {
			continue
		}
		if kind := field.Type.Kind(); kind == reflect.Slice || kind == reflect.Pointer {
			return field.Type.Elem()
		}
		return field.Type
	}
	return nil
}

// hasKeys reports whether a value is or holds an inline table, which none of our files has.
func hasKeys(value *unstable.Node) bool {
	has := value.Kind == unstable.InlineTable
	for item := value.Children(); !has && item.Next(); {
		has = hasKeys(item.Node())
	}
	return has
}

// redactTOMLError gives the line at fault but not its text, which may be a secret.
func redactTOMLError(err error) error {
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return fmt.Errorf("line %d is malformed", line)
	}
	return err
}
