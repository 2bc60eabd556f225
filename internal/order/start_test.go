package order

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func TestWhenAStartingServerMaySign(t *testing.T) {
	// Each peer is voting, starting with a sound disk, or starting with a lost one.
	at := func(height int64, peers string) (reports []peerReport) {
		for i, p := range peers {
			r := report{voting: p == 'v', lost: p == 'l', commit: &types.Commit{Height: height}}
			reports = append(reports, peerReport{report: r, peer: i + 1})
		}
		return reports
	}
	const never = 1000 * time.Hour
	for name, test := range map[string]struct {
		start
		signsAfter time.Duration
		obstacle   error // until then
	}{
		"the others decided a block":      {start{lost: true, newBlock: true, height: 10, reports: at(10, "vvvv")}, 0, nil},
		"but on another history":          {start{lost: true, newBlock: true, marked: 12, height: 10, reports: at(10, "vvvvv")}, never, errBehindMark},
		"a restart":                       {start{height: 9, reports: at(9, "vvvvvv")}, maxSigningDelay, errOthersFirst},
		"a restart, and needed":           {start{height: 9, reports: at(9, "vvvv")}, 0, nil},
		"the last block is withheld":      {start{height: 8, reports: at(9, "vvvv")}, 0, nil},
		"two blocks behind":               {start{height: 7, reports: at(9, "vvvv")}, never, errBehindTip},
		"a power cut":                     {start{height: 9, reports: at(9, "ssssss")}, 0, nil},
		"a power cut, and one missing":    {start{height: 9, reports: at(9, "sssss")}, never, errMissing},
		"and two who say that they vote":  {start{height: 9, reports: at(9, "vvss")}, never, errMissing},
		"three have waited already":       {start{height: 9, reports: at(9, "vvvs")}, 0, nil},
		"a new era, and two missing":      {start{warm: true, reports: at(0, "ssss")}, 0, nil},
		"lost, and five vote":             {start{lost: true, height: 9, reports: at(9, "vvvvv")}, never, errLostVotes},
		"lost, and five are starting":     {start{lost: true, height: 9, reports: at(9, "sssssl")}, never, errLostVotes},
		"lost, and needed":                {start{lost: true, height: 9, reports: at(9, "vvvl")}, never, errLostVotes},
		"and it has its votes":            {start{lost: true, remembers: true, height: 9, reports: at(9, "vvvl")}, maxSigningDelay, errOthersFirst},
		"but nobody takes part":           {start{lost: true, remembers: true, height: 9, reports: at(9, "sssl")}, never, errMissing},
		"a word for missing servers":      {start{lost: true, told: true, height: 9, reports: at(9, "vvvl")}, never, errLostVotes},
		"a word for its lost votes":       {start{lost: true, told: true, excused: true, height: 9, reports: at(9, "sssl")}, maxSigningDelay, errOthersFirst},
		"three lost, and two missing":     {start{lost: true, height: 9, reports: at(9, "vvll")}, never, errFewSound},
		"five lost, and all heard":        {start{lost: true, remembers: true, marked: 9, height: 9, reports: at(9, "ssllll")}, maxSigningDelay, errOthersFirst},
		"and the marked block is nowhere": {start{lost: true, marked: 10, height: 9, reports: at(9, "ssllll")}, never, errBehindMark},
		"and no word makes up for it":     {start{told: true, lost: true, marked: 10, height: 9, reports: at(9, "ssllll")}, never, errBehindMark},
		"five lost with their marks":      {start{lost: true, height: 9, reports: at(9, "ssllll")}, never, errFewSound},
		"and the operator's word":         {start{told: true, excused: true, lost: true, height: 9, reports: at(9, "ssllll")}, maxSigningDelay, errOthersFirst},
		"a word, and two missing":         {start{told: true, height: 9, reports: at(9, "ssss")}, 0, nil},
		"a word, and two blocks behind":   {start{told: true, height: 7, reports: at(9, "ssss")}, never, errBehindTip},
		"a founding":                      {start{reports: at(0, "ssssss")}, 0, nil},
		"a founding, and one missing":     {start{reports: at(0, "sssss")}, never, errMissing},
		"seven empty disks":               {start{lost: true, reports: at(0, "llllll")}, never, errFewSound},
		"the others are behind its mark":  {start{lost: true, marked: 11, height: 9, reports: at(9, "vvvvvv")}, never, errBehindMark},
	} {
		s := test.start
		s.observe(s.height, s.reports, test.signsAfter-1)
		if err := s.obstacle(); test.signsAfter > 0 && err != test.obstacle {
			t.Errorf("%s: after %v: %v", name, s.waited, err)
		}
		s.waited = test.signsAfter
		if err := s.obstacle(); test.signsAfter != never && err != nil {
			t.Errorf("%s: after %v: %v", name, s.waited, err)
		}
	}
}

// With no mark, neither its own last block nor a later one shows that the server has not voted on the next.
func TestNoHeightIsASignThatOthersDecide(t *testing.T) {
	voting := peerReport{report: report{voting: true, commit: &types.Commit{Height: 8}}}
	s := start{lost: true}
	for height := range int64(4) {
		if s.observe(8+height, slices.Repeat([]peerReport{voting}, 6), time.Hour); s.obstacle() != errLostVotes {
			t.Errorf("at block %d: %v", s.height, s.obstacle())
		}
	}
}

// markedCluster returns a cluster whose servers mark their progress, and have committed a statement.
func markedCluster(t *testing.T) *cluster {
	c := newCluster(t, 0)
	for i := range c.configs {
		cfg := &c.configs[i]
		cfg.Mark, cfg.Warm, cfg.SnapshotEvery = cfg.Dir+".mark", true, 1000
	}
	c.start(all...)
	c.commit(all...)
	return c
}

// wantNoVote gives the servers time to do what they must not.
func (c *cluster) wantNoVote(servers ...int) {
	c.t.Helper()
	for _, s := range servers {
		c.await("reports", func() bool { return len(c.node(s).freshReports()) >= quorum-1 })
	}
	time.Sleep(hedgeDelay + 2*maxSigningDelay)
	for _, s := range servers {
		if c.node(s).currentEngine() != nil {
			c.t.Fatalf("server %d votes, at height %d", s, c.node(s).Status().Height+1)
		}
	}
}

// The six others are well, and only slow. Nor may a second restart make the server forget its loss.
func TestAServerThatLostItsVotesLetsTheOthersDecide(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	for _, loss := range []string{"empty", "old", "votes deleted", "votes corrupt"} {
		t.Run(loss, func(t *testing.T) {
			t.Parallel()
			c := markedCluster(t)
			c.stop(7)
			rollBack := c.backUp(7)
			c.start(7)
			c.commit(all...)
			c.commit(all...)
			height := c.freeze(all...)
			c.firstPrevote(7)
			c.stop(7)
			os.Remove(VotesCopy(c.configs[6].Mark))
			switch loss {
			case "empty":
				c.loseHome(7)
			case "old":
				rollBack()
			case "votes deleted":
				os.Remove(walPath(c.dir(7)))
			case "votes corrupt":
				b := must.Get(os.ReadFile(walPath(c.dir(7))))
				b[0] ^= 1
				os.WriteFile(walPath(c.dir(7)), b, 0o600)
			}
			for range 2 {
				c.start(7)
				c.await("server 7 to catch up", func() bool { return c.node(7).Status().Height == height })
				c.wantNoVote(7)
				c.stop(7)
			}
			c.start(7)
			c.unlinked.Store(false)
			c.commit(all...)
			c.await("the loss to be over", func() bool { return !must.Get(HasLostVotes(c.dir(7))) })
		})
	}
}

// The homes are restored from backups too, so no mark helps.
func TestEmptyDisksBeginNoLog(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := startedCluster(t, all...)
	for _, s := range all {
		c.wipe(s)
	}
	c.start(all...)
	c.wantNoVote(all...)
}

// Five homes are restored from backups, and hear each other first. Then comes a server that had been away.
func TestALateServerWithAnOldLogReleasesNoEmptyDisks(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c, restored := markedCluster(t), without(all, 1, 2)
	c.stop(1)
	for range 4 {
		c.commit(without(all, 1)...)
	}
	c.stop(all...)
	for _, s := range restored {
		c.wipe(s)
		os.Remove(c.configs[s-1].Mark)
	}
	c.start(restored...)
	c.wantNoVote(restored...)
	c.start(1)
	c.await("the old log", func() bool { return c.node(7).Status().Height > 0 })
	c.wantNoVote(restored...)
	c.start(2)
	c.await("the true log", func() bool { s := c.node(7).Status(); return s.Height > 0 && s.Height == c.node(2).Status().Height })
	c.wantNoVote(restored...) // server 2 may have been away too
	c.resume(5, 6, 7)
	c.commit(all...)
}

// One server with forgotten votes is among the two that may be faulty. Three could fork the log.
func TestNoMoreLostServersVoteThanAreNeeded(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := markedCluster(t)
	c.freeze(all...)
	c.loseHome(2, 6, 7)
	c.start(2, 6, 7)
	c.wantNoVote(2, 6, 7)
	c.resume(2)
	c.await("server 2 to vote", func() bool { return c.node(2).currentEngine() != nil })
	c.wantNoVote(6, 7)
	c.unlinked.Store(false)
	c.commit(all...)
}

// Server 7 is down and server 6 cannot write, so the four that vote need the lost one.
func TestALostServerDoesNotWaitForAFailingDisk(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := markedCluster(t)
	c.stop(7)
	c.await("a file in place of server 6's folder", func() bool {
		return os.RemoveAll(c.dir(6)) == nil && os.WriteFile(c.dir(6), nil, 0o600) == nil
	})
	c.commit(1, 2, 3, 4, 5)
	c.await("server 6 to notice", func() bool { return errors.Is(c.node(6).Status().Err, ErrDisk) })
	c.stop(5)
	c.wipe(5)
	c.start(5)
	c.commit(1, 2, 3, 4, 5)
}

func TestAFoundingWaitsForItsPermits(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := newCluster(t, 0)
	for _, cfg := range c.configs {
		os.Remove(cfg.Permit)
	}
	c.start(all...)
	c.wantNoVote(all...)
	c.stop(all...)
	for _, cfg := range c.configs {
		os.WriteFile(cfg.Permit, nil, 0o600)
	}
	c.start(all...)
	c.commit(all...)
	if _, err := os.Stat(c.configs[0].Permit); err == nil || must.Get(HasLostVotes(c.dir(1))) {
		t.Error("the permit or the loss has outlived the founding")
	}
}

func TestOldDisksWaitForTheBlocksThatTheyHaveMarked(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := markedCluster(t)
	c.stop(3, 4, 5, 6, 7)
	rollBacks := []func(){c.backUp(3), c.backUp(4), c.backUp(5)}
	c.start(3, 4, 5)
	for range 4 {
		c.commit(1, 2, 3, 4, 5)
	}
	c.stop(all...)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	c.start(3, 4, 5, 6, 7)
	c.wantNoVote(3, 4, 5)
	c.start(1, 2)
	c.commit(all...)
}

// Four whole machines go back, marks and all, to when two others stopped. The six then hold what a power
// cut leaves. Only their wait lets the seventh bring the true log: see journal/bugs/bug-55-late-after-power-cut.md.
func TestSixWithSoundMarksWaitForTheServerThatHasTheTrueLog(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c, six := markedCluster(t), all[1:]
	c.noOperators.Store(true)
	c.stop(all...)
	var rollBacks []func()
	for s := 2; s <= 5; s++ {
		path := c.configs[s-1].Mark
		mark := must.Get(os.ReadFile(path))
		rollBacks = append(rollBacks, c.backUp(s), func() { must.Get(0, os.WriteFile(path, mark, 0o600)) })
	}
	c.start(1, 2, 3, 4, 5)
	for range 3 {
		c.commit(1, 2, 3, 4, 5)
	}
	c.freeze(1, 2, 3, 4, 5) // so that server 1 has the last block too
	c.stop(all...)
	c.unlinked.Store(false)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	for i := range c.configs {
		c.configs[i].Warm = false
	}
	c.start(six...)
	c.wantNoVote(six...)
	for _, s := range six {
		if c.node(s).chain.progress.lost.Load() {
			t.Errorf("server %d can tell this from a power cut", s)
		}
	}
	c.start(1)
	c.commit(all...) // the apps check that there is one history
}

// Three operators are enough, and their word does not outlast the process.
func TestFiveSoundServersWaitForThreeOperators(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c, five := markedCluster(t), all[:5]
	c.noOperators.Store(true)
	if err := c.node(1).Resume(HeldForMissing); err != ErrNotHeld {
		t.Errorf("a word for a later start: %v", err)
	}
	for i := range c.configs {
		c.configs[i].Warm = false
	}
	for range 2 {
		c.stop(all...)
		c.start(five...)
		c.wantNoVote(five...)
		c.resume(1, 2)
		c.wantNoVote(3, 4, 5)
		c.resume(3)
		c.commit(five...)
		if hold := c.node(5).Status().Hold; hold != "" {
			t.Errorf("a server that takes part is held for %q", hold)
		}
	}
}

func TestAnOldHigherBlockSkipsNoWait(t *testing.T) {
	var reports []peerReport
	for _, peer := range []int{3, 4, 6, 7} {
		reports = append(reports, peerReport{report: report{commit: &types.Commit{Height: 9}}, peer: peer})
	}
	s := start{}
	s.observe(9, reports, 0)
	reports = append(reports, peerReport{report: report{commit: &types.Commit{Height: 10}}, peer: 2})
	if s.observe(10, reports, time.Hour); s.obstacle() != errMissing {
		t.Errorf("nobody takes part, and server 1 is missing: %v", s.obstacle())
	}
}

func TestFetchedBlocksGiveALostServerNoMark(t *testing.T) {
	for had, want := range map[int64]int64{0: 0, 3: 9} {
		dir := t.TempDir()
		p := &progress{cfg: &Config{Dir: dir, Mark: filepath.Join(dir, "mark")}}
		p.raise(mark{height: had})
		must.Get(0, p.load(0, true))
		if must.Get(0, p.saved(9)); p.reached() != want {
			t.Errorf("a mark of %d has become %d", had, p.reached())
		}
		p.forgotten = 10
		if must.Get(0, p.saved(10)); p.reached() != 10 {
			t.Errorf("once the loss is over, the mark is %d", p.reached())
		}
	}
}

func TestNoSigningBehindAProof(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := newCluster(t, 0)
	var behind atomic.Bool
	c.configs[6].Behind = behind.Load
	c.start(all...)
	c.commit(all...)
	behind.Store(true)
	c.await("server 7 to stop voting", func() bool { return c.node(7).currentEngine() == nil })
	c.wantNoVote(7)
	c.stop(7)
	c.start(7)
	c.wantNoVote(7)
	behind.Store(false)
	c.commit(all...)
}

func TestAMarkOutlivesATornWrite(t *testing.T) {
	dir := t.TempDir()
	cfg := &Config{Dir: dir, Mark: filepath.Join(dir, "mark"), Logger: slog.New(slog.DiscardHandler)}
	load := func(height int64) *progress {
		p := &progress{cfg: cfg}
		p.load(height, false)
		return p
	}
	p := load(0)
	for height := range int64(6) {
		must.Get(0, p.saved(height))
	}
	sound := must.Get(os.ReadFile(cfg.Mark))
	var reached []int64
	for _, flipped := range [][]int{{}, {39}, {slotSpacing + 39}, {39, slotSpacing + 39}} {
		b := slices.Clone(sound)
		for _, at := range flipped {
			b[at] ^= 64
		}
		os.WriteFile(cfg.Mark, b, 0o600)
		p := load(5)
		if reached = append(reached, p.reached()); p.lost.Load() != (len(flipped) == 2) {
			t.Errorf("with damage at %v, lost is %v", flipped, p.lost.Load())
		}
	}
	if slices.Sort(reached); !slices.Equal(reached, []int64{0, 4, 5, 5}) {
		t.Errorf("the marks say %v", reached)
	}

	os.WriteFile(cfg.Mark, sound, 0o600)
	if !load(4).lost.Load() {
		t.Error("a folder that is behind its mark counts as sound")
	}
	cfg.ID[0]++
	if load(0).lost.Load() {
		t.Error("the mark of another log counts")
	}
	cfg.Mark = filepath.Join(dir, "cannot be written", "mark")
	if load(0).saved(1) == nil {
		t.Error("the log goes on without its mark")
	}
}

// A server that has one block hears of another at that height.
func TestOnlyFiveSignaturesProveASecondHistory(t *testing.T) {
	t.Parallel()
	chain := newSample(t).log.chain
	own := chain.head().commit
	forged := own.Clone()
	forged.BlockID.Hash = make([]byte, 32)
	signedAt := func(height int64) *types.Commit {
		c := forged.Clone()
		c.Height, c.Signatures = height, slices.Clone(c.Signatures)
		for i := range int32(servers) {
			if c.Signatures[i].BlockIDFlag != types.BlockIDFlagAbsent {
				c.Signatures[i].Signature = ed25519.Sign(testKey(chain.serverAt(i)), c.VoteSignBytes(chain.chainID, i))
			}
		}
		return c
	}
	other, later := signedAt(own.Height), signedAt(own.Height+1)
	for commit, want := range map[*types.Commit]error{nil: nil, own: nil, forged: nil, later: nil, other: ErrForked} {
		l := sampleLog(t, chain.cfg.Dir)
		ctx, cancel := context.WithCancel(t.Context())
		var asked atomic.Int64
		l.cfg.Request = func(_ context.Context, peer int, _ []byte) ([]byte, error) {
			if peer != 2 {
				return nil, errors.New("unreachable")
			} else if asked.Add(1) > 2 {
				cancel()
			}
			return (&report{commit: commit}).bytes(), nil
		}
		if err := l.Run(ctx); !errors.Is(err, want) {
			t.Errorf("Run returned %v, want %v", err, want)
		}
		cancel()
	}
}

// Two servers were away, and two are down. One machine has gone back whole, and two have been
// restored from the guide's backup. Those two take the three old disks for sound ones.
func TestOneRolledBackMachineReleasesNoRestoredServer(t *testing.T) {
	reports := []peerReport{{report: report{lost: true}, peer: 5}}
	for _, peer := range []int{3, 6, 7} {
		reports = append(reports, peerReport{report: report{commit: &types.Commit{Height: 9}}, peer: peer})
	}
	s := start{lost: true}
	s.observe(0, reports, 0)
	if s.observe(9, reports, time.Hour); s.obstacle() == nil {
		t.Error("it signs after block 9, though it had signed later ones")
	}
}
