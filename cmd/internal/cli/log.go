package cli

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lanternwall/lanternwall/internal/sys/logqueue"
)

// DetachOutput is for a command that runs until it is stopped. From now on it never waits for whoever
// reads its output, and it outlives them. It returns a log to standard error, which becomes the default.
func DetachOutput(cmd *cobra.Command, asJSON bool, level slog.Level) *slog.Logger {
	logTo := func(w io.Writer) *slog.Logger {
		if asJSON {
			return slog.New(slog.NewJSONHandler(w, &slog.HandlerOptions{Level: level}))
		}
		return slog.New(slog.NewTextHandler(w, &slog.HandlerOptions{Level: level}))
	}
	notice := func(dropped int) []byte {
		var line bytes.Buffer
		logTo(&line).Warn("lines are missing here, because the output did not take them", "dropped", dropped)
		return line.Bytes()
	}
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	cmd.SetOut(logqueue.New(cmd.OutOrStdout(), notice))
	cmd.SetErr(logqueue.New(cmd.ErrOrStderr(), notice))
	slog.SetDefault(logTo(cmd.ErrOrStderr()))
	return slog.Default()
}

// FlushOutput gives detached output a little time to be written, before the process ends.
func FlushOutput(cmd *cobra.Command) {
	for _, w := range []io.Writer{cmd.OutOrStdout(), cmd.ErrOrStderr()} {
		if queue, ok := w.(*logqueue.Writer); ok {
			queue.Flush()
		}
	}
}
