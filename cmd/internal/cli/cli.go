// Package cli is the commands for sources and readers, which both programs have.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// Root returns a program with the commands for sources and readers. forReaders adds to the readers'
// commands.
func Root(about string, forReaders ...*cobra.Command) *cobra.Command {
	root := &cobra.Command{
		Use:   "lanternwall",
		Short: "An anonymous public bulletin for independent newsrooms",
		Long:  "Lanternwall is an anonymous public bulletin for independent newsrooms.\n" + about,
	}
	Group(root, "For sources:", joinCommand(), clientCommand(), postCommand(), lockCommand())
	Group(root, "For readers:", append(forReaders, readCommand(), verifyCommand())...)
	root.AddCommand(versionCommand())
	return root
}

// Group adds commands under a title, and makes their flags strict.
func Group(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, c := range commands {
		c.GroupID = title
		makeStrict(c)
		root.AddCommand(c)
	}
}

// errCtrlC ends a command's context when a person has interrupted it, and not the system.
var errCtrlC = fmt.Errorf("interrupted: %w", context.Canceled)

// slowStop is how long a command may take to stop, before it says that it is stopping.
const slowStop = 10 * time.Second

// Main runs a program.
func Main(root *cobra.Command) {
	// The first signal asks for a clean stop; a second one ends the process.
	ctx, stop := context.WithCancelCause(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		first := <-signals
		signal.Stop(signals)
		if first == os.Interrupt {
			stop(errCtrlC)
		}
		stop(nil)
		time.Sleep(slowStop)
		fmt.Fprintln(os.Stderr, root.Name()+": still finishing what it had begun; a second Ctrl-C or SIGTERM ends it at once")
	}()
	root.SilenceUsage, root.SilenceErrors = true, true
	argsAccepted := false
	onRun(root, func() { argsAccepted = true })
	cmd, err := root.ExecuteContextC(ctx)
	discardUnread()
	if err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), root.Name()+":", err)
		if !argsAccepted { // cobra's own refusals do not say what to do
			fmt.Fprintf(os.Stderr, "To see how to write it, run: %s --help\n", cmd.CommandPath())
		}
	}
	FlushOutput(cmd)
	if err != nil {
		os.Exit(1)
	}
}

// onRun has cmd, and every command under it, call f once its arguments have been accepted.
func onRun(cmd *cobra.Command, f func()) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			f()
			return run(cmd, args)
		}
	}
	for _, sub := range cmd.Commands() {
		onRun(sub, f)
	}
}
