package mirror_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ops/mirror"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// All seven have been replaced, and the founders only pass on the file. A mirror that knows
// the founding file copies every era, and a reader of that mirror needs no more.
func TestAMirrorAndItsReaderFollowEveryEra(t *testing.T) {
	founders, newcomers := httptest.NewUnstartedServer(nil), httptest.NewUnstartedServer(nil)
	var o federationtest.Options
	for i := range o.Addresses {
		o.Addresses[i].URL = "http://" + founders.Listener.Addr().String()
	}
	founded := federationtest.New(o)
	log := recordtest.New(founded)
	log.Publish("by the founders")
	for seat := 1; seat <= 7; seat++ {
		key, change := log.Federation.Newcomer(seat, federationtest.Addresses{URL: "http://" + newcomers.Listener.Addr().String()})
		s := log.Federation.LastSuccession()
		s.Change, s.First = change, uint64(len(log.Rounds))
		log.Federation = log.Federation.Succeeded(s, key)
		log.Publish("by their successors")
	}
	rounds := must.Get(archive.Open(t.TempDir(), log.Federation.Federation))
	defer rounds.Close()
	for _, r := range log.Rounds {
		if err := rounds.Append(r); err != nil {
			t.Fatal(err)
		}
	}
	founders.Config.Handler, newcomers.Config.Handler = web.StandbyHandler(log.Federation.Marshal), web.Handler(rounds.Federation, rounds, web.Options{})
	founders.Start()
	newcomers.Start()
	if r, err := bulletin.NewReader(founded.Federation).Latest(t.Context()); err != nil || r.Number != 7 {
		t.Errorf("the newest round: %v", err)
	}

	dir := t.TempDir()
	for range 2 { // the second time it has only its own folder to go by
		m, l := must.Get(mirror.Open(dir, founded.Federation)), must.Get(net.Listen("tcp", "127.0.0.1:0"))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		done := make(chan error)
		go func() { done <- m.Run(ctx, bulletin.NewReader(founded.Federation), l, slog.New(slog.DiscardHandler)) }()
		for r, err := range bulletin.NewReader(founded.Federation, "http://"+l.Addr().String()).Follow(ctx, 0) {
			if err != nil {
				t.Fatal(err)
			} else if r.Number == 7 {
				break
			}
		}
		cancel()
		if err := <-done; err != nil || m.Close() != nil {
			t.Fatal(err)
		}
		founders.Close()
		newcomers.Close()
	}
	if _, err := mirror.Open(dir, founded.Replaced(1, 1).Federation); err == nil {
		t.Error("it opened with a file that contradicts its own")
	}
}

func TestAMirrorSaysWhenItHasEveryRound(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	log, rounds := recordtest.New(fed), must.Get(archive.Open(t.TempDir(), fed.Federation))
	defer rounds.Close()
	for n := range 20 {
		log.Publish("a post")
		must.Get(0, rounds.Append(log.Rounds[n]))
	}
	source := httptest.NewServer(web.Handler(rounds.Federation, rounds, web.Options{}))
	defer source.Close()

	m, l := must.Get(mirror.Open(t.TempDir(), fed.Federation)), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer m.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	said, say := io.Pipe()
	reader := bulletin.NewReader(fed.Federation, source.URL)
	go func() { say.CloseWithError(m.Run(ctx, reader, l, slog.New(slog.NewTextHandler(say, nil)))) }()
	var last string
	for lines := bufio.NewScanner(said); lines.Scan(); { // until Run returns
		if last = lines.Text(); strings.Contains(last, "has every round") {
			cancel()
		}
	}
	if !strings.Contains(last, "has every round") || !strings.HasSuffix(last, "rounds=20") {
		t.Errorf("its last words were %q", last)
	}
}

// An operator erases an old disk on the mirror's word. At first no source that answers has one text.
func TestAMirrorThatLacksATextDoesNotSayThatItHasEveryRound(t *testing.T) {
	t.Parallel()
	fed := federationtest.New(federationtest.Options{})
	log, rounds := recordtest.New(fed), must.Get(archive.Open(t.TempDir(), fed.Federation))
	defer rounds.Close()
	whole := log.Publish("the last copy")
	must.Get(0, rounds.Append(log.Without(whole, "why", 1)))
	source := httptest.NewServer(web.Handler(rounds.Federation, rounds, web.Options{}))
	defer source.Close()

	dir := t.TempDir()
	m, l := must.Get(mirror.Open(dir, fed.Federation)), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer m.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	said, say := io.Pipe()
	reader := bulletin.NewReader(fed.Federation, source.URL)
	go func() { say.CloseWithError(m.Run(ctx, reader, l, slog.New(slog.NewTextHandler(say, nil)))) }()
	var last string
	for lines := bufio.NewScanner(said); lines.Scan(); { // until Run returns
		if last = lines.Text(); strings.Contains(last, "lacks texts") {
			must.Get(0, rounds.Fill(whole))
		} else if strings.Contains(last, "has every round") {
			cancel()
		}
	}
	if r, _, err := archive.Peek(filepath.Join(dir, "archive"), 0); err != nil || !r.Complete() || !strings.Contains(last, "has every round") {
		t.Errorf("it lacks the text (%v), or never says that it has it: %q", err, last)
	}
}

func TestAMirrorRemembersThatAServerHasMoved(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	const url = "http://127.0.0.1:1"
	moved, dir := fed.Moved(3, federationtest.Addresses{URL: url}), t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, known := range []*federationtest.Federation{moved, fed} {
		m, l := must.Get(mirror.Open(dir, fed.Federation)), must.Get(net.Listen("tcp", "127.0.0.1:0"))
		reader := bulletin.NewReader(known.Federation, url)
		must.Get(0, m.Run(ctx, reader, l, slog.New(slog.DiscardHandler)))
		must.Get(0, m.Close())
		if got := reader.Federation().Server(3).URL; got != url {
			t.Errorf("it looks for the server at %s", got)
		}
	}
}

func TestAMirrorMendsOldRoundsBeforeItSaysThatItHasEveryRound(t *testing.T) {
	t.Parallel()
	fed, dir := federationtest.New(federationtest.Options{}), t.TempDir()
	log, rounds, m := recordtest.New(fed), must.Get(archive.Open(t.TempDir(), fed.Federation)), must.Get(mirror.Open(dir, fed.Federation))
	defer rounds.Close()
	for _, text := range []string{"an old text", "a new text"} {
		r := log.Publish(text)
		must.Get(0, errors.Join(rounds.Append(r), m.Archive().Append(r)))
	}
	m.Close()
	path := filepath.Join(dir, "archive", "rounds")
	must.Get(0, os.WriteFile(path, bytes.Replace(must.Get(os.ReadFile(path)), []byte("an old"), []byte("spoilt"), 1), 0o600))
	source := httptest.NewServer(web.Handler(rounds.Federation, rounds, web.Options{}))
	defer source.Close()

	m, l := must.Get(mirror.Open(dir, fed.Federation)), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer m.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	said, say := io.Pipe()
	reader := bulletin.NewReader(fed.Federation, source.URL)
	go func() { say.CloseWithError(m.Run(ctx, reader, l, slog.New(slog.NewTextHandler(say, nil)))) }()
	err := errors.New("it never says that it has every round")
	for lines := bufio.NewScanner(said); lines.Scan(); { // until Run returns
		if strings.Contains(lines.Text(), "has every round") {
			_, _, err = archive.Peek(filepath.Dir(path), 0)
			cancel()
		}
	}
	if err != nil {
		t.Error(err)
	}
}
