package server_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// sealingSecrets returns the contents of a server's sealing keys.
func (g *testCluster) sealingSecrets(n int) (keys []string) {
	for _, path := range must.Get(filepath.Glob(filepath.Join(g.Home(n), homedir.DataDir, "keys", "*.key"))) {
		if key, err := os.ReadFile(path); err == nil {
			keys = append(keys, string(key))
		}
	}
	return keys
}

// Server 1 departs. Server 2 sleeps through the change, and all restart twice in the middle of it.
func TestASeatChangesHands(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	var signatures atomic.Int32
	var paused atomic.Bool // no round closes
	var batches sync.Map   // the round of each hash
	g.adjust = func(_ context.Context, _ int, config server.Config) server.Config {
		config.WrapSubmit = func(submit func([]byte)) func([]byte) { // rounds run by the clock
			return func(raw []byte) {
				signed, _ := ledger.Parse(g.Federation, raw)
				switch e := signed.Statement.(type) {
				case ledger.Roster:
					batches.Store(e.Hash(g.fed.ID(), signed.From), e.Round)
				case ledger.SuccessionSignature:
					signatures.Add(1)
				case ledger.Close:
					if paused.Load() {
						return
					}
				}
				submit(raw)
			}
		}
		return config
	}
	g.start(allServers...)
	g.waitPublished(2, 2)
	g.stop(2)
	sleepersKeys := g.sealingSecrets(2)
	leftover := filepath.Join(g.Home(2), homedir.DataDir, "rounds", "1000000", "held")
	if os.MkdirAll(filepath.Dir(leftover), 0o700) != nil || os.WriteFile(leftover, nil, 0o600) != nil || len(sleepersKeys) == 0 {
		t.Fatal("the sleeper has no secrets")
	}

	home := filepath.Join(g.Dir, "newcomer")
	if err := operator.Init(home, operator.Site{Name: "Newcomer", Host: "127.0.0.1", Port: g.Addresses.Number(1, localnet.Spare)}); err != nil {
		t.Fatal(err)
	}
	card := must.Get(operator.Apply(io.Discard, home, g.fed, g.fed.Fingerprint()))
	newcomer := must.Get(server.Load(home))
	newcomer.Logger = slog.New(slog.NewTextHandler(&g.logs[0], nil))
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- server.Run(ctx, newcomer) }()
	defer func() { stop(); <-done }()

	paused.Store(true)
	amendment := operator.ChangeRequest{Seat: 1, Card: filepath.Join(home, operator.CardFile), Fingerprint: card.Fingerprint()}
	for n := 3; n <= 7; n++ {
		g.waitUntil("a vote is cast", func() bool { _, err := operator.VoteForChange(t.Context(), g.Home(n), amendment); return err == nil })
	}
	g.waitUntil("the change has carried", func() bool { c := g.status(3).Changes; return len(c) == 1 && c[0].FirstRound != 0 })
	began := g.status(3).Changes[0].FirstRound
	restartWith := func(intercept func(from, to int, m wire.Message) wire.Message) {
		g.stop(allServers...)
		paused.Store(false)
		g.update(func() { g.intercept = intercept })
		g.start(1, 3, 4, 5, 6, 7)
	}

	// Nobody signs the succession while the last round is not out.
	restartWith(func(_, _ int, m wire.Message) wire.Message {
		if s, ok := m.(*wire.Subscribe); ok && s.Round == began-1 {
			return nil
		}
		return m
	})
	g.waitUntil("the last round is decided", func() bool {
		r := g.status(3).Rounds
		return len(r) == 1 && r[0].Number == began-1 && r[0].Stage == "decided"
	})
	g.waitBlocks(3, 10)
	if signatures.Load() > 0 {
		t.Error("the succession was signed before the last round was published")
	}

	// Servers 3 and 4 are the first that the newcomer reaches for the snapshot. Neither gives the true one.
	restartWith(func(from, _ int, m wire.Message) wire.Message {
		data, ok := m.(*wire.Data)
		if id := g.Federation.ID(); !ok || len(data.Bytes) < 1+len(id) || !bytes.Equal(data.Bytes[1:1+len(id)], id[:]) {
			return m
		} else if from == 3 {
			return &wire.Status{}
		} else if from == 4 {
			data.Bytes[1+len(id)+7]++ // its time
		}
		return m
	})
	g.waitUntil("the departed server has retired", func() bool { return bytes.Contains(g.getPrivate(1, "/status"), []byte("has retired")) })
	g.start(2)
	g.waitUntil("the sleeper serves in the new era", func() bool { s := g.status(2); return s.Era == 1 && s.State == health.Serving })
	fed := must.Get(federation.Load(filepath.Join(g.Home(2), homedir.FederationFile)))
	g.fed = fed
	g.waitPublished(began+3, 1)

	if snapshot := must.Get(os.ReadFile(filepath.Join(home, homedir.DataDir, "bequest-1"))); sha256.Sum256(snapshot) != fed.LastSuccession().SnapshotHash {
		t.Error("the newcomer took a false snapshot")
	}
	if _, err := os.Stat(leftover); err == nil || slices.ContainsFunc(g.sealingSecrets(2), func(key string) bool { return slices.Contains(sleepersKeys, key) }) {
		t.Error("the sleeper has kept secrets of the old era")
	}
	if key := must.Get(server.Load(g.Home(1))).Key; fed.EverHadSeat(key) || len(g.sealingSecrets(1)) > 0 {
		t.Error("the departed server has kept its keys")
	}
	// It can be restarted, although its keys are gone.
	g.stop(1)
	g.start(1)
	g.waitUntil("it hands out the file again", func() bool {
		next, err := wire.FetchEra(t.Context(), nil, g.Federation.Server(1).ClientAddress, g.Federation)
		return err == nil && next.EraID() == fed.EraID()
	})
	// What each key can get from server 3, if it is let in at all.
	replies := func(era int, key *federation.ServerKey, request wire.Message) (n int, admitted bool) {
		conn, err := wire.PeerProtocol(era).Dial(t.Context(), nil, fed.Server(3).PeerAddress, key.Identity, fed.Server(3).Identity)
		if err != nil {
			return 0, false
		}
		defer conn.Close()
		conn.SetReadDeadline(time.Now().Add(waitTimeout))
		for conn.Send(request); ; n++ {
			m, err := conn.Receive(1 << 20)
			if _, done := m.(*wire.Done); done || err != nil {
				return n, done
			}
		}
	}
	old := &wire.WantBatches{Round: began - 1}
	for hash, round := range batches.Range {
		if round == old.Round && len(old.Hashes) < wire.MaxWanted {
			old.Hashes = append(old.Hashes, hash.([32]byte))
		}
	}
	if n, admitted := replies(1, newcomer.Key, old); n > 0 || !admitted {
		t.Errorf("the newcomer: admitted %v, and was served %d", admitted, n)
	}
	if _, admitted := replies(1, g.Secrets.Key(1), old); admitted {
		t.Error("the retired key is let in")
	}
	if _, admitted := replies(0, g.Secrets.Key(4), old); admitted {
		t.Error("a server of the old era is let in")
	}
	for n := range g.logs {
		if log := g.logs[n].String(); strings.Contains(log, "lied") || strings.Contains(log, "damaged") {
			t.Errorf("server %d raised a false alarm:\n%s", n, log)
		}
	}

	// A backup of the home folder from before the change does not take the server back.
	g.stop(4)
	if err := os.WriteFile(filepath.Join(g.Home(4), homedir.FederationFile), fed.At(0).Marshal(), 0o600); err != nil {
		t.Fatal(err)
	}
	g.start(4)
	g.waitUntil("it serves again", func() bool { s := g.status(4); return s.Era == 1 && s.State == health.Serving })
	if strings.Count(g.logs[4].String(), "the federation has changed") != 1 {
		t.Error("it went back to the old era")
	}
}

func TestAServerDoesNotStartWithoutASeatOrWithTwoHistories(t *testing.T) {
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // for a server that does start
	defer cancel()
	config := must.Get(server.Load(g.Home(2)))
	config.Logger = slog.New(slog.DiscardHandler)
	outsider := config
	outsider.Key = federation.NewServerKey()
	if server.Run(ctx, outsider) == nil {
		t.Error("it ran with a key that has no seat, and has not applied for one")
	}
	data := filepath.Join(g.Home(2), homedir.DataDir)
	if os.MkdirAll(data, 0o700) != nil || os.WriteFile(filepath.Join(data, "era.toml"), g.Secrets.Replaced(1, 10).Marshal(), 0o600) != nil {
		t.Fatal("cannot write")
	}
	config.Federation = g.Secrets.Replaced(1, 10).Federation
	if err := server.Run(ctx, config); !errors.Is(err, federation.ErrForked) {
		t.Errorf("with two histories: %v", err)
	}
}

// By the time that a server hears of an era, that may be over, and its snapshot gone.
func TestAServerPassesOverAnEraThatItMissed(t *testing.T) {
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	second := g.Secrets.Replaced(1, 10)
	third := second.Replaced(3, 20)
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		config.Federation = map[int]*federation.Federation{2: second.Federation, 3: third.Federation}[n]
		return config
	}
	g.start(2, 3)
	g.waitUntil("it has heard", func() bool {
		return must.Get(federation.Load(filepath.Join(g.Home(2), homedir.FederationFile))).Era() == 2
	})
	if strings.Contains(g.logs[2].String(), "msg=starting") {
		t.Error("it started a log without the snapshot")
	}
}
