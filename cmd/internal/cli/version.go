package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/internal/sys/version"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this program and of its protocol",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "lanternwall %s, protocol %s, %s %s/%s\n",
				version.String(), wire.Version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
