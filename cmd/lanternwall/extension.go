package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/browser/extension"
)

func extensionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "extension --federation FILE --out DIR",
		Short: "Write the client as an extension for Chromium and one for Firefox",
		Long: `Extension writes two packages that keep a browser in the crowd with no tab open. They are for
one federation, and take the invitations of all its newsrooms. The same release, federation
file and flags give the same bytes, so anyone can check what is published.

Whoever publishes an extension can change it for everyone, and read what is posted through it.
See docs/browser.md.`,
		Args: cobra.NoArgs,
	}
	var o extension.Options
	file := cmd.Flags().String("federation", "federation.toml", "the federation's `FILE`")
	out := cmd.Flags().String("out", "extension", "write the packages into `DIR`")
	cmd.Flags().StringVar(&o.Door, "door", "", "let people join with one press, through the door at `URL`")
	cmd.Flags().BoolVar(&o.Light, "light", false, "save data: those who join are sent no posts, and cannot read in the extension")
	cmd.Flags().StringVar(&o.Version, "version", extension.DefaultVersion, "the extension's version `NUMBER`; raise it for each update")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := o.Check(); err != nil {
			return err
		}
		fed, err := federation.Load(*file)
		if err != nil {
			return err
		}
		if warning, err := browser.CheckServers(fed); err != nil {
			return err
		} else if warning != "" {
			fmt.Fprintln(cmd.ErrOrStderr(), "warning:", warning)
		}
		program, err := browser.Load(cmd.Context())
		if err != nil {
			return err
		}
		if err := extension.Write(*out, program, fed, o); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s and %s.\nPublish a higher --version whenever a server moves or is replaced.\n",
			filepath.Join(*out, extension.Chromium), filepath.Join(*out, extension.Firefox))
		return err
	}
	return cmd
}
