package main

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/demo"
	"github.com/lanternwall/lanternwall/internal/sys/shell"
)

func demoCommand() *cobra.Command {
	var o demo.Options
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a whole federation on this machine, and post to it",
		Long: `Demo starts seven server processes, a crowd of cover clients and a client of your
own, all on loopback, and says what to try. Each run begins a new federation.

Once all is ready it writes DIR/federation.toml, and DIR/demo.json with the URLs
"bulletin", "client", "metrics", "desk", "door" and "invitation". The last two run a client
in your browser. Unless this program is a release, that takes Go and the repository. Your
other client's folder is DIR/client.`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().StringVar(&o.Dir, "dir", "demo", "keep the demo's files in `DIR`")
	cmd.Flags().DurationVar(&o.Period, "period", 5*time.Second, "time between rounds")
	cmd.Flags().IntVar(&o.Crowd, "crowd", 24, "number of cover clients")
	cmd.Flags().StringVar((*string)(&o.Tables), "tables", string(federation.DefaultTables),
		"the `KIND` of table that clients send: factored or whole")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.Program, err = os.Executable(); err != nil {
			return err
		}
		ctx, stop := context.WithCancel(cmd.Context())
		defer stop()
		o.Command, o.Out = shell.Quote(os.Args[0]), cmd.OutOrStdout()
		if builtByGoRun(o.Program) {
			o.Command = "go run ./cmd/lanternwall"
			go stopWithParent(ctx, stop)
		}
		return demo.Run(ctx, o)
	}
	return cmd
}

// builtByGoRun recognises the go command's temporary folder and its cache.
func builtByGoRun(program string) bool {
	dir := filepath.ToSlash(filepath.Dir(program))
	return regexp.MustCompile(`/go-build\d+/b\d+/exe$|/[0-9a-f]{64}-d$`).MatchString(dir)
}

// stopWithParent is needed because "go run" dies of a SIGTERM without passing
// it on, which would leave the demo running with nobody attached.
func stopWithParent(ctx context.Context, stop func()) {
	for parent := os.Getppid(); os.Getppid() == parent && ctx.Err() == nil; {
		time.Sleep(100 * time.Millisecond)
	}
	stop()
}
