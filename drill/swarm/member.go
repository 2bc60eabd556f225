package swarm

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/trace"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A member is one honest client, through all its restarts, and the person who uses it. Only the
// goroutine that plays the swarm's schedule calls start, stop and addPost.
type member struct {
	swarm    *swarm
	index    int
	slow     bool
	absences []workload.Absence
	folder   memoryFolder
	stays    []stay

	client  atomic.Pointer[client.Client] // the latest instance
	cancel  context.CancelFunc
	running sync.WaitGroup
	uplink  uplink

	mu      sync.Mutex
	number  uint32
	backlog []workload.Post // handed over while the client was stopped or full
	posts   map[client.PostID]int
}

func (m *member) config() client.Config {
	return client.Config{
		Folder: &m.folder, Read: m.swarm.Workload.Reads(m.index), Dial: m.dial, Guards: client.Unguarded,
		OnEvent: m.onEvent,
	}
}

// create makes the member's folder. That of a member who was enrolled beforehand is as [client.Join] leaves it.
func (m *member) create() error {
	fed := m.swarm.Federation
	if !m.swarm.Enrolled {
		return client.Create(m.config(), fed, m.swarm.Invite(m.index))
	}
	number, key, enrolment := m.swarm.Member(m.index)
	id := &folder.Identity{Federation: fed.ID(), Key: key, Enrolment: enrolment, Reads: m.config().Read}
	return errors.Join(
		m.folder.WriteFile(folder.FederationFile, m.swarm.federationFile),
		m.folder.WriteFile(folder.OutboxFile, id.SealState(&folder.State{Number: number, Confirmed: true})),
		m.folder.WriteFile(folder.IdentityFile, id.Seal("")),
	)
}

// open reads the member's folder, which it makes the first time.
func (m *member) open() (*client.Client, error) {
	if len(m.stays) == 0 {
		m.posts = map[client.PostID]int{}
		if err := m.create(); err != nil {
			return nil, err
		}
	}
	return client.Open(m.config())
}

// plannedStays returns how often a member that runs at all is started.
func (m *member) plannedStays() int {
	if len(m.absences) > 0 && m.absences[0].Initial() {
		return len(m.absences)
	}
	return len(m.absences) + 1
}

// start runs the client from what its folder holds.
func (m *member) start(ctx context.Context) {
	m.running.Wait()
	ctx, m.cancel = context.WithCancel(ctx)
	c, err := m.open()
	if m.stays = append(m.stays, stay{from: time.Now()}); len(m.stays) == m.plannedStays() {
		m.folder.discard()
	}
	if err != nil {
		m.swarm.fail(fmt.Errorf("client %d could not start: %w", m.index, err))
		return
	}
	m.client.Store(c)
	hooks := &trace.Hooks{Receipted: m.onReceipts, Conn: func(server int, _ ed25519.PrivateKey, conn wire.Conn) wire.Conn {
		return &uploadConn{Conn: conn, member: m, server: server}
	}}
	m.running.Go(func() {
		m.swarm.running.Add(1)
		defer m.swarm.running.Add(-1)
		if err := c.Run(trace.With(ctx, hooks)); ctx.Err() == nil {
			m.swarm.fail(fmt.Errorf("client %d stopped by itself: %w", m.index, err))
		}
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	m.flush()
}

func (m *member) stop() {
	m.stays[len(m.stays)-1].to = time.Now()
	m.cancel()
}

func (m *member) addPost(post workload.Post) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := m.client.Load()
	if c == nil {
		m.swarm.fail(fmt.Errorf("post %d is for client %d, which has not been started: raise \"present\"", post.Number, m.index))
		return
	}
	if status := c.Status(); status.Enrolled {
		m.number = status.Number
	}
	m.swarm.unfinished.Add(1)
	m.swarm.recorder.Event(history.Event{Event: history.Post, Client: m.number, Post: post.Number, Text: post.Text})
	m.backlog = append(m.backlog, post)
	m.flush()
}

// flush gives the client as much of the backlog as it takes.
func (m *member) flush() {
	for len(m.backlog) > 0 {
		id, err := m.client.Load().Post(m.backlog[0].Text)
		if err != nil {
			return
		}
		m.posts[id] = m.backlog[0].Number
		m.backlog = m.backlog[1:]
	}
}

var postEvents = map[client.Kind]string{
	client.Saved: history.Saved, client.Retry: history.Retry, client.Published: history.Published,
}

func (m *member) onEvent(e client.Event) {
	if e.Kind == client.Kept && e.Reason == client.Missed { // a drill's members want every post out
		m.client.Load().SendAgain(e.Post)
		m.mu.Lock()
		m.swarm.recorder.Measure(history.Measurement{Resent: &history.Resent{Post: m.posts[e.Post]}})
		m.mu.Unlock()
		if e.Round != 0 {
			e.Kind = client.Retry
		}
	}
	kind, ok := postEvents[e.Kind]
	if !ok {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.swarm.recorder.Event(history.Event{Event: kind, T: history.Seconds(e.Time), Client: m.number,
		Post: m.posts[e.Post], Round: e.Round, Servers: e.Servers, Why: e.Why})
	if e.Kind == client.Published {
		m.swarm.unfinished.Add(-1)
		m.flush()
	}
}
