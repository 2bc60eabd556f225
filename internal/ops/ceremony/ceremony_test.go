package ceremony

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unicode"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const code = "aaaaaaaaaaaaaaaaaaaaaaaaaa"

var rules = federation.Federation{Name: "Wall", Period: time.Second, Capacity: 10, MinCrowd: 100}

func newCard(name string) federation.ServerCard {
	return must.Get(operator.Site{Name: name, Host: name + ".example", Port: 7401}.Card(federation.NewServerKey()))
}

func (t *coordinator) join(card federation.ServerCard) reply {
	return t.handle(card.Identity, request{Code: code, Card: string(card.Marshal())}, time.Now())
}

func newCoordinator(seated int) *coordinator {
	t := &coordinator{code: code, rules: rules, deadline: time.Now().Add(time.Hour)}
	for i := range seated {
		t.join(newCard(fmt.Sprint("s", i)))
	}
	return t
}

func (t *coordinator) confirm(seat int, fingerprint string) reply {
	return t.handle(t.seats[seat].card.Identity, request{Code: code, Confirmed: fingerprint}, time.Now())
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want %q", err, text)
	}
}

func TestWhoGetsASeat(t *testing.T) {
	table, card := newCoordinator(6), newCard("last")
	refused := func(want refusal, from federation.ServerCard, r request) {
		t.Helper()
		seats := len(table.seats)
		if v := table.handle(from.Identity, r, time.Now()); v.Refusal != want || len(table.seats) != seats || table.finalStage != "" {
			t.Errorf("refusal %q, want %q; %d seats, stage %s", v.Refusal, want, len(table.seats), table.stage())
		}
	}
	refused(wrongCode, card, request{Code: "guess", Card: string(card.Marshal()), Abort: true})
	refused(badCard, newCard("thief"), request{Code: code, Card: string(card.Marshal())})
	escapes, sameName, sameKey := card, newCard("s0"), card
	escapes.Name, sameKey.Log = "\x1b[2J", table.seats[0].card.Log
	refused(badCard, card, request{Code: code, Card: string(escapes.Marshal())})
	refused(duplicateCard, sameName, request{Code: code, Card: string(sameName.Marshal())})
	refused(duplicateCard, card, request{Code: code, Card: string(sameKey.Marshal())})
	for range 2 { // coming back finds the seat kept
		if v := table.join(card); v.Refusal != "" || v.Stage != comparing || len(v.Seats) != federation.Size {
			t.Fatalf("the seventh got %+v", v)
		}
	}
	eighth := newCard("eighth")
	refused(noSeatLeft, eighth, request{Code: code, Card: string(eighth.Marshal())})
}

func TestItTakesAllSevenAndEndsOnlyOnce(t *testing.T) {
	sixAgree := func() (*coordinator, string) {
		table := newCoordinator(7)
		for i := range 6 {
			table.confirm(i, table.fed.Fingerprint())
		}
		return table, table.fed.Fingerprint()
	}
	want := func(v reply, s stage) {
		t.Helper()
		if v.Stage != s {
			t.Errorf("the stage is %s, want %s", v.Stage, s)
		}
	}
	onlooker, late := newCard("onlooker").Identity, time.Now().Add(2*time.Hour)
	table, fingerprint := sixAgree()
	want(table.handle(onlooker, request{Code: code, Confirmed: fingerprint}, time.Now()), comparing)
	want(table.confirm(6, "another"), comparing)
	want(table.confirm(6, fingerprint), founded)
	want(table.handle(onlooker, request{Code: code, Abort: true}, late), founded)

	table, fingerprint = sixAgree()
	want(table.handle(onlooker, request{Code: code, Abort: true}, time.Now()), aborted)
	want(table.confirm(6, fingerprint), aborted)

	table, fingerprint = sixAgree()
	want(table.handle(table.seats[6].card.Identity, request{Code: code, Confirmed: fingerprint}, late), expired)
}

// An operator, who types the given text, faces an opener that answers as it likes.
func TestADishonestOpenerInstallsNothing(t *testing.T) {
	file := func(rules federation.Federation, cards ...federation.ServerCard) string {
		return string(must.Get(draftFederation(rules, cards)).Marshal())
	}
	always := func(v reply) func(federation.ServerCard) reply { return func(federation.ServerCard) reply { return v } }
	honest := func(own federation.ServerCard) reply { return reply{Stage: founded, Federation: file(rules, own)} }
	hostile := "\x1b[2J\r\u202e\u200b\nFingerprint: 0000"
	for name, c := range map[string]struct {
		view        func(own federation.ServerCard) reply
		typed, want string
	}{
		"left out":    {always(reply{Stage: founded, Federation: file(rules)}), "yes\n", "does not have your card"},
		"not a file":  {always(reply{Stage: founded, Federation: hostile}), "yes\n", "not valid"},
		"refused":     {honest, "y\nno\n", "you did not confirm"},
		"no keyboard": {honest, "", "in a terminal"},
		"aborted":     {always(reply{Stage: aborted}), "", "was aborted. Nothing"},
		"aborted by":  {always(reply{Stage: aborted, AbortedBy: hostile, Seats: []seat{{Name: hostile, Address: hostile}}}), "", "aborted by <U+001B>"},
		"expired":     {always(reply{Stage: expired}), "", "ran out of time"},
		"full":        {always(reply{Refusal: noSeatLeft}), "", "someone has yours"},
		"clash":       {always(reply{Refusal: duplicateCard}), "", "has your name"},
		"own words":   {always(reply{Refusal: refusal(hostile)}), "", "refuses your card"},
		"founded by the opener alone": {func(own federation.ServerCard) reply {
			return reply{Stage: founded, Federation: string(usurped(own).Marshal())}
		}, "yes\n", "as a new one cannot have"},
		"renamed": {func(own federation.ServerCard) reply {
			own.Name += " (spies)"
			return honest(own)
		}, "yes\n", "does not have your card"},
		"invisible name": {func(own federation.ServerCard) reply {
			other := newCard("other")
			other.Name = own.Name + "\u200b"
			return reply{Stage: comparing, Federation: file(rules, own, other)}
		}, "no\n", "you did not confirm"},
	} {
		t.Run(name, func(t *testing.T) {
			p, out := newTestParticipant(t, c.typed)
			v := c.view(p.card)
			err := runFor(t, p, func(context.Context, request) (reply, error) { return v, nil })
			wantError(t, err, c.want)
			if _, err := os.Stat(filepath.Join(p.Home, homedir.FederationFile)); err == nil {
				t.Error("it was installed")
			}
			v.describe(out)
			if shown := fmt.Sprint(out, err); strings.Contains(shown, "\nFingerprint: 0000") ||
				strings.ContainsFunc(shown, func(r rune) bool { return r != '\n' && !unicode.IsPrint(r) }) {
				t.Errorf("the terminal got %q", shown)
			}
		})
	}
	t.Run("swapped after it was shown", func(t *testing.T) {
		p, out := newTestParticipant(t, "yes\n")
		if err := runFor(t, p, func(context.Context, request) (reply, error) { return honest(p.card), nil }); err != nil {
			t.Fatal(err)
		}
		installed := must.Get(federation.Load(filepath.Join(p.Home, homedir.FederationFile)))
		if !strings.Contains(out.String(), installed.Fingerprint()) || strings.Count(out.String(), "Fingerprint") != 1 {
			t.Errorf("it installed %s after showing:\n%s", installed.Fingerprint(), out)
		}
		// Nor is that folder then asked to confirm another.
		p.fed = nil
		wantError(t, runFor(t, p, func(context.Context, request) (reply, error) { return honest(p.card), nil }), "move it aside")
	})
}

// The opener's own check is of no use if the opener is a liar.
func TestAnOpenerCannotChooseAShortPeriodForOthers(t *testing.T) {
	p, _ := newTestParticipant(t, "yes\n")
	p.card = must.Get(operator.Site{Name: "own", Host: "own.example", Port: 7401}.Card(p.key))
	v := reply{Stage: founded, Federation: string(must.Get(draftFederation(rules, []federation.ServerCard{p.card})).Marshal())}
	wantError(t, runFor(t, p, func(context.Context, request) (reply, error) { return v, nil }), "choose 20s or more")
}

// usurped returns a federation whose founding keys are all one liar's, and which has then
// seated a card. Its fingerprint is the same for any card.
func usurped(card federation.ServerCard) *federation.Federation {
	f := federationtest.New(federationtest.Options{Seed: "the opener"})
	change := federation.Change{Seat: 7, Card: card, Period: f.Period, MinCrowd: f.MinCrowd}
	return f.Succeeded(federation.Succession{Change: change, First: 1}, nil).Federation
}

func TestTheFoundingFingerprintDoesNotVouchForLaterCards(t *testing.T) {
	p, _ := newTestParticipant(t, "")
	f := usurped(p.card)
	if f.Fingerprint() != usurped(newCard("another")).Fingerprint() {
		t.Fatal("two operators would see different fingerprints")
	}
	_, err := operator.InstallFederation(io.Discard, p.Home, f, f.Fingerprint())
	wantError(t, err, "has already changed")
	// A server is restored by its era's fingerprint. After that either will do.
	for _, fingerprint := range []string{f.EraFingerprint(), f.Fingerprint()} {
		if _, err := operator.InstallFederation(io.Discard, p.Home, f, fingerprint); err != nil {
			t.Error(err)
		}
	}
}

// With spaces to the end of the line, a seat's address would pass for a line of ours.
func TestAnOpenerWritesNothingBelowTheFingerprint(t *testing.T) {
	p, out := newTestParticipant(t, "yes\n")
	v := reply{Stage: comparing, Federation: string(must.Get(draftFederation(rules, []federation.ServerCard{p.card})).Marshal())}
	forged := strings.Repeat(" ", 75) + "Fingerprint: 0000"
	err := runFor(t, p, func(context.Context, request) (reply, error) {
		sent := v
		v.Stage, v.Seats = founded, []seat{{Name: "own", Address: forged, Confirmed: true}, {Name: "Fingerprint: 0000", Confirmed: true}}
		return sent, nil
	})
	if shown := out.String(); err != nil || strings.Count(shown, "Fingerprint") != 1 || !strings.Contains(shown, "own (127.0.0.1:7401) has confirmed") {
		t.Errorf("%v, after:\n%s", err, shown)
	}
}

func newTestParticipant(t *testing.T, typed string) (*participant, *bytes.Buffer) {
	o, out := Terminal{Home: t.TempDir(), In: strings.NewReader(typed)}, new(bytes.Buffer)
	o.Out = out
	must.Get(0, operator.Init(o.Home, operator.Site{Name: "own", Host: "127.0.0.1", Port: 7401}))
	p, release, err := o.newParticipant()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return p, out
}

// runFor plays for a minute at most, on a virtual clock.
func runFor(t *testing.T, p *participant, call callFunc) (err error) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err = p.run(ctx, call)
	})
	return err
}

// fakeOpener answers every call at a new address with what reply returns.
func fakeOpener(t *testing.T, reply func() wire.Message) Address {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	a := Address{l.Addr().String(), code}
	acceptor := must.Get(protocol.NewAcceptor(a.key(), func(ed25519.PublicKey) bool { return true }))
	go func() {
		for raw, err := l.Accept(); err == nil; raw, err = l.Accept() {
			if conn, _, err := acceptor.Accept(t.Context(), raw); err == nil {
				conn.Receive(maxRequest)
				conn.Send(reply())
				conn.Close()
			}
		}
	}()
	return a
}

func TestAnOpenerCannotFillTheScreen(t *testing.T) {
	data := func(v reply) wire.Message { return &wire.Data{Bytes: must.Get(json.Marshal(v))} }
	long := strings.Repeat("a", 300)
	for i, m := range []wire.Message{
		data(reply{Seats: make([]seat, 7)}), // the one that is right
		data(reply{Seats: make([]seat, 8)}), data(reply{AbortedBy: long}), data(reply{Seats: []seat{{Name: long}}}), data(reply{Seats: []seat{{Address: long}}}),
		&wire.Data{Bytes: []byte("{")}, &wire.Done{},
	} {
		if err := Status(t.Context(), io.Discard, fakeOpener(t, func() wire.Message { return m })); (err == nil) != (i == 0) {
			t.Errorf("answer %d: %v", i, err)
		}
	}
}

func TestCallersWithoutTheCodeNeitherLearnNorBlock(t *testing.T) {
	l, table := must.Get(net.Listen("tcp", "127.0.0.1:0")), newCoordinator(3)
	a := Address{l.Addr().String(), code}
	defer serve(l, a, table)()
	for range 300 { // more than there is room for
		defer must.Get(net.Dial("tcp", a.hostPort)).Close()
	}
	wantError(t, Abort(t.Context(), Address{a.hostPort, "guess"}), "another code")

	// The opener's public key is no secret, and one who has it can finish the handshake.
	ask := func(body string) (v reply, err error) {
		conn := must.Get(protocol.Dial(t.Context(), nil, a.hostPort, throwawayKey(), a.key().Public().(ed25519.PublicKey)))
		defer conn.Close()
		conn.Send(&wire.Data{Bytes: []byte(body)})
		return v, receive(conn, maxReply, &v)
	}
	if v, _ := ask(`{"abort":true}`); v.Refusal != wrongCode || v.Seats != nil {
		t.Errorf("without the code: %+v", v)
	}
	if v, err := ask("{"); err == nil {
		t.Errorf("nonsense was answered with %+v", v)
	}
	var out bytes.Buffer
	if err := Status(t.Context(), &out, a); err != nil || !strings.Contains(out.String(), "Waiting for 4 more") {
		t.Errorf("%v\n%s", err, &out)
	}
}

func TestAnOpenerThatRunsAnotherVersion(t *testing.T) {
	call := withRetries("there", func(context.Context, request) (reply, error) { return reply{}, wire.ErrOtherVersion })
	_, err := call(t.Context(), request{})
	wantError(t, err, "runs another version")
}

func TestAnOpenerThatFallsSilent(t *testing.T) {
	// The opener fails that many times, after answering first if it is to.
	try := func(answers bool, failures int, r request) (err error) {
		synctest.Test(t, func(t *testing.T) {
			call := withRetries("there", func(context.Context, request) (reply, error) {
				if answers {
					answers = false
				} else if failures--; failures >= 0 {
					return reply{}, errors.New("down")
				}
				return reply{}, nil
			})
			if _, err = call(t.Context(), request{}); err == nil {
				_, err = call(t.Context(), r)
			}
		})
		return err
	}
	if err := try(true, maxRetries, request{}); err != nil {
		t.Errorf("after a short outage: %v", err)
	}
	wantError(t, try(false, 1, request{}), "no ceremony answers")
	wantError(t, try(true, maxRetries+1, request{}), "stopped answering")
	wantError(t, try(true, 1, request{Installed: true}), "stopped answering")
}

func TestAddresses(t *testing.T) {
	for _, at := range []string{"wall.example.org:7401", "[::1]:7401"} {
		if a, err := ParseAddress(at + "/" + strings.ToUpper(code)); err != nil || a != (Address{at, code}) {
			t.Errorf("%s: %v, %v", at, a, err)
		}
		_, err := ParseAddress(at)
		wantError(t, err, "the code after the slash")
	}
}

func FuzzMessages(f *testing.F) {
	card := newCard("fuzz")
	f.Add(must.Get(json.Marshal(request{Code: code, Card: string(card.Marshal())})))
	f.Add(must.Get(json.Marshal(newCoordinator(6).join(card))))
	f.Fuzz(func(t *testing.T, b []byte) {
		if r := (request{}); json.Unmarshal(b, &r) == nil && newCoordinator(1).handle(card.Identity, r, time.Now()).check() != nil {
			t.Error("the opener's own answer is malformed")
		}
		if v := (reply{}); json.Unmarshal(b, &v) == nil && v.check() == nil {
			var out bytes.Buffer
			v.describe(&out)
			if shown := fmt.Sprint(&out, v.fatalError()); strings.ContainsFunc(shown, func(r rune) bool { return r != '\n' && unicode.IsControl(r) }) {
				t.Errorf("the terminal got %q", shown)
			}
		}
	})
}
