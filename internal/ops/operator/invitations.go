package operator

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file lets a newsroom list and cancel its invitations. It asks all seven
// servers, and believes what three of them say.

const (
	minAgreeing     = federation.Faulty + 1
	requestTimeout  = 25 * time.Second              // a server hangs up on a newsroom soon after
	lastPause       = 2 * time.Second               // before the third and last attempt at a request
	lastServersWait = 3 * time.Second               // for the last two, once five have answered
	statesAtOnce    = 25 * wire.MaxInvitationStates // a server gives these well within requestTimeout
)

var (
	errNoAgreement = errors.New("too few servers gave the same answer: check the network, and run the same command again; if it lasts, fetch a fresh federation.toml")

	refusals = map[wire.Reason]error{
		wire.NoQuota:           errors.New("the federation does not know this newsroom: ask its operators whether they have voted it in"),
		wire.NewsroomSuspended: errors.New("this newsroom is suspended, so none of its invitations can be used or cancelled: ask the operators to resume it"),
		wire.TooManyRanges:     ledger.ErrTooManyRanges,
	}
)

// A NewsroomClient makes a newsroom's requests to a running federation.
type NewsroomClient struct {
	fed         *federation.Federation
	key         ed25519.PrivateKey
	lastPrinted int   // the last serial printed, as far as the folder knows
	printedErr  error // why it does not know
	stocks      []ledger.SerialRange
}

// OpenNewsroomClient reads the newsroom's folder. It connects to nothing.
func OpenNewsroomClient(home string, f *federation.Federation) (*NewsroomClient, error) {
	key, err := readNewsroomKey(home)
	// Cancelling needs neither of these files. Without the stocks, a list is only longer.
	next, _, printedErr := readSerial(home)
	stocks, _ := readStocks(home)
	return &NewsroomClient{f, key, max(next-1, 0), printedErr, stocks}, err
}

// requestAll runs exchange with each server. It returns the results of the exchanges that
// succeeded, or the refusal that three servers gave.
func requestAll[T any](
	ctx context.Context, c *NewsroomClient, exchange func(wire.Conn) (T, error),
) (results []T, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// At a change of era all servers hang up, and close their ports for a moment.
	for pause := time.Second; ; pause *= 2 {
		results, err = requestAllOnce(ctx, c, exchange)
		if err != errNoAgreement || pause > lastPause || !wait.Sleep(ctx, pause) {
			return results, err
		}
	}
}

func requestAllOnce[T any](
	ctx context.Context, c *NewsroomClient, exchange func(wire.Conn) (T, error),
) (results []T, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var requests sync.WaitGroup
	var otherVersions atomic.Int32
	failures := map[error]int{}
	for i, card := range c.fed.Servers {
		requests.Go(func() {
			conn, err := wire.ClientPortOf(c.fed, i+1).Dial(ctx, nil, card.ClientAddress, c.key)
			if errors.Is(err, wire.ErrOtherVersion) {
				otherVersions.Add(1)
			}
			if err != nil {
				return
			}
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			result, err := exchange(conn)
			mu.Lock()
			defer mu.Unlock()
			failures[err]++
			if err == nil {
				if results = append(results, result); len(results) == federation.Quorum {
					time.AfterFunc(lastServersWait, cancel)
				}
			}
		})
	}
	requests.Wait()
	for _, refusal := range refusals {
		if failures[refusal] >= minAgreeing {
			return nil, refusal
		}
	}
	if len(results) < minAgreeing && otherVersions.Load() >= minAgreeing {
		return nil, errOtherVersion
	}
	if len(results) < minAgreeing {
		return nil, errNoAgreement
	}
	return results, nil
}

var errOtherVersion = errors.New("some servers run another version of Lanternwall than this program: ask the operators which version to use")

// request sends a request, and returns the reply. Every error is errNoAgreement, or one of
// the refusals.
func request[M wire.Message](conn wire.Conn, message wire.Message) (reply M, err error) {
	for err = conn.Send(message); err == nil; {
		var m wire.Message
		m, err = conn.Receive(wire.MaxControlMessage + wire.MaxInvitationStates)
		switch m := m.(type) {
		case M:
			return m, nil
		case *wire.Refusal:
			return reply, cmp.Or(refusals[m.Reason], errNoAgreement)
		}
	}
	return reply, errNoAgreement
}

// invitationStates returns what has become of some invitations, and the newsroom's quota
// and suspension.
func (c *NewsroomClient) invitationStates(
	ctx context.Context, serials ledger.SerialRange,
) (*wire.InvitationStates, error) {
	var all []federation.InvitationState
	for first := serials.First; ; first += statesAtOnce {
		part, err := c.askStates(ctx, ledger.SerialRange{First: first, Last: min(serials.Last, first+statesAtOnce-1)})
		if err != nil {
			return nil, err
		}
		if all = append(all, part.States...); first+statesAtOnce > serials.Last {
			part.States = all
			return part, nil
		}
	}
}

// askStates is invitationStates on one connection to each server.
func (c *NewsroomClient) askStates(ctx context.Context, serials ledger.SerialRange) (*wire.InvitationStates, error) {
	replies, err := requestAll(ctx, c, func(conn wire.Conn) (*wire.InvitationStates, error) {
		var all []federation.InvitationState
		for first := serials.First; ; first += wire.MaxInvitationStates {
			count := min(serials.Last+1-first, wire.MaxInvitationStates)
			page, err := request[*wire.InvitationStates](conn, &wire.WantInvitationStates{First: first, Count: count})
			if err != nil || len(page.States) != count {
				return nil, cmp.Or(err, errNoAgreement)
			}
			all = append(all, page.States...)
			if first+count > serials.Last {
				page.States = all
				return page, nil
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return agreedStates(replies)
}

// agreedStates returns the quota and suspension that three servers give, and for each invitation
// the furthest state that three servers give. An honest server that differs is a moment behind.
func agreedStates(replies []*wire.InvitationStates) (*wire.InvitationStates, error) {
	enoughSay := func(says func(*wire.InvitationStates) bool) bool {
		n := 0
		for _, a := range replies {
			if says(a) {
				n++
			}
		}
		return n >= minAgreeing
	}
	i := slices.IndexFunc(replies, func(a *wire.InvitationStates) bool {
		return enoughSay(func(b *wire.InvitationStates) bool {
			return a.Quota == b.Quota && a.Suspended == b.Suspended
		})
	})
	if i < 0 {
		return nil, errNoAgreement
	}
	agreed := &wire.InvitationStates{Quota: replies[i].Quota, Suspended: replies[i].Suspended}
	furthestFirst := []federation.InvitationState{
		federation.InvitationRemoved, federation.InvitationUsed,
		federation.InvitationCancelled, federation.InvitationUnused,
	}
	for k := range replies[i].States {
		f := slices.IndexFunc(furthestFirst, func(f federation.InvitationState) bool {
			return enoughSay(func(a *wire.InvitationStates) bool { return a.States[k] == f })
		})
		if f < 0 {
			return nil, errNoAgreement
		}
		agreed.States = append(agreed.States, furthestFirst[f])
	}
	return agreed, nil
}

// List prints what has become of every invitation that is printed, or within the quota.
func (c *NewsroomClient) List(ctx context.Context, out io.Writer) error {
	states, err := c.invitationStates(ctx, ledger.SerialRange{First: 1})
	if err != nil {
		return err
	}
	all := ledger.SerialRange{First: 1, Last: max(states.Quota, c.lastPrinted)}
	warnIfLong(out, all)
	states, err = c.invitationStates(ctx, all)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "This newsroom has %s.\n",
		describeQuota(ledger.NewsroomVote{Quota: states.Quota, Suspended: states.Suspended}))
	return c.print(out, 1, states)
}

func warnIfLong(out io.Writer, serials ledger.SerialRange) {
	if count := serials.Last - serials.First + 1; count > statesAtOnce {
		fmt.Fprintf(out, "Asking the servers about %d invitations, which can take some minutes.\n", count)
	}
}

// Cancel withdraws the unused invitations in a range for good, and prints what has become of each.
func (c *NewsroomClient) Cancel(ctx context.Context, out io.Writer, serials ledger.SerialRange) error {
	cancel := &wire.Cancel{Cancellation: federation.NewCancellation(c.fed, c.key, serials.First, serials.Last)}
	exchange := func(conn wire.Conn) (*wire.Done, error) { return request[*wire.Done](conn, cancel) }
	if _, err := requestAll(ctx, c, exchange); err != nil {
		return err
	}
	warnIfLong(out, serials)
	after, err := c.invitationStates(ctx, serials)
	if err != nil {
		return fmt.Errorf("those that were unused are cancelled, but they cannot be listed, since %w", err)
	}
	err = c.print(out, serials.First, after)
	if err != nil || serials.First != serials.Last || after.States[0] != federation.InvitationUsed {
		return err
	}
	return fmt.Errorf("invitation %d was used before it could be cancelled: to remove its member, ask five operators to run `lanternwall vote remove`",
		serials.First)
}

// print writes a line for each run of invitations in the same state and stock.
func (c *NewsroomClient) print(out io.Writer, first int, f *wire.InvitationStates) error {
	type run struct {
		ledger.SerialRange
		state string
		stock int // its index, or -1
	}
	const inStock = "for a door"
	var runs []run
	for i, invitationState := range f.States {
		serial, state := first+i, invitationState.String()
		stock := slices.IndexFunc(c.stocks, func(s ledger.SerialRange) bool { return s.First <= serial && serial <= s.Last })
		switch {
		case serial <= f.Quota && stock >= 0:
			state = inStock
		case invitationState != federation.InvitationUnused:
		case serial > c.lastPrinted && c.printedErr == nil:
			state = "not printed"
		case serial > f.Quota:
			state = "unused, and beyond the quota"
		}
		if n := len(runs); n == 0 || runs[n-1].state != state || runs[n-1].stock != stock {
			runs = append(runs, run{ledger.SerialRange{First: serial}, state, stock})
		}
		runs[len(runs)-1].Last = serial
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	printTable(w, "INVITATIONS\tSTATE", runs, func(r run) string {
		if r.state == inStock {
			r.state += ": " + describeStock(f.States[r.First-first:r.Last-first+1])
		}
		if r.First == r.Last {
			return fmt.Sprintf("%d\t%s", r.First, r.state)
		}
		return fmt.Sprintf("%d-%d\t%s", r.First, r.Last, r.state)
	})
	if c.printedErr != nil {
		fmt.Fprintf(w, "\nThis folder cannot tell which invitations were printed (%v), so any that is unused may have been.\n", c.printedErr)
	}
	return w.Flush()
}

// ParseSerials reads a serial number, a range like 20-29, or one of this newsroom's invitations.
func (c *NewsroomClient) ParseSerials(text string) (ledger.SerialRange, error) {
	if invitation, err := federation.ParseInvitation(text); err == nil {
		if !invitation.Newsroom.Equal(c.key.Public()) || invitation.Federation != c.fed.ID() {
			return ledger.SerialRange{}, errors.New("that invitation is of another newsroom or federation: check --home and --federation")
		}
		text = strconv.Itoa(int(invitation.Serial))
	}
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	first, _ := strconv.Atoi(from)
	last, _ := strconv.Atoi(to)
	if first < 1 || last < first || last > federation.MaxQuota {
		return ledger.SerialRange{}, errors.New("give an invitation's number, a range like 20-29, or the whole invitation")
	}
	return ledger.SerialRange{First: first, Last: last}, nil
}
