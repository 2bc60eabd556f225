package traitor

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// serveReader serves the bulletin, with forgeries in place of rounds and of the federation's file.
func (t *traitor) serveReader(w http.ResponseWriter, req *http.Request) {
	honest := *t.bulletin.Load()
	if req.URL.Path == "/federation.toml" && t.On(Equivocate) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Write(t.hostileFile())
		return
	}
	if !strings.HasSuffix(req.URL.Path, ".bin") {
		honest.ServeHTTP(w, req)
		return
	}
	genuine := httptest.NewRecorder()
	honest.ServeHTTP(genuine, req)
	if genuine.Code == http.StatusOK && t.On(Equivocate) {
		w.Write(t.forge(genuine.Body.Bytes()))
		return
	}
	maps.Copy(w.Header(), genuine.Header())
	w.WriteHeader(genuine.Code)
	w.Write(genuine.Body.Bytes())
}

// hostileFile returns one of the federation files that cost most to refuse.
func (t *traitor) hostileFile() []byte {
	files := t.hostileFiles()
	return files[rand.N(len(files))]
}

// published returns a round of the true bulletin, or nil.
func (t *traitor) published(n uint64) *record.Round {
	t.roundsMu.Lock()
	defer t.roundsMu.Unlock()
	known := &t.rounds[n%uint64(len(t.rounds))]
	if *known != nil && (*known).Number == n {
		return *known
	}
	reply := httptest.NewRecorder()
	if h := t.bulletin.Load(); h != nil {
		(*h).ServeHTTP(reply, httptest.NewRequest("GET", fmt.Sprintf("/api/v1/rounds/%d.bin", n), nil))
	}
	*known, _ = record.ParseRound(reply.Body.Bytes())
	return *known
}

// forge returns something to pass off as the given true round.
func (t *traitor) forge(encoded []byte) []byte {
	round, err := record.ParseRound(encoded)
	if err != nil {
		return encoded
	}
	_, signatures, _ := bytes.Cut(round.Checkpoint, []byte("\n\n"))
	switch rand.N(5) {
	case 0: // no posts, so that their senders send them again
		round.Posts = nil
	case 1: // a fork with only the colluders' signatures
		return t.sign(t.abortedRecord(round.Number), nil)
	case 2: // a fork with the true round's signatures
		return t.sign(t.abortedRecord(round.Number), signatures)
	case 3: // an older round, all true
		if old := t.published(round.Number - 1); old != nil {
			return old.Bytes()
		}
	case 4: // all true but for a log signature, which only some parties check
		first, _, _ := bytes.Cut(signatures, []byte("\n"))
		if letter := &first[len(first)-20]; *letter == 'A' {
			*letter = 'B'
		} else {
			*letter = 'A'
		}
	}
	return round.Bytes()
}

// forgeUpdate returns something to pass off as a true update. With no digests, or with wrong
// digests, a client could think that its post is missing.
func (t *traitor) forgeUpdate(m *wire.Update) *wire.Update {
	forged := *m
	switch round := t.published(m.Round); {
	case len(m.Details) > 0 && rand.N(3) == 0:
		forged.Detail, forged.Details = wire.NoDetail, nil
	case len(m.Details) > 0 && rand.N(2) == 0:
		forged.Details = flipLastBit(m.Details)
	case round != nil:
		if round, err := record.ParseRound(t.forge(round.Bytes())); err == nil {
			return update.NewSource(t.fed, round, false).Message(nil, min(m.Detail, wire.Posts))
		}
	}
	return &forged
}

// abortedRecord returns a false record which says that a round aborted. A client that believed it
// would send its post a second time, and so reveal that the post is its own.
func (t *traitor) abortedRecord(number uint64) *record.Record {
	r := &record.Record{Number: number, Verdict: record.Verdict{Outcome: record.GaveUp}, Closed: time.Now()}
	if previous := t.published(number - 1); previous != nil {
		r.Next = previous.Next
		r.Next.Deadline = r.Next.Deadline.Add(t.fed.Period)
	}
	return r
}

// draft returns the checkpoint of the true bulletin with r added, or nothing if the wrapped server
// is too far behind.
func (t *traitor) draft(r *record.Record) ([]byte, record.Proof) {
	body, proof, _ := record.Draft(t.fed, t.published(r.Number-1), r)
	return body, proof
}

// sign encodes a record with the given signature lines, or else with the
// colluders' own.
func (t *traitor) sign(r *record.Record, signatures []byte) []byte {
	body, proof := t.draft(r)
	lines := [federation.Size][]byte{signatures}
	if signatures == nil {
		for n, key := range t.Keys {
			lines[n-1], _ = record.Cosign(t.fed, key, body, time.Now())
		}
	}
	return (&record.Round{Record: *r, Proof: proof, Checkpoint: record.Assemble(body, lines)}).Bytes()
}
