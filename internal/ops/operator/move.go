package operator

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/hostname"
)

// Move signs new addresses for the server in home, puts them in its card and its
// federation file, and writes what has changed to out. The zero fields of to
// change nothing. The server announces the addresses when it next starts.
func Move(out io.Writer, home string, to Site, now time.Time) error {
	config, err := homedir.Load(home)
	if err != nil {
		return err
	}
	before := config.Federation
	n, err := before.Number(config.Key)
	if err != nil {
		return err
	}
	old := before.Server(n)
	from := siteOf(old.Addresses)
	if err := checkNoPath(to.URL); err != nil {
		return err
	}
	chosen := to.URL != ""
	if own := config.Settings.HTTPS; !chosen && own != nil && own.Host == from.Host && hostname.IsName(to.Host) {
		to.URL = strings.Replace(from.URL, "//"+from.Host, "//"+to.Host, 1) // no proxy stays behind to serve the old one
	}
	to.Host, to.Port, to.URL = cmp.Or(to.Host, from.Host), cmp.Or(to.Port, from.Port), cmp.Or(to.URL, from.URL)
	after := *before
	if after.Servers[n-1].Addresses, err = to.sign(config.Key, nextVersion(old.Version, now)); err != nil {
		return err
	}
	if err := Save(filepath.Join(home, homedir.FederationFile), &after); err != nil {
		return err
	}
	if err := durable.WritePublicFile(filepath.Join(home, CardFile), after.Server(n).Marshal()); err != nil {
		return fmt.Errorf("cannot write to %s (%w): check the disk and its permissions", home, err)
	}
	describeMoves(out, before, &after)
	if !chosen && to.Host != from.Host && to.URL == old.URL {
		fmt.Fprintf(out, "The bulletin stays at %s. If that has moved too, run this again with --url.\n", old.URL)
	}
	if peers := after.Server(n).PeerAddress; peers != old.PeerAddress && !homedir.Missing(config.Path(homedir.FrontsFile)) {
		fmt.Fprintf(out, "Fronts do not follow. In each front's file that names %s, set server = '%s'. A running front takes that up by itself.\n", old.PeerAddress, peers)
	}
	return nil
}

// siteOf undoes [Site.sign]. The URL is empty if it is that of the fourth port.
func siteOf(a federation.Addresses) (s Site) {
	var port string
	s.Host, port, _ = net.SplitHostPort(a.ClientAddress)
	s.Port, _ = strconv.Atoi(port)
	if a.URL != "http://"+s.address(s.Host, 3) {
		s.URL = a.URL
	}
	return s
}

// nextVersion is the date and time as one number, like 20270105143000. A mere
// count would be forgotten by a server that is restored from an old backup.
func nextVersion(last uint64, now time.Time) uint64 {
	date, _ := strconv.ParseUint(now.UTC().Format("20060102150405"), 10, 64)
	return max(last+1, date)
}

// describeMoves writes each address that differs between two files of one federation.
func describeMoves(w io.Writer, before, after *federation.Federation) {
	changed := false
	for i, s := range after.Servers {
		old := before.Servers[i]
		switch {
		case s.Addresses == old.Addresses:
			continue
		case !s.Identity.Equal(old.Identity):
			fmt.Fprintf(w, "\nSeat %d has another holder, %s:\n", i+1, s.Name)
		case s.Version > old.Version:
			fmt.Fprintf(w, "\nServer %d (%s) has moved, from version %d to %d:\n", i+1, s.Name, old.Version, s.Version)
		default:
			fmt.Fprintf(w, "\nServer %d (%s) has version %d here, which does not replace the version %d that you have:\n",
				i+1, s.Name, s.Version, old.Version)
		}
		changed = true
		for _, a := range [][3]string{
			{"clients", old.ClientAddress, s.ClientAddress}, {"peers", old.PeerAddress, s.PeerAddress},
			{"bulletin", old.URL, s.URL},
		} {
			if a[1] != a[2] {
				fmt.Fprintf(w, "  %-8s  %s -> %s\n", a[0], a[1], a[2])
			}
		}
	}
	if !changed {
		fmt.Fprintln(w, "\nNo address has changed.")
	}
}
