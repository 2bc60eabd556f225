package web

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/transparency-dev/formats/proof"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
	"github.com/lanternwall/lanternwall/record"
)

const (
	textType   = "text/plain; charset=utf-8"
	jsonType   = "application/json"
	binaryType = "application/octet-stream"
)

// parseNumber accepts one spelling of each number, so that caches hold one copy.
func parseNumber(s string) (uint64, bool) {
	n, err := strconv.ParseUint(s, 10, 62)
	return n, err == nil && strconv.FormatUint(n, 10) == s
}

// longPoll holds a request for a round that has ?wait=SECONDS
// until the round is published or the time is up.
func (s *site) longPoll(r *http.Request) error {
	name, _, _ := strings.Cut(r.PathValue("round"), ".")
	n, numbered := parseNumber(name)
	wait := r.URL.Query().Get("wait")
	seconds, ok := parseNumber(wait)
	if !ok && wait != "" {
		return httpError{http.StatusBadRequest, "site.error.wait"}
	}
	if !ok || !numbered || n < s.archive.NextRound() {
		return nil
	}
	select {
	case s.longPolls <- struct{}{}:
		defer func() { <-s.longPolls }()
	default:
		return errBusy
	}
	ctx, cancel := context.WithTimeout(r.Context(), time.Duration(min(seconds, uint64(maxWait.Seconds())))*time.Second)
	defer cancel()
	s.archive.Wait(ctx, n) // if the time is up, the endpoint finds no round
	return nil
}

func (s *site) latest() (uint64, error) {
	next := s.archive.NextRound()
	if next == 0 {
		return 0, archive.ErrNotFound
	}
	return next - 1, nil
}

func (s *site) apiRound(r *http.Request) (reply, error) {
	name, format, _ := strings.Cut(r.PathValue("round"), ".")
	n, ok := parseNumber(name)
	cache := cacheFiveMinutes
	if name == "latest" {
		err := s.checkUpToDate(r)
		if err == nil {
			n, err = s.latest()
		}
		if err != nil {
			return reply{}, err
		}
		cache = cacheOneSecond
	} else if !ok {
		return reply{}, errNotFound
	}
	switch format {
	case "bin":
		return s.storedReply(n, binaryType, cache, storedContent)
	case "", "json":
		return s.storedReply(n, jsonType, cache, jsonContent)
	}
	var round *storedRound
	err := s.archive.ViewEvidence(n, func(encoded *io.SectionReader) (err error) {
		round, err = scanRound(encoded, nil)
		return err
	})
	switch {
	case err != nil:
		return reply{}, err
	case format == "tlog-proof":
		leaf, err := s.leaf(n)
		p := proof.TLogProof{Index: n, Checkpoint: round.Checkpoint, ExtraData: leaf}
		for _, hash := range round.Proof {
			p.Hashes = append(p.Hashes, hash)
		}
		return newReply(textType, cache, p.Marshal()), err
	}
	return reply{}, errNotFound
}

// storedReply answers with a form of round n that is read from the archive as its reader takes it.
func (s *site) storedReply(
	n uint64, contentType, cache string, form func(*io.SectionReader, readAtFunc) (*content, error),
) (reply, error) {
	rep := newReply(contentType, cache, nil)
	err := s.archive.View(n, func(encoded *io.SectionReader) (err error) {
		rep.stored, err = form(encoded, func(p []byte, at int64) error { return s.archive.ReadAt(n, p, at) })
		return err
	})
	return rep, err
}

// leaf returns the Merkle leaf of round n.
func (s *site) leaf(n uint64) ([]byte, error) {
	leaves, err := s.archive.Leaves(n, 1)
	return slices.Concat(leaves...), err
}

func (s *site) info(*http.Request) (reply, error) {
	type server struct {
		Number int    `json:"number"`
		Name   string `json:"name"`
		URL    string `json:"url"`
	}
	var servers []server
	for i, card := range s.fed().Servers {
		servers = append(servers, server{i + 1, card.Name, card.URL})
	}
	b, err := json.Marshal(struct {
		Version     int      `json:"version"`
		Name        string   `json:"name"`
		Fingerprint string   `json:"fingerprint"`
		Origin      string   `json:"origin"`
		Period      int64    `json:"period_ms"`
		Tables      string   `json:"tables"`
		Quorum      int      `json:"quorum"`
		Servers     []server `json:"servers"`
		Rounds      uint64   `json:"rounds"`
	}{
		1, s.fed().Name, s.fed().Fingerprint(), s.fed().Origin(), s.fed().Period.Milliseconds(),
		string(s.fed().Tables), federation.Quorum, servers, s.archive.NextRound(),
	})
	return newReply(jsonType, cacheOneSecond, append(sanitize.JSON(b), '\n')), err
}

// federationFile answers from one copy of the file, which is made again when the federation changes.
func (s *site) federationFile() func(http.Header, *http.Request) (response, error) {
	var mu sync.Mutex
	var of *federation.Federation
	var file content
	return func(http.Header, *http.Request) (response, error) {
		mu.Lock()
		defer mu.Unlock()
		if now := s.fed(); now != of {
			b := now.Marshal()
			of, file = now, content{sha256.Sum256(b), len(b), slices.Chunk(b, heldPiece), context.Background(), func() {}}
		}
		return response{http.StatusOK, textType, cacheOneSecond, file}, nil
	}
}

func (s *site) policy(*http.Request) (reply, error) {
	return newReply(textType, cacheOneSecond, record.Policy(s.fed())), nil
}
