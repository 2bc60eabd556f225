package server

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/server/health"
)

// maxWord is several times the size of a [health.Word].
const maxWord = 1 << 10

// A runToken is a random name for one run of a server. Its zero value is ready for use.
type runToken struct {
	once sync.Once
	text string
}

func (t *runToken) String() string {
	t.once.Do(func() { t.text = rand.Text() })
	return t.text
}

// waiting describes the log's hold, or returns nil.
func (r *statusReporter) waiting(log order.Status) *health.Waiting {
	if log.Hold == "" {
		return nil
	}
	w := &health.Waiting{Cause: health.WaitCause(log.Hold), Missing: []int{}, Token: fmt.Sprint(&r.token, "-", log.Hold)}
	if log.Hold != order.HeldForVotes { // which comes once in a run, and may last while blocks come
		w.Token += fmt.Sprint("-", log.Height)
	}
	for i, p := range log.Peers {
		if !p.Connected {
			w.Missing = append(w.Missing, i+1)
		}
	}
	return w
}

// handleWord lets a waiting server go on. As with a motion, the authority is the server's key.
func (p *privatePort) handleWord(w http.ResponseWriter, req *http.Request) {
	var word health.Word
	json.NewDecoder(io.LimitReader(req.Body, maxWord)).Decode(&word) // what does not parse does not verify
	// The question is how far the log has gone, and a waiting server's archive can get no round from peers that have restarted.
	// So the word may name any round from the newest that is known to be out, to the newest that the ledger has decided.
	log, out := p.log.Status(), p.status.archive.NextRound()
	var decided uint64
	p.replica.View(func(l *ledger.Ledger) { out, decided = max(out, l.FirstRound()), max(out, l.NumFinal()) })
	switch waiting := p.status.waiting(log); {
	case waiting == nil:
		http.Error(w, order.ErrNotHeld.Error(), http.StatusConflict)
	case !ed25519.Verify(p.fed.Server(p.self).Identity, waiting.Signed(word.NextRound), word.Signature):
		http.Error(w, "that word is for another server, or for a wait that has changed: check --home, and see `lanternwall status`", http.StatusConflict)
	case word.NextRound > decided:
		http.Error(w, fmt.Sprintf("the newest round here is %s, so this server lacks published rounds and must not go on: "+
			"start the servers that have them", health.NewestRound(decided)), http.StatusConflict)
	case word.NextRound < out:
		http.Error(w, fmt.Sprintf("the newest round here is %s, so your source is behind and shows nothing: "+
			"ask another mirror, or the other operators", health.NewestRound(out)), http.StatusConflict)
	default:
		if err := p.log.Resume(log.Hold); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		p.status.logger.Warn("going on by the operator's word", "newest_round", health.NewestRound(word.NextRound), "missing", waiting.Missing)
	}
}
