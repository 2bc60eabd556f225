package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/ops/door"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A newsroom's folder lists the serials that went into stocks, a line for each stock. Only `list` needs them.
const (
	stocksFile = "stocks"
	stockLine  = "lanternwall/v1 stock %d-%d\n"
)

// A StockOrder describes a stock of invitations for a door.
type StockOrder struct {
	Home, Out   string // the folders of the newsroom and of the door
	From, Count int    // as for [Invite]
	Offline     bool   // the servers are not asked whether the invitations will work
}

// CheckNoKey refuses a door's folder that has a newsroom's key in it.
func CheckNoKey(dir string) error {
	if _, state, err := durable.Lstat(filepath.Join(dir, newsroomKeyFile)); err != nil {
		return fmt.Errorf("%w: let this user read %s, or choose another folder", err, dir)
	} else if state == durable.Present {
		return fmt.Errorf("%s has the newsroom's key, which must stay off the door's machine: "+
			"give the door a folder of its own, with `lanternwall newsroom stock --out DIR`", dir)
	}
	return nil
}

// MakeStock adds a stock to a door's folder, which it makes if need be. It returns the stock's path and serials.
func MakeStock(ctx context.Context, f *federation.Federation, o StockOrder) (path string, serials ledger.SerialRange, err error) {
	c, err := OpenNewsroomClient(o.Home, f)
	if err != nil {
		return "", serials, err
	}
	card, err := homedir.ReadFile(filepath.Join(o.Home, CardFile), federation.ParseNewsroom, "restore it from a backup")
	if err != nil {
		return "", serials, err
	}
	if !card.Key.Equal(c.key.Public()) {
		return "", serials, errors.New("the card in the newsroom's folder does not match its key: restore it from a backup")
	}
	if err := CheckNoKey(o.Out); err != nil {
		return "", serials, err
	}
	serials, err = reserveSerials(o.Home, o.From, o.Count, func(serials ledger.SerialRange) error {
		if !o.Offline {
			if err := c.checkUsable(ctx, serials); err != nil {
				return err
			}
		}
		return door.Prepare(o.Out, f, card)
	}, func(serials ledger.SerialRange) (err error) {
		if path, err = door.WriteStock(o.Out, f, c.key, serials.First, o.Count); err != nil {
			return fmt.Errorf("cannot write the stock (%w), and serials %d to %d are skipped: check the disk, and run this again",
				err, serials.First, serials.Last)
		}
		if err := noteStock(o.Home, serials); err != nil {
			return fmt.Errorf("%s is written and can be used, but `lanternwall newsroom list` will not show it as a stock: %w", path, err)
		}
		return nil
	})
	return path, serials, err
}

// checkUsable asks the servers whether all these invitations would work. A door gives them in
// random order, so otherwise some of its readers would be refused from the first day on.
func (c *NewsroomClient) checkUsable(ctx context.Context, serials ledger.SerialRange) error {
	states, err := c.invitationStates(ctx, serials)
	if err == errNoAgreement {
		return errors.New("too few servers answered, so the quota is unknown: check the network, or add --offline if you are sure of it")
	} else if err != nil {
		return err
	}
	for i, state := range slices.Backward(states.States) {
		if state != federation.InvitationUnused {
			return fmt.Errorf("invitation %d is %s already: give --from %d", serials.First+i, state, serials.First+i+1)
		}
	}
	switch left := states.Quota - serials.First + 1; {
	case states.Suspended:
		return refusals[wire.NewsroomSuspended]
	case left < 1:
		return fmt.Errorf("the quota of %d is used up: ask the operators to raise it", states.Quota)
	case serials.Last > states.Quota:
		return fmt.Errorf("the quota of %d leaves room for %d: give --count %[2]d or less, or ask the operators to raise it", states.Quota, left)
	}
	return nil
}

func noteStock(home string, serials ledger.SerialRange) error {
	stocks, err := readStocks(home)
	if err != nil {
		return fmt.Errorf("%w: let this user read that file, or check the disk", err)
	}
	var file []byte
	for _, s := range append(stocks, serials) {
		file = fmt.Appendf(file, stockLine, s.First, s.Last)
	}
	return durable.WriteFile(filepath.Join(home, stocksFile), file)
}

func readStocks(home string) (stocks []ledger.SerialRange, err error) {
	file, _, err := durable.Read(filepath.Join(home, stocksFile))
	for line := range strings.Lines(string(file)) {
		var s ledger.SerialRange
		if _, err := fmt.Sscanf(line, stockLine, &s.First, &s.Last); err == nil {
			stocks = append(stocks, s)
		}
	}
	return stocks, err
}

// describeStock counts a stock's invitations by their state. They are used in random order, so their runs would fill pages.
func describeStock(states []federation.InvitationState) string {
	counts := map[federation.InvitationState]int{}
	for _, state := range states {
		counts[state]++
	}
	var parts []string
	for _, state := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[state], state))
	}
	return strings.Join(parts, ", ")
}
