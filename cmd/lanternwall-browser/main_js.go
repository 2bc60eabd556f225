// Lanternwall-browser is the client as a WebAssembly program, for a dedicated
// worker. "lanternwall newsroom page" builds it, and internal/ui/browser has the
// scripts around it.
//
// The tab sends it requests as messages, and each gets one reply. This program handles "start",
// "stop", "check", "lock", "discard", "forget" and "status". It passes the rest to package view, which both clients share.
package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"syscall/js"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/abfile"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/ui/page/view"
)

func main() {
	p := &program{stop: func() error { return nil }}
	p.folder.OnCleared = func() { tell("cleared") }
	js.Global().Set("onmessage", js.FuncOf(func(_ js.Value, args []js.Value) any {
		m := args[0].Get("data")
		go func() {
			method, target, body := m.Get("method").String(), m.Get("target").String(), m.Get("body").String()
			status, reply := p.answer(method, target, []byte(body))
			js.Global().Call("postMessage", map[string]any{"id": m.Get("id"), "status": status, "reply": string(reply)})
		}()
		return nil
	}))
	tell("ready")
	select {}
}

func tell(news string) { js.Global().Call("postMessage", map[string]any{"news": news}) }

// A program may have several pages, in an extension. A browser runs one goroutine at a time, until
// it blocks, so only commands need mu.
type program struct {
	mu sync.Mutex

	folder     abfile.Folder
	passphrase string
	client     *client.Client // nil unless it runs
	view       *view.View
	stop       func() error
}

type request struct {
	Federation string // the ID of the federation that the site was written for
	Newsroom   string // the key of the site's newsroom; empty in an extension, which is for all
	Invitation string
	Passphrase string
	Read       bool
	Unguarded  bool
}

// An outcome's problem, if it has one, names a sentence in loader-words.js.
type outcome struct {
	Problem string `json:"problem"`
	Detail  string `json:"detail"`
	Again   bool   `json:"again"`   // the same request may work later
	Unspent bool   `json:"unspent"` // the invitation was not used: the browser was a member already
}

func (p *program) answer(method, target string, body []byte) (status int, reply []byte) {
	var r request
	var o outcome
	command := map[string]func() error{
		"start":   func() (err error) { o.Unspent, err = p.start(r); return err },
		"stop":    func() error { return p.stop() },
		"check":   func() error { return client.CheckPassphrase(r.Passphrase) },
		"lock":    func() error { return p.lock(r.Passphrase) },
		"discard": p.discardQueue,
		"forget":  p.forget,
	}[target]
	if command == nil {
		return p.query(method, target, body)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	err := json.Unmarshal(body, &r)
	if err == nil {
		err = command()
	}
	if err != nil {
		o.Problem, o.Detail = problemName(err), err.Error()
		o.Again = slices.Contains([]string{"failed", "unreachable", "stalled", "version"}, o.Problem)
	}
	reply, _ = json.Marshal(o)
	return 200, reply
}

func (p *program) query(method, target string, body []byte) (status int, reply []byte) {
	if p.client == nil {
		return 503, []byte(`{"error":"the client is not running"}`)
	} else if target != "status" {
		return p.view.Answer(context.Background(), method, target, body)
	}
	s := p.client.Status() // for the loader, for the drill, and for measuring how late a table leaves
	reply, _ = json.Marshal(map[string]any{
		"number": s.Number, "moment": s.UploadAt.Add(-s.ClockError).UnixMicro(), "ended": hasEnded(s),
	})
	return 200, reply
}

// lock stops the client, unless the passphrase is refused.
func (p *program) lock(passphrase string) error {
	if err := client.CheckPassphrase(passphrase); err != nil {
		return err
	}
	return errors.Join(p.stop(), client.SetPassphrase(&p.folder, p.passphrase, passphrase))
}

// queueProblems names the problem of each file of the queue, if it is damaged.
var queueProblems = map[string]string{folder.OutboxFile: "queueDamaged", folder.ChangesFile: "changesDamaged"}

// discardQueue deletes only those files of the queue that are damaged. An outbox that has lost its changes
// keeps its posts for their owner's word.
func (p *program) discardQueue() (failed error) {
	for name := range queueProblems {
		if _, err := p.folder.ReadFile(name); errors.Is(err, abfile.ErrDamaged) {
			failed = errors.Join(failed, p.folder.WriteFile(name, nil))
		}
	}
	return failed
}

// hasEnded reports whether three servers say that the key can never take part.
func hasEnded(s client.Status) bool {
	refused := s.Problem == client.ErrUsed || s.Problem == client.ErrCancelled || s.Problem == client.ErrInvalid
	return s.Problem == client.ErrRemoved || s.Problem == client.ErrExcluded || refused && !s.Enrolled
}

// forget stops the client and deletes its key and its queue, so that the browser can join again.
// The changes go before the key, because under another key they would count as damaged.
func (p *program) forget() error {
	p.stop() // its last write is of no more use
	for _, name := range []string{folder.ChangesFile, folder.IdentityFile, folder.OutboxFile, folder.FederationFile, folder.KeysFile} {
		if err := p.folder.WriteFile(name, nil); err != nil {
			return err
		}
	}
	return nil
}

var (
	errLink    = errors.New("the link is damaged")
	errForeign = errors.New("the link is of another newsroom or federation")
)

// checkInvitation refuses a link that is not the site's own. Any site can send a visitor
// here with any link, and the policy lets the page reach a lying server. That server could play all
// seven servers of a federation of its own.
func (r request) checkInvitation() error {
	inv, err := federation.ParseInvitation(r.Invitation)
	if err != nil {
		return errLink
	}
	if hex.EncodeToString(inv.Federation[:]) != r.Federation || r.Newsroom != "" && hex.EncodeToString(inv.Newsroom) != r.Newsroom {
		return errForeign
	}
	return nil
}

// start joins if need be, and runs the client unless it has been started already.
func (p *program) start(r request) (unspent bool, err error) {
	if r.Invitation != "" { // before the folder is read, so that a member's browser refuses a bad link too
		if err := r.checkInvitation(); err != nil {
			return false, err
		}
	}
	if p.view != nil {
		return r.Invitation != "", nil
	}
	v := view.New(view.Options{Browser: true})
	cfg := client.Config{Folder: &p.folder, Passphrase: r.Passphrase, Read: r.Read, WebSocket: true, OnEvent: v.Apply}
	cfg.Autosave = true
	if r.Unguarded {
		cfg.Guards = client.Unguarded
	}
	c, err := client.Open(cfg)
	switch member := err == nil && c.Status().Enrolled; {
	case r.Invitation == "" || err != nil && !errors.Is(err, client.ErrNotJoined):
	case member:
		unspent = true
	default:
		if err = client.Join(context.Background(), cfg, r.Invitation); err == nil {
			c, err = client.Open(cfg)
		}
	}
	if err != nil {
		return false, err
	}
	v.Attach(c)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() { stopped <- c.Run(ctx) }()
	p.client, p.view, p.passphrase = c, v, r.Passphrase
	p.stop = sync.OnceValue(func() error { p.client = nil; cancel(); return <-stopped })
	return unspent, nil
}

// problemName returns the name of the sentence in loader-words.js that explains err.
func problemName(err error) string {
	if file, ok := errors.AsType[*fs.PathError](err); ok && file.Err == abfile.ErrDamaged && queueProblems[file.Path] != "" {
		return queueProblems[file.Path]
	}
	for known, name := range map[error]string{
		errLink: "damaged", errForeign: "foreign",
		client.ErrNotJoined: "empty", client.ErrLocked: "locked", client.ErrPassphrase: "wrong",
		client.ErrUsed: "used", client.ErrCancelled: "refused", client.ErrInvalid: "refused",
		client.ErrSuspended: "refused", client.ErrOtherVersion: "version", abfile.ErrDamaged: "keyDamaged",
		client.ErrUnreachable: "unreachable", abfile.ErrStorage: "storage", client.ErrShortPassphrase: "short",
		client.ErrStalled: "stalled", client.ErrTooFew: "stalled",
	} {
		if errors.Is(err, known) {
			return name
		}
	}
	return "failed"
}
