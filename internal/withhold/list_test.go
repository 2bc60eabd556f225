package withhold

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/archive"
)

// A list that cannot be read must never pass for an empty one.
func TestADamagedListIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), File)
	const entry = "[[withheld]]\nround = 4\n"
	for _, text := range []string{"[[", "version = 3\nwithheld = []", "[[withhold]]\nround = 4", entry + "post = 0\nreason = 'why'", entry + "post = 1"} {
		os.WriteFile(path, []byte(text), 0o600)
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), "restore it") {
			t.Errorf("%q: %v", text, err)
		}
	}
	if _, err := Load(filepath.Dir(path)); err == nil {
		t.Error("an unreadable file will do")
	}
	list := List{{Round: 4, Post: 1}: {"it's \"so\"\n\x00", 1}, {Round: 4, Post: 2}: {"أمر", 1 << 62}, {Round: 4, Post: 3}: {"", 7}}
	Save(path, list)
	if again, err := Load(path); err != nil || !maps.Equal(again, list) {
		t.Errorf("%v, %v", again, err)
	}
}

func TestAListThatIsCutShortIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), File)
	list := List{{Round: 4, Post: 1}: {"one\n" + closing, 1}, {Round: 5, Post: 2}: {"two", 2}}
	Save(path, list)
	whole, _ := os.ReadFile(path)
	for n := range whole {
		if got, err := parse(whole[:n]); err == nil && !maps.Equal(got, list) {
			t.Errorf("its first %d bytes pass for %v", n, got)
		}
	}
}

func TestOlderListsAndListsEditedByHandLoad(t *testing.T) {
	const older, entry = "# Written by `lanternwall withhold`.\n", "[[withheld]]\nround = 4\npost = 1\nreason = 'why'\n"
	for text, want := range map[string]int{
		older + entry: 1, older + "withheld = []\n": 0, entry: 1,
		opening + "\n" + closing: 0, opening + "\r\n" + closing + "\r\n" + entry: 1,
		entry + "[[lifted]]\nround = 4\npost = 1\nserial = 9\n": 1, "withheld = []\n" + strings.Replace(entry, "withheld", "lifted", 1): 0,
	} {
		if list, err := parse([]byte(text)); err != nil || len(list.Withheld()) != want {
			t.Errorf("%q: %v, %v", text, list, err)
		}
	}
}

func TestALinkToNowhereIsNoEmptyList(t *testing.T) {
	dir := t.TempDir()
	link := filepath.Join(dir, "link")
	if err := os.Symlink(filepath.Join(dir, "unmounted"), link); err != nil {
		t.Skip(err)
	}
	for path, empty := range map[string]bool{link: false, filepath.Join(link, File): false, filepath.Join(dir, File): true} {
		if list, err := Load(path); empty != (err == nil) {
			t.Errorf("%s: %v, %v", path, list, err)
		}
	}
}

func TestAListIsSavedWhereItsLinkLeads(t *testing.T) {
	link, target := filepath.Join(t.TempDir(), File), filepath.Join(t.TempDir(), File)
	if err := os.Symlink(target, link); err != nil {
		t.Skip(err)
	}
	list := List{{Round: 4, Post: 1}: {"why", 1}}
	Save(target, List{})
	Save(link, list)
	if got, err := Load(target); err != nil || !maps.Equal(got, list) {
		t.Errorf("the link's target has %v, %v", got, err)
	}
}

func TestOnlyTheOperatorsListLiftsAWithholding(t *testing.T) {
	place := archive.Place{Round: 4, Post: 1}
	listOf := func(e Entry) List {
		if e == (Entry{}) {
			return List{}
		}
		return List{place: e}
	}
	for name, c := range map[string]struct{ own, logged, want Entry }{
		"a new withholding":                {own: Entry{"why", 5}, want: Entry{"why", 5}},
		"an older program's":               {own: Entry{"why", 0}, want: Entry{"why", 1}},
		"an older program's, once logged":  {Entry{"why", 0}, Entry{"why", 1}, Entry{"why", 1}},
		"a backup from before":             {logged: Entry{"why", 5}, want: Entry{"why", 5}},
		"a backup with an older reason":    {Entry{"old", 4}, Entry{"why", 5}, Entry{"why", 5}},
		"a backup with an older lifting":   {Entry{"", 4}, Entry{"why", 5}, Entry{"why", 5}},
		"a reason that is edited by hand":  {Entry{"new", 5}, Entry{"why", 5}, Entry{"new", 6}},
		"a new lifting":                    {Entry{"", 6}, Entry{"why", 5}, Entry{"", 6}},
		"a lifting that the file has lost": {Entry{"", 2}, Entry{"", 6}, Entry{"", 6}},
		"a lifting by a clock that ran on": {Entry{"why", 5}, Entry{"", 9}, Entry{"why", 10}},
	} {
		own, logged := listOf(c.own), listOf(c.logged)
		if got, due := own.merged(logged)[place], own.Unlogged(logged); got != c.want || (len(due) == 0) != (got == c.logged) {
			t.Errorf("%s: %v is in force, and the log is to get %v", name, got, due)
		}
	}
	list := List{place: {"why", 1 << 62}}
	if list.Set(place, ""); list[place] != (Entry{"", 1<<62 + 1}) {
		t.Errorf("after a clock that ran on, a lifting is %v", list[place])
	}
}
