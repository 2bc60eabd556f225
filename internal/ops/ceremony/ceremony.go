// Package ceremony founds a federation over the network, so that nobody has to
// pass files around. One operator calls [Open], and six call [Join].
//
// The opener only collects cards and hands out the result, and is not trusted.
// What protects the seven is that each finds their own card in the federation, and
// that all compare its fingerprint aloud. Nothing is written until all have confirmed
// it, so a ceremony that is cut short can simply be held again.
//
//	coordinator.go  the opener's state of a ceremony, and its legal transitions
//	participant.go  what each of the seven does, the opener too
//	network.go      how the six reach the opener
//
// See docs/implementation/ceremony.md, "The ceremony".
package ceremony

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

const (
	pollInterval  = 500 * time.Millisecond
	lingerTimeout = 10 * time.Second // how long an opener stays, to tell the others why the ceremony has failed
)

// A Terminal is where an operator runs a ceremony: its input and output, and the folder that
// [operator.Init] made.
type Terminal struct {
	Home string
	In   io.Reader
	Out  io.Writer
}

// Open holds a ceremony on the server's port for clients, and takes part in it. The
// rules are a federation without servers. It returns nil once the federation is installed.
func Open(ctx context.Context, o Terminal, rules federation.Federation, timeout time.Duration) error {
	p, release, err := o.newParticipant()
	if err != nil {
		return err
	}
	defer release()
	if _, err := draftFederation(rules, nil); err != nil {
		return err
	}
	if err := federation.CheckPeriod(rules.Period, p.card); err != nil { // the others must reach that card's address
		return err
	}
	l, err := net.Listen("tcp", p.listenAddress)
	if err != nil {
		return fmt.Errorf("cannot open the port for clients (%w): stop what is using it, or let another operator open the ceremony",
			err)
	}
	address := Address{p.card.ClientAddress, strings.ToLower(rand.Text())}
	t := &coordinator{code: address.code, rules: rules, deadline: time.Now().Add(timeout)}
	call := func(_ context.Context, r request) (reply, error) {
		r.Code = address.code
		return t.handle(p.card.Identity, r, time.Now()), nil
	}
	call(ctx, request{Card: string(p.card.Marshal())}) // before anyone else can
	defer serve(l, address, t)()

	fmt.Fprintf(o.Out, "The ceremony is open for %v. Send this line to the other six operators, and to nobody else:\n\n    lanternwall ceremony join %s\n\n",
		timeout, address)
	if err = p.run(ctx, call); err != nil {
		v, _ := call(ctx, request{Abort: true})
		if ctx.Err() != nil && v.Stage == aborted {
			err = v.fatalError()
		}
		var cancel func()
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), lingerTimeout)
		defer cancel()
	}
	if err == nil {
		fmt.Fprintln(o.Out, "Installed. Waiting until the others have it too: Ctrl-C stops waiting.")
	}
	for len(t.uninformed()) > 0 && time.Now().Before(t.deadline.Add(lingerTimeout)) && wait.Sleep(ctx, pollInterval/5) {
	}
	if names := t.uninformed(); err == nil && len(names) > 0 {
		fmt.Fprintf(o.Out, "No word from %s. If they lack it, send them %s, for `lanternwall federation accept`.\n",
			strings.Join(names, ", "), filepath.Join(o.Home, homedir.FederationFile))
	}
	if err == nil {
		p.printNextStep()
	}
	return err
}

// Join takes part in another operator's ceremony. It returns nil once the federation is
// installed. After an interruption it can be called again, and finds its seat kept.
func Join(ctx context.Context, o Terminal, address Address) error {
	p, release, err := o.newParticipant()
	if err != nil {
		return err
	}
	defer release()
	if err := p.run(ctx, address.callAs(p.key.Identity)); err != nil {
		return err
	}
	p.printNextStep()
	return nil
}

// Status writes who has joined a ceremony, and how far each has got.
func Status(ctx context.Context, out io.Writer, address Address) error {
	v, err := address.callAs(throwawayKey())(ctx, request{})
	if err != nil {
		return err
	}
	v.describe(out)
	return v.fatalError()
}

// Abort ends a ceremony for everyone.
func Abort(ctx context.Context, address Address) error {
	v, err := address.callAs(throwawayKey())(ctx, request{Abort: true})
	if err == nil && v.Stage == founded {
		err = errors.New("it is too late, because all seven have confirmed: to give that federation up, each removes its federation.toml")
	}
	return err
}

func throwawayKey() ed25519.PrivateKey { return federation.NewServerKey().Identity }

// newParticipant reads the operator's folder, and locks it against any other ceremony until
// release is called.
func (o Terminal) newParticipant() (p *participant, release func(), err error) {
	const advice = "run `lanternwall init` first, or give its folder with --home"
	p = &participant{Terminal: o, input: bufio.NewScanner(o.In)}
	p.key, err = homedir.ReadFile(filepath.Join(o.Home, homedir.KeyFile), federation.ParseServerKey, advice)
	if err != nil {
		return nil, nil, err
	}
	p.card, err = homedir.ReadFile(filepath.Join(o.Home, operator.CardFile), federation.ParseServerCard, advice)
	if err != nil {
		return nil, nil, err
	}
	path := filepath.Join(o.Home, homedir.SettingsFile)
	settings, err := homedir.ReadFile(path, homedir.ParseSettings, "correct it")
	if err != nil {
		return nil, nil, err
	}
	p.listenAddress = settings.Listen.Clients
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY)) // a separate lock file would change the folder
	if ok, err := lock.TryLock(); err != nil {
		return nil, nil, fmt.Errorf("cannot lock %s (%w): keep the folder on a local disk", path, err)
	} else if !ok {
		return nil, nil, errors.New("this folder is already in a ceremony: agree with the others on one, and stop the other command with Ctrl-C")
	}
	return p, func() { lock.Unlock() }, nil
}
