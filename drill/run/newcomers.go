package run

import (
	"io"
	"path/filepath"
	"strconv"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
)

// NewcomerPorts is the first of a newcomer's five ports. A newcomer runs on the machine of the
// server that it replaces, so its ports lie beyond those of that server's relays.
const NewcomerPorts localnet.Port = 24

// NewcomerHome returns the home folder of the server that is to replace server n.
func (r *Run) NewcomerHome(n int) string { return filepath.Join(r.Dir, "newcomer"+strconv.Itoa(n)) }

// prepareNewcomers does for each newcomer what its operator would.
func (r *Run) prepareNewcomers(fed *federation.Federation) error {
	for _, replacement := range r.Workload.Replacements {
		n := replacement.Server
		site := operator.Site{
			Name: "Newcomer " + strconv.Itoa(n), Host: r.Addresses.Hosts[n-1],
			Port: r.Addresses.Number(n, NewcomerPorts),
		}
		if err := operator.Init(r.NewcomerHome(n), site); err != nil {
			return err
		}
		if _, err := operator.Apply(io.Discard, r.NewcomerHome(n), fed, fed.EraFingerprint()); err != nil {
			return err
		}
	}
	return nil
}
