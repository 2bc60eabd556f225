package scenario

import (
	"context"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/client/trace"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/record"
)

// A folder is a client's, in memory.
type folder struct {
	mu    sync.Mutex
	files map[string][]byte
}

func (f *folder) ReadFile(name string) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if data, ok := f.files[name]; ok {
		return slices.Clone(data), nil
	}
	return nil, fs.ErrNotExist
}

func (f *folder) WriteFile(name string, data []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.files[name] = slices.Clone(data)
	return nil
}

func (f *folder) copy() *folder {
	f.mu.Lock()
	defer f.mu.Unlock()
	return &folder{files: maps.Clone(f.files)}
}

// A member is a person, who wants each of their posts out once, and their client.
type member struct {
	*world
	index  int
	folder *folder
	backup *folder // see withBackups
	stop   func()

	mu      sync.Mutex
	client  *client.Client // nil while it is stopped
	skew    time.Duration
	backlog []workload.Post
	posts   map[client.PostID]workload.Post
	told    map[news]bool
	hasCopy bool // a second client has run beside it

	sent, saved map[uint64]bool // the rounds in which a post was
}

// news is what a member has heard of a post. A copy or a restart may repeat it.
type news struct {
	event string
	post  int
	round uint64
}

func (m *member) host() host { return firstClient + host(m.index) }

func (m *member) now() time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Now().Add(m.skew)
}

func (m *member) setSkew(d time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.skew = d
}

func (m *member) join() {
	m.folder = &folder{files: map[string][]byte{}}
	m.posts, m.told = map[client.PostID]workload.Post{}, map[news]bool{}
	m.sent, m.saved = map[uint64]bool{}, map[uint64]bool{}
	if err := client.Create(client.Config{Folder: m.folder}, m.Federation, m.net.Invite(uint32(m.index+1))); err != nil {
		m.t.Fatal(err)
	}
	m.start()
}

// run runs a client on a folder.
func (m *member) run(f *folder) (c *client.Client, stop func()) {
	ctx, cancel := context.WithCancel(m.ctx)
	c = must.Get(client.Open(client.Config{
		Folder: f, Dial: m.network.dialer(m.host()), Guards: client.Unguarded,
		OnEvent: func(e client.Event) { m.onEvent(c, e) },
	}))
	var running sync.WaitGroup
	running.Go(func() {
		if err := c.Run(trace.With(ctx, &trace.Hooks{Wall: m.now})); ctx.Err() == nil {
			m.t.Errorf("client %d stopped by itself: %v", m.index, err)
		}
	})
	return c, func() { cancel(); running.Wait() }
}

func (m *member) start() {
	c, stop := m.run(m.folder)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.client = c
	m.flush()
	m.stop = func() {
		stop()
		m.mu.Lock()
		defer m.mu.Unlock()
		m.client = nil
	}
}

func (m *member) post(p workload.Post) {
	m.mu.Lock()
	defer m.mu.Unlock()
	// The checker needs a number only to tell the members apart.
	m.recorder.Event(history.Event{Event: history.Post, Client: uint32(m.index + 1), Post: p.Number, Text: p.Text})
	m.backlog = append(m.backlog, p)
	m.flush()
}

// flush gives the client as much of the backlog as it takes.
func (m *member) flush() {
	for ; m.client != nil && len(m.backlog) > 0; m.backlog = m.backlog[1:] {
		id, err := m.client.Post(m.backlog[0].Text)
		if err != nil {
			return
		}
		m.posts[id] = m.backlog[0]
	}
}

func (m *member) onEvent(c *client.Client, e client.Event) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch e.Kind {
	case client.Sent:
		m.sent[e.Round] = true
	case client.Saved:
		m.saved[e.Round] = true
		m.tell(history.Saved, e)
	case client.Retry:
		m.tell(history.Retry, e)
	case client.Published:
		m.tell(history.Published, e)
		m.flush()
	case client.Kept:
		if m.hasCopy && e.Reason == client.Copied {
			delete(m.sent, e.Round) // that round had the other copy, and the owner has been told
		}
		if e.Reason != client.Missed {
			m.background.Go(func() { m.lookUp(e.Post) })
		} else if c.SendAgain(e.Post); e.Round != 0 {
			m.tell(history.Retry, e)
		}
	}
}

func (m *member) tell(event string, e client.Event) {
	if n := (news{event, m.posts[e.Post].Number, e.Round}); !m.told[n] {
		m.told[n] = true
		m.recorder.Event(history.Event{Event: event, Post: n.post, Round: e.Round, Servers: e.Servers, Why: e.Why})
	}
}

// awaitsNews reports whether the member has a post that it has not heard to be published.
func (m *member) awaitsNews() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	published := 0
	for n := range m.told {
		if n.event == history.Published {
			published++
		}
	}
	return published < len(m.posts)
}

// lookUp does what the owner of a kept post is told to do: it waits for the rounds that are
// under way, and sends the post again unless the bulletin has it.
func (m *member) lookUp(id client.PostID) {
	if !wait.Sleep(m.ctx, 2*period) {
		return
	}
	m.mu.Lock()
	text := m.posts[id].Text
	m.mu.Unlock()
	round, out := m.find(text)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.client == nil {
		return
	} else if out {
		m.client.Cancel(id)
		m.tell(history.Published, client.Event{Post: id, Round: round})
	} else {
		m.client.SendAgain(id)
	}
}

// find returns the first round that has a text.
func (w *world) find(text string) (round uint64, found bool) {
	for n := range w.timeline.NextRound() {
		r, err := w.Reader().Round(w.ctx, n)
		if err == nil && slices.ContainsFunc(r.Posts, func(p record.Post) bool { return p.Text == text }) {
			return n, true
		}
	}
	return 0, false
}
