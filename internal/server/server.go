// Package server is one of a federation's seven servers: the sockets, files and
// clocks around the pure packages ledger and round.
//
//	session.go  a client connects and follows the bulletin (enrol.go, seats.go)
//	peers.go    what other servers send, and how fast they may
//	replica.go  the ledger, as the log's application
//	disk.go     the rounds' files (damage.go, health.go)
//	publish.go  the archive (withheld.go)
//	keys.go     the files of sealing keys
//	era.go      changes of servers or rules (standby.go)
//	monitor.go  what the operator is told (metrics.go, status.go)
package server

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/kinds"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/server/keyring"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const tick = round.Tick

type server struct {
	Config
	fed    *federation.Federation
	self   int
	data   string // the data folder
	logger *slog.Logger

	directory *federation.Directory // fed, with the newest addresses
	file      func() []byte         // fed's
	gcPercent int                   // the garbage collector's, while there are no strangers

	replica *replica
	log     *order.Log
	submit  func(statement []byte)
	links   *peer.Links
	archive *archive.Archive
	keys    *keyring.Keyring
	metrics *metrics
	peers   [federation.Size]peerState
	rounds  *round.Manager

	seats         int
	clients       clients
	enrolments    chan federation.Enrolment
	returns       chan federation.RejoinRequest
	cancellations chan federation.Cancellation

	// news rings when a round is published, and when the server
	// stalls or recovers.
	news    wait.Signal
	stalled atomic.Bool
	disk    diskHealth
	damage  damage
	sources sources
	unread  unread
}

// runSeated runs a server for one era. It returns the next, or nil if ctx ends first.
func runSeated(ctx context.Context, config Config) (*federation.Federation, error) {
	self, err := config.Federation.Number(config.Key)
	if err != nil {
		return nil, err
	}
	s := &server{
		Config:        config,
		fed:           config.Federation,
		self:          self,
		data:          filepath.Join(config.Home, homedir.DataDir),
		logger:        config.Logger.With("server", self),
		seats:         seatsFor(openFiles()),
		clients:       clients{byNumber: map[uint32]*clientState{}},
		enrolments:    make(chan federation.Enrolment, maxStrangers),
		returns:       make(chan federation.RejoinRequest, maxStrangers),
		cancellations: make(chan federation.Cancellation, 16),
	}
	s.directory, s.file = federation.NewDirectory(s.fed), sync.OnceValue(s.fed.Marshal)
	s.stalled.Store(true)
	s.metrics = newMetrics(s)
	s.replica = newReplica(s.fed)
	for i := range s.peers {
		s.peers[i].init()
	}

	s.damage.empty = homedir.Missing(filepath.Join(s.data, ownerFile))
	unlock, err := claimData(s.data, s.fed, self)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if err := s.enterEra(); err != nil {
		return nil, err
	}
	if s.keys, err = keyring.Open(filepath.Join(s.data, "keys")); err != nil {
		return nil, damaged(s.data, err)
	}
	if s.archive, err = archive.Open(filepath.Join(s.data, "archive"), s.fed); err != nil {
		return nil, damaged(s.data, err)
	}
	defer s.archive.Close()
	stop, err := s.obeyList(ctx)
	if err != nil {
		return nil, err
	}
	defer stop()
	s.checkFolder()
	if err := s.connect(); err != nil {
		return nil, err
	}
	if next, err := s.inherit(ctx); next != nil || err != nil || ctx.Err() != nil {
		return next, err
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	err = s.run(ctx, end)
	return successor(ctx), err
}

// connect prepares the links to the other servers, the log and the rounds.
func (s *server) connect() (err error) {
	kind := kinds.For(s.fed, s.Settings.UplinkMbit)
	// Pieces fill gigabytes and cost the collector nothing to scan, so letting the heap
	// double would waste memory. Without them it is small, and collecting is what costs.
	if s.gcPercent = 150; kind.MaxAttachment() > 0 {
		s.gcPercent = 40
	}
	links := peer.Config{
		Self:       s.self,
		Era:        s.fed.Era(),
		EraID:      s.fed.EraID(),
		Key:        s.Key.Identity,
		MaxRequest: 2*wire.Small + submission.MaxClaim + kind.MaxAttachment(),
		Locate:     s.peerAddress,
		Renew:      round.KeyRounds / 2 * s.fed.Period,
		ServeLog:   func(from int, conn net.Conn) { s.log.Serve(from, conn) },
		Meter:      s.metrics.meter,
		Wrap:       s.WrapPeer,
	}
	log := order.Config{
		Slow:    s.Settings.SlowLog,
		Dir:     filepath.Join(s.data, "log"),
		ID:      s.fed.EraID(),
		Self:    s.self,
		Key:     s.Key.Order,
		Logger:  s.logger,
		Now:     s.Now,
		Request: s.ask,
		Lied:    func(server int) { s.caught(server, lieLog, s.archive.Next()) },
		Damaged: func(what string) { s.warnOfDamage("log", what, refetchLog) },

		Wrap:        s.WrapOrder,
		SignedTwice: func(server int) { s.caught(server, health.SignedTwice, s.archive.Next()) },
	}
	for i, card := range s.fed.Servers {
		links.Keys[i], log.Keys[i] = card.Identity, card.Order
	}
	if s.links, err = peer.New(links); err != nil {
		return err
	}
	log.Dial = s.links.DialLog
	if s.log, err = order.New(log, s.replica); err != nil {
		return err
	}
	s.submit = s.WrapSubmit(s.log.Submit)
	s.rounds, err = round.New(round.Config{
		Federation: s.fed, Key: s.Key, Kind: kind, Scheduler: new(wait.Scheduler), Clock: s.Now, Secret: s.keys.Secret,
		Log: commonLog{s}, Peers: s.links, Disk: &roundFiles{s: s}, Archive: shelf{s}, Monitor: monitor{s},
	})
	s.replica.series = s.rounds
	return err
}

func (s *server) run(ctx context.Context, end context.CancelCauseFunc) error {
	var clients, peers, web, private net.Listener
	at := s.Settings.Listen
	unlisten, err := listen(port{"clients", at.Clients, &clients}, port{"peers", at.Peers, &peers}, port{"web", at.Web, &web}, port{"private", at.Private, &private})
	if err != nil {
		return err
	}
	defer unlisten()
	door, err := wire.NewAcceptor(s.Key.Identity, anyKey)
	if err != nil {
		return err
	}

	s.logger.Info("starting", "federation", s.fed.Name, "fingerprint", s.fed.Fingerprint(), "next_round", s.archive.Next(), "seats", s.seats)
	ctx, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { s.links.Run(ctx, peers, s.answerPeer) })
	tunnels := s.newTunnels()
	tasks.Go(func() { s.serveClients(ctx, clients, tunnels, door) })
	tasks.Go(func() { s.serveWeb(ctx, web, tunnels) })
	tasks.Go(func() { s.servePrivate(ctx, private) })
	tasks.Go(func() { connlimit.TuneGC(ctx, s.gcPercent) })
	tasks.Go(func() { s.rounds.Run(ctx) })
	tasks.Go(func() { s.watchHealth(ctx) })
	tasks.Go(func() { s.rounds.RotateKeys(ctx, keyFiles{s}) })
	tasks.Go(func() { s.postRequests(ctx) })
	tasks.Go(func() { s.announceMove(ctx) })
	tasks.Go(func() { s.followMoves(ctx) })
	tasks.Go(func() { s.handOver(ctx, end) })
	tasks.Go(func() { s.lookForSuccessor(ctx, end) })
	for _, n := range s.links.Others() {
		tasks.Go(func() { s.introduce(ctx, n) })
		tasks.Go(func() { s.seekTexts(ctx, n) })
		tasks.Go(func() { s.watchGaps(ctx, n) })
	}
	err = s.log.Run(ctx)
	stop()
	tasks.Wait()
	return err
}
