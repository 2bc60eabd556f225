package server

import (
	"slices"
	"strings"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/version"
	"github.com/lanternwall/lanternwall/record"
)

func (s *server) stage(round ledger.View) health.Stage {
	switch {
	case round.Closed.IsZero():
		return health.Open
	case round.Verdict == nil:
		return health.Closed
	case round.Voided():
		return health.Voided
	case round.Confirmed():
		return health.Confirmed
	case !round.Aborted() && s.Now().Sub(round.Decided) > 2*s.fed.Period:
		return health.Stuck
	}
	return health.Decided
}

func changes(l *ledger.Ledger) (all []health.ChangeStatus) {
	for _, p := range l.ChangeMotions() {
		all = append(all, health.StatusOf(p.Change))
		all[len(all)-1].Servers = p.Servers
	}
	if s, carried := l.Succession(); carried {
		all = append(all, health.StatusOf(s.Change))
		all[len(all)-1].First = s.First
	}
	return all
}

func (s *server) status() health.Status {
	log := s.log.Status()
	state, problem := s.state()
	status := health.Status{
		Version: 1, Build: version.String(), Federation: s.fed.Name, Fingerprint: s.fed.Fingerprint(), Server: s.self, Time: s.Now(),
		State: state, Height: log.Height, Tip: log.Tip, NextRound: s.archive.Next(), Connections: s.clients.count(), Seats: s.seats,
		ArchiveDamaged: s.archive.Damaged(), Gaps: s.gaps(), Era: s.fed.Era(), EraFingerprint: s.fed.EraFingerprint(),
	}
	if s.https != nil {
		status.HTTPSProblem = s.https.Problem()
	}
	if problem != nil {
		status.Problem = problem.Error()
	}
	if leaves, err := s.archive.Leaves(status.NextRound-1, 1); err == nil { // it fails before the first round
		newest, _ := record.Summarize(leaves[0])
		status.TooFew = newest.Outcome == record.TooFew
	}
	s.replica.view(func(l *ledger.Ledger) {
		status.Enrolled, status.Newsrooms, status.Motions = l.Clients(), l.Newsrooms(), l.NewsroomMotions()
		status.Changes = changes(l)
		if rounds := l.Rounds(); len(rounds) > 0 {
			status.Shared = rounds[0].Number
		}
		status.Away, status.Removals, status.Removed = l.ExpiredClients(), l.PendingRemovals(), l.Removals()
	})
	for _, view := range s.replica.rounds() {
		if view.Number < status.NextRound || view.InNextEra() {
			continue
		}
		r := health.RoundStatus{
			Number: view.Number, Stage: s.stage(view), Deadline: view.Terms.Deadline, Capacity: view.Terms.Capacity,
			VoidVotes: view.VoidVotes,
		}
		r.LacksSeeds = r.Stage == health.Stuck && s.rounds.LacksSeeds(view.Number)
		for _, members := range view.Buckets {
			for _, m := range members {
				if _, isServer := receipt.ContributorOf(m.Client); isServer {
					r.Contributions++
				} else {
					r.Admitted++
				}
			}
		}
		status.Rounds = append(status.Rounds, r)
	}
	for _, n := range s.links.Others() {
		peer := health.PeerStatus{Server: n, Name: s.fed.Server(n).Name, Connected: log.Peers[n-1].Connected, Height: log.Peers[n-1].Height}
		s.replica.view(func(l *ledger.Ledger) { peer.Published = l.PublishedBy(n) })
		p := &s.peers[n-1]
		p.mu.Lock()
		peer.Gaps, peer.Build = p.gaps, p.version
		for _, l := range p.lies {
			peer.Lies = append(peer.Lies, *l)
		}
		p.mu.Unlock()
		slices.SortFunc(peer.Lies, func(a, b health.Lie) int { return strings.Compare(a.About, b.About) })
		status.Peers = append(status.Peers, peer)
	}
	return status
}
