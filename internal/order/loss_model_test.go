package order

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A model has five honest servers that crash and lose their files at any moment, and two liars. The
// liars precommit every block, serve any block, and report what suits them.
//
// It has no values and no locks. A server that signs only after every step that it ever signed at a
// height, and has its record of those, is to Tendermint one that never lost anything.
type model struct {
	*rand.Rand
	over    lossRule
	honest  [servers - faulty]modelServer
	decided int64

	repeats, pastAll, recalls int // steps signed again, and losses that ended in either way
}

// A lossRule says whether a lost server may sign.
type lossRule func(s *modelServer, reports []peerReport) bool

func (s *modelServer) maySign(reports []peerReport) bool {
	s.tip = max(s.tip, s.height, highestHeight(reports))
	// Warm servers that have waited, and hear three sound ones, have no other obstacle.
	return start{lost: true, warm: true, waited: time.Hour, reports: make([]peerReport, faulty+1), height: s.height,
		newBlock: s.height >= s.firstNew, remembers: s.loss.remembers(s.height, s.tip)}.obstacle() == nil
}

type modelServer struct {
	height int64
	wal    modelFile
	lost   bool
	home   modelHome
	backup modelHome
	stale  bool // the home is an old copy

	loss     *loss // while it waits
	firstNew int64 // the first block that can have its nonce
	tip      int64
	firstTip int64 // in the first reports that it got

	sent         modelFile // the signatures that have left; no server knows this
	precommitted map[int64]bool
}

type modelHome struct {
	mark mark
	copy modelFile
}

// A modelFile has the last step at each height above since.
type modelFile struct {
	since int64
	at    [64]step
}

func (f *modelFile) last() step { return slices.MaxFunc(f.at[:], step.compare) }

// rewrite is what each engine does first, and now and then later.
func (s *modelServer) rewrite() {
	s.wal.since = s.height
	clear(s.wal.at[:s.height+1])
	s.home.copy = s.wal
}

func (m *model) sign(s *modelServer) {
	height := s.height + 1
	at := s.wal.at[height]
	switch at.kind {
	case cmtproto.PrevoteType:
		at.kind = cmtproto.PrecommitType
	case cmtproto.PrecommitType:
		at.round, at.kind = at.round+1, cmtproto.PrevoteType
	default:
		at = step{height, 0, cmtproto.PrevoteType}
	}
	writes := []func(){
		func() { s.wal.at[height] = at },
		func() { s.home.copy.at[height] = at },
		func() { s.home.mark = s.home.mark.merge(mark{signed: at}) },
	}
	m.Shuffle(2, func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
	for _, write := range writes {
		if write(); m.IntN(50) == 0 {
			m.restart(s)
			return
		}
	}
	if !s.sent.at[height].before(at) {
		m.repeats++
	}
	s.sent.at[height], s.stale = at, false
	s.precommitted[height] = s.precommitted[height] || at.kind == cmtproto.PrecommitType
	precommits := faulty
	for _, o := range m.honest {
		if o.precommitted[m.decided+1] {
			precommits++
		}
	}
	if precommits >= quorum {
		m.decided++
	}
}

func (m *model) fetch(s *modelServer) {
	if s.height < m.decided {
		s.height++
		s.home.mark.height = max(s.home.mark.height, s.height)
		s.lost = s.lost && s.loss != nil
	}
}

func (m *model) restart(s *modelServer) {
	if s.loss = nil; !s.lost {
		s.rewrite()
		return
	}
	s.loss, s.firstNew, s.tip, s.firstTip = &loss{signed: s.home.mark.signed}, m.decided+1, 0, -1
	if copied := s.home.copy; !copied.last().before(s.wal.last()) {
		s.wal, s.loss.copied, s.loss.since = copied, copied.last(), copied.since
	}
}

func (m *model) lose(s *modelServer) {
	s.height, s.wal, s.lost = m.Int64N(s.height+1), modelFile{}, true
	switch m.IntN(5) {
	case 0:
		s.home, s.stale = modelHome{}, false
	case 1:
		s.home, s.stale = s.backup, true
	case 2:
		clear(s.home.copy.at[m.Int64N(m.decided+2):])
	}
	m.restart(s)
}

func (m *model) poll(s *modelServer) {
	var reports []peerReport
	add := func(height int64, lost bool) {
		reports = append(reports, peerReport{report: report{lost: lost, commit: &types.Commit{Height: height}}})
	}
	for range faulty {
		add(m.Int64N(m.decided+1)*m.Int64N(2), m.IntN(8) == 0)
	}
	for i := range m.honest {
		if o := &m.honest[i]; o != s && m.IntN(3) > 0 {
			add(o.height, o.loss != nil)
		}
	}
	if s.firstTip < 0 && len(reports) >= quorum-1 {
		s.firstTip = max(s.height, s.home.mark.height, highestHeight(reports))
	}
	// Nothing can tell an old home from the true one, if no later block is heard of.
	if s.stale && max(s.height, highestHeight(reports)) <= s.home.mark.signed.height || !m.over(s, reports) {
		return
	}
	if s.height >= s.firstNew {
		m.pastAll++
	} else {
		m.recalls++
	}
	s.loss = nil
	s.rewrite()
}

// playModel plays many short histories, and returns their sums.
func playModel(over lossRule) (m model) {
	for seed := range uint64(1000) {
		m.Rand, m.over, m.decided = rand.New(rand.NewPCG(seed, 0)), over, 0
		for i := range m.honest {
			m.honest[i] = modelServer{precommitted: map[int64]bool{}}
		}
		var slow int
		for turn := range 600 {
			if turn%100 == 0 {
				slow = m.IntN(3) // so many servers lag
			}
			i := m.IntN(len(m.honest))
			switch s, dice := &m.honest[i], m.IntN(100); {
			case i < slow && m.IntN(10) > 0:
			case dice < 1:
				m.lose(s)
			case dice < 3:
				m.restart(s)
			case dice < 6:
				s.backup = s.home
			case dice < 45:
				m.fetch(s)
			case s.loss != nil:
				m.poll(s)
			default:
				m.sign(s)
			}
		}
	}
	return m
}

func TestNoLossMakesAServerSignAStepAgain(t *testing.T) {
	t.Parallel()
	m := playModel((*modelServer).maySign)
	t.Logf("%d losses ended with the others' blocks, and %d with the server's own votes", m.pastAll, m.recalls)
	if m.repeats > 0 || min(m.pastAll, m.recalls) < 500 {
		t.Errorf("%d steps were signed again", m.repeats)
	}
}

func TestTheModelFindsEachWeakerRuleForALoss(t *testing.T) {
	t.Parallel()
	// Each of these lets a server sign in one more case.
	for name, also := range map[string]lossRule{
		"a needed server steps in": func(s *modelServer, reports []peerReport) bool {
			return len(reports) == servers-1 && s.height >= highestHeight(reports)
		},
		"a block after the reported tip is new": func(s *modelServer, _ []peerReport) bool {
			return s.firstTip >= 0 && s.height > s.firstTip
		},
		"a part of the copy will do": func(s *modelServer, _ []peerReport) bool {
			return (loss{signed: s.loss.signed, copied: s.loss.signed, since: s.loss.since}).remembers(s.height, s.tip)
		},
		"the copy has every height": func(s *modelServer, _ []peerReport) bool {
			return (loss{signed: s.loss.signed, copied: s.loss.copied}).remembers(s.height, s.tip)
		},
		"an old mark will do": func(s *modelServer, _ []peerReport) bool {
			return s.loss.signed.height > 0 && s.loss.signed.height <= s.height
		},
	} {
		m := playModel(func(s *modelServer, reports []peerReport) bool { return s.maySign(reports) || also(s, reports) })
		if t.Logf("%s: %d steps signed again", name, m.repeats); m.repeats == 0 {
			t.Errorf("the model finds nothing wrong if %s", name)
		}
	}
}
