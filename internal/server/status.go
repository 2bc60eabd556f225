package server

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/sys/version"
	"github.com/lanternwall/lanternwall/record"
)

// Status is what the private port's /status reports. It has totals only.
type Status struct {
	Version     int       `json:"version"`
	Build       string    `json:"build"` // the version of this program
	Federation  string    `json:"federation"`
	Fingerprint string    `json:"fingerprint"`
	Server      int       `json:"server"`
	Time        time.Time `json:"time"`
	State       State     `json:"state"`
	Problem     string    `json:"problem,omitempty"`
	Height      int64     `json:"height"`     // of this server's log
	Tip         int64     `json:"tip"`        // of its peers' logs
	NextRound   uint64    `json:"next_round"` // the first not yet published here
	Shared      uint64    `json:"shared"`     // the first that the log does not know five servers to have
	Connections int       `json:"connections"`
	Seats       int       `json:"seats"` // the most connections that it takes

	ArchiveDamaged bool `json:"archive_damaged,omitempty"` // as far as reads since the start have shown
	TooFew         bool `json:"too_few,omitempty"`         // the newest round was aborted for too small a crowd

	HTTPSProblem string `json:"https_problem,omitempty"` // why the last attempt to get a certificate failed

	Era            int            `json:"era"` // how many times the federation has changed
	EraFingerprint string         `json:"era_fingerprint"`
	Changes        []ChangeStatus `json:"changes,omitempty"`

	Rounds []RoundStatus `json:"rounds"` // not yet published, oldest first
	Peers  []PeerStatus  `json:"peers"`

	Gaps Gaps `json:"gaps,omitzero"`

	Enrolled  int                     `json:"enrolled"` // members that have a number
	Away      int                     `json:"away"`     // those that have lost theirs
	Newsrooms []ledger.Newsroom       `json:"newsrooms"`
	Motions   []ledger.NewsroomMotion `json:"motions"`
	Removals  []ledger.Removal        `json:"removals,omitempty"` // that have votes
	Removed   []ledger.Removal        `json:"removed,omitempty"`
}

// RoundStatus is an unpublished round.
type RoundStatus struct {
	Number   uint64    `json:"number"`
	Stage    Stage     `json:"stage"`
	Deadline time.Time `json:"deadline"`
	Capacity int       `json:"capacity"`
	Admitted int       `json:"admitted"` // clients

	// Contributions is how many servers' own contributions to a factored table are admitted.
	Contributions int `json:"contributions"`

	VoidVotes  []int `json:"void_votes,omitempty"`  // the servers whose operators have voted to void it
	LacksSeeds bool  `json:"lacks_seeds,omitempty"` // of a stuck round
}

// A Stage says how far an unpublished round has come.
type Stage string

const (
	Open      Stage = "open"
	Closed    Stage = "closed"
	Decided   Stage = "decided"
	Stuck     Stage = "stuck"     // decided two periods ago, and five servers still have not opened its texts
	Confirmed Stage = "confirmed" // five servers have opened them
	Voided    Stage = "voided"    // five operators have ended it without them
)

func (s *server) stage(round ledger.View) Stage {
	switch {
	case round.Closed.IsZero():
		return Open
	case round.Verdict == nil:
		return Closed
	case round.Voided():
		return Voided
	case round.Confirmed():
		return Confirmed
	case !round.Aborted() && s.Now().Sub(round.Decided) > 2*s.fed.Period:
		return Stuck
	}
	return Decided
}

// ChangeStatus is a change of servers or rules that has votes, or has carried.
type ChangeStatus struct {
	ID       string `json:"id"`
	Seat     int    `json:"seat,omitempty"`
	Name     string `json:"name,omitempty"` // of the seat's new holder
	Card     string `json:"card,omitempty"` // its fingerprint
	Host     string `json:"host,omitempty"` // its address for clients
	Period   string `json:"period"`
	MinCrowd int    `json:"min_crowd"`

	Servers []int  `json:"servers,omitempty"`     // that have voted for it, until it carries
	First   uint64 `json:"first_round,omitempty"` // of the next era, once it has carried
}

// StatusOf describes a change, without its votes.
func StatusOf(c federation.Change) ChangeStatus {
	s := ChangeStatus{ID: fmt.Sprintf("%x", c.ID()), Seat: c.Seat, Period: c.Period.String(), MinCrowd: c.MinCrowd}
	if c.Seat != 0 {
		s.Name, s.Card, s.Host = c.Card.Name, c.Card.Fingerprint(), c.Card.ClientAddress
	}
	return s
}

func changes(l *ledger.Ledger) (all []ChangeStatus) {
	for _, p := range l.ChangeMotions() {
		all = append(all, StatusOf(p.Change))
		all[len(all)-1].Servers = p.Servers
	}
	if s, carried := l.Succession(); carried {
		all = append(all, StatusOf(s.Change))
		all[len(all)-1].First = s.First
	}
	return all
}

// PeerStatus is another server, as this one sees it.
type PeerStatus struct {
	Server    int    `json:"server"`
	Name      string `json:"name"`
	Build     string `json:"build,omitempty"` // the version that it last said it runs
	Connected bool   `json:"connected"`
	Height    int64  `json:"height"`
	Published uint64 `json:"published"`      // how many rounds it has told the log that it has
	Lies      []Lie  `json:"lies,omitempty"` // since this server started
	Gaps      Gaps   `json:"gaps,omitzero"`
}

// A Lie counts the times that a peer was caught at one thing.
type Lie struct {
	About string `json:"about"`
	Count int    `json:"count"`
	Round uint64 `json:"round"` // the latest
}

func (s *server) status() Status {
	log := s.log.Status()
	state, problem := s.state()
	status := Status{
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
		r := RoundStatus{
			Number: view.Number, Stage: s.stage(view), Deadline: view.Terms.Deadline, Capacity: view.Terms.Capacity,
			VoidVotes: view.VoidVotes,
		}
		r.LacksSeeds = r.Stage == Stuck && s.rounds.LacksSeeds(view.Number)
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
		peer := PeerStatus{Server: n, Name: s.fed.Server(n).Name, Connected: log.Peers[n-1].Connected, Height: log.Peers[n-1].Height}
		s.replica.view(func(l *ledger.Ledger) { peer.Published = l.PublishedBy(n) })
		p := &s.peers[n-1]
		p.mu.Lock()
		peer.Gaps, peer.Build = p.gaps, p.version
		for _, l := range p.lies {
			peer.Lies = append(peer.Lies, *l)
		}
		p.mu.Unlock()
		slices.SortFunc(peer.Lies, func(a, b Lie) int { return strings.Compare(a.About, b.About) })
		status.Peers = append(status.Peers, peer)
	}
	return status
}
