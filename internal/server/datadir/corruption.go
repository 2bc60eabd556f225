package datadir

import (
	"fmt"
	"slices"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/server/keyring"
)

// What the server does about each kind of corruption, as its operator is told.
const (
	refetchLog    = "it keeps the blocks before the damage, and fetches the rest from its peers"
	refetchRounds = "it fetches those rounds from its peers, and verifies them"
	refetchParts  = "it keeps what is sound, and fetches what it needs of the rest from its peers"
	replaceKey    = "it takes a new key if need be, and until clients have that, " +
		"fetches its parts of their submissions from its peers"
	rewriteFile = "it writes the file again"
	rebuildAll  = "it fetches the log and the archive from its peers, and takes a new sealing key"
)

// WarnCorruptLog tells the operator what was found wrong with the log's files.
func (d *Dir) WarnCorruptLog(found string) { d.warn(LogDir, found, refetchLog) }

// WarnCorruptRound tells the operator what was found wrong with an unpublished round's files.
func (d *Dir) WarnCorruptRound(round uint64, found string) {
	d.warn(roundDir(round), found, refetchParts)
}

// CheckArchive warns if the archive has lost rounds, or has outlived the log. It must run
// once the archive is open, and before the log is.
func (d *Dir) CheckArchive(a *archive.Archive) {
	if a.Dropped() > 0 {
		d.warn(ArchiveDir, fmt.Sprintf("the rounds from %d on are corrupt or cut short", a.NextRound()), refetchRounds)
	}
	if a.Reindexed() {
		d.warn(ArchiveDir, "the index is corrupt or cut short", rewriteFile)
	}
	if a.NextRound() > 0 && homedir.Missing(d.Path(LogDir)) {
		d.WarnCorruptLog("the folder is missing")
	}
}

// CheckAgainstLedger finds what no checksum can: that the disk lacks something which this
// server told the log that it had. It must run once the log has caught up, and before the
// server submits a sealing key or says that it has published a round.
//
// view gives access to the ledger, and archived is how many rounds the archive had at the start.
func (d *Dir) CheckAgainstLedger(view func(func(*ledger.Ledger)), keys *keyring.Keyring, archived uint64) {
	var published uint64
	var inUse [][]byte
	view(func(l *ledger.Ledger) {
		published = l.PublishedBy(d.self)
		newest, _, _ := l.SealingKey(d.self)
		inUse = append(inUse, newest)
		for _, round := range l.Rounds() {
			if round.Verdict == nil { // after the verdict, the round's key may rightly have been erased
				inUse = append(inUse, round.Terms.SealingKeys[d.self-1])
			}
		}
	})
	lostKey := slices.ContainsFunc(inUse, func(key []byte) bool { return len(key) > 0 && keys.Secret(key) == nil })
	lostRounds := published > archived
	if d.wasEmpty && (lostKey || lostRounds) {
		d.warn("", "the folder is empty, but this server has run before", rebuildAll)
		return
	}
	if lostKey {
		d.warn(KeysDir, "a sealing key that is in use is corrupt or missing", replaceKey)
	}
	if lostRounds {
		d.warn(ArchiveDir, fmt.Sprintf("rounds %d to %d are missing", archived, published-1), refetchRounds)
	}
}
