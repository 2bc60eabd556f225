package server_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/kinds/encoder"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// All seven servers are honest and well. Colluders each send server 1 three dealings that do not
// open, first for one round and later for both of the rounds that are open. An honest
// client that then uploads to server 1 must be admitted before it would give up on that server, like
// one that uploads to server 6.
func TestColludersCannotUseUpAnHonestEntrysQuota(t *testing.T) {
	playJunkUploads(t, 2000, []int{1}, 1, 2)
}

// playJunkUploads plays one attack for each number of rounds that the colluders upload for.
// They upload to each of the entries, and the victim tries up to three of those. Several entries
// need more than two cores.
func playJunkUploads(t *testing.T, members int, entries []int, attacks ...uint64) {
	slowtest.Mark(t)
	const period = 30 * time.Second
	const resendDelay = period * 7 / 60
	g := createClusterWith(t, federation.Federation{Period: period, Tables: federation.Factored, Capacity: 10, MinCrowd: 1})
	g.adjust = func(_ context.Context, _ int, config server.Config) server.Config {
		config.WrapPeer = func(_ int, conn wire.Conn) wire.Conn { return conn }
		return config
	}
	g.update(func() { g.closable = 100 }) // rounds close at their deadlines
	g.start(allServers...)
	g.waitServing(allServers...)
	victim, control, colluders := g.enrol(), g.enrol(), g.connectColluders(members, entries)

	// Each attack comes after a quiet period, so that the peers' limits are at their highest.
	for _, rounds := range attacks {
		g.round += 2
		deadline := g.terms().Deadline
		victims, controls, junk := victim.build("victim", nil), control.build("control", nil), g.junkDealings(colluders, rounds)
		g.waitPublished(g.round - 1) // and so the next round is open too

		time.Sleep(time.Until(deadline.Add(-25 * time.Second)))
		var uploads sync.WaitGroup
		for i, c := range colluders {
			uploads.Go(func() { c.uploadJunk(junk[i]) })
		}
		uploads.Wait()
		if time.Until(deadline) < 2*resendDelay {
			if testing.Short() { // as under the race detector
				knownbug.MarkShown(t, "dealing-burst")
			}
			t.Fatal("the server took most of the round to read the junk")
		}
		time.Sleep(time.Until(deadline.Add(-17 * time.Second))) // early in the clients' spread

		results := make([]string, 1+min(len(entries), 3))
		var late atomic.Bool
		upload := func(i int, c *manualClient, sub *submission.Submission, n int) {
			began := time.Now()
			conn, reply := c.offer(n, sub)
			if reply != wire.Send && reply != wire.Admitted {
				t.Fatalf("server %d answered %d", n, reply)
			}
			uploads.Go(func() {
				results[i] = fmt.Sprintf("with %v left, server %d gave %s", deadline.Sub(began).Round(time.Second), n,
					awaitReceipt(conn, began, deadline.Add(period/3)))
				if time.Since(began) > resendDelay {
					late.Store(true)
				}
			})
		}
		upload(0, control, controls, 6)
		for i := range results[1:] {
			upload(1+i, victim, victims, entries[i])
			time.Sleep(resendDelay)
		}
		uploads.Wait()
		var texts []string
		for _, post := range g.waitPublished(g.round).Posts {
			texts = append(texts, post.Text)
		}
		t.Run("the receipts come in time", func(t *testing.T) {
			if !late.Load() {
				return
			}
			if testing.Short() { // as under the race detector, which leaves the servers short of CPU
				knownbug.MarkShown(t, "dealing-burst")
			}
			t.Error("a receipt came after its client would have turned to another server")
		})
		report := t.Logf
		if !slices.Equal(texts, []string{"control", "victim"}) {
			report = t.Errorf
		}
		report("colluders uploaded for %d rounds; %s; round %d has %q", rounds, strings.Join(results, "; "), g.round, texts)
	}
}

func awaitReceipt(conn wire.Conn, began, limit time.Time) string {
	conn.SetReadDeadline(limit)
	for {
		m, err := conn.Receive(wire.MaxControlMessage)
		if err != nil {
			return "no receipt"
		}
		if m, ok := m.(*wire.Receipt); ok && bits.OnesCount8(m.From) >= federation.Quorum {
			return fmt.Sprint("a receipt after ", time.Since(began).Round(100*time.Millisecond))
		}
	}
}

// A colluder is one member's connection to one entry.
type colluder struct {
	wire.Conn
	key    ed25519.PrivateKey
	number uint32
}

func (g *testCluster) connectColluders(n int, entries []int) (colluders []*colluder) {
	for range n {
		_, key, _ := ed25519.GenerateKey(nil)
		g.invited++
		c := &colluder{Conn: g.dial(entries[0], key), key: key}
		c.Send(&wire.Enrol{Enrolment: g.Invite(g.invited).Enrol(key).Bytes()})
		colluders = append(colluders, c)
	}
	for _, c := range colluders {
		for c.number == 0 {
			c.number = expect[*wire.Status](g.t, c).Client
		}
	}
	for _, entry := range entries[1:] {
		g.waitUntil("the entry knows them all", func() bool { return g.status(entry).Enrolled >= int(g.invited) })
		for _, c := range colluders[:n] {
			colluders = append(colluders, &colluder{g.dial(entry, c.key), c.key, c.number})
		}
	}
	return colluders
}

// junkDealings returns each colluder's signed dealings, for so many rounds from the filling one.
func (g *testCluster) junkDealings(colluders []*colluder, rounds uint64) (junk [][]*submission.Submission) {
	claim, _ := encoder.For(g.fed, g.round, g.terms()).Sizes()
	packets := (&manualClient{g: g, key: colluders[0].key}).build("", nil).Packets // of another dealing
	for _, c := range colluders {
		var own []*submission.Submission
		for n := range rounds {
			d := &submission.Dealing{Federation: g.fed.ID(), Key: [32]byte(c.key.Public().(ed25519.PublicKey)),
				Client: c.number, First: g.round + n, Life: submission.Life(g.fed.Period)}
			d.Sign(c.key)
			h := &submission.Header{Round: d.First, Claim: make([]byte, claim)}
			own = append(own, &submission.Submission{Header: h, Dealing: d, Packets: packets})
		}
		junk = append(junk, own)
	}
	return junk
}

// uploadJunk uploads each submission three times.
func (c *colluder) uploadJunk(junk []*submission.Submission) {
	c.SetReadDeadline(time.Now().Add(waitTimeout))
	for _, sub := range slices.Repeat(junk, 3) {
		sendUpload(c, sub)
	}
	awaitReply(c)
}
