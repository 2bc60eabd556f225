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
