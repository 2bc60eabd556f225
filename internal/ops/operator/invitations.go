package operator

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file lets a newsroom list and cancel its invitations. It asks all seven
// servers, and believes what three of them say.

const (
	believed = federation.Faulty + 1
	askWait  = 25 * time.Second // a server hangs up on a newsroom soon after
)

var (
	errTooFewAnswer = errors.New("too few servers gave the same answer: check the network, and run the same command again; if it lasts, fetch a fresh federation.toml")

	refusals = map[wire.Reason]error{
		wire.NoQuota:           errors.New("the federation does not know this newsroom: ask its operators whether they have voted it in"),
		wire.NewsroomSuspended: errors.New("this newsroom is suspended, so none of its invitations can be used or cancelled: ask the operators to resume it"),
		wire.TooManyRanges:     ledger.ErrTooManyRanges,
	}
)

// A NewsroomClient is a newsroom's way to a running federation.
type NewsroomClient struct {
	fed     *federation.Federation
	key     ed25519.PrivateKey
	printed int // the last serial, as far as the folder knows
}

// OpenNewsroomClient reads the newsroom's folder. It connects to nothing.
func OpenNewsroomClient(home string, f *federation.Federation) (*NewsroomClient, error) {
	key, err := readNewsroomKey(home)
	next, _ := server.ReadFile(filepath.Join(home, serialFile), parseSerial, "") // without it, none counts as printed
	return &NewsroomClient{f, key, max(next-1, 0)}, err
}

// askAll has a conversation with each server. It returns the results of those that got to
// the end, or the refusal that three gave.
func askAll[T any](ctx context.Context, d *NewsroomClient, talk func(wire.Conn) (T, error)) (results []T, err error) {
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	failures := map[error]int{}
	for _, card := range d.fed.Servers {
		asking.Go(func() {
			conn, err := wire.Dial(ctx, new(net.Dialer).DialContext, card.ClientAddress, d.key, card.Identity)
			if err != nil {
				return
			}
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			result, err := talk(conn)
			mu.Lock()
			defer mu.Unlock()
			if failures[err]++; err == nil {
				results = append(results, result)
			}
		})
	}
	asking.Wait()
	for _, refusal := range refusals {
		if failures[refusal] >= believed {
			return nil, refusal
		}
	}
	if len(results) < believed {
		return nil, errTooFewAnswer
	}
	return results, nil
}

// ask sends a request, and returns the reply. All its errors are errTooFewAnswer, or among the refusals.
func ask[M wire.Message](conn wire.Conn, request wire.Message) (reply M, err error) {
	for err = conn.Send(request); err == nil; {
		var m wire.Message
		m, err = conn.Receive(wire.Small + wire.MaxInvitationStates)
		switch m := m.(type) {
		case M:
			return m, nil
		case *wire.Refusal:
			return reply, cmp.Or(refusals[m.Reason], errTooFewAnswer)
		}
	}
	return reply, errTooFewAnswer
}

// fates returns what has become of some invitations, and the newsroom's standing.
func (d *NewsroomClient) fates(ctx context.Context, span ledger.SerialRange) (*wire.InvitationStates, error) {
	answers, err := askAll(ctx, d, func(conn wire.Conn) (*wire.InvitationStates, error) {
		var all []federation.InvitationState
		for first := span.First; ; first += wire.MaxInvitationStates {
			count := min(span.Last+1-first, wire.MaxInvitationStates)
			page, err := ask[*wire.InvitationStates](conn, &wire.WantInvitationStates{First: first, Count: count})
			if err != nil || len(page.States) != count {
				return nil, cmp.Or(err, errTooFewAnswer)
			}
			if all = append(all, page.States...); first+count > span.Last {
				page.States = all
				return page, nil
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return agree(answers)
}

// agree returns the standing that three servers give, and for each invitation the furthest
// fate that three do. An honest server that differs is a moment behind.
func agree(answers []*wire.InvitationStates) (*wire.InvitationStates, error) {
	three := func(says func(*wire.InvitationStates) bool) bool {
		n := 0
		for _, a := range answers {
			if says(a) {
				n++
			}
		}
		return n >= believed
	}
	i := slices.IndexFunc(answers, func(a *wire.InvitationStates) bool {
		return three(func(b *wire.InvitationStates) bool { return a.Quota == b.Quota && a.Suspended == b.Suspended })
	})
	if i < 0 {
		return nil, errTooFewAnswer
	}
	agreed := &wire.InvitationStates{Quota: answers[i].Quota, Suspended: answers[i].Suspended}
	furthestFirst := []federation.InvitationState{federation.InvitationRemoved, federation.InvitationUsed, federation.InvitationCancelled, federation.InvitationUnused}
	for k := range answers[i].States {
		f := slices.IndexFunc(furthestFirst, func(f federation.InvitationState) bool {
			return three(func(a *wire.InvitationStates) bool { return a.States[k] == f })
		})
		if f < 0 {
			return nil, errTooFewAnswer
		}
		agreed.States = append(agreed.States, furthestFirst[f])
	}
	return agreed, nil
}

// List prints what has become of every invitation that is printed, or within the quota.
func (d *NewsroomClient) List(ctx context.Context, out io.Writer) error {
	standing, err := d.fates(ctx, ledger.SerialRange{First: 1})
	if err != nil {
		return err
	}
	if standing, err = d.fates(ctx, ledger.SerialRange{First: 1, Last: max(standing.Quota, d.printed)}); err != nil {
		return err
	}
	fmt.Fprintf(out, "This newsroom has %s.\n", effect(ledger.NewsroomVote{Quota: standing.Quota, Suspended: standing.Suspended}))
	return d.print(out, 1, standing)
}

// Cancel withdraws the unused invitations in a span for good, and prints what has become of each.
func (d *NewsroomClient) Cancel(ctx context.Context, out io.Writer, span ledger.SerialRange) error {
	request := &wire.Cancel{Cancellation: federation.NewCancellation(d.fed, d.key, span.First, span.Last)}
	if _, err := askAll(ctx, d, func(conn wire.Conn) (*wire.Done, error) { return ask[*wire.Done](conn, request) }); err != nil {
		return err
	}
	after, err := d.fates(ctx, span)
	if err != nil {
		return err
	}
	if err := d.print(out, span.First, after); err != nil || span.First != span.Last || after.States[0] != federation.InvitationUsed {
		return err
	}
	return fmt.Errorf("invitation %d was used before it could be cancelled: to remove its member, ask five operators to run `lanternwall vote remove`", span.First)
}

// print writes a line for each run of invitations that are alike.
func (d *NewsroomClient) print(out io.Writer, first int, f *wire.InvitationStates) error {
	type run struct {
		ledger.SerialRange
		state string
	}
	var runs []run
	for i, fate := range f.States {
		serial, state := first+i, fate.String()
		switch {
		case fate != federation.InvitationUnused:
		case serial > d.printed:
			state = "not printed"
		case serial > f.Quota:
			state = "unused, and beyond the quota"
		}
		if n := len(runs); n == 0 || runs[n-1].state != state {
			runs = append(runs, run{ledger.SerialRange{First: serial}, state})
		}
		runs[len(runs)-1].Last = serial
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	table(w, "INVITATIONS\tSTATE", runs, func(r run) string {
		if r.First == r.Last {
			return fmt.Sprintf("%d\t%s", r.First, r.state)
		}
		return fmt.Sprintf("%d-%d\t%s", r.First, r.Last, r.state)
	})
	return w.Flush()
}

// ParseSerials reads a serial number, a range like 20-29, or one of this newsroom's invitations.
func (d *NewsroomClient) ParseSerials(text string) (ledger.SerialRange, error) {
	if invitation, err := federation.ParseInvitation(text); err == nil {
		if !invitation.Newsroom.Equal(d.key.Public()) || invitation.Federation != d.fed.ID() {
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
