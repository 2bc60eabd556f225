package server

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
)

// A server mends a damaged data folder by itself. But a disk that has lost data
// will lose more, so the operator is told. The torn end of a write that a crash
// interrupted is not damage, and nothing is said of it.

// What the server does about it.
const (
	refetchLog    = "it keeps the blocks before the damage, and fetches the rest from its peers"
	refetchRounds = "it fetches those rounds from its peers, and verifies them"
	refetchParts  = "it keeps what is sound, and fetches what it needs of the rest from its peers"
	replaceKey    = "it takes a new key if need be, and until clients have that, fetches its parts of their submissions from its peers"
	rebuildAll    = "it fetches the log and the archive from its peers, and takes a new sealing key"
)

type damage struct {
	empty    bool      // there was no data folder at the start
	archived uint64    // the rounds in the archive at the start
	checked  sync.Once // against the ledger
	warned   sync.Map  // by part of the folder
}

// warnOfDamage logs one warning for each part of the data folder.
func (s *server) warnOfDamage(part, found, remedy string) {
	if _, again := s.damage.warned.LoadOrStore(part, true); !again {
		s.logger.Warn("the data folder is damaged, and the server is mending it",
			"where", filepath.Join(s.data, part), "found", found, "remedy", remedy,
			"check", "unless you deleted or restored these files yourself, check the disk, its mount and the kernel's log; then see that lanternwall status says serving")
	}
}

// checkFolder runs once the archive is open, and before the log is.
func (s *server) checkFolder() {
	s.damage.archived = s.archive.Next()
	if s.archive.Dropped() > 0 {
		s.warnOfDamage("archive", fmt.Sprintf("the rounds from %d on are corrupt or cut short", s.archive.Next()), refetchRounds)
	}
	if s.archive.Next() > 0 && homedir.Missing(filepath.Join(s.data, "log")) {
		s.warnOfDamage("log", "the folder is missing", refetchLog)
	}
}

// checkAgainstLedger finds what no checksum can: that the disk lacks something
// which this server told the log that it had. It must run once the log is level,
// and before the server posts a key or the word that it has a round.
func (s *server) checkAgainstLedger() {
	var published uint64
	var keys [][]byte
	s.replica.view(func(l *ledger.Ledger) {
		published = l.PublishedBy(s.self)
		newest, _, _ := l.SealingKey(s.self)
		keys = append(keys, newest)
		for _, view := range l.Rounds() {
			if view.Verdict == nil { // or its key may have been erased, and rightly
				keys = append(keys, view.Terms.SealingKeys[s.self-1])
			}
		}
	})
	lostKey := slices.ContainsFunc(keys, func(key []byte) bool { return len(key) > 0 && s.keys.Secret(key) == nil })
	lostRounds := published > s.damage.archived
	if s.damage.empty && (lostKey || lostRounds) {
		s.warnOfDamage("", "the folder is empty, but this server has run before", rebuildAll)
		return
	}
	if lostKey {
		s.warnOfDamage("keys", "a sealing key that is in use is corrupt or missing", replaceKey)
	}
	if lostRounds {
		s.warnOfDamage("archive", fmt.Sprintf("rounds %d to %d are missing", s.damage.archived, published-1), refetchRounds)
	}
}
