package withhold

import (
	"path/filepath"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/textfile"
	"github.com/lanternwall/lanternwall/internal/sys/tomlfile"
)

// A folder keeps the form and the meaning that commit cd2b45a gave its list, until a later program has adopted it.
// That commit cannot read a list with a version, and lifts a withholding by deleting its entry.

// isUnadopted reports whether a folder is known to have neither serials nor a list with a version.
func isUnadopted(listPath, archiveDir string) (unadopted, hasList bool) {
	if _, serials, _ := durable.Lstat(filepath.Join(archiveDir, serialsFile)); serials != durable.Absent {
		return false, false
	}
	text, state, _ := durable.Read(listPath)
	var file listFile
	hasList = state == durable.Present && tomlfile.Decode(textfile.Decode(text), &file) == nil && file.Version == 0
	return hasList || state == durable.Absent, hasList
}

// SaveBeside is [Save] for a command, which cannot know what program runs in the folder. It adopts none.
func SaveBeside(archiveDir, path string, list List) error {
	unadopted, hasList := isUnadopted(path, archiveDir)
	if unadopted && !hasList { // it may have been lost, and the old form lifts what it leaves out
		notices, err := archive.PeekNotices(archiveDir)
		list, unadopted = list.withNotices(notices), err == nil
	}
	if !unadopted {
		return Save(path, list)
	}
	return save(path, List{}.withNotices(list.Withheld()), 0)
}

// Adopt marks the folder as this program's. It must follow [Keeper.Apply]. From then on a list lifts only what it says is lifted.
func (k *Keeper) Adopt() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.adopted = true
	k.saveSerials() // Watch reports a failure
}
