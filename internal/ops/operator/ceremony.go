// Package operator does the work of the commands for those who run a server or
// a newsroom: forming a federation, voting, printing invitations, and making
// sense of a server's status. docs/operators.md is its guide.
package operator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/gofrs/flock"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/server/https"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/hostname"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
)

// CardFile is the public card in a server's or a newsroom's folder.
const CardFile = "card.toml"

// A Site is where an organisation will run its server.
type Site struct {
	Name string
	Host string
	Port int    // the first of five: clients, peers, one unused, web, private
	URL  string // of the bulletin, if it is not on the fourth port

	HTTPS     bool   // the server itself serves that URL, with a certificate
	Authority string // the ACME directory for that certificate, if not Let's Encrypt

	Contact string // for reports of unlawful posts
}

// address returns the address of one of the site's five ports.
func (s Site) address(host string, offset int) string {
	return net.JoinHostPort(host, strconv.Itoa(s.Port+offset))
}

// checkHost tells someone who gave a URL, or a host and port, what to write instead.
func checkHost(host string) error {
	if hostname.CanBeDialled(host) {
		return nil
	}
	if _, err := netip.ParseAddr(host); err == nil {
		return fmt.Errorf("nobody can connect to %s: give --host the name or address at which others reach this machine", host)
	}
	meant := "wall.example.org"
	for _, guess := range []string{"//" + host, host} {
		if u, err := url.Parse(guess); err == nil && hostname.CanBeDialled(u.Hostname()) {
			meant = u.Hostname()
		}
	}
	return fmt.Errorf("--host takes only a name or an IP address, not %q: write --host %s, and give any port with --port",
		host, meant)
}

// checkNoPath refuses a URL under which the site's links would lead nowhere.
func checkNoPath(site string) error {
	if u, err := url.Parse(site); err == nil && u.Host != "" && strings.Trim(u.Path, "/") != "" {
		return fmt.Errorf("the bulletin cannot be served under a path, as in %q: give --url a host name of its own, like https://wall.example.org", site)
	}
	return nil
}

func (s Site) sign(key *federation.ServerKey, version uint64) (federation.Addresses, error) {
	if err := checkHost(s.Host); err != nil {
		return federation.Addresses{}, err
	}
	if u, err := url.Parse(s.URL); err == nil && u.Host != "" && !hostname.CanBeDialled(u.Hostname()) {
		return federation.Addresses{}, fmt.Errorf("nobody can connect to %q: give --url the address at which readers reach the bulletin", s.URL)
	}
	if s.Port < 1 || s.Port > 65535-4 {
		return federation.Addresses{}, errors.New("the port must be from 1 to 65531: the server uses ports up to PORT+4")
	}
	return key.Sign(federation.Addresses{
		Version: version, ClientAddress: s.address(s.Host, 0), PeerAddress: s.address(s.Host, 1),
		OrderAddress: s.address(s.Host, 1),
		URL:          cmp.Or(strings.TrimSuffix(s.URL, "/"), "http://"+s.address(s.Host, 3)),
	})
}

// Card returns the first public card of a server at this site.
func (s Site) Card(key *federation.ServerKey) (card federation.ServerCard, err error) {
	if err := checkNoPath(s.URL); err != nil {
		return card, err
	}
	card = key.Card()
	card.Name = s.Name
	if card.Addresses, err = s.sign(key, federation.FirstVersion); err != nil {
		return card, err
	}
	return card, card.Validate()
}

// Init makes a server's keys, settings and public card in home.
func Init(home string, site Site) error {
	if site.HTTPS && site.URL == "" {
		site.URL = "https://" + strings.TrimSuffix(net.JoinHostPort(site.Host, "443"), ":443")
	}
	key := federation.NewServerKey()
	card, err := site.Card(key)
	if err != nil {
		return err
	}
	bind := "" // every interface: behind NAT, the host is not an address of ours
	if ip, _ := netip.ParseAddr(site.Host); ip.IsLoopback() {
		bind = site.Host
	}
	settings := homedir.Settings{Contact: site.Contact, Listen: homedir.Listen{
		Clients: site.address(bind, 0), Peers: site.address(bind, 1),
		Web: site.address(bind, 3), Private: site.address("127.0.0.1", 4),
	}}
	if site.HTTPS {
		u, err := url.Parse(card.URL)
		if err != nil || u.Scheme != "https" || u.Path != "" {
			return errors.New("with --https the server answers at the URL itself: leave --url out, or write it like https://wall.example.org")
		}
		settings.Listen.Web = net.JoinHostPort(bind, cmp.Or(u.Port(), "443"))
		settings.HTTPS = &https.Settings{Host: u.Hostname(), Authority: site.Authority}
		if err := settings.HTTPS.Validate(); err != nil {
			return err
		}
	} else if site.Authority != "" {
		return errors.New("an authority is only for HTTPS: add --https")
	}
	if err := settings.Listen.Check(); err != nil {
		return fmt.Errorf("%w: choose another with --port or --url", err)
	}
	return createHome(home, card.Marshal(), func() error {
		if err := homedir.PermitNewKey(home, key); err != nil {
			return err
		}
		return homedir.WriteHome(home, key, settings)
	})
}

// unfinishedFile is in a folder, and locked, while createHome fills it.
const unfinishedFile = "init.lock"

var homeFiles = []string{homedir.KeyFile, newsroomKeyFile, homedir.SettingsFile, serialFile, CardFile}

// createHome fills a folder that has none of a home's files yet. writeRest must write the key last,
// so that an interrupted attempt leaves nothing that looks like a home, and can be repeated.
func createHome(home string, card []byte, writeRest func() error) error {
	marker, precious := filepath.Join(home, unfinishedFile), homeFiles
	// A kill can leave the marker in a finished home, which then gets its federation's file.
	if _, state, _ := durable.Lstat(marker); state == durable.Present && homedir.Missing(filepath.Join(home, homedir.FederationFile)) {
		precious = homeFiles[:2] // the keys. The rest is from an attempt that was interrupted
	}
	if err := checkAbsent(home, precious); err != nil {
		return err
	}
	lock := flock.New(marker)
	locked, err := false, durable.MkdirAll(home)
	if err == nil {
		locked, err = lock.TryLock()
	}
	if err != nil {
		return cannotWrite(home, err)
	} else if !locked {
		return fmt.Errorf("another `init` is filling %s: let it finish", home)
	}
	defer os.Remove(marker)
	defer lock.Unlock()
	if err := checkAbsent(home, precious); err != nil { // another may have finished meanwhile
		return err
	}
	if err = durable.WritePublicFile(filepath.Join(home, CardFile), card); err == nil {
		err = writeRest()
	}
	if err != nil {
		for _, name := range homeFiles {
			os.Remove(filepath.Join(home, name)) // so that the attempt can be repeated
		}
		return cannotWrite(home, err)
	}
	return nil
}

func checkAbsent(home string, files []string) error {
	for _, name := range files {
		if _, state, err := durable.Lstat(filepath.Join(home, name)); err != nil {
			return cannotWrite(home, err)
		} else if state == durable.Present {
			return fmt.Errorf("%s already exists, and replacing it would lose it for good: choose another --home",
				filepath.Join(home, name))
		}
	}
	return nil
}

func cannotWrite(home string, err error) error {
	return fmt.Errorf("cannot write to %s (%w): check the disk and its permissions", home, err)
}

// Assemble makes a federation of rules, and of the files of seven servers' cards.
func Assemble(rules federation.Federation, paths []string) (*federation.Federation, error) {
	var cards [federation.Size]federation.ServerCard
	if len(paths) != len(cards) {
		return nil, fmt.Errorf("a federation needs the cards of %d servers, and you gave %d: name one card from each organisation",
			len(cards), len(paths))
	}
	for i, path := range paths {
		var err error
		cards[i], err = homedir.ReadFile(path, federation.ParseServerCard, "give the card.toml that `lanternwall init` made")
		if err != nil {
			return nil, err
		}
	}
	if err := federation.CheckPeriod(rules.Period, cards[:]...); err != nil {
		return nil, err
	}
	return Found(rules, cards)
}

// Found seats seven servers under rules. They are sorted by name, so whoever has
// the same cards and rules gets the same fingerprint.
func Found(rules federation.Federation, cards [federation.Size]federation.ServerCard) (*federation.Federation, error) {
	seen := make(map[string]string)
	for _, s := range cards {
		for _, value := range []string{s.Name, s.ClientAddress, s.PeerAddress, s.URL} {
			if other, ok := seen[value]; ok {
				return nil, fmt.Errorf("the cards of %q and %q both have %q: give one card from each organisation",
					other, s.Name, value)
			}
			seen[value] = s.Name
		}
	}
	f := &rules
	f.Servers = cards
	slices.SortFunc(f.Servers[:], func(a, b federation.ServerCard) int { return cmp.Compare(a.Name, b.Name) })
	f.SetDefaults()
	return f, f.Validate()
}

// Newsrooms reads founding newsrooms given as CARD=QUOTA, and sorts them by name.
func Newsrooms(args []string) (newsrooms []federation.Newsroom, err error) {
	for _, arg := range args {
		cut := strings.LastIndex(arg, "=")
		quota, err := strconv.Atoi(arg[cut+1:])
		if cut < 0 || err != nil {
			return nil, fmt.Errorf("%q is not a newsroom's card and quota: write it like gazette.toml=5000", arg)
		}
		n, err := homedir.ReadFile(arg[:cut], federation.ParseNewsroom,
			"give the card.toml that `lanternwall newsroom init` made")
		if err != nil {
			return nil, err
		}
		n.Quota = quota
		newsrooms = append(newsrooms, n)
	}
	slices.SortFunc(newsrooms, func(a, b federation.Newsroom) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), bytes.Compare(a.Key, b.Key))
	})
	return newsrooms, nil
}

// Save writes a federation's file, which is public. It replaces only a file of
// the same federation, and keeps whichever addresses are newer.
func Save(path string, f *federation.Federation) error {
	if err := replaceable(path, f); err != nil {
		return err
	}
	return homedir.SaveFederation(path, f)
}

// CheckNoOtherFederation returns an error if a server's home already has another federation than f.
func CheckNoOtherFederation(home string, f *federation.Federation) error {
	return replaceable(filepath.Join(home, homedir.FederationFile), f)
}

func replaceable(path string, f *federation.Federation) error {
	if _, state, err := durable.Lstat(path); err != nil {
		return fmt.Errorf("cannot write %s (%w): check the disk and its permissions", path, err)
	} else if state == durable.Present {
		if old, err := federation.Load(path); err != nil || old.ID() != f.ID() {
			return fmt.Errorf("%s exists and is not this federation's: move it aside if you mean to replace it", path)
		}
	}
	return nil
}

// InstallFederation installs a federation in a server's home, if it has the fingerprint
// that the operators compared and the server's card as it was made. It writes
// every address to out, and what has changed, and returns the server's number.
func InstallFederation(out io.Writer, home string, f *federation.Federation, fingerprint string) (int, error) {
	// installed is nil the first time, and if the file is corrupt, which Save then reports.
	installed, _ := federation.Load(filepath.Join(home, homedir.FederationFile))
	// The founding fingerprint says nothing of later cards, unless the founders are known to be
	// the right founders. Whoever assembled the file could have made up all seven.
	if f.Era() > 0 && installed == nil && !sameDigits(fingerprint, f.EraFingerprint()) {
		return 0, errors.New("this federation has already changed its servers or rules: if you are founding it, tell the other operators and do not use it; " +
			"if you are restoring a server, give the era's fingerprint from another operator's `lanternwall status`")
	}
	if !sameDigits(fingerprint, f.Fingerprint()) && !sameDigits(fingerprint, f.EraFingerprint()) {
		return 0, errors.New("this file does not have that fingerprint: check for a typing slip, and if there is none, tell the other operators and do not use it")
	}
	const advice = "give the --home that `lanternwall init` made"
	key, err := homedir.ReadFile(filepath.Join(home, homedir.KeyFile), federation.ParseServerKey, advice)
	if err != nil {
		return 0, err
	}
	n, err := f.Number(key)
	if err != nil {
		return 0, err
	}
	path := filepath.Join(home, CardFile)
	card, err := homedir.ReadFile(path, federation.ParseServerCard, advice)
	if err != nil {
		return 0, err
	}
	if card.Name != f.Server(n).Name {
		return 0, fmt.Errorf("the name of server %d differs from %s: have the file assembled again with that card",
			n, path)
	}
	if err := Save(filepath.Join(home, homedir.FederationFile), f); err != nil {
		return 0, err
	}
	return n, Describe(out, f, installed)
}

// Describe writes all that a person should check before accepting f. If there is
// an earlier copy of the federation's file, it also writes what has changed.
func Describe(out io.Writer, f, earlier *federation.Federation) error {
	if earlier != nil && earlier.ID() != f.ID() {
		return errors.New("the two files are of different federations: compare their fingerprints")
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%s\nA round every %v, opened only for a crowd of %d or more.\n",
		sanitize.Text(f.Name), f.Period, f.MinCrowd)
	if federation.CheckPeriod(f.Period, f.Servers[:]...) != nil {
		fmt.Fprintf(w, "%s\n", shortPeriodAdvice)
	} else if f.Tables != federation.Whole {
		fmt.Fprintf(w, "%s\n", periodAdvice(f))
	}
	fmt.Fprintf(w, "A member that is away for %v expires, and rejoins by itself.\n", f.MaxAbsence())
	if f.Tables == federation.Whole {
		fmt.Fprintf(w, "Tables are whole, and made for %d posts: %d when it is quiet. A round with more is read from its factors.\n",
			f.Capacity, f.QuietCapacity)
	} else {
		fmt.Fprintf(w, "Tables are factored, and take a post from every member. The file's capacity, %d, has no effect.\n", f.Capacity)
	}
	invitations := 0
	for _, n := range f.Newsrooms {
		invitations += n.Quota
	}
	if invitations > ledger.MaxClients {
		fmt.Fprintf(w, "The quotas add up to %d, but a federation has room for %d members. While there are that many, nobody can join.\n",
			invitations, ledger.MaxClients)
	}
	fmt.Fprint(w, "\nSERVER\tNAME\tCLIENTS\tPEERS\tBULLETIN\tVERSION\n")
	for i, s := range f.Servers {
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%d\n",
			i+1, sanitize.Text(s.Name), s.ClientAddress, s.PeerAddress, s.URL, s.Version)
	}
	fmt.Fprintln(w, "Each server has signed its addresses.")
	if earlier != nil {
		describeMoves(w, earlier, f)
	}
	describeEras(w, f)
	if len(f.Newsrooms) > 0 {
		fmt.Fprint(w, "\nFOUNDING NEWSROOM\tQUOTA\tKEY\n")
	}
	for _, n := range f.Newsrooms {
		fmt.Fprintf(w, "%s\t%d\t%s\n", sanitize.Text(n.Name), n.Quota, KeyText(n.Key))
	}
	fmt.Fprintf(w, "\nFingerprint: %s\n", f.Fingerprint())
	return w.Flush()
}
