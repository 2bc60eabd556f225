package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/ui/plain"
	"github.com/lanternwall/lanternwall/internal/withhold"
	"github.com/lanternwall/lanternwall/record"
)

// eraseWait is how long a running server or mirror gets to act on its list.
const eraseWait = 30 * time.Second

// publishTimeout is how long to wait for five servers to have published a round.
const publishTimeout = 30 * time.Second

// A keeper is the folder of a server or of a mirror.
type keeper struct{ home, data string }

func (k keeper) list() string    { return filepath.Join(k.home, withhold.File) }
func (k keeper) archive() string { return filepath.Join(k.data, "archive") }

// openKeeper finds the folder's kind, and keeps other commands from its list.
func openKeeper(home string) (k keeper, unlock func(), err error) {
	home = server.HomeOf(home)
	k = keeper{home, home}
	if _, err := os.Stat(filepath.Join(home, server.SettingsFile)); err == nil {
		k.data = filepath.Join(home, server.DataDir)
	}
	info, err := os.Stat(k.archive())
	if errors.Is(err, fs.ErrNotExist) {
		return k, nil, fmt.Errorf("%s holds no rounds: give --home the folder of a server or a mirror that has run", home)
	} else if err != nil || !ours(info) { // files of another owner's would be unreadable to it
		return k, nil, fmt.Errorf("%s belongs to another user: run this as the one who runs the server or mirror, with sudo -u", home)
	}
	if unlock, err = durable.Lock(k.archive()); err != nil {
		return k, nil, fmt.Errorf("cannot lock %s (%w): if another `lanternwall withhold` is running, try again when it has finished", k.archive(), err)
	}
	return k, unlock, nil
}

// Withhold adds a post to the list in a server's or a mirror's folder, and returns once
// its text is erased there. It returns a sentence on what it did.
func Withhold(ctx context.Context, home string, place archive.Place, reason string) (string, error) {
	if err := record.CheckReason(reason); err != nil {
		return "", err
	}
	k, unlock, err := openKeeper(home)
	if err != nil {
		return "", err
	}
	defer unlock()
	list, err := withhold.Load(k.list())
	if err != nil {
		return "", err
	}
	r, _, err := archive.Peek(k.archive(), place.Round)
	switch {
	case errors.Is(err, archive.ErrNotFound):
		return "", fmt.Errorf("round %d is not here: check the number in the post's address, /round/ROUND/post/POST; if this copy is still catching up, try again when it has that round", place.Round)
	case err != nil:
		return "", err
	case place.Post < 1 || place.Post > len(r.Posts):
		return "", fmt.Errorf("round %d has no post %d (it has %d, counted from 1): check the numbers in the post's address, /round/ROUND/post/POST", place.Round, place.Post, len(r.Posts))
	}
	if err := k.othersHave(ctx, place.Round); err != nil {
		return "", err
	}
	list[place] = reason
	if err := withhold.Save(k.list(), list); err != nil {
		return "", err
	}
	if err := k.erase(ctx, place, reason); err != nil {
		return "", err
	}
	return fmt.Sprintf("Post %d of round %d is erased here, and readers see this reason: %s\nBack up %s. Others' copies are not affected.",
		place.Post, place.Round, plain.Text(reason), k.list()), nil
}

// othersHave keeps a running server from withholding a round that its peers may still
// need whole from it. A stopped server is one that they can do without.
func (k keeper) othersHave(ctx context.Context, round uint64) error {
	private, err := PrivatePortOf(k.home)
	for end := time.Now().Add(publishTimeout); err == nil; wait.Sleep(ctx, 100*time.Millisecond) {
		var status *server.Status
		if status, err = private.Status(ctx); err != nil || round < status.Shared {
			break
		}
		if time.Now().After(end) {
			return fmt.Errorf("fewer than five servers have round %d so far, and the rest may need it from this one: try again in a minute; if that is too late, stop the server, run this again, and start it", round)
		}
	}
	return ctx.Err()
}

// erase waits for whoever has the folder to act on the list, or if nobody has, does so.
func (k keeper) erase(ctx context.Context, place archive.Place, reason string) error {
	for end := time.Now().Add(eraseWait); time.Now().Before(end) && ctx.Err() == nil; wait.Sleep(ctx, 100*time.Millisecond) {
		if unlock, err := durable.Lock(k.data); err == nil {
			defer unlock()
			return k.apply()
		}
		if r, vacated, err := archive.Peek(k.archive(), place.Round); err == nil && vacated {
			if notice := r.Posts[place.Post-1].Withheld; notice != nil && notice.Reason == reason {
				return nil
			}
		}
	}
	return errors.New("the post is on the list, but is NOT erased yet: look in the log of the server or mirror for why, or stop it and run this again")
}

func (k keeper) apply() error {
	fed, err := federation.Load(filepath.Join(k.home, server.FederationFile))
	if err != nil {
		return err
	}
	known := federation.NewDirectory(fed)
	if later, err := federation.Load(filepath.Join(k.data, server.EraFile)); err == nil {
		known.Merge(later) // if they disagree, the archive says so
	}
	a, err := archive.Open(k.archive(), known.Federation())
	if err != nil {
		return fmt.Errorf("the post is on the list, but is NOT erased yet (%w): delete that folder, and it will be fetched again without the post", err)
	}
	defer a.Close()
	_, err = withhold.Apply(a, k.list())
	return err
}

// Restore takes a post off the list. The server or mirror then asks the others for its text.
func Restore(home string, place archive.Place) (string, error) {
	k, unlock, err := openKeeper(home)
	if err != nil {
		return "", err
	}
	defer unlock()
	list, err := withhold.Load(k.list())
	if err != nil {
		return "", err
	}
	if _, listed := list[place]; !listed {
		return "", fmt.Errorf("post %d of round %d is not withheld here: %s lists those that are", place.Post, place.Round, k.list())
	}
	delete(list, place)
	return fmt.Sprintf("Post %d of round %d is off the list. Its text comes back as soon as a server that has it answers.", place.Post, place.Round), withhold.Save(k.list(), list)
}

// gapRows lists the texts that this server and its peers say that they lack.
func (r *Report) gapRows() (rows []string) {
	add := func(n int, gaps server.Gaps) {
		for _, gap := range gaps.Newest {
			why := "(not withheld: it is asking the others)"
			if gap.Reason != "" {
				why = "withheld: " + plain.Text(gap.Reason)
			}
			rows = append(rows, fmt.Sprintf("%d\t%d\t%d\t%s", n, gap.Round, gap.Post, why))
		}
		if more := gaps.Total - len(gaps.Newest); more > 0 {
			rows = append(rows, fmt.Sprintf("%d\t\t\tand %d more", n, more))
		}
	}
	add(r.Server, r.Gaps)
	for _, p := range r.Peers {
		add(p.Server, p.Gaps)
	}
	return rows
}
