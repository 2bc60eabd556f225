// Package cli is the commands for sources and readers, which both programs have.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Root returns a program with those commands. More for readers may be given.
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

// Group adds commands under a title.
func Group(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, c := range commands {
		c.GroupID = title
		root.AddCommand(c)
	}
}

// Main runs a program.
func Main(root *cobra.Command) {
	// The first signal asks for a clean stop; a second one ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	root.SilenceUsage, root.SilenceErrors = true, true
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, root.Name()+":", err)
		os.Exit(1)
	}
}
