package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/datadir"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
	"github.com/lanternwall/lanternwall/internal/upgrade"
	"github.com/lanternwall/lanternwall/internal/withhold"
	"github.com/lanternwall/lanternwall/record"
)

// eraseTimeout is how long a running server or mirror gets to act on its list.
const eraseTimeout = 30 * time.Second

// publishTimeout is how long to wait for five servers to have published a round.
const publishTimeout = 30 * time.Second

// logTimeout is how long a running server gets to put a change of its list in the log.
const logTimeout = 10 * time.Second

// lockTimeout is how long to wait for the list, which a server too locks for a moment.
const lockTimeout = 2 * time.Second

// An archiveHome is the folder of a server or of a mirror.
type archiveHome struct{ home, data string }

func (h archiveHome) listPath() string    { return filepath.Join(h.home, withhold.File) }
func (h archiveHome) archivePath() string { return filepath.Join(h.data, "archive") }

// lockArchiveHome finds out whether home is a server's or a mirror's, and locks its list of
// withheld posts against other commands.
func lockArchiveHome(home string) (h archiveHome, unlock func(), err error) {
	home = homedir.HomeOf(home)
	h = archiveHome{home, home}
	if _, settings, err := durable.Lstat(filepath.Join(home, homedir.SettingsFile)); err != nil {
		return h, nil, fmt.Errorf("%w: check --home and the disk, and run this as the one who runs the server or mirror, with sudo -u", err)
	} else if settings == durable.Present {
		h.data = filepath.Join(home, homedir.DataDir)
	}
	info, state, err := durable.Stat(h.archivePath())
	if state == durable.Absent {
		return h, nil, fmt.Errorf("%s holds no rounds: give --home the folder of a server or a mirror that has run",
			home)
	} else if err != nil && !errors.Is(err, fs.ErrPermission) {
		return h, nil, fmt.Errorf("%w: check the disk and its mount", err)
	} else if err != nil || !ownedByUser(info) { // the server could not read files that another user wrote
		return h, nil, fmt.Errorf("%s belongs to another user: run this as the one who runs the server or mirror, with sudo -u",
			home)
	}
	if isServer := h.data != h.home; isServer {
		if err := upgrade.CheckDone(h.data); err != nil {
			return h, nil, err
		}
	}
	unlock, err = withhold.Lock(h.archivePath())
	for deadline := time.Now().Add(lockTimeout); errors.Is(err, durable.ErrLocked) && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
		unlock, err = withhold.Lock(h.archivePath())
	}
	if err != nil {
		return h, nil, fmt.Errorf("cannot lock %s (%w): if another `lanternwall withhold` is running, try again when it has finished",
			h.archivePath(), err)
	}
	return h, unlock, nil
}

// Withhold adds a post to the list in a server's or a mirror's folder, and returns once
// its text is erased there. It returns a sentence on what it did.
func Withhold(ctx context.Context, home string, place archive.Place, reason string) (string, error) {
	if err := record.CheckReason(reason); err != nil {
		return "", err
	}
	h, unlock, err := lockArchiveHome(home)
	if err != nil {
		return "", err
	}
	defer unlock()
	list, err := h.loadList()
	if err != nil {
		return "", err
	}
	r, vacated, err := archive.Peek(h.archivePath(), place.Round)
	switch {
	case errors.Is(err, archive.ErrNotFound):
		return "", fmt.Errorf("round %d is not here: check the number in the post's address, /round/ROUND/post/POST; if this copy is still catching up, try again when it has that round",
			place.Round)
	case err != nil:
		return "", err
	case place.Post < 1 || place.Post > len(r.Posts):
		return "", fmt.Errorf("round %d has no post %d (it has %d, counted from 1): check the numbers in the post's address, /round/ROUND/post/POST",
			place.Round, place.Post, len(r.Posts))
	}
	if err := archive.CheckUnshared(h.archivePath()); err != nil && !vacated {
		return "", fmt.Errorf("nothing is withheld yet: %w", err)
	}
	if err := h.awaitPublished(ctx, place.Round); err != nil {
		return "", err
	}
	list.Set(place, reason)
	if err := withhold.SaveBeside(h.archivePath(), h.listPath(), list); err != nil {
		return "", err
	}
	if err := h.erase(ctx, place, reason); err != nil {
		return "", err
	}
	// A server keeps this file for a while after it has published the round. It goes last, since the archive may want its other texts.
	if err := datadir.EraseSpareRecord(h.data, place.Round); err != nil {
		return "", fmt.Errorf("cannot erase the unsigned copy of round %d: %w", place.Round, err)
	}
	if err := h.checkNoCopy(ctx); err != nil {
		return "", err
	}
	return fmt.Sprintf("Post %d of round %d is erased here, and readers see this reason: %s\n%s Others' copies are not affected.",
		place.Post, place.Round, sanitize.Text(reason), h.safety(ctx)), nil
}

// checkNoCopy fails if the home's server runs from another folder. A copy's texts must be erased too, so it comes last.
func (h archiveHome) checkNoCopy(ctx context.Context) error {
	if _, err := StatusOf(ctx, h.home); errors.Is(err, errOtherHome) {
		return fmt.Errorf("only %s has been changed, and NOT the running server, which has another folder: run this again with that as --home", h.home)
	}
	return nil
}

// safety says whether the list would outlast a restore. It first gives a running server time to log it.
func (h archiveHome) safety(ctx context.Context) string {
	if h.home == h.data {
		return fmt.Sprintf("Back up %s: nothing else keeps the post away from a restored mirror.", h.listPath())
	}
	var err error
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	for ; err == nil; wait.Sleep(ctx, 100*time.Millisecond) {
		var status *health.Status
		if status, err = StatusOf(ctx, h.home); err == nil && status.WithheldProblem == "" && status.WithheldUnlogged == 0 {
			return "It is in the servers' log, so it holds even if this server is restored from an older backup."
		}
	}
	return fmt.Sprintf("It is NOT yet safe against a restore from an older backup, so back up %s now. "+
		"The server puts it in the log as soon as it can, and `lanternwall status` warns until then.", h.listPath())
}

// awaitPublished keeps a running server from withholding a round that its peers may still
// need whole from it. It does not wait for a stopped server, which the peers can do without.
func (h archiveHome) awaitPublished(ctx context.Context, round uint64) error {
	for deadline := time.Now().Add(publishTimeout); ; wait.Sleep(ctx, 100*time.Millisecond) {
		status, err := StatusOf(ctx, h.home)
		if err != nil || round < status.FirstUnreplicated {
			return ctx.Err()
		} else if time.Now().After(deadline) {
			// Its ledger may be old, so it cannot say how many have the round.
			return fmt.Errorf("this server, whose state is %q, so far knows of fewer than five servers that have round %d, and the rest may need it from this one: "+
				"try again in a minute; if that is too late, stop the server, run this again, and start it", status.State, round)
		}
	}
}

// erase waits for the running server or mirror to act on the list. If none is running, erase acts
// on the list itself.
func (h archiveHome) erase(ctx context.Context, place archive.Place, reason string) error {
	deadline := time.Now().Add(eraseTimeout)
	for ; time.Now().Before(deadline) && ctx.Err() == nil; wait.Sleep(ctx, 100*time.Millisecond) {
		if unlock, err := durable.Lock(h.data); err == nil {
			defer unlock()
			if err := h.applyList(); err != nil || h.erased(place, reason) {
				return err
			}
			return errors.New("the post is on the list, and is not served, but the disk does NOT show it as erased: mend or replace the disk, and run this again")
		}
		if h.erased(place, reason) {
			return nil
		}
	}
	return errors.New("the post is on the list, but is NOT erased yet: look in the log of the server or mirror for why, or stop it and run this again")
}

// erased reports whether the disk shows the notice, and nothing but zeros where the text was.
func (h archiveHome) erased(place archive.Place, reason string) bool {
	r, vacated, err := archive.Peek(h.archivePath(), place.Round)
	if err != nil || !vacated {
		return false
	}
	notice := r.Posts[place.Post-1].Withheld
	return notice != nil && notice.Reason == reason
}

func (h archiveHome) federation() (*federation.Federation, error) {
	file := filepath.Join(h.home, homedir.FederationFile)
	if mirrors := filepath.Join(h.data, homedir.FederationFile); homedir.Missing(file) && !homedir.Missing(mirrors) {
		file = mirrors // a newcomer has no other until `federation apply`
	}
	return federation.Load(file)
}

// loadList refuses the list of another federation, as the server or mirror would.
func (h archiveHome) loadList() (withhold.List, error) {
	fed, err := h.federation()
	if err != nil {
		return nil, err
	}
	list, _, err := withhold.LoadFor(h.listPath(), fed)
	return list, err
}

func (h archiveHome) applyList() error {
	fed, err := h.federation()
	if err != nil {
		return err
	}
	known := federation.NewDirectory(fed)
	if later, err := federation.Load(filepath.Join(h.data, homedir.EraFile)); err == nil {
		known.Merge(later) // if they disagree, the archive says so
	}
	a, err := archive.Open(h.archivePath(), known.Federation())
	if err != nil {
		return fmt.Errorf("the post is on the list, but is NOT erased yet (%w): mend the cause and run this again; "+
			"if you cannot, delete %s, and it will be fetched again without the post, and without the texts that only it has",
			err, h.archivePath())
	}
	defer a.Close()
	if err := withhold.NewKeeper(h.listPath()).Apply(a); err != nil {
		return err
	}
	if err := datadir.TakeRecords(h.data, a); err != nil {
		return fmt.Errorf("the post is on the list, but an unsigned copy of its round may be left (%w): mend the cause and run this again", err)
	}
	return withhold.Bind(h.listPath(), fed)
}

// Restore takes a post off the list. The server or mirror then asks the others for its text.
func Restore(home string, place archive.Place) (string, error) {
	h, unlock, err := lockArchiveHome(home)
	if err != nil {
		return "", err
	}
	defer unlock()
	list, err := h.loadList()
	if err != nil {
		return "", err
	}
	if list[place].Reason == "" {
		return "", fmt.Errorf("post %d of round %d is not withheld here: %s lists those that are",
			place.Post, place.Round, h.listPath())
	}
	list.Set(place, "")
	if err := withhold.SaveBeside(h.archivePath(), h.listPath(), list); err != nil {
		return "", err
	}
	return fmt.Sprintf("Post %d of round %d is off the list. Its text comes back as soon as a server that has it answers.",
		place.Post, place.Round), h.checkNoCopy(context.Background())
}

// assessTexts keeps "All is well" from a server that wants a text which no peer offers, since its
// operator may be about to erase the disk that has it. [Report.assessPeers] speaks of those on offer.
func (r *Report) assessTexts() {
	if r.HoldsTextsBack {
		r.advise("This server shows no post until it has learnt from the log which ones it withholds. A mirror can serve readers meanwhile.")
	}
	if r.WithheldUnlogged > 0 {
		r.advise("The log lacks %d of the changes to %s, so a restore from an older backup would undo them. Back that file up. The log takes %d a round, and %d posts in all.",
			r.WithheldUnlogged, withhold.File, ledger.WithholdingsPerRound, ledger.MaxWithholdings)
	}
	if r.OldestWanted == nil || slices.ContainsFunc(r.Peers, r.mayFetchFrom) {
		return
	}
	lacks := fmt.Sprintf("a text of round %d", *r.OldestWanted)
	if i := slices.IndexFunc(r.MissingTexts.Newest, func(gap archive.Gap) bool { return gap.Reason == "" }); i >= 0 {
		lacks = fmt.Sprintf("round %d, post %d", r.MissingTexts.Newest[i].Round, r.MissingTexts.Newest[i].Post)
	} else if r.ArchiveDamaged {
		return // which has its own advice
	}
	r.advise("This server lacks %s, and no other says that it has it. If a server was moved, rebuilt or replaced, keep the old disk: see \"Fetch texts from an old disk\" in the operators' guide.",
		lacks)
}

// missingTextRows lists the texts that this server and its peers say that they lack.
func (r *Report) missingTextRows() (rows []string) {
	add := func(n int, gaps health.MissingTexts) {
		for _, gap := range gaps.Newest {
			why := "(not withheld: it is asking the others)"
			if gap.Reason != "" {
				why = "withheld: " + sanitize.Text(gap.Reason)
			}
			rows = append(rows, fmt.Sprintf("%d\t%d\t%d\t%s", n, gap.Round, gap.Post, why))
		}
		if more := gaps.Total - len(gaps.Newest); more > 0 {
			rows = append(rows, fmt.Sprintf("%d\t\t\tand %d more", n, more))
		}
	}
	add(r.Server, r.MissingTexts)
	for _, p := range r.Peers {
		add(p.Server, p.MissingTexts)
	}
	return rows
}
