package ceremony

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/shell"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
)

// A callFunc sends one request to the opener.
type callFunc func(context.Context, request) (reply, error)

// A participant is one operator's side of a ceremony.
type participant struct {
	Terminal
	key           *federation.ServerKey
	card          federation.ServerCard
	listenAddress string
	input         *bufio.Scanner

	printed map[string]bool
	fed     *federation.Federation // as shown to the operator; no other may be installed
	number  int
}

const nothingChanged = "Nothing here has changed"

// run takes a seat, has the operator confirm the federation, and installs it once all have.
func (p *participant) run(ctx context.Context, call callFunc) error {
	r := request{Card: string(p.card.Marshal())}
	answer := make(chan string, 1)
	for {
		v, err := call(ctx, r)
		if err == nil {
			p.printProgress(v)
			err = v.fatalError()
		}
		if err == nil && p.fed == nil && v.Federation != "" {
			if err = p.showFederation(v.Federation); err == nil {
				p.ask(answer)
			}
		}
		if ctx.Err() != nil {
			return errors.New("interrupted. " + nothingChanged + ": to go on, run the same command again")
		} else if err != nil {
			return err
		}
		if v.Stage == founded && r.Confirmed != "" {
			break
		}
		select {
		case <-ctx.Done():
		case <-time.After(pollInterval):
		case word := <-answer:
			switch {
			case word == "yes":
				r.Confirmed = p.fed.Fingerprint()
			case word == "no":
				call(ctx, request{Abort: true})
				return errors.New("you did not confirm. " + nothingChanged + ": find out what differed, and then have another operator open a new ceremony")
			default:
				return errors.New("there is no keyboard to confirm from. " + nothingChanged + ": run this in a terminal, or with `docker run -it`")
			}
		}
	}
	var err error
	if p.number, err = operator.InstallFederation(io.Discard, p.Home, p.fed, r.Confirmed); err != nil {
		return err
	}
	r.Installed = true
	call(ctx, r) // this only lets the opener stop waiting
	return nil
}

// showFederation shows the operator a federation, if it is fit to be confirmed.
func (p *participant) showFederation(file string) error {
	const distrust = nothingChanged + ": tell the other operators, and have another of them open a new ceremony"
	fed, err := federation.Parse([]byte(file))
	if err != nil {
		return errors.New("the opener sent a federation that is not valid. " + distrust)
	}
	// The fingerprint covers only a federation's first seven servers (era 0). A hostile opener could
	// own all seven, and then replace a different one for each operator. All the operators would
	// see the same fingerprint, but each would have six of the opener's servers as its peers.
	if fed.Era() > 0 {
		return errors.New("the opener sent a federation that has already changed its servers or rules, as a new one cannot have. " + distrust)
	}
	n, err := fed.Number(p.key)
	if err != nil || !bytes.Equal(fed.Server(n).Marshal(), p.card.Marshal()) {
		return errors.New("the opener's federation does not have your card as you made it. " + distrust)
	}
	if err := federation.CheckPeriod(fed.Period, p.card); err != nil {
		return fmt.Errorf("%w. %s", err, distrust)
	}
	if err := operator.CheckNoOtherFederation(p.Home, fed); err != nil {
		return err
	}
	p.fed = fed
	fmt.Fprintln(p.Out)
	operator.Describe(p.Out, fed, nil)
	return nil
}

// ask puts the question, and sends its answer when that comes.
func (p *participant) ask(answer chan<- string) {
	n, _ := p.fed.Number(p.key)
	fmt.Fprintf(p.Out, "\nYou are server %d. On a call on which you know all six voices, read out the rules, the names and the whole fingerprint.\n"+
		"Has each of the six said that their screen shows the same? Type yes or no.\n", n)
	go func() { answer <- readYesOrNo(p.input, p.Out) }()
}

// readYesOrNo returns yes or no, or nothing if the input has ended.
func readYesOrNo(in *bufio.Scanner, out io.Writer) string {
	for in.Scan() {
		if word := strings.ToLower(strings.TrimSpace(in.Text())); word == "yes" || word == "no" {
			return word
		}
		fmt.Fprintln(out, "Type yes or no.")
	}
	return ""
}

// printProgress writes what is new in v. It prints at most two lines for each participant, so that
// the opener cannot push the fingerprint off the screen. Once the fingerprint is shown it prints no
// new text that the opener chose, because such text could be padded to look like another fingerprint.
func (p *participant) printProgress(v reply) {
	if p.printed == nil {
		p.printed = make(map[string]bool)
	}
	once := func(key, name, address, what string) {
		if !p.printed[key] {
			p.printed[key] = true
			fmt.Fprintf(p.Out, "%s (%s) has %s.\n", sanitize.Text(name), sanitize.Text(address), what)
		}
	}
	for i, s := range v.Seats {
		if p.fed == nil {
			once(fmt.Sprint(i, " joined"), s.Name, s.Address, fmt.Sprintf("joined: %d of %d", i+1, federation.Size))
			continue
		}
		for n, card := range p.fed.Servers {
			if s.Confirmed && s.Name == card.Name {
				once(fmt.Sprint(n, " confirmed"), card.Name, card.ClientAddress, "confirmed")
			}
		}
	}
}

func (p *participant) printNextStep() {
	fmt.Fprintf(p.Out, "\nAll seven have confirmed. This is server %d of %s. Start it with: lanternwall server --home %s\n",
		p.number, sanitize.Text(p.fed.Name), shell.Quote(p.Home))
}

// fatalError returns an error if the ceremony cannot go on for whoever was given v.
func (v reply) fatalError() error {
	const again = nothingChanged + ": to try again, one of you opens a new ceremony, or you join one that is open"
	switch {
	case v.Stage == aborted && v.AbortedBy == "":
		return errors.New("the ceremony was aborted. " + again)
	case v.Stage == aborted:
		return fmt.Errorf("the ceremony was aborted by %s. %s", sanitize.Text(v.AbortedBy), again)
	case v.Stage == expired:
		return errors.New("the ceremony ran out of time. " + again)
	case v.Refusal == noSeatLeft:
		return errors.New("all seven seats are taken, so someone has yours: tell the others not to confirm, and have the opener start again and send the new address privately")
	case v.Refusal == duplicateCard:
		return errors.New("a card that has joined has your name, an address or a key of yours: run `lanternwall init` in a new folder with others, or if that card should not be there, have the opener start again")
	case v.Refusal != "":
		return errors.New("the opener refuses your card: check that you both have the same `lanternwall version`, and that card.toml is as `lanternwall init` made it")
	}
	return nil
}

func (v reply) describe(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	fmt.Fprint(w, "NAME\tADDRESS\tHAS\n")
	for _, s := range v.Seats {
		has := "joined"
		if s.Installed {
			has = "installed it"
		} else if s.Confirmed {
			has = "confirmed"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", sanitize.Text(s.Name), sanitize.Text(s.Address), has)
	}
	switch v.Stage {
	case gathering:
		fmt.Fprintf(w, "\nWaiting for %d more to join. If they have opened a ceremony of their own, they should stop it, and join this one.\n",
			federation.Size-len(v.Seats))
	case comparing:
		fmt.Fprintln(w, "\nWaiting for all seven to compare the fingerprint that their own `open` or `join` shows.")
	case founded:
		fmt.Fprintln(w, "\nAll seven have confirmed. Anyone who has not installed it should run the same `join` again.")
	}
	if v.Stage.inProgress() {
		fmt.Fprintf(w, "The ceremony ends in %v.\n", time.Duration(v.SecondsLeft)*time.Second)
	}
}
