package server_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func (g *testCluster) dataDir(n int) string { return filepath.Join(g.Home(n), homedir.DataDir) }

// onDisk reports whether any file of server n contains secret.
func (g *testCluster) onDisk(n int, secret []byte) (found bool) {
	filepath.WalkDir(g.Home(n), func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		found = found || bytes.Contains(data, secret)
		return nil
	})
	return found
}

func corruptCiphertext(d *upload.Draft) {
	d.Ciphertext[9] = field.Add(d.Ciphertext[9], 1)
	d.Commit()
}

func isVote(e ledger.Signed) bool { _, ok := e.Statement.(ledger.VerdictVote); return ok }

// isTexts reports whether a message is a share that would show the texts.
func (g *testCluster) isTexts(m wire.Message) bool {
	if g.fed.Tables == federation.Factored {
		_, ok := m.(*wire.Product)
		return ok
	}
	s, ok := m.(*wire.Share)
	return ok && s.Step == uint32(tally.Texts)
}

func TestRootsAreOnDiskUntilPublishedAndNotMuchLonger(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testRootsAreOnDiskUntilPublishedAndNotMuchLonger)
}

func testRootsAreOnDiskUntilPublishedAndNotMuchLonger(t *testing.T, g *testCluster) {
	s := g.enrol()
	d := s.draft("hello")
	roots, seeds := d.Roots, d.Seeds
	for _, n := range s.save(3, s.seal(d)) {
		for pair, root := range roots {
			if g.onDisk(n, root[:]) == submission.Pair(pair).Has(n) || g.onDisk(n, seeds[pair][:]) {
				t.Errorf("server %d gave a receipt, and has not saved just its own roots", n)
			}
		}
	}
	g.stop(7) // it will find the round published when it is back
	wantPosts(t, g.finishRound(), "hello")
	for range 10 {
		g.finishRound()
	}
	g.start(7)
	for _, n := range allServers {
		for _, root := range roots {
			g.waitUntil("that round's roots are gone", func() bool { return !g.onDisk(n, root[:]) })
		}
	}
}

func TestSealingKeysAreReplacedAndErased(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	files := must.Get(filepath.Glob(filepath.Join(g.dataDir(1), "keys", "*")))
	secret, public := must.Get(os.ReadFile(files[0])), g.terms().SealingKeys[0]
	for bytes.Equal(g.terms().SealingKeys[0], public) {
		if !g.onDisk(1, secret) || g.round > 30 {
			t.Fatalf("round %d still names the first key; on disk: %v", g.round, g.onDisk(1, secret))
		}
		g.finishRound()
	}
	g.waitUntil("the old key is gone", func() bool { return !g.onDisk(1, secret) })
}

func TestTwoDownGoOnAndThreeStall(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testTwoDownGoOnAndThreeStall)
}

func testTwoDownGoOnAndThreeStall(t *testing.T, g *testCluster) {
	s := g.enrol()
	g.stop(6, 7)
	s.save(1, s.build("with five", nil))
	wantPosts(t, g.finishRound(), "with five")

	sub := s.build("after the stall", nil)
	g.stop(5)
	g.waitUntil("clients are told of the stall, and declined", func() bool {
		before, conn := g.status(1), g.dial(1, s.key)
		defer conn.Close()
		if before.State != health.LogStalled || !expect[*wire.Status](t, conn).Stalled {
			return false
		}
		// A last block may have been on its way, if the log was slow before it was stopped.
		_, reply := s.offer(1, sub)
		if reply != wire.Stalled && g.status(1).Height == before.Height {
			t.Fatalf("a stalled server answered %d", reply)
		}
		return reply == wire.Stalled
	})
	g.start(7)
	g.waitServing(1, 2, 3, 4, 7)
	s.save(1, sub)
	wantPosts(t, g.finishRound(), "after the stall")
}

// The client names false fragments for servers 6 and 7, and the other five hold
// it. When two of those fail, the round needs what 6 and 7 rebuilt.
func TestTrapRebuiltFragmentIsNotChecked(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.Whole)
	s := g.enrol()
	sub := s.build("lied about", func(d *upload.Draft) { d.Declaration.FragmentHashes[5][0]++; d.Declaration.FragmentHashes[6][0]++ })
	s.save(1, sub)
	g.stop(1, 2)
	wantPosts(t, g.finishRound(), "lied about")
}

// The entries serve only five, and the two hostile ones then corrupt every
// repair. The two left out must get by on the three honest holders.
func TestRepairDespiteTwoLiars(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testRepairDespiteTwoLiars)
}

func testRepairDespiteTwoLiars(t *testing.T, g *testCluster) {
	good, bad := g.enrol(), g.enrol()
	g.update(func() {
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Roots:
				if from <= 2 {
					spoiled := &wire.Roots{Dealings: slices.Clone(m.Dealings)}
					for i := range spoiled.Dealings {
						clear(spoiled.Dealings[i].Roots[:])
					}
					return spoiled
				}
			case *wire.Share, *wire.Cosignature:
				if from <= 2 {
					return nil
				}
			}
			return leaveOut(from, to, m, 6, 7)
		}
	})
	good.save(1, good.build("repaired", nil))
	bad.save(2, bad.malformed())
	round := g.waitPublished(g.closeRound(), 7)
	wantPosts(t, round, "repaired")
	if !slices.Equal(round.Convicted, []uint32{bad.id}) {
		t.Errorf("convicted %v", round.Convicted)
	}
}

func TestTrapNoTextShareBeforeTheVerdict(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.Whole)
	s := g.enrol()
	s.save(1, s.build("must stay secret", nil))
	g.update(func() {
		g.holdBack = isVote
		g.intercept = func(from, _ int, m wire.Message) wire.Message {
			if g.isTexts(m) {
				t.Errorf("server %d released its share of the texts of a round that could still abort", from)
			}
			return m
		}
	})
	number := g.closeRound()
	g.waitUntil("all have audited", func() bool {
		return len(submitted(g, func(v ledger.VerdictVote) bool { return v.Round == number })) == 7
	})
	g.waitBlocks(1, 5)
	g.voidUndecided(number)
}

// Once a text's share is out, the round may only publish: however long that
// takes, through a restart of all seven, and though two have lost the sum.
func TestTrapDecidedRoundNeverAborts(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testTrapDecidedRoundNeverAborts)
}

func testTrapDecidedRoundNeverAborts(t *testing.T, g *testCluster) {
	s := g.enrol()
	s.save(1, s.build("decided", nil))
	sharing := map[int]bool{}
	g.update(func() {
		g.intercept = func(from, _ int, m wire.Message) wire.Message {
			if g.isTexts(m) {
				sharing[from] = true
				return nil
			}
			return m
		}
	})
	number := g.closeRound()
	g.waitUntil("all release their shares", func() (all bool) { g.update(func() { all = len(sharing) == 7 }); return all })
	g.update(func() { g.allowGiveUp = true })
	g.waitBlocks(1, 15)
	g.stop(allServers...)
	for _, n := range []int{1, 2} {
		if err := os.Remove(filepath.Join(g.dataDir(n), "rounds", fmt.Sprint(number), "sum")); err != nil {
			t.Fatal(err)
		}
	}
	g.update(func() { g.intercept = nil })
	g.start(1, 2, 3, 4, 5)
	wantPosts(t, g.waitPublished(number), "decided")
}

func TestSavedPostOutlivesARestartOfAllSeven(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testSavedPostOutlivesARestartOfAllSeven)
}

func testSavedPostOutlivesARestartOfAllSeven(t *testing.T, g *testCluster) {
	s := g.enrol()
	s.save(4, s.build("saved", nil))
	g.stop(allServers...)
	g.start(allServers...)
	wantPosts(t, g.finishRound(), "saved")
}

// A pass promises a fragment, and a restart loses those.
func TestRestartedServerPassesOnlyWhatItTakesAgain(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.Whole)
	s := g.enrol()
	sub := s.build("sent twice", nil)
	g.update(func() { g.holdBack = isAnswers })
	g.waitServing(allServers...)
	s.deliver(1, sub)
	g.waitUntil("all hold it", func() bool { return len(g.passers(sub)) == 7 })
	places := g.placesOf(sub)
	holders := func() []int { return g.passersAt(places) }
	g.stop(allServers...)
	g.update(func() { g.holdBack, g.heldBack, g.statements = nil, nil, nil })
	g.start(allServers...)
	g.waitServing(allServers...)
	g.waitBlocks(1, 5)
	if len(holders()) > 0 {
		t.Fatalf("servers %v passed a submission whose fragment they lost", holders())
	}
	s.save(2, sub)
	wantPosts(t, g.finishRound(), "sent twice")
}

// The wiped server is needed for every quorum from its first moment.
func TestWipedFifthServerCatchesUpAndKeepsExclusions(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testWipedFifthServerCatchesUpAndKeepsExclusions)
}

func testWipedFifthServerCatchesUpAndKeepsExclusions(t *testing.T, g *testCluster) {
	good, bad := g.enrol(), g.enrol()
	good.save(1, good.build("before", nil))
	bad.save(1, bad.malformed())
	before := g.finishRound()
	g.finishRound()
	g.stop(5, 6, 7)
	os.RemoveAll(g.dataDir(5))
	g.start(5)
	wantPosts(t, g.waitPublished(before.Number, 5), "before")
	g.waitServing(5)
	if _, reply := bad.upload(5, withoutDealing(bad.build("again", nil))); reply != wire.Refused {
		t.Errorf("an excluded client was answered %d", reply)
	}
	for range 3 { // until a round names its new sealing key
		g.finishRound()
	}
	good.save(5, good.build("after", nil))
	wantPosts(t, g.finishRound(), "after")

	// Nobody's memory is left now, and two of the six disks have been wiped since the conviction.
	g.stop(allServers...)
	os.RemoveAll(g.dataDir(6))
	g.start(1, 2, 3, 4, 5, 6)
	g.waitServing(1, 2, 3, 4, 5, 6)
	for n := 1; n <= 6; n++ {
		for s, want := range map[*manualClient]federation.Standing{good: federation.Enrolled, bad: federation.Excluded} {
			if got := expect[*wire.Status](t, g.dial(n, s.key)).Standing; got != want {
				t.Errorf("server %d gives client %d the standing %d, want %d", n, s.id, got, want)
			}
		}
	}
}

func TestLiarIsNamed(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testLiarIsNamed)
}

func testLiarIsNamed(t *testing.T, g *testCluster) {
	s := g.enrol()
	g.stop(6, 7) // so that nothing is finished without hearing the liar out
	g.update(func() {
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			if s, ok := m.(*wire.Share); ok && from == 3 && to == 1 {
				return &wire.Share{Step: s.Step, Bytes: make([]byte, len(s.Bytes))}
			}
			return m
		}
	})
	s.save(2, s.build("true", nil))
	number := g.closeRound()
	g.waitUntil("the audit has begun", func() bool { return g.status(1).Rounds[0].Stage == "closed" })
	g.waitBlocks(1, 3)
	g.start(6)
	wantPosts(t, g.waitPublished(number, 1), "true")
	g.waitUntil("the liar is named", func() bool {
		return strings.Contains(g.logs[1].String(), fmt.Sprintf(`liar=3 name=%q about=share`, g.fed.Server(3).Name)) &&
			regexp.MustCompile(`lanternwall_lies_total\{about="share",server="3"\} [1-9]`).Match(g.getPrivate(1, "/metrics"))
	})
	for _, n := range []int{1, 2, 3, 4, 5, 6} {
		for _, peer := range g.status(n).Peers {
			if accused := len(peer.Lies) > 0; accused != (n == 1 && peer.Server == 3) {
				t.Errorf("server %d says of server %d: %v", n, peer.Server, peer.Lies)
			}
		}
	}
}

func TestFailingDiskAcknowledgesNothingAndRecovers(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, func(t *testing.T, g *testCluster) { testFailingDisk(t, g, false) })
}

// Whoever makes room may delete the very folder that the server is trying to write to.
func TestFailingDiskRecoversThoughItsRoundsWereDeleted(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, func(t *testing.T, g *testCluster) { testFailingDisk(t, g, true) })
}

func testFailingDisk(t *testing.T, g *testCluster, deleted bool) {
	s := g.enrol()
	g.stop(6, 7)
	g.waitServing(1, 2, 3, 4, 5)
	// A link to nowhere reads as an empty folder, and fails every write.
	rounds := filepath.Join(g.dataDir(5), "rounds")
	os.Rename(rounds, rounds+".aside") // it may have contributions already, and a full disk loses nothing
	if err := os.Symlink(filepath.Join(t.TempDir(), "no", "such"), rounds); err != nil {
		t.Skip(err)
	}
	sub := s.build("waited for room", nil)
	s.deliver(1, sub)
	g.waitUntil("the server says so", func() bool { return strings.Contains(g.logs[5].String(), "cannot write to disk") })
	g.waitBlocks(1, 5)
	if slices.Contains(g.passers(sub), 5) {
		t.Error("a server passed what it could not save")
	}
	if _, reply := s.offer(5, sub); reply != wire.Stalled {
		t.Errorf("a server that cannot write answered %d", reply)
	}
	os.Remove(rounds)
	if !deleted {
		os.Rename(rounds+".aside", rounds)
	}
	s.save(5, sub)
	wantPosts(t, g.finishRound(), "waited for room")
}

func TestEntryTakesNothingFromMisbehavingClients(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testEntryTakesNothingFromMisbehavingClients)
}

func testEntryTakesNothingFromMisbehavingClients(t *testing.T, g *testCluster) {
	s, other := g.enrol(), g.enrol()
	sub := s.build("", nil)
	hangsUp := func(what string, conn wire.Conn, messages ...wire.Message) {
		for _, m := range messages {
			conn.Send(m)
		}
		for {
			if _, err := conn.Receive(wire.MaxControlMessage); os.IsTimeout(err) {
				t.Fatalf("%s: still connected", what)
			} else if err != nil {
				return
			}
		}
	}
	_, outsider, _ := ed25519.GenerateKey(nil)
	hangsUp("an oversized message", g.dial(1, outsider), &wire.Enrol{Enrolment: make([]byte, 1<<20)})
	hangsUp("a body without an offer", g.dial(1, s.key), &wire.Body{Bytes: sub.Body})
	hangsUp("a peer's request", g.dial(1, s.key), &wire.Subscribe{Round: g.round})
	first := g.dial(2, s.key)
	for conn := first; ; conn = g.dial(2, s.key) {
		expect[*wire.Status](t, conn)
		if g.status(2).Connections >= 4 {
			break
		}
	}
	expect[*wire.Status](t, g.dial(2, s.key))
	hangsUp("the oldest of five connections", first)

	if _, reply := (&manualClient{g: g, key: outsider}).upload(1, withoutDealing(sub)); reply != wire.Refused {
		t.Errorf("an outsider sent a client's claim, and was answered %d", reply)
	}
	if _, reply := other.upload(1, sub); reply != wire.Refused {
		t.Errorf("a client sent another's dealing, and was answered %d", reply)
	}
	short := *sub
	if len(sub.Body) > 0 {
		short.Body = sub.Body[field.ElementSize:]
	} else {
		short.Header = new(*sub.Header)
		short.Header.Claim = sub.Header.Claim[1:]
	}
	for range 3 {
		if _, reply := s.upload(1, &short); reply != wire.Refused {
			t.Errorf("a short upload was answered %d", reply)
		}
	}
	if _, reply := s.sendOfferUnstalled(1, sub); reply != wire.Refused {
		t.Errorf("the offer of a fourth body, or of any in a factored round, was answered %d", reply)
	}
	if g.fed.Tables == federation.Factored {
		spoilt := s.build("", nil)
		clear(spoilt.MACs[:])
		s.deliver(1, spoilt)
		s.upload(1, sub)
	}

	conn := g.dial(3, outsider)
	for reason, enrolment := range map[wire.Reason][]byte{
		wire.Used:    g.Invite(1).Enrol(outsider).Bytes(),
		wire.Invalid: g.Invite(9).Enrol(s.key).Bytes(),
	} {
		conn.Send(&wire.Enrol{Enrolment: enrolment})
		if got := expect[*wire.Refusal](t, conn).Reason; got != reason {
			t.Errorf("refused for reason %d, want %d", got, reason)
		}
	}

	s.save(3, sub)
	if round := g.finishRound(); round.Participants != 1 {
		t.Errorf("%d participants", round.Participants)
	}
	if len(g.placesOf(sub)) != 1 {
		t.Error("server 1 packed an upload of a client that had had its turn there")
	}
	for _, n := range allServers {
		if log := g.logs[n].String(); strings.Contains(log, "->127.") {
			t.Errorf("server %d logged the ends of a connection:\n%s", n, log)
		}
	}
}

func TestBadStartSaysWhatToDo(t *testing.T) {
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	refuses := func(n int, advice string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		config, err := server.Load(g.Home(n))
		if err == nil {
			err = server.Run(ctx, config)
		}
		if err == nil || !strings.Contains(err.Error(), advice) || strings.Contains(err.Error(), "\n") {
			t.Errorf("got %v, want one line with %q", err, advice)
		}
	}
	g.start(1)
	g.waitUntil("it runs", func() bool { return g.status(1).Server == 1 })
	refuses(1, "stop it first")
	g.stop(1)

	for _, port := range []localnet.Port{localnet.Clients, localnet.Peers, localnet.Web, localnet.Private} {
		busy := must.Get(net.Listen("tcp", g.Addresses.Of(1, port)))
		refuses(1, "stop what is using")
		busy.Close()
	}

	os.RemoveAll(g.dataDir(2))
	os.Rename(g.dataDir(1), g.dataDir(2))
	refuses(2, "move it aside")
	os.WriteFile(filepath.Join(g.Home(3), homedir.FederationFile), federationtest.New(federationtest.Options{}).Marshal(), 0o600)
	refuses(3, "copy the right federation's file")
	os.WriteFile(filepath.Join(g.Home(4), homedir.SettingsFile), []byte("version = 1\nport = 3\n"), 0o600)
	refuses(4, "no setting called port")
	os.Remove(filepath.Join(g.Home(5), homedir.KeyFile))
	refuses(5, "lanternwall init")
}

func FuzzParseSettings(f *testing.F) {
	f.Add([]byte("version = 1\n[listen]\nclients=':1'\npeers=':2'\norder=':3'\nweb=':4'\nprivate=':5'\n[[route]]\nserver=2\npeer='a:1'\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		settings, err := homedir.ParseSettings(text)
		if err == nil && slices.ContainsFunc(settings.Routes, func(r homedir.Route) bool { return r.Server < 1 || r.Server > 7 }) {
			t.Fatal("accepted a route to no server")
		}
	})
}

func TestAnExcludedClientGetsNoSlotAndNoRoom(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testAnExcludedClientGetsNoSlotAndNoRoom)
}

func testAnExcludedClientGetsNoSlotAndNoRoom(t *testing.T, g *testCluster) {
	good, bad := g.enrol(), g.enrol()
	good.save(1, good.build("", nil))
	bad.save(2, bad.malformed())
	g.waitPublished(g.closeRound(), 2)
	// It may have had the round from a peer, a block before its own ledger has the verdict.
	var height int64
	for _, n := range allServers {
		height = max(height, g.status(n).Height)
	}
	g.waitUntil("server 2 has caught up", func() bool { return g.status(2).Height >= height })
	if status := expect[*wire.Status](t, g.dial(2, bad.key)); status.Standing != federation.Excluded {
		t.Fatalf("its standing is %d", status.Standing)
	}
	g.waitUntil("neither its old connection nor its new one has a slot", func() bool { return g.status(2).Connections == 0 })

	// Server 1 packs its dealing all the same, beside that of a client in good standing.
	unwanted, wanted := bad.draft(""), good.draft("")
	root := submission.PairsOf(2)[0]
	unwantedRoot, wantedRoot := unwanted.Roots[root], wanted.Roots[root]
	g.waitServing(2)
	g.packAs(1, bad.seal(unwanted), good.seal(wanted))
	g.waitUntil("the second is kept", func() bool { return g.onDisk(2, wantedRoot[:]) })
	if g.onDisk(2, unwantedRoot[:]) {
		t.Error("a server keeps a dealing that can never be admitted")
	}
}
