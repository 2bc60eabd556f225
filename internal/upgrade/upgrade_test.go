package upgrade_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
	"github.com/lanternwall/lanternwall/internal/upgrade"
)

// The files in testdata were made by cd2b45a. Never make them again with a later program.

// An endedEra is what that program's ledger made of twelve rounds. Member 1 took part, 2 was convicted,
// 3 was removed, and 4 stayed away. Invitations 20 to 29 were cancelled, a second newsroom was added
// and suspended, and server 6 moved. Vote is that of server 3, which ended the era.
type endedEra struct {
	Tables                 federation.Tables
	Snapshot, Vote, Ticket string
	Capacity               int
	LastAdmitted           uint64
}

func endedEras() (eras map[string]endedEra) {
	must.Get(0, json.Unmarshal(must.Get(os.ReadFile("testdata/cd2b45a.json")), &eras))
	return eras
}

func (e endedEra) federation() *federationtest.Federation {
	return federationtest.New(federationtest.Options{Seed: "ledger", Tables: e.Tables, Absence: 2 * time.Minute})
}

func memberKey(n uint32) ed25519.PrivateKey {
	seed := sha256.Sum256(binary.BigEndian.AppendUint32(nil, n))
	return ed25519.NewKeyFromSeed(seed[:])
}

func TestAnOldEraSnapshotKeepsAllThatItHad(t *testing.T) {
	for name, era := range endedEras() {
		t.Run(name, func(t *testing.T) {
			fed := era.federation()
			converted := upgrade.EraSnapshot(fed.Federation, must.Get(hex.DecodeString(era.Snapshot)))
			l, err := ledger.NewEra(fed.Federation, converted)
			if err != nil {
				t.Fatal(err)
			}
			if !bytes.Equal(upgrade.EraSnapshot(fed.Federation, converted), converted) {
				t.Error("today's form is converted again")
			}
			key := func(n uint32) ed25519.PublicKey { return memberKey(n).Public().(ed25519.PublicKey) }
			for n, want := range map[uint32]federation.Standing{
				1: federation.Enrolled, 2: federation.Excluded, 3: federation.Removed, 4: federation.Expired, 5: federation.Unknown,
			} {
				if number, got := l.Lookup(key(n)); got != want || n == 1 && number != 1 {
					t.Errorf("member %d has number %d and standing %v, want %v", n, number, got, want)
				}
			}
			for serial, want := range map[uint32]error{4: ledger.ErrUsed, 19: nil, 20: ledger.ErrCancelled, 29: ledger.ErrCancelled, 30: nil} {
				if err := l.CanEnrol(fed.Invite(serial).Enrol(memberKey(5))); err != want {
					t.Errorf("invitation %d: %v", serial, err)
				}
			}
			if n := l.Newsrooms(); len(n) != 2 || n[1].Name != "Second" || n[1].Quota != 7 || !n[1].Suspended || n[1].Version != 1 {
				t.Errorf("the newsrooms are %+v", n)
			}
			ticket := l.Ticket()
			if hex.EncodeToString(ticket[:]) != era.Ticket || l.LastAdmission(key(1)).Round != era.LastAdmitted ||
				l.Moves()[6-1].Version != 20270105143000 || !l.Now().Equal(time.Date(2027, 1, 1, 0, 5, 31, 0, time.UTC)) {
				t.Errorf("the ticket is %x, the admission %v, the moves %v and the time %v", ticket, l.LastAdmission(key(1)), l.Moves(), l.Now())
			}

			var keys []ledger.Signed
			for n := 1; n <= federation.Size; n++ {
				keys = append(keys, ledger.Signed{From: n, Statement: ledger.SealingKey{Serial: 1, Key: []byte("key")}})
			}
			l.Apply(l.Now(), keys)
			era.Capacity = min(era.Capacity, fed.Capacity) // no table stays grown
			if era.Tables == federation.Factored {
				era.Capacity = 0 // it was a width
			}
			if first := l.Rounds()[0]; first.Number != 12 || first.Next.Capacity != era.Capacity {
				t.Errorf("the era opens with round %d, and a capacity of %d", first.Number, first.Next.Capacity)
			}
		})
	}
}

func TestTheVoteHasTheOldProgramsBytes(t *testing.T) {
	for name, era := range endedEras() {
		fed := era.federation()
		if vote := upgrade.Vote(fed.Federation, 3, fed.Key(3), time.Date(2027, 1, 2, 0, 0, 7, 0, time.UTC)); hex.EncodeToString(vote) != era.Vote {
			t.Errorf("%s: %x", name, vote)
		}
	}
}

func TestEveryFederationCanMakeTheChange(t *testing.T) {
	for _, crowd := range []int{1, federation.MaxMinCrowd} {
		fed := federationtest.New(federationtest.Options{MinCrowd: crowd})
		if err := fed.Allows(upgrade.Change(fed.Federation)); err != nil {
			t.Errorf("with a minimum crowd of %d: %v", crowd, err)
		}
	}
}

// contents returns each file under dir, and each folder with a slash after its name.
func contents(dir string) map[string]string {
	files := map[string]string{}
	must.Get(0, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name] = string(must.Get(os.ReadFile(filepath.Join(dir, name))))
		} else if name != "." {
			files[name+"/"] = ""
		}
		return err
	}))
	return files
}

func TestOnlyTheLogOfAnEndedEraIsTakenOver(t *testing.T) {
	for commit, format := range map[string]byte{"cd2b45a": 1, "77fa7de7": 2} {
		t.Run(commit, func(t *testing.T) { takeOverLogs(t, format) })
	}
}

func takeOverLogs(t *testing.T, format byte) {
	running := federationtest.New(federationtest.Options{Seed: "upgrade"})
	ended, foreign := running.Replaced(7, 10), federationtest.New(federationtest.Options{})
	oneBlock := must.Get(os.ReadFile("testdata/segment.bin"))
	snapshot, _ := spool.Plain.Cut(oneBlock)
	snapshot[0] = format
	copy(oneBlock, spool.Plain.Frame(nil, snapshot))
	noBlock, today := spool.Plain.Frame(nil, snapshot, nil), spool.Plain.Frame(nil, append([]byte{3}, snapshot[1:]...), nil)
	damaged := slices.Clone(today)
	damaged[spool.HeaderSize] = 1
	const first, later, fence, refused = "log/0000000000000000.log", "log/0000000000000200.log", "may-begin.new/", "refused"
	type folder map[string][]byte
	for name, c := range map[string]struct {
		fed    *federationtest.Federation
		before folder
		after  string
	}{
		"an era that has not ended":    {running, folder{first: oneBlock}, refused},
		"a vote that has not carried":  {running, folder{first: oneBlock, fence: nil}, refused},
		"a torn first block":           {running, folder{first: oneBlock[:len(noBlock)+1]}, refused},
		"a snapshot of a later height": {running, folder{later: noBlock}, refused},
		"an era that the file lacks":   {foreign, folder{first: noBlock}, refused},
		"stopped at the fence":         {ended, folder{first: oneBlock, "log/engine/wal": nil, fence: nil}, "log/ may-begin"},
		"it had lost votes":            {ended, folder{first: oneBlock, "log/lost": nil, fence: nil}, "log/"},
		"it was away":                  {ended, folder{first: oneBlock}, "log/ may-begin"},
		"it never began":               {running, folder{first: noBlock, "may-begin": nil}, "log/ may-begin"},
		"it was rebuilt, and waited":   {running, folder{first: noBlock, fence: nil}, "log/"},
		"stopped at the second fence":  {ended, folder{"may-begin": nil, fence: nil}, "may-begin"},
		"a fence and no log":           {ended, folder{fence: nil}, ""},
		"a backup over today's log":    {ended, folder{first: today, later: oneBlock, fence: nil}, "log/ " + first},
		"today's log, damaged":         {running, folder{later: damaged}, "log/ " + later},
	} {
		data := t.TempDir()
		for name, content := range c.before {
			if name == fence {
				must.Get(0, upgrade.Fence(data))
				continue
			}
			must.Get(0, os.MkdirAll(filepath.Dir(filepath.Join(data, name)), 0o700))
			must.Get(0, os.WriteFile(filepath.Join(data, name), content, 0o600))
		}
		before := contents(data)
		erase := func(int) error { return order.Erase(filepath.Join(data, "log")) }
		for range 2 {
			err, after := upgrade.TakeOver(data, c.fed.Federation, 1, erase), contents(data)
			got := strings.Join(slices.Sorted(maps.Keys(after)), " ")
			if err == upgrade.ErrUnprepared && maps.Equal(before, after) {
				got, err = refused, nil
			}
			if needed := must.Get(upgrade.Needed(data)); got != c.after || err != nil || needed != (got == refused) {
				t.Errorf("%s: it left %q, want %q; %v; an upgrade is needed: %v", name, got, c.after, err, needed)
			}
		}
	}
}
