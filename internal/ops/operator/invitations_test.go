package operator

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestTwoLiarsCannotMisleadANewsroom(t *testing.T) {
	lie := &wire.InvitationStates{Quota: 1, States: []federation.InvitationState{federation.InvitationCancelled, federation.InvitationUnused}}
	behind := &wire.InvitationStates{Quota: 9, States: []federation.InvitationState{federation.InvitationUnused, federation.InvitationUnused}}
	truth := &wire.InvitationStates{Quota: 9, States: []federation.InvitationState{federation.InvitationUnused, federation.InvitationUsed}}
	if got, err := agreedStates([]*wire.InvitationStates{lie, lie, behind, truth, truth, truth}); err != nil || got.Quota != 9 || !slices.Equal(got.States, truth.States) {
		t.Errorf("it believes %+v, %v", got, err)
	}
	for _, few := range [][]*wire.InvitationStates{{lie, lie, truth}, {behind, truth, truth}} {
		if got, err := agreedStates(few); err == nil {
			t.Errorf("it believes %+v", got)
		}
	}
}

// Servers hang up at a change of era, are away for a moment, and forget what they were asked.
func TestANewsroomsRequestOutlastsServersThatHangUp(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	fed := federationtest.New(federationtest.Options{})
	for n := 1; n <= federation.Size; n++ {
		l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		defer l.Close()
		fed = fed.Moved(n, federationtest.Addresses{Client: l.Addr().String()})
		acceptor := must.Get(wire.NewAcceptor(fed.Key(n).Identity, func(ed25519.PublicKey) bool { return true }))
		go func() {
			for try := 1; ; try++ {
				raw, err := l.Accept()
				if err != nil {
					return
				}
				if try != 2 {
					if conn, _, err := acceptor.Accept(t.Context(), raw); err == nil {
						if conn.Receive(wire.MaxControlMessage); try > 2 {
							conn.Send(&wire.Done{})
						}
					}
				}
				raw.Close()
			}
		}()
	}
	exchange := func(conn wire.Conn) (*wire.Done, error) {
		return request[*wire.Done](conn, &wire.WantInvitationStates{First: 1})
	}
	if _, err := requestAll(t.Context(), &NewsroomClient{fed: fed.Federation, key: fed.NewsroomKey}, exchange); err != nil {
		t.Error(err)
	}
}

func TestEachStockHasItsOwnLine(t *testing.T) {
	c := NewsroomClient{lastPrinted: 10, stocks: []ledger.SerialRange{{First: 1, Last: 5}, {First: 6, Last: 10}}}
	var out strings.Builder
	c.print(&out, 1, &wire.InvitationStates{Quota: 10, States: slices.Repeat([]federation.InvitationState{federation.InvitationUnused}, 10)})
	if !strings.Contains(out.String(), "\n1-5 ") || !strings.Contains(out.String(), "\n6-10 ") {
		t.Error(&out)
	}
}

// A server gives a newsroom only so many answers before it hangs up. Two of these are paused.
func TestALargeQuotaIsListedBesidePausedServers(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	const answers, quota = 30, 31 * wire.MaxInvitationStates
	fed := federationtest.New(federationtest.Options{})
	for n := 1; n <= federation.Size; n++ {
		l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		defer l.Close()
		fed = fed.Moved(n, federationtest.Addresses{Client: l.Addr().String()})
		acceptor := must.Get(wire.NewAcceptor(fed.Key(n).Identity, func(ed25519.PublicKey) bool { return true }))
		go func() {
			for n <= federation.Quorum {
				raw, err := l.Accept()
				if err != nil {
					return
				}
				conn, _, err := acceptor.Accept(t.Context(), raw)
				for i := 0; err == nil && i < answers; i++ {
					var m wire.Message
					if m, err = conn.Receive(wire.MaxControlMessage); err == nil {
						states := slices.Repeat([]federation.InvitationState{federation.InvitationUsed}, m.(*wire.WantInvitationStates).Count)
						conn.Send(&wire.InvitationStates{Quota: quota, States: states})
					}
				}
				raw.Close()
			}
		}()
	}
	var out strings.Builder
	began := time.Now()
	err := (&NewsroomClient{fed: fed.Federation, key: fed.NewsroomKey}).List(t.Context(), &out)
	if took := time.Since(began); err != nil || !strings.Contains(out.String(), fmt.Sprint("1-", quota)) || took >= 2*requestTimeout {
		t.Errorf("after %v: %v\n%s", took, err, &out)
	}
}
