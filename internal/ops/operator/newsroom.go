package operator

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// A newsroom's folder has its card, its key, and the next serial to print.
const (
	newsroomKeyFile = "newsroom.key"
	serialFile      = "next-serial"
	serialPrefix    = "lanternwall/v1 next serial "
)

// KeyText shows a public key as the cards do.
func KeyText(key ed25519.PublicKey) string { return base64.StdEncoding.EncodeToString(key) }

// InitNewsroom makes a newsroom's key and public card in home.
func InitNewsroom(home, name string) (federation.Newsroom, error) {
	key := federation.NewNewsroomKey()
	n := federation.Newsroom{Name: name, Key: key.Public().(ed25519.PublicKey)}
	if err := n.Validate(); err != nil {
		return n, err
	}
	return n, createHome(home, n.Marshal(), func() error {
		if err := writeSerial(home, 1); err != nil {
			return err
		}
		return durable.WriteFile(filepath.Join(home, newsroomKeyFile), federation.MarshalNewsroomKey(key))
	})
}

func readNewsroomKey(home string) (ed25519.PrivateKey, error) {
	return homedir.ReadFile(filepath.Join(home, newsroomKeyFile), federation.ParseNewsroomKey,
		"give the --home that `lanternwall newsroom init` made")
}

func writeSerial(home string, next int) error {
	return durable.WriteFile(filepath.Join(home, serialFile), fmt.Appendf(nil, "%s%d\n", serialPrefix, next))
}

// readSerial returns the next serial to print, or else an error.
func readSerial(home string) (int, durable.State, error) {
	path := filepath.Join(home, serialFile)
	next, state, err := durable.ReadChecked(path, parseSerial)
	if state == durable.Absent {
		err = fmt.Errorf("%s is missing", path)
	}
	return next, state, err
}

func parseSerial(data []byte) (int, error) {
	next, err := strconv.Atoi(strings.TrimSuffix(strings.TrimPrefix(string(data), serialPrefix), "\n"))
	if err != nil || next < 1 || string(data) != fmt.Sprintf("%s%d\n", serialPrefix, next) {
		return 0, errors.New("it has no serial")
	}
	return next, nil
}

// Invite makes count invitations with serials that this folder has never used,
// starting at from unless that is zero. They are marked as used on disk before
// they are made, so a crash can skip serials but not repeat them.
func Invite(home string, f *federation.Federation, from, count int) ([]*federation.Invitation, error) {
	key, err := readNewsroomKey(home)
	if err != nil {
		return nil, err
	}
	nothing := func(ledger.SerialRange) error { return nil }
	serials, err := reserveSerials(home, from, count, nothing, nothing)
	if err != nil {
		return nil, err
	}
	invitations := make([]*federation.Invitation, count)
	for i := range invitations {
		invitations[i] = federation.Invite(f, key, uint32(serials.First+i))
	}
	return invitations, nil
}

// reserveSerials picks serials as [Invite] says, and marks them as used unless prepare fails.
// Then it calls use, while the folder is still locked.
func reserveSerials(home string, from, count int, prepare, use func(ledger.SerialRange) error) (serials ledger.SerialRange, err error) {
	unlock, err := durable.Lock(home)
	if err != nil {
		return serials, fmt.Errorf("cannot lock %s (%w): wait for any other invite to finish, and try again", home, err)
	}
	defer unlock()

	next, state, err := readSerial(home)
	switch {
	case state == durable.Unknown:
		return serials, fmt.Errorf("%w: let this user read that file, or check the disk", err)
	case from == 0 && err != nil:
		return serials, fmt.Errorf("%w: say where to go on with --from, above every serial ever printed", err)
	case from == 0:
		from = next
	case from < max(next, 1):
		return serials, fmt.Errorf("serial %d may have been printed already: give --from %d or more", from, max(next, 1))
	}
	if count < 1 || count > federation.MaxQuota-from+1 {
		return serials, fmt.Errorf("give a --count of 1 or more that does not go past serial %d", federation.MaxQuota)
	}
	serials = ledger.SerialRange{First: from, Last: from + count - 1}
	if err := prepare(serials); err != nil {
		return serials, err
	}
	if err := writeSerial(home, from+count); err != nil {
		return serials, fmt.Errorf("cannot record the serials (%w), so none was printed: check the disk and its permissions",
			err)
	}
	return serials, use(serials)
}
