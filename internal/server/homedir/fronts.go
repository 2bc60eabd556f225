package homedir

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"runtime"

	"github.com/pelletier/go-toml/v2"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/hostname"
	"github.com/lanternwall/lanternwall/internal/sys/textfile"
	"github.com/lanternwall/lanternwall/internal/sys/tomlfile"
)

// This file has the two formats of fronts: the server's list of them, and each one's own file.

// FrontsFile lists the fronts that may link to the server. It is in no backup, or a restore would
// bring a removed front back.
const FrontsFile = "fronts.toml"

// MaxFronts is how many fronts a server may list.
const MaxFronts = 64

const frontsVersion, frontVersion = 1, 1

// A FrontKey is an Ed25519 public key or seed.
type FrontKey [32]byte

// MarshalText writes the key in base64.
func (k FrontKey) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, k[:]), nil
}

// UnmarshalText reads what MarshalText writes.
func (k *FrontKey) UnmarshalText(text []byte) error {
	raw, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(raw) != len(k) {
		return errors.New("that is no key")
	}
	*k = FrontKey(raw)
	return nil
}

// Fronts are the public keys of a server's fronts, by name.
type Fronts map[string]FrontKey

type frontsFile struct {
	Version int    `toml:"version" comment:"Change this list with 'lanternwall front add' and 'lanternwall front remove'."`
	Fronts  Fronts `toml:"fronts"`
}

var frontName = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,31}$`)

// CheckFrontName refuses a name that could not be part of a file's, a unit's or a metric's.
func CheckFrontName(name string) error {
	if !frontName.MatchString(name) {
		return fmt.Errorf("%.80q cannot name a front: use up to 32 small letters, digits and hyphens, like east-1", name)
	}
	return nil
}

// LoadFronts reads a [FrontsFile]. A missing file lists none.
func LoadFronts(path string) (Fronts, error) {
	if Missing(path) {
		return Fronts{}, nil
	}
	return ReadFile(path, parseFronts, "correct it, or delete it and add the fronts again")
}

func parseFronts(text []byte) (Fronts, error) {
	file := frontsFile{Fronts: Fronts{}}
	err := tomlfile.Decode(textfile.Decode(text), &file)
	if file.Version != frontsVersion && (err == nil || file.Version != 0) {
		return nil, fmt.Errorf("its version is %d, and this program reads version %d", file.Version, frontsVersion)
	} else if len(file.Fronts) > MaxFronts {
		return nil, fmt.Errorf("it lists over %d fronts", MaxFronts)
	}
	for name := range file.Fronts {
		if err := CheckFrontName(name); err != nil {
			return nil, err
		}
	}
	return file.Fronts, err
}

// Save writes a [FrontsFile].
func (f Fronts) Save(path string) error { return saveTOML(path, frontsFile{frontsVersion, f}) }

// A Front is all that a front needs to run.
type Front struct {
	Name     string   `toml:"name"`
	Server   string   `toml:"server" comment:"The server's port for peers."`
	Clients  string   `toml:"clients" comment:"Where this front listens."`
	Web      string   `toml:"web"`
	Identity FrontKey `toml:"identity" comment:"The server's public key, and this front's secret one."`
	Seed     FrontKey `toml:"secret"`
}

// NoWeb is the Web of a front that has no web port.
const NoWeb = "none"

type frontFile struct {
	Version int `toml:"version" comment:"A front of a Lanternwall server. Keep it secret, and give it to 'lanternwall front run'."`
	Front
}

// Key returns the key with which the front links.
func (f Front) Key() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(f.Seed[:]) }

// Check refuses a name or an address that cannot work.
func (f Front) Check() error {
	if host, _, ok := splitAddress(f.Server); !ok || !hostname.CanBeDialled(host) {
		return fmt.Errorf("server must be the server's %s, not %.80q", addressForm, f.Server)
	}
	for _, setting := range [][2]string{{"clients", f.Clients}, {"web", f.Web}} {
		host, _, ok := splitAddress(setting[1])
		ip, _ := netip.ParseAddr(host)
		if setting != [2]string{"web", NoWeb} && (!ok || host != "" && !ip.IsUnspecified() && !hostname.CanBeDialled(host)) {
			return fmt.Errorf("%s must be %s, not %.80q", setting[0], addressForm, setting[1])
		}
	}
	_, clients, _ := splitAddress(f.Clients)
	if _, web, _ := splitAddress(f.Web); web == clients {
		return fmt.Errorf("clients and web both have port %d: give one of them another", web)
	}
	return CheckFrontName(f.Name)
}

// Save writes a front's file.
func (f Front) Save(path string) error { return saveTOML(path, frontFile{frontVersion, f}) }

// LoadFront reads a front's file.
func LoadFront(path string) (Front, error) {
	f, err := ReadFile(path, parseFront, "give the file that `lanternwall front add` wrote")
	if info, state, _ := durable.Stat(path); err == nil && state == durable.Present && info.Mode()&0o006 != 0 && runtime.GOOS != "windows" {
		return f, fmt.Errorf("every user can open %s, which is secret: run chmod 600 on it", path)
	}
	return f, err
}

// parseFront quotes no line in its errors, because one has the secret.
func parseFront(text []byte) (Front, error) {
	var file frontFile
	err := toml.NewDecoder(bytes.NewReader(textfile.Decode(text))).DisallowUnknownFields().Decode(&file)
	if file.Version != frontVersion && file.Seed != (FrontKey{}) {
		return Front{}, fmt.Errorf("its version is %d, and this program reads version %d", file.Version, frontVersion)
	} else if bad, ok := errors.AsType[*toml.DecodeError](err); ok && file.Name != "" {
		line, _ := bad.Position()
		return Front{}, fmt.Errorf("line %d is wrong", line)
	} else if err != nil || file.Seed == (FrontKey{}) {
		return Front{}, errors.New("it is not a front's file")
	}
	return file.Front, file.Check()
}

func saveTOML(path string, file any) error {
	text, err := toml.Marshal(file)
	if err == nil {
		err = durable.WriteFile(path, text)
	}
	if err != nil {
		return fmt.Errorf("cannot write %s (%w): check the folder, the disk and their permissions", path, err)
	}
	return nil
}
