// Package page runs a client together with the web page through which its owner
// reads and posts, and is how the post command reaches that client.
//
// The page listens on loopback, which other users of the machine and every site
// open in the browser can reach too. So its address holds a secret, new at each
// start, that only the owner of the client's folder can read. Nothing here causes
// traffic to a server: the page shows what the client has fetched anyway.
//
// What the page shows and does is in package view, which the client in a browser
// shares, together with [Assets]. This package is the web server around them.
package page

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/ui/page/view"
)

// addressFile holds the page's address while the client runs.
const addressFile = "page.url"

// Run runs the client in the folder dir, and its page, until ctx ends. It calls
// ready with the page's address once the page is being served. cfg.Folder and cfg.Autosave are ignored.
func Run(ctx context.Context, dir, listen string, cfg client.Config, ready func(url string)) error {
	return RunWatched(ctx, dir, listen, cfg, ready, func(string) {})
}

// RunWatched is Run, and calls news with a sentence whenever the client's
// condition changes. The sentences say nothing about posts, and may be logged.
func RunWatched(
	ctx context.Context, dir, listen string, cfg client.Config, ready func(url string), news func(string),
) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return client.ErrNotJoined
	}
	folder, err := client.OpenDir(dir)
	if err != nil {
		return err
	}
	defer folder.Close()

	tell, finish := inBackground(news)
	defer finish()
	v, onEvent := view.New(view.Options{News: tell}), cfg.OnEvent
	cfg.Folder, cfg.OnEvent = folder, func(e client.Event) {
		v.Apply(e)
		if onEvent != nil {
			onEvent(e)
		}
	}
	cfg.Autosave = true
	c, err := client.Open(cfg)
	if err != nil {
		return err
	}
	v.Attach(c)

	listener, err := listenOnLoopback(listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	host, secret := listener.Addr().String(), rand.Text()
	url := "http://" + host + "/" + secret + "/"
	if err := folder.WriteFile(addressFile, []byte(url+"\n")); err != nil {
		return fmt.Errorf("cannot write to the folder (%w): make room on its disk", err)
	}
	defer removeAddress(filepath.Join(dir, addressFile), url)
	defer hideReads(filepath.Join(dir, addressFile))()

	server := &http.Server{
		Handler: handler(v, host, secret), ReadHeaderTimeout: 10 * time.Second, ErrorLog: log.New(io.Discard, "", 0),
	}
	defer server.Close()
	go server.Serve(listener)
	ready(url)
	return c.Run(ctx)
}

// removeAddress spares the file of a client that has taken the folder over.
func removeAddress(path, url string) {
	if file, state, _ := durable.Read(path); state == durable.Present && string(file) == url+"\n" {
		os.Remove(path)
	}
}

// inBackground returns a tell that never waits for news, which may be writing to a frozen terminal.
// If too many sentences wait, the oldest is dropped. Calls of tell must not overlap.
func inBackground(news func(string)) (tell func(string), finish func()) {
	waiting, done := make(chan string, 64), make(chan struct{})
	go func() {
		defer close(done)
		for sentence := range waiting {
			news(sentence)
		}
	}()
	return func(sentence string) {
		if len(waiting) == cap(waiting) {
			select {
			case <-waiting:
			default:
			}
		}
		waiting <- sentence
	}, func() { close(waiting); <-done }
}

// hideReads keeps a file's access time from saying when the file was read, until stop is called.
// Only a command that posts or cancels reads the page's address. Most systems leave alone an access
// time that lies ahead. On the others, it is set again within three seconds.
func hideReads(path string) (stop func()) {
	hide := func() { os.Chtimes(path, time.Now().Add(366*24*time.Hour), time.Time{}) }
	hide()
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for wait.Sleep(ctx, 3*time.Second) {
			hide()
		}
	}()
	return stop
}

func listenOnLoopback(address string) (net.Listener, error) {
	if a, err := netip.ParseAddrPort(address); err != nil || !a.Addr().IsLoopback() {
		return nil, fmt.Errorf("the page must listen on loopback, not %q: use an address like 127.0.0.1:7480", address)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("the page cannot listen on %s, which is busy or not allowed: "+
			"choose another port with --listen", address)
	}
	return listener, nil
}
