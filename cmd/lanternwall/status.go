package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status --home DIR",
		Short: "Show how a server and its peers are, and what to do about it",
		Long: `Status shows the open rounds, the peers and which of them lag or have lied, the
newsrooms and the motions on them. It exits with 0 only if this server is serving.`,
		Args: cobra.NoArgs,
	}
	home := folderFlag(cmd, "the server's")
	address := cmd.Flags().String("address", "",
		"ask the private port at `HOST:PORT`, which needs no access to the folder")
	asJSON := cmd.Flags().Bool("json", false, "print one JSON object")
	cmd.MarkFlagsMutuallyExclusive("home", "address")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		var status *health.Status
		if *address != "" {
			status, err = operator.PrivatePort(*address).Status(cmd.Context())
		} else {
			status, err = operator.StatusOf(cmd.Context(), *home)
		}
		if err != nil {
			return err
		}
		if report := operator.Assess(status); *asJSON {
			var encoded []byte
			if encoded, err = json.Marshal(report); err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s\n", sanitize.JSON(encoded)) // peers wrote some of it
			}
		} else {
			err = report.Print(cmd.OutOrStdout())
		}
		if err == nil && status.State != health.Serving {
			return fmt.Errorf("server %d is not serving: see the advice above", status.Server)
		}
		return err
	}
	return cmd
}
