// Package datadir is a server's data folder. It locks the folder, retries writes that
// fail, keeps the roots and each round's files, erases past eras, and warns the operator of corruption.
package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/server/keyring"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/upgrade"
)

// The contents of a data folder, besides [homedir.EraFile] and the era snapshots.
const (
	ArchiveDir = "archive"
	KeysDir    = "keys"
	LogDir     = "log"
	RootsDir   = "roots"
	roundsDir  = "rounds"
	ownerFile  = "owner" // names the server and the federation that the folder belongs to
)

// A Dir is a data folder that this process has locked. It is safe for concurrent use.
type Dir struct {
	Retrier

	path   string
	self   int
	logger *slog.Logger
	claim  *durable.Claim

	wasEmpty bool     // there was no data folder at the start
	warned   sync.Map // the parts of the folder that have had their warning
	unread   sync.Map // by round, why its record could not be read at the last try

	untakenBelow uint64 // a record of an earlier round may have a text that the archive could not take
}

// Open locks the data folder, makes sure that it is this server's, and clears it of
// earlier eras than fed's.
func Open(path string, fed *federation.Federation, self int, logger *slog.Logger) (*Dir, error) {
	d := &Dir{path: path, self: self, logger: logger, wasEmpty: homedir.Missing(filepath.Join(path, ownerFile))}
	if err := durable.MkdirAll(path); err != nil {
		return nil, fmt.Errorf("cannot create the data folder (%w): check the disk and its permissions", err)
	}
	var err error
	d.claim, err = durable.Hold(path)
	if errors.Is(err, durable.ErrLocked) {
		return nil, fmt.Errorf("cannot use %s (%w): if that is `lanternwall withhold`, let it finish; "+
			"if it is a server or a mirror, stop it first", path, err)
	} else if err != nil {
		return nil, fmt.Errorf("cannot lock the data folder (%w): check the disk and its permissions", err)
	}
	writeOwner, err := d.checkOwner(fed)
	if err == nil {
		err = d.takeOver(fed)
	}
	if err == nil {
		err = d.enterEra(fed)
	}
	if err == nil && writeOwner != nil { // last, so that a folder that is refused stays as it was
		err = writeOwner()
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// takeOver clears the folder of an older program's log, or returns [upgrade.ErrUnprepared].
func (d *Dir) takeOver(fed *federation.Federation) error {
	err := upgrade.TakeOver(d.path, fed, d.self, func(era int) error { return leaveLogOf(d.path, fed, era) })
	if err != nil && err != upgrade.ErrUnprepared {
		return d.Unusable(err)
	}
	return err
}

// Close unlocks the folder.
func (d *Dir) Close() { d.claim.Release() }

// Path returns the path of a file or folder in the data folder.
func (d *Dir) Path(name string) string { return filepath.Join(d.path, name) }

// Unusable wraps an error that stops the server from starting with this folder.
func (d *Dir) Unusable(err error) error {
	return fmt.Errorf("cannot use %s (%w): mend the cause and start again; if you cannot, move it aside, "+
		"and the server will rebuild it from its peers, without the texts that only it has", d.path, err)
}

// ownerLine matches a line of the owner file.
var ownerLine = regexp.MustCompile(`lanternwall/v1 data of server [1-7] in federation [0-9a-f]{64}\n`)

// checkOwner fails if the owner file names another server and not this one. Unless the file is right, it returns
// what makes it so. The file has its line twice, so that one damaged digit cannot name another owner.
func (d *Dir) checkOwner(fed *federation.Federation) (write func() error, err error) {
	line := fmt.Appendf(nil, "lanternwall/v1 data of server %d in federation %x\n", d.self, fed.ID())
	want := bytes.Repeat(line, 2)
	have, _, err := durable.Salvage(d.Path(ownerFile))
	missing := errors.Is(err, fs.ErrNotExist)
	switch {
	case bytes.Equal(have, want):
		return nil, nil
	case err != nil && !missing:
		return nil, d.Unusable(err)
	case ownerLine.Match(have) && !bytes.Contains(have, line):
		return nil, d.Unusable(errors.New("it belongs to another server or federation"))
	}
	return func() error {
		if !missing {
			d.warn(ownerFile, "the file is corrupt", rewriteFile)
		} else if err := d.dropEmptyPermit(); err != nil {
			return d.Unusable(err)
		}
		if err := durable.WriteFile(d.Path(ownerFile), want); err != nil {
			return fmt.Errorf("cannot write to the data folder (%w): make room on its disk", err)
		}
		return nil
	}, nil
}

// dropEmptyPermit is for a folder in which no server has run. An older init may have left that permit for another key.
func (d *Dir) dropEmptyPermit() error {
	path := d.Path(homedir.PermitFile)
	permit, state, err := durable.Read(path)
	if state != durable.Present || len(permit) > 0 {
		return err
	}
	d.logger.Warn("removing a permit that names no key: only if your federation has never run, "+
		"make that empty file again, and restart", "where", path)
	return durable.Remove(path)
}

func roundDir(round uint64) string { return filepath.Join(roundsDir, strconv.FormatUint(round, 10)) }

// EraSnapshotPath returns the path of the snapshot of the ledger from which an era starts.
func (d *Dir) EraSnapshotPath(era int) string { return SnapshotIn(d.path, era) }

// SnapshotIn is [Dir.EraSnapshotPath] for the data folder at path.
func SnapshotIn(path string, era int) string { return filepath.Join(path, eraSnapshotFile(era)) }

func eraSnapshotFile(era int) string { return fmt.Sprint("bequest-", era) }

// enterEra erases earlier eras than fed's, unless that has been done. A crash at any
// point leaves it to be done again.
//
// The log says which era the folder is in. The era's file is believed only where there is no log,
// because a file that is missing or cut short looks like an earlier era's.
func (d *Dir) enterEra(fed *federation.Federation) error {
	path := d.Path(homedir.EraFile)
	saved, state, readErr := durable.ReadChecked(path, federation.Parse)
	if durable.Lost(readErr) { // the file only repeats what the log and the federation's file say
		state = durable.Damaged
	} else if state == durable.Unknown {
		return d.Unusable(readErr)
	}
	if fed.Era() == 0 && state == durable.Absent || state == durable.Present && saved.EraID() == fed.EraID() {
		return nil
	}
	logEra, err := eraOfLog(d.path, fed)
	hasLog, earlier := err == nil, logEra < fed.Era()
	switch {
	case errors.Is(err, order.ErrNoLog):
		// Entering an era erases the snapshots of those before.
		earlier = state == durable.Absent || state == durable.Present && fed.Extends(saved)
		for era := range fed.Era() {
			_, snapshot, err := durable.Stat(d.EraSnapshotPath(era))
			if err != nil {
				return d.Unusable(err)
			}
			earlier = earlier || snapshot == durable.Present
		}
		if !earlier && durable.Lost(readErr) { // writing it again would spare an earlier era's secrets for good
			return d.Unusable(readErr)
		}
	case err != nil:
		return d.Unusable(err)
	case logEra < 0:
		return fmt.Errorf("%s is damaged or missing, and the log beside it is of an era that %s lacks: "+
			"copy a newer %[2]s from another server", path, homedir.FederationFile)
	}
	if !earlier || state == durable.Damaged {
		d.warn(homedir.EraFile, "the file is missing, corrupt or cut short", rewriteFile)
	}
	err = nil
	// A server that comes from an earlier era with all its votes has cast none in this one.
	if hasLog && earlier {
		var lost bool
		if lost, err = order.HasLostVotes(d.Path(LogDir)); !lost {
			err = durable.WriteFile(d.Path(homedir.PermitFile), homedir.Permit(fed.Server(d.self).Order, fed.EraID()))
		}
	}
	if err == nil && earlier {
		err = eraseEras(d.path, fed, fed.Era()) // [RoundFiles.Erase] takes each record once the archive has it
	}
	if err == nil && earlier {
		err = durable.MkdirAll(d.Path(LogDir)) // or the log would seem to have been lost
	}
	if err == nil {
		err = durable.WriteFile(path, fed.Marshal())
	}
	if err != nil {
		return fmt.Errorf("cannot prepare %s for the federation's new era (%w): check the disk and its permissions",
			d.path, err)
	}
	return nil
}

// EraseAllEras destroys the sealing keys, roots, log and era snapshots in the data folder at path.
// It keeps the ledgers that may be of another history: see [leaveLog]. So it does the records that the archive lacks.
func EraseAllEras(path string, fed *federation.Federation) error {
	if err := eraseEras(path, fed, federation.MaxEras+1); err != nil {
		return err
	}
	return eraseArchivedRecords(path)
}

// eraseEras is [EraseAllEras], but spares the snapshots from era on, and every unsigned record.
func eraseEras(path string, fed *federation.Federation, era int) error {
	keys, err := keyring.Open(filepath.Join(path, KeysDir), era)
	if err != nil {
		return err
	}
	err = errors.Join(
		keys.Erase(math.MaxUint64, nil),
		eraseRoots(path),
		eraseRounds(path, math.MaxUint64, 0, 0),
	)
	if stays := leaveLog(path, fed); stays != nil { // and may yet be set aside
		return errors.Join(err, stays)
	}
	return errors.Join(err, leaveSnapshots(path, era))
}

// warn logs that a part of the folder is corrupt, once for each part.
//
// A server repairs its data folder by itself. But a disk that has lost data will lose
// more, so the operator is told. The torn end of a write that a crash interrupted is not
// corruption, and gets no warning.
func (d *Dir) warn(part, found, remedy string) {
	if _, again := d.warned.LoadOrStore(part, true); !again {
		d.logger.Warn("the data folder is damaged, and the server is mending it",
			"where", d.Path(part), "found", found, "remedy", remedy,
			"check", "unless you deleted or restored these files yourself, check the disk, its mount and "+
				"the kernel's log; then see that lanternwall status says serving")
	}
}
