package simulation

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/record"
)

const (
	period   = 30 * time.Second
	ticks    = 40 // in a period
	stampLen = len("tick 000: ")
)

// weather is how often things go wrong. The zero weather is calm.
type weather struct {
	loss    float64 // of each message and request
	idle    float64 // of a server, in each tick
	restart float64 // of a server, in each tick
	stall   float64 // of the log, in each tick
	unfixed float64 // of a server, in each tick: it gets nowhere with repairs
	delay   int     // the most ticks that a message takes, less one
}

// A world is one schedule. Every choice in it comes from one seeded source.
type world struct {
	*rand.Rand
	bytes *rand.ChaCha8
	weather
	tick  int
	story []string

	fed     *federationtest.Federation
	servers [federation.Size]*server
	helpful float64 // the chance that a liar does as it should
	clients []*client
	uploads map[[32]byte]*upload // by the hash of the header
	transit map[int][]func()     // deliveries, by the tick when they happen
	keys    sync.Map             // key shares, by keyID
	last    uint64               // the first round wholly in the calm, and the last that clients enter

	genesis []byte   // a snapshot in which every client is enrolled
	pool    [][]byte // entries that wait for a block
	history [][]byte // entries that any server has ever sent
	blocks  []block
	parsed  map[string]ledger.Signed // From is zero for bytes that do not parse
	checker
}

type block struct {
	time    time.Time
	entries []ledger.Signed
	state   [32]byte // the hash of the checker's ledger after the block
}

func newWorld(seed, faulty int) *world {
	source := rand.NewChaCha8(sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(seed))))
	w := &world{Rand: rand.New(source), bytes: source, uploads: make(map[[32]byte]*upload),
		transit: make(map[int][]func()), parsed: make(map[string]ledger.Signed)}
	w.weather = weather{loss: oneOf(w, 0, 0.05, 0.3), idle: oneOf(w, 0, 0.2, 0.5),
		restart: oneOf(w, 0, 0.005, 0.03), stall: oneOf(w, 0, 0.5, 0.9), unfixed: oneOf(w, 0, 0.9), delay: oneOf(w, 0, 2, 8)}
	// Tables for 1 to 3 posts are 11 to 21 cells wide: cheap, and easy to overfill.
	// A bucket of over 16 takes the search to its last step.
	crowd := oneOf(w, 6, 6, 8, 8, 8, 12, 12, 24, 24, 64)
	w.fed = federationtest.New(federationtest.Options{Seed: "simulation", Period: period,
		Capacity: oneOf(w, 1, 2), QuietCapacity: 1, Ceiling: 3, MinCrowd: oneOf(w, 1, 2, crowd*2/3)})
	w.helpful = oneOf(w, 0, 0.5, 0.9)
	w.checker = newChecker(w.enrol(crowd))
	w.genesis = w.ledger.Snapshot()
	for i := range w.servers {
		w.servers[i] = newServer(w, i+1)
	}
	for _, i := range w.Perm(federation.Size)[:faulty] {
		w.servers[i].fault = oneOf(w, lies, lies, lies, lies, lies, forgets)
		w.tell("server %d %s", i+1, w.servers[i].fault)
	}
	w.tell("%d clients, at least %d a round, %+v", crowd, w.fed.MinCrowd, w.weather)
	return w
}

// play runs the storm, and then the calm until a round wholly in it is published.
func (w *world) play() {
	for end := ticks + w.IntN(3*ticks); w.tick < end; {
		w.advance()
	}
	w.weather, w.last = weather{}, uint64(max(len(w.rounds), 2))
	w.tell("calm, until round %d", w.last)
	behind := func(s *server) bool { return s.fault != lies && len(s.archive) <= int(w.last) }
	for end := w.tick + 6*ticks; slices.ContainsFunc(w.servers[:], behind); w.advance() {
		w.require(w.tick < end, "progress: round %d is not published after six calm periods", w.last)
	}
	w.checkEnd()
}

// advance runs one tick, in which things happen in any order.
func (w *world) advance() {
	w.tick++
	events := append(w.transit[w.tick], w.propose)
	delete(w.transit, w.tick)
	for _, s := range w.servers {
		events = append(events, s.step)
	}
	for _, c := range w.clients {
		events = append(events, c.step)
	}
	shuffle(w, events)
	for _, event := range events {
		event()
	}
}

// send delivers a message in some later tick, unless it is lost.
func (w *world) send(deliver func()) {
	if !w.chance(w.loss) {
		when := w.tick + 1 + w.IntN(w.delay+1)
		w.transit[when] = append(w.transit[when], deliver)
	}
}

// propose commits a block. Whatever its proposer put in it is in the log.
func (w *world) propose() {
	if w.chance(w.stall) {
		return
	}
	b, raws := block{time: w.now()}, w.pool
	w.pool = nil
	if w.servers[len(w.blocks)%federation.Size].fault == lies {
		raws = w.hostileBlock(raws)
		b.time = b.time.Add(-time.Duration(w.IntN(3)) * time.Second)
	}
	for _, raw := range raws {
		if signed := w.parse(raw); signed.From != 0 {
			b.entries = append(b.entries, signed)
		}
	}
	w.checkBlock(b)
	b.state = sha256.Sum256(w.ledger.Snapshot())
	w.blocks = append(w.blocks, b)
}

// parse checks each signature once for all seven servers.
func (w *world) parse(raw []byte) ledger.Signed {
	signed, ok := w.parsed[string(raw)]
	if !ok {
		signed, _ = ledger.Parse(w.fed.Federation, raw)
		w.parsed[string(raw)] = signed
	}
	return signed
}

func (w *world) now() time.Time {
	return time.Unix(1_800_000_000, 0).Add(time.Duration(w.tick) * period / ticks)
}

func (w *world) scheme(round uint64, terms record.Terms) submission.Scheme {
	return submission.Scheme{Federation: w.fed.ID(), Round: round, Shape: table.ShapeFor(terms.Capacity)}
}

func (w *world) tell(format string, args ...any) {
	w.story = append(w.story, fmt.Sprintf("tick %3d: ", w.tick)+fmt.Sprintf(format, args...))
}

func (w *world) calm() bool            { return w.last != 0 }
func (w *world) chance(p float64) bool { return w.Float64() < p }
func (w *world) word() field.Word      { return field.Word(1 + w.Uint64N(field.Q-1)) }

func (w *world) hash() (h [32]byte) {
	w.bytes.Read(h[:])
	return h
}

func oneOf[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

func shuffle[T any](w *world, list []T) {
	w.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
}
