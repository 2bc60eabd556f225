package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// This file replaces a server, or changes the rules: a newcomer applies, and five operators vote.

func sameDigits(a, b string) bool {
	digits := func(s string) string { return strings.ToLower(strings.Join(strings.Fields(s), "")) }
	return digits(a) == digits(b)
}

// Apply installs a running federation in a newcomer's home, whose server will then
// wait for a seat. It returns the newcomer's card.
func Apply(
	out io.Writer, home string, f *federation.Federation, fingerprint string,
) (card federation.ServerCard, err error) {
	// The founding fingerprint would not do: retired keys could have signed later successions.
	if !sameDigits(fingerprint, f.EraFingerprint()) {
		return card, errors.New("this file's newest era does not have that fingerprint: ask an operator for the era's fingerprint in `lanternwall status`, and for a fresh federation.toml")
	}
	const advice = "give the --home that `lanternwall init` made"
	key, err := homedir.ReadFile(filepath.Join(home, homedir.KeyFile), federation.ParseServerKey, advice)
	if err != nil {
		return card, err
	}
	if card, err = homedir.ReadFile(filepath.Join(home, CardFile), federation.ParseServerCard, advice); err != nil {
		return card, err
	}
	if !card.Identity.Equal(key.Card().Identity) || f.EverHadSeat(key) {
		return card, errors.New("this folder's keys have been used already: make fresh ones with `lanternwall init`, in a new folder")
	}
	if err := durable.WriteFile(filepath.Join(home, homedir.WaitingFile), nil); err != nil {
		return card, fmt.Errorf("cannot write to %s (%w): check the disk and its permissions", home, err)
	}
	if err := Save(filepath.Join(home, homedir.FederationFile), f); err != nil {
		return card, err
	}
	return card, Describe(out, f, nil)
}

// A ChangeRequest is a change as an operator asks for it. A zero field changes nothing.
type ChangeRequest struct {
	Seat        int
	Card        string // the path of the newcomer's card
	Fingerprint string // of that card, as the newcomer has read it out
	Period      time.Duration
	MinCrowd    int
}

func (req ChangeRequest) change(fed *federation.Federation) (c federation.Change, err error) {
	c = federation.Change{Seat: req.Seat, Period: cmp.Or(req.Period, fed.Period),
		MinCrowd: cmp.Or(req.MinCrowd, fed.MinCrowd)}
	if c.Period != fed.Period { // a federation with too short a period can still make other changes
		if err := federation.CheckPeriod(c.Period, fed.Servers[:]...); err != nil {
			return c, err
		}
	}
	if req.Seat == 0 {
		return c, nil
	}
	c.Card, err = homedir.ReadFile(req.Card, federation.ParseServerCard,
		"give the card.toml that the newcomer's `lanternwall init` made")
	if err != nil {
		return c, err
	}
	if !sameDigits(req.Fingerprint, c.Card.Fingerprint()) {
		return c, errors.New("this card does not have that fingerprint: check for a typing slip, and if there is none, tell the newcomer and do not vote")
	}
	return c, nil
}

// VoteForChange casts the vote of the server that runs from home for a change of servers or rules.
// It waits until the log has the vote, and returns a sentence on where the change stands.
func VoteForChange(ctx context.Context, home string, req ChangeRequest) (string, error) {
	v, err := findVoter(ctx, home)
	if err != nil {
		return "", err
	}
	fed := v.config.Federation
	if err := v.checkEra(); err != nil {
		return "", err
	}
	change, err := req.change(fed)
	if err != nil {
		return "", err
	}
	if fed.LastSuccession().Equal(change) {
		return fmt.Sprintf("Nothing to vote on: that change took effect at round %d.", fed.LastSuccession().First), nil
	}
	if err := cmp.Or(fed.Allows(change), v.checkReady()); err != nil {
		return "", err
	}
	vote, wanted := ledger.ChangeVote{Change: change, Expires: v.expiry()}, health.StatusOf(change)
	return v.cast(ctx, vote, func(s *health.Status) (string, bool) { return changeProgress(s, wanted) })
}

func (v voter) checkEra() error {
	if v.status.EraFingerprint != v.config.Federation.EraFingerprint() {
		return errors.New("the server is in another era than its federation.toml: vote again in a minute, and if this lasts, replace that file with the one that the server publishes")
	}
	return nil
}

// changeProgress is the [progressFunc] of a vote for a change.
func changeProgress(s *health.Status, wanted health.ChangeStatus) (sentence string, done bool) {
	for _, c := range s.Changes {
		switch same := c.ID == wanted.ID; {
		case c.FirstRound != 0 && same:
			return fmt.Sprintf("Carried: from round %d, %s.", c.FirstRound, describeChange(c)), true
		case c.FirstRound != 0:
			return fmt.Sprintf("Not counted: another change has carried (%s). Vote again once round %d is out.",
				describeChange(c), c.FirstRound), true
		case same && slices.Contains(c.Servers, s.Server):
			return fmt.Sprintf("Voted that %s: %d of the %d votes it needs. Each lasts a week from when it was first cast, and cannot be renewed or taken back.",
				describeChange(c), len(c.Servers), federation.Quorum), true
		}
	}
	return "", false
}

func describeChange(c health.ChangeStatus) string {
	rules := fmt.Sprintf("the period is %s and the minimum crowd %d", c.Period, c.MinCrowd)
	if c.Seat == 0 {
		return rules
	}
	return fmt.Sprintf("server %d is %s at %s, %s", c.Seat, c.Name, c.Host, rules)
}

// describeEras writes each change that a federation has made.
func describeEras(w io.Writer, f *federation.Federation) {
	if f.Era() == 0 {
		return
	}
	fmt.Fprint(w, "\nERA\tFROM ROUND\tCHANGE\n")
	for _, inEra := range f.Eras()[1:] {
		fmt.Fprintf(w, "%d\t%d\t%s\n",
			inEra.Era(), inEra.LastSuccession().First, describeChange(health.StatusOf(inEra.LastSuccession().Change)))
	}
	fmt.Fprintf(w, "Fingerprint of era %d: %s\n", f.Era(), f.EraFingerprint())
}

func (r *Report) assessChanges() {
	for _, c := range r.Changes {
		if c.FirstRound != 0 && r.Waiting != nil {
			r.advise("A change has carried. It takes effect at round %d, once this server's wait is over.", c.FirstRound)
		} else if c.FirstRound != 0 {
			r.advise("A change has carried. Keep this server running: it goes on by itself at round %d.", c.FirstRound)
		} else if !slices.Contains(c.Servers, r.Server) {
			r.advise("A vote is open that %s. If you agree, and have checked any card with its owner, cast the same `lanternwall vote`.",
				describeChange(c))
		}
	}
}
