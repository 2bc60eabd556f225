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
	for _, text := range []string{"[[", "[[withhold]]\nround = 4", entry + "post = 0\nreason = 'why'", entry + "post = 1"} {
		os.WriteFile(path, []byte(text), 0o600)
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), "restore it") {
			t.Errorf("%q: %v", text, err)
		}
	}
	if _, err := Load(filepath.Dir(path)); err == nil {
		t.Error("an unreadable file will do")
	}
	list := archive.Withheld{{Round: 4, Post: 1}: "it's \"so\"\n\x00", {Round: 4, Post: 2}: "أمر"}
	Save(path, list)
	if again, err := Load(path); err != nil || !maps.Equal(again, list) {
		t.Errorf("%v, %v", again, err)
	}
}

func TestAListThatIsCutShortIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), File)
	list := archive.Withheld{{Round: 4, Post: 1}: "one\n" + closing, {Round: 5, Post: 2}: "two"}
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
	} {
		if list, err := parse([]byte(text)); err != nil || len(list) != want {
			t.Errorf("%q: %v, %v", text, list, err)
		}
	}
}
