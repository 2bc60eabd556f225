package operator

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/datadir"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/upgrade"
)

// SignUpgradeAgain is for a stopped server whose older program erased its log, and could keep no copy of the succession.
// It signs only the era whose fingerprint that program logged, which five had signed by then.
// Given four others' signatures, it saves the succession. It returns what to tell the operator.
func SignUpgradeAgain(home, fingerprint string, others []string) (string, error) {
	c, err := loadServerHome(home)
	if err != nil {
		return "", err
	}
	data := c.Path(homedir.DataDir)
	unlock, err := durable.Lock(data)
	if err != nil {
		return "", fmt.Errorf("cannot lock %s (%w): stop the server, and run this as its user", data, err)
	}
	defer unlock()
	fed, err := c.NewestFederation()
	if err != nil {
		return "", err
	}
	same := func(a string) bool { return strings.ReplaceAll(a, " ", "") == strings.ReplaceAll(fingerprint, " ", "") }
	if same(fed.EraFingerprint()) {
		return "Nothing to do: this server has that era. Start it, and the others learn the era from it.", nil
	}
	self, err := fed.Number(c.Key)
	if err != nil {
		return "", err
	}
	s, err := lostSuccession(fed, data)
	if err != nil {
		return "", err
	} else if !same(fed.NextEraFingerprint(s)) { // the true one is not shown, since the log must vouch for it
		return "", errors.New(`nothing is signed, since the upgrade does not lead to that era: copy era_fingerprint from the line "the federation has changed" in this server's own log`)
	}
	s.Signatures[self-1] = fed.SignSuccession(c.Key, s)
	if len(others) == 0 {
		return fmt.Sprintf("This server's signature is\n%x\nOne operator must run this again, followed by the signatures of four others.", s.Signatures[self-1]), nil
	}
	for i, text := range others {
		signature, _ := hex.DecodeString(text)
		signer := 1
		for signer <= federation.Size && !fed.VerifySuccession(signer, s, signature) {
			signer++
		}
		if signer > federation.Size {
			return "", fmt.Errorf("signature %d of those given is no server's, on that era: leave it out, or ask for it again", i+1)
		}
		s.Signatures[signer-1] = signature
	}
	next, err := fed.NextEra(s)
	if err != nil {
		return "", fmt.Errorf("the succession is not saved, since %w: ask more operators for their signatures", err)
	}
	return "The succession is saved. Start all the servers with this program: the others learn it from this one. " +
		"They have lost their logs, so their operators must then give their word, as `lanternwall status` says.", Save(c.Path(homedir.FederationFile), next)
}

// lostSuccession returns the unsigned succession of an upgrade, if the next era could begin from this data folder alone.
func lostSuccession(fed *federation.Federation, data string) (s federation.Succession, err error) {
	snapshot, _, err := durable.Read(datadir.SnapshotIn(data, fed.Era()+1))
	var first *ledger.Ledger
	if err == nil {
		first, err = ledger.NewEra(fed, upgrade.EraSnapshot(fed, snapshot))
	}
	if err == nil {
		s = federation.Succession{Change: upgrade.Change(fed), First: first.FirstRound(), SnapshotHash: sha256.Sum256(snapshot)}
		_, _, err = archive.Peek(filepath.Join(data, datadir.ArchiveDir), s.First-1)
	}
	if err != nil {
		return s, fmt.Errorf("nothing is signed, since this server lacks the end of its era (%w): keep its data, and let five others sign", err)
	}
	return s, nil
}
