package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/internal/sys/textfile"
	"github.com/lanternwall/lanternwall/internal/ui/page"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
	"github.com/lanternwall/lanternwall/record"
)

func postCommand() *cobra.Command {
	var flags clientFlags
	var crowd int
	var noWait, cancel, kept bool
	cmd := &cobra.Command{
		Use:   "post [TEXT]",
		Short: "Hand a text to your running client, and wait until it is published",
		Long: "Hand a text of up to 160 bytes to your running client, and wait until it is published.\n" +
			"Without an argument, or with -, the text is read from the input, which keeps it out of your shell's\n" +
			"history, and from other users of this machine. A terminal shows the text, and asks before it goes.\n" +
			"Invisible characters and odd spaces are removed, since they can show whose copy a text came from.\n\n" +
			"The post waits while the crowd is small, and for a while after the client's first round.\n" +
			"Ctrl-C cancels it, until the cut-off of its round. So does --cancel, from another terminal.\n\n" +
			"A post that would be risky to send again is kept, and the command fails. --kept shows each\n" +
			"such post, and asks what to do with it.",
		Args: func(cmd *cobra.Command, args []string) error {
			switch {
			case len(args) == 0:
			case cancel:
				return errors.New("--cancel takes no text, since it cancels every post that is waiting: to cancel only one, use the client's page")
			case kept:
				return errors.New("--kept takes no text, since it asks about each kept post: leave the text out")
			case len(args) > 1:
				return errors.New("that is more than one text: put quotes around the whole post")
			case noWait && cmd.ArgsLenAtDash() != 0 && slices.Contains(switchWords, strings.ToLower(args[0])):
				return errors.New("--no-wait takes no value: leave it out to wait, or put -- before a post that is only that word")
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			say := func(step string) { fmt.Fprintln(cmd.OutOrStdout(), step) }
			if cancel {
				return page.Cancel(cmd.Context(), flags.home, say)
			}
			if kept {
				return page.Review(cmd.Context(), flags.home, askAboutKept(cmd), say)
			}
			text, err := argumentOrInput(cmd, args, askForPost)
			if err != nil {
				return err
			}
			if prepared, changes := sanitize.Prepare(text); prepared != "" { // a blank text is refused for what it is
				text = prepared
				cmd.PrintErr(describe(changes))
			}
			// Only its owner cancels a post. When the system ends this command, as at a shutdown, the post stays.
			watching, stopWatching := context.WithCancel(context.WithoutCancel(cmd.Context()))
			defer stopWatching()
			cancelled := make(chan struct{})
			defer context.AfterFunc(cmd.Context(), func() {
				if context.Cause(cmd.Context()) == errCtrlC {
					close(cancelled)
				} else {
					stopWatching()
				}
			})()
			r := page.Request{Dir: flags.home, Text: text, NoWait: noWait, Cancel: cancelled, Progress: say, OnScreen: outputIsTerminal()}
			if cmd.Flags().Changed("crowd") {
				r.Crowd = &crowd
			}
			return page.Post(watching, r)
		},
	}
	flags.addHome(cmd)
	cmd.Flags().IntVar(&crowd, "crowd", 100, "wait for a crowd of this many `members`: 0, 100, 1000 or 10000")
	// This saves the newcomer's wait; no gain was measured. It is off because a post that comes just
	// after its client did points to that client. Give it when haste matters more. See "The two waits"
	// in journal/outbox.md.
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "do not wait although the client has only just started")
	cmd.Flags().BoolVar(&cancel, "cancel", false, "post nothing, and cancel every post that is waiting")
	cmd.Flags().BoolVar(&kept, "kept", false, "post nothing, and ask about each post that is kept until you decide")
	cmd.MarkFlagsMutuallyExclusive("cancel", "kept", "crowd")
	cmd.MarkFlagsMutuallyExclusive("cancel", "kept", "no-wait")
	return cmd
}

// switchWords are what people write after a flag, to turn it on or off.
var switchWords = []string{"true", "false", "yes", "no", "on", "off", "1", "0"}

// askForPost returns a prepared text, once its author has seen all of it and said so.
func askForPost(ctx context.Context) (string, error) {
	typed, err := ask(ctx, "Your post: ")
	for err == nil {
		text, changes := sanitize.Prepare(typed)
		problem := record.CheckText(text)
		var prompt, more string
		switch {
		case text == "":
			prompt = "Your post: "
		case problem != nil:
			fmt.Fprintf(screen(), "\nNothing is sent: %v.\n", problem)
			prompt = "Press Ctrl-C, and then start again: "
		default:
			fmt.Fprintf(screen(), "\nThis will be published, and cannot be taken back (%d of %d bytes):\n  | %s\n%s%s",
				len(text), record.MaxText, sanitize.Text(text), describe(changes), describeKept(changes))
			prompt = "Type send to post it, or no to drop it. Any other line is added to it: "
		}
		more, err = ask(ctx, prompt)
		switch word := strings.ToLower(strings.TrimSpace(more)); {
		case word == "send" && problem == nil:
			return text, nil
		case word == "no" && problem == nil:
			return "", errors.New("nothing was posted")
		}
		typed += more
	}
	return "", err
}

// describe says what was changed in a post, in whole lines.
func describe(c sanitize.Changes) (notes string) {
	if c.Removed > 0 {
		notes += fmt.Sprintf("Invisible characters removed: %d. They can show whose copy a text came from. "+
			"So can its wording and spelling.\n", c.Removed)
	}
	if c.Spacing {
		notes += "Odd or spare spaces and line ends were made plain.\n"
	}
	if c.Respelled {
		notes += "Some letters were given their usual codes. They look the same.\n"
	}
	return notes
}

func describeKept(c sanitize.Changes) string {
	if c.Kept == 0 {
		return ""
	}
	return fmt.Sprintf("Invisible characters kept, for the writing or an emoji: %d. If you copied this text, type it yourself instead.\n", c.Kept)
}

// askAboutKept returns the question for [page.Review]. Any answer but the two words leaves a post kept.
func askAboutKept(cmd *cobra.Command) func(text, why string) (page.Decision, error) {
	const prompt = "Type send or erase, or press Enter to keep it: "
	decisions := map[string]page.Decision{"send": page.SendAgain, "erase": page.Erase, "": page.Keep}
	input := bufio.NewReader(textfile.Reader(cmd.InOrStdin()))
	return func(text, why string) (page.Decision, error) {
		fmt.Fprintf(cmd.OutOrStdout(), "%s\n%s\n", text, why)
		for atTerminal() {
			answer, err := ask(cmd.Context(), prompt)
			if decision, known := decisions[strings.TrimSpace(answer)]; known {
				return decision, err
			}
		}
		cmd.PrintErr(prompt)
		answer, err := unlessInterrupted(cmd.Context(), func() ([]byte, error) {
			line, _ := input.ReadBytes('\n') // the end of the input is no answer
			return line, nil
		})
		return decisions[strings.TrimSpace(string(answer))], err
	}
}
