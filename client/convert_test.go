package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/client/abfile"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

// A browserFolder keeps each file in two slots, as a browser does.
type browserFolder struct{ client.Folder }

type slotIn struct {
	client.Folder
	name string
}

func (s slotIn) Read() ([]byte, error)    { b, _ := s.ReadFile(s.name); return b, nil }
func (s slotIn) Overwrite(b []byte) error { return s.WriteFile(s.name, b) }

func (f browserFolder) slots(name string) abfile.SlotPair {
	return abfile.SlotPair{slotIn{f.Folder, name + ".0"}, slotIn{f.Folder, name + ".1"}}
}
func (f browserFolder) ReadFile(name string) ([]byte, error)  { return f.slots(name).Read() }
func (f browserFolder) WriteFile(name string, b []byte) error { return f.slots(name).Write(b) }

// oldFolder returns a folder that an older commit wrote (testdata/folders/write_test.go.txt). Its
// client was killed late in round 5, in which it had sent a post.
func (w *testFederation) oldFolder(commit, kind string) client.Folder {
	for _, path := range must.Get(filepath.Glob(filepath.Join("testdata", "folders", commit, kind, "*"))) {
		w.folder.Memory.WriteFile(filepath.Base(path), must.Get(os.ReadFile(path)))
	}
	if kind == "browser" {
		return browserFolder{w.folder}
	}
	return w.folder
}

// publishOldPost puts that post into round 5.
func (w *testFederation) publishOldPost(commit string) {
	nonce := strings.TrimSpace(string(must.Get(os.ReadFile(filepath.Join("testdata", "folders", commit, "nonce")))))
	w.do(func() {
		w.edit = func(r *record.Record) {
			if r.Number == 5 {
				r.Posts, r.Count = []record.Post{{Text: "sent", Nonce: must.Get(strconv.ParseUint(nonce, 10, 64))}}, 1
			}
		}
	})
}

func TestFoldersOfOlderProgramsOpenWholeAndPublishNothingTwice(t *testing.T) {
	t.Parallel()
	for commit, want := range map[string]struct {
		queue string
		kept  client.Reason
	}{
		"77fa7de7": {"kept:1 sent:sent cancelled:cancelling waiting:0 newest:0", client.Voided},
		"cd2b45a":  {"kept:1 sent:sent cancelled:cancelling waiting:0 newest:0", client.Voided},
		"b1f8cdc":  {"sent:sent cancelled:cancelling waiting:8 newest:8", client.Upgraded},
	} {
		for _, kind := range []string{"program", "browser"} {
			for _, cameOut := range []bool{true, false} {
				t.Run(fmt.Sprint(commit, kind, cameOut), func(t *testing.T) {
					testConfig{tables: factored.tables, autosaves: true}.simulate(t, period, 1, func(w *testFederation) {
						if cameOut {
							w.publishOldPost(commit)
						}
						w.until(7, 0.05)
						f := w.oldFolder(commit, kind)
						c := must.Get(client.Open(client.Config{Folder: f, Autosave: true}))
						var queue []string
						for _, p := range c.Waiting() {
							state := fmt.Sprint(uint8(p.Kept))
							if p.Sent {
								state = "sent"
							} else if p.Cancelling {
								state = "cancelling"
							}
							queue = append(queue, p.Text+":"+state)
						}
						if got := strings.Join(queue, " "); got != want.queue || c.Status().Number != clientNumber {
							t.Fatalf("number %d, queue %s", c.Status().Number, got)
						}

						w.runFrom(f)
						w.until(7, 0.1)
						w.kill() // just after the first write in the new version
						if version := must.Get(f.ReadFile(folder.OutboxFile))[0]; version != 3 {
							t.Errorf("the outbox has version %d", version)
						}
						w.runFrom(f)
						w.until(15, 0.05)
						for _, p := range w.client.Waiting() {
							if p.Kept != want.kept || len(w.published(p.Text)) > 0 {
								t.Errorf("%+v is in the rounds %v", p, w.published(p.Text))
							}
							must.Get(0, w.client.SendAgain(p.ID))
						}
						w.until(20, 0.05)
						for _, text := range []string{"kept", "sent", "cancelled", "waiting", "newest"} {
							isOwed := text != "cancelled" && strings.Contains(want.queue, text+":")
							if rounds := w.published(text); len(rounds) > 1 || len(rounds) == 1 != isOwed {
								t.Errorf("%q is in the rounds %v:%s", text, rounds, w.eventLog())
							}
						}
					})
				})
			}
		}
	}
}

// The backup is converted a second time. Servers know nothing of what b1f8cdc published, and all that the later ones did.
func TestAnOlderProgramsBackupPublishesNothingTwice(t *testing.T) {
	t.Parallel()
	for commit, why := range map[string]client.Reason{"77fa7de7": client.Copied, "cd2b45a": client.Copied, "b1f8cdc": client.Upgraded} {
		factored.simulate(t, period, 1, func(w *testFederation) {
			w.until(7, 0.05)
			w.runFrom(w.oldFolder(commit, "program"))
			for _, p := range w.client.Waiting() {
				w.client.SendAgain(p.ID)
			}
			w.until(14, 0.05)
			w.stop()
			if why == client.Upgraded {
				w.set(hidesCopy, everyone...)
			}
			w.runFrom(w.oldFolder(commit, "program"))
			w.until(20, 0.05)
			queue := w.client.Waiting()
			if rounds := w.published("waiting"); len(rounds) != 1 || len(queue) < 3 ||
				slices.ContainsFunc(queue, func(p client.Waiting) bool { return p.Kept != why }) {
				t.Errorf("%s: the post is in the rounds %v, and the queue is %+v", commit, rounds, queue)
			}
		})
	}
}
