package upgrade

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

// What the old program has in a data folder.
const (
	logDir       = "log"
	firstSegment = "0000000000000000.log"
	logFormat    = 2 // at most; it is the first byte of a segment's first record
)

// fenceDirs have the names through which the old program writes two files in a new era, before it signs anything there.
// With a folder at either it exits. The first stops it before it erases its log. But 77fa7de7 removes that one
// whenever it opens the data folder, so only the second stops that program.
var fenceDirs = []string{"may-begin.new", "era.toml.new"}

// ErrUnprepared means that the old program's era has not ended, as far as this server knows.
var ErrUnprepared = errors.New("this server's data are from an older program, whose era has not ended, and nothing has been changed: " +
	`keep them, run that program again, and follow "Upgrading" in the changelog, even if you have voted before; ` +
	"if the others have upgraded, this server will follow by itself")

// Fence keeps the old program from beginning another era with this data folder. It may be running meanwhile.
func Fence(data string) error { return eachFence(data, durable.MkdirAll) }

func eachFence(data string, do func(path string) error) (err error) {
	for _, name := range fenceDirs {
		err = errors.Join(err, do(filepath.Join(data, name)))
	}
	return err
}

// Needed reports whether the log in a data folder is the old program's.
func Needed(data string) (bool, error) {
	old, hasNew, err := readLog(data)
	if err != nil {
		return false, fmt.Errorf("cannot read the server's log (%w): run this as the server's user, and check the disk", err)
	}
	return len(old) > 0 && !hasNew, nil
}

// CheckDone fails while the old program may have to use a data folder again. A command calls it before it writes
// or sends what that program might not understand.
func CheckDone(data string) error {
	needed, err := Needed(data)
	if needed {
		return errors.New("this server's data are from an older program, and nothing has been changed: " +
			`run this command with that program, until the server has upgraded ("Upgrading" in the changelog)`)
	}
	return err
}

// TakeOver has leave clear server self's locked data folder of the old program's log, and takes down the fence. It returns
// [ErrUnprepared], and changes nothing, if that log has blocks of an era that fed does not show to have ended.
// The rest of the folder is then as after any change of era. A crash leaves the work to be done again.
func TakeOver(data string, fed *federation.Federation, self int, leave func(era int) error) error {
	old, hasNew, err := readLog(data)
	if err != nil {
		return err
	}
	log, ended, lastEnded := filepath.Join(data, logDir), len(old) > 0, -1
	for _, s := range old {
		era := slices.IndexFunc(fed.Eras(), s.isOf)
		if era < 0 || era == fed.Era() && s.hasBlocks {
			return ErrUnprepared
		}
		if era == fed.Era() {
			ended = false
		} else {
			lastEnded = max(lastEnded, era)
		}
	}
	// As at any change of era, a server that comes from an earlier one with all its votes has cast none in this one.
	if ended && !hasNew {
		lost, err := order.HasLostVotes(log)
		if !lost {
			err = durable.WriteTail(filepath.Join(data, homedir.PermitFile), 0, homedir.Permit(fed.Server(self).Order, fed.EraID()))
		}
		if err != nil {
			return err
		}
	}
	if hasNew { // an old backup was unpacked over the folder
		for _, s := range old {
			err = errors.Join(err, durable.Remove(s.path))
		}
	} else if lastEnded >= 0 {
		err = errors.Join(leave(lastEnded), durable.MkdirAll(log))
	} else if len(old) > 0 { // it has no block
		err = errors.Join(order.Erase(log), durable.MkdirAll(log))
	}
	if err != nil {
		return err
	}
	return eachFence(data, durable.Remove)
}

// A segment is one file of the old program's log.
type segment struct {
	path      string
	start     []byte // of its snapshot, with the chain's name
	hasBlocks bool   // in it, or before it
}

func (s segment) isOf(era *federation.Federation) bool {
	id := era.EraID()
	chain := sha256.Sum256(append([]byte("lanternwall/v1 order"), id[:]...))
	return bytes.Contains(s.start, base64.RawURLEncoding.AppendEncode(nil, chain[:]))
}

// readLog returns the old program's intact segments, and whether there are intact ones of another format too.
// Damaged ones are left to the log, which reports them. So is a bad sector, unless an upgrade is under way.
func readLog(data string) (old []segment, hasNew bool, err error) {
	files, _, err := durable.List(filepath.Join(data, logDir))
	if err != nil {
		return nil, false, err
	}
	for _, f := range files {
		if !strings.HasSuffix(f.Name(), ".log") {
			continue
		}
		r, err := spool.NewReader(filepath.Join(data, logDir, f.Name()))
		if errors.Is(err, fs.ErrNotExist) { // a running server has pruned it
			continue
		} else if err != nil {
			return nil, false, err
		}
		defer r.Close()
		start := make([]byte, 128)
		snapshot, intact := spool.Plain.Section(r, 0)
		if intact {
			snapshot.Read(start)
			r.Skip() // the snapshot
			r.Skip() // its commit
		}
		switch {
		case r.Err != nil && (!durable.Lost(r.Err) || isFenced(data)):
			return nil, false, r.Err
		case r.Err != nil || !intact:
		case start[0] > logFormat:
			hasNew = true
		default:
			old = append(old, segment{r.Name(), start, f.Name() != firstSegment || r.Offset < r.Size})
		}
	}
	return old, hasNew, nil
}

func isFenced(data string) bool {
	return slices.ContainsFunc(fenceDirs, func(name string) bool { return !homedir.Missing(filepath.Join(data, name)) })
}
