package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/cmd/internal/serve"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/shell"
)

func frontCommand() *cobra.Command {
	return groupCommand("front", "Add processes that hold a server's clients, for a large crowd",
		addFrontCommand(), serve.RunFrontCommand(), listFrontsCommand(), removeFrontCommand())
}

func addFrontCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME --home DIR",
		Short: "List a new front, and write the file that it runs from",
		Long: `Add makes a key for a front, lists it in the server's folder, and writes one secret
file for "lanternwall front run". The server may be running or stopped.

The front dials the server's port for peers. It listens as the server does, so on
the server's machine the two share their ports.`,
		Example: `  lanternwall front add east-1
  lanternwall front add east-2 --server 10.0.0.5:7402`,
		Args: exactArgs(1),
	}
	var options operator.FrontOptions
	home := folderFlag(cmd, "the server's")
	out := cmd.Flags().String("out", "", "the `FILE` to write (default NAME.front)")
	cmd.Flags().StringVar(&options.Server, "server", "", "the `HOST:PORT` that the front dials, if not that on the server's card")
	cmd.Flags().StringVar(&options.Clients, "clients", "", "the `ADDRESS` of its port for clients, if not as in server.toml")
	cmd.Flags().StringVar(&options.Web, "web", "", "the `ADDRESS` of its web port, if not as in server.toml, or none")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file := cmp.Or(*out, args[0]+".front")
		if err := operator.AddFront(*home, args[0], file, options); err != nil {
			return err
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "Added %s. Its file is secret. Move it to the front's machine, and run there:\n\n    lanternwall front run %s\n",
			args[0], shell.Quote(file))
		return err
	}
	return cmd
}

func listFrontsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list --home DIR", Short: "Show a server's fronts, and how they are", Args: cobra.NoArgs}
	home := folderFlag(cmd, "the server's")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return operator.ListFronts(cmd.Context(), *home, cmd.OutOrStdout())
	}
	return cmd
}

func removeFrontCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NAME --home DIR",
		Short: "Cut a front off, and make its file worthless",
		Long: `Remove takes a front off the list. A running server cuts it off at once, with its
clients. Unless the front is stolen, stop it first, so that it drains.`,
		Args: exactArgs(1),
	}
	home := folderFlag(cmd, "the server's")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		done, err := operator.RemoveFront(cmd.Context(), *home, args[0])
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), done)
		}
		return err
	}
	return cmd
}
