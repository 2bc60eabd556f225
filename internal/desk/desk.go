// Package desk is where a newsroom searches the bulletin, on its own machine. docs/journalists.md is its guide.
//
// A desk is a mirror with three more things in its folder: an index, which follows the mirror's
// archive, a notebook, and a token. Only the mirror talks to servers, and it asks for every round alike.
package desk

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/desk/notebook"
	"github.com/lanternwall/lanternwall/internal/desk/site"
	"github.com/lanternwall/lanternwall/internal/ops/mirror"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// What a desk keeps beside the mirror's files.
const (
	indexDir     = "index"
	notebookFile = "notebook.json"
	tokenFile    = "token"
)

// Options describe a desk.
type Options struct {
	Dir      string
	Listener net.Listener
	URL      string // at which journalists reach the desk, if not the listener's
	Reindex  bool   // make the index again
}

// A Desk is an open desk.
type Desk struct {
	site     *site.Site
	mirror   *mirror.Mirror
	listener net.Listener
}

// Open opens the desk in a folder, or starts one.
func Open(fed *federation.Federation, o Options) (*Desk, error) {
	m, err := mirror.Open(o.Dir, fed)
	if err != nil {
		return nil, err
	}
	s := &site.Site{Archive: m.Archive(), URL: cmp.Or(strings.TrimSuffix(o.URL, "/"), "http://"+o.Listener.Addr().String())}
	if s.Token, err = loadToken(filepath.Join(o.Dir, tokenFile)); err == nil {
		s.Notebook, err = notebook.Open(filepath.Join(o.Dir, notebookFile), m.InPlace)
	}
	if err == nil && o.Reindex {
		err = durable.Remove(filepath.Join(o.Dir, indexDir))
	}
	if err == nil {
		s.Index, err = index.Open(filepath.Join(o.Dir, indexDir))
	}
	if err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return &Desk{s, m, o.Listener}, nil
}

func loadToken(path string) (string, error) {
	fresh := rand.Text()
	b, state, err := durable.Read(path)
	if state == durable.Absent {
		return fresh, durable.WriteFile(path, []byte(fresh+"\n"))
	}
	token := strings.TrimSpace(string(b))
	if err == nil && len(token) < len(fresh) {
		err = fmt.Errorf("the token in %s is too short: delete that file, and the desk makes a new one", path)
	}
	return token, err
}

// SignIn returns the address that lets a browser in.
func (d *Desk) SignIn() string { return d.site.URL + "/?token=" + url.QueryEscape(d.site.Token) }

// Run copies, indexes and serves until ctx ends.
func (d *Desk) Run(ctx context.Context, reader *bulletin.Reader, log *slog.Logger) error {
	var work sync.WaitGroup
	defer work.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	work.Go(func() { (&indexer{archive: d.site.Archive, index: d.site.Index}).run(ctx, log) })
	work.Go(func() { callWebhooks(ctx, d.site, log) })
	work.Go(func() { d.keepConfirming(ctx) })
	d.mirror.Wrap = func(proofs http.Handler) http.Handler { return d.site.Handler(proofs, log) }
	return d.mirror.Run(ctx, reader, d.listener, log)
}

// keepConfirming asks the servers at a steady rate whether the desk has every round, until ctx ends.
func (d *Desk) keepConfirming(ctx context.Context) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		if pause = time.Second; d.mirror.Confirm(ctx) == nil {
			d.site.Confirm()
			pause = site.ConfirmInterval
		}
	}
}

// Close releases the folder.
func (d *Desk) Close() error { return errors.Join(d.site.Index.Close(), d.mirror.Close()) }

// Erase takes a withheld post out of the index, if dir is a desk's. The desk would do that by itself,
// but it may be stopped.
func Erase(dir string, place archive.Place) error {
	if !index.Exists(filepath.Join(dir, indexDir)) {
		return nil
	}
	open := index.OpenAsItIs
	if claim, err := durable.Hold(dir); err == nil { // so no desk is running
		defer claim.Release()
		open = index.Open
	}
	x, err := open(filepath.Join(dir, indexDir))
	if err == nil {
		err = errors.Join(x.Remove(place), x.Close())
	}
	if err != nil {
		return fmt.Errorf("the post is erased from the archive, but NOT yet from the desk's index (%w): stop the desk, and run this again", err)
	}
	return nil
}
