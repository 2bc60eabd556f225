package factored

import (
	"context"
	"errors"
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/record"
)

// ErrFewContributions leaves a round without a verdict, so that it is given up. To call it too few would blame
// a crowd that is large enough, and count against the rule on fallen crowds.
var ErrFewContributions = errors.New("under three servers' contributions were admitted, so the round will be given up: check the links between the servers")

// Audit opens only masked values, so a round that is given up has shown nothing of its posts.
// The sum is the audit's coin: it gives the shifts, and five shares of it may never exist again.
func (f *Table) Audit(ctx context.Context) (v record.Verdict, sum []byte, err error) {
	v, coin, crowd, err := f.judge(ctx)
	if crowd != nil {
		f.beginReveals(v, crowd) // the sheet's hash need not wait for the verdict, because it shows nothing
	}
	return v, coin, err
}

// AuditOnly is Audit for a caller that may convict more clients, or need no sheet. It commits to nothing,
// since a hash of the wrong crowd's sheet could never be replaced.
func (f *Table) AuditOnly(ctx context.Context) (v record.Verdict, coin []byte, err error) {
	v, coin, _, err = f.judge(ctx)
	return v, coin, err
}

// judge returns the verdict. If that is to publish, it also returns the coin and the participants.
func (f *Table) judge(ctx context.Context) (v record.Verdict, coin []byte, crowd *tally.Crowd, err error) {
	r, clients := f.r, f.clients()
	v = record.Verdict{Outcome: record.TooFew, Participants: len(clients)}
	minCrowd := max(r.Federation.MinCrowd, 1)
	if !r.EnoughContributions() && len(clients) >= minCrowd {
		return record.Verdict{}, nil, nil, ErrFewContributions
	}
	if len(clients) == 0 || !r.EnoughContributions() {
		return v, nil, nil, nil
	}
	closed, err := f.awaitClosed(ctx)
	if err != nil {
		return v, nil, nil, err
	}
	coin, audit, convicted, err := f.convict(ctx, closed)
	if err != nil {
		return v, nil, nil, err
	}
	for _, index := range convicted {
		v.Convicted = append(v.Convicted, clients[index])
	}
	slices.Sort(v.Convicted)
	v.Participants -= len(convicted)
	if v.Participants < minCrowd {
		return v, nil, nil, nil // in a small crowd even the count would say too much
	}
	v.Outcome, v.Sum = record.Published, f.HashSum(coin)
	r.Unlocked(func() { crowd = audit.Crowd(convicted) })
	return v, coin, crowd, nil
}

// HashSum returns the hash by which a verdict names the audit's coin.
func (f *Table) HashSum(coin []byte) [32]byte { return f.tallyRound().HashSum(coin) }

// convict opens the audit's three steps, and returns the indices of the clients that fail the audit.
func (f *Table) convict(
	ctx context.Context, closed *tally.Round,
) (coin []byte, audit *tally.Audit, indices []int, err error) {
	if coin, err = f.open(ctx, StepCoin, closed.Coin); err != nil {
		return nil, nil, nil, err
	}
	var tests func([]byte) []byte
	claims, err := f.open(ctx, StepClaims, func() (mine []byte) {
		audit = closed.Audit(tally.Coin(coin))
		mine, tests = audit.Claims()
		return mine
	})
	if err != nil {
		return nil, nil, nil, err
	}
	opened, err := f.open(ctx, StepTests, func() []byte { return tests(claims) })
	return coin, audit, tally.Convicted(opened), err
}

// open releases the share that work returns, and returns the secrets once five shares agree.
func (f *Table) open(ctx context.Context, step int, work func() []byte) (secrets []byte, err error) {
	var mine []byte
	f.r.Unlocked(func() { mine = work() })
	err = f.r.OpenShares(ctx, f.firstStep+step, mine, opener(len(mine), &secrets))
	return secrets, err
}

func (f *Table) Adopt(v record.Verdict, sum []byte) bool {
	if len(sum) != tally.CoinSize || f.HashSum(sum) != v.Sum {
		return false
	}
	f.coin = tally.Coin(sum)
	return true
}

// revealsOf returns the reveals of a decided round.
func (f *Table) revealsOf(ctx context.Context, v record.Verdict) (*reveals, error) {
	if f.reveals != nil && f.reveals.verdict.Sum == v.Sum && slices.Equal(f.reveals.verdict.Convicted, v.Convicted) {
		return f.reveals, nil
	}
	// This server has not finished the audit since it last started.
	closed, err := f.awaitClosed(ctx)
	if err != nil {
		return nil, err
	}
	var convicted []int
	for index, client := range f.clients() {
		if _, found := slices.BinarySearch(v.Convicted, client); found {
			convicted = append(convicted, index)
		}
	}
	var crowd *tally.Crowd
	coin := f.coin
	f.r.Unlocked(func() { crowd = closed.Audit(coin).Crowd(convicted) })
	f.beginReveals(v, crowd)
	return f.reveals, nil
}

// beginReveals begins work on the sheet of a verdict. No share leaves until [reveals.release].
func (f *Table) beginReveals(v record.Verdict, crowd *tally.Crowd) {
	if f.reveals != nil {
		f.reveals.stop()
	}
	f.reveals = f.newReveals(v, crowd)
}
