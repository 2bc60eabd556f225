package serve

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

const (
	slowStop    = 2 * time.Second
	longestStop = 30 * time.Second
)

var errStuck = errors.New("the server has ended before all its work had stopped, which loses nothing that it had saved: " +
	"check whether its disk answers")

// runUntilStopped calls run, but waits for it no longer than longestStop after ctx has ended. A call to a
// disk that does not answer cannot be interrupted, and a server's files are made to outlast a crash.
func runUntilStopped(ctx context.Context, logger *slog.Logger, run func() error) error {
	running, cancel := context.WithCancel(context.Background())
	defer cancel()
	result := make(chan error, 2)
	go func() { result <- run() }()
	defer context.AfterFunc(ctx, func() {
		if wait.Sleep(running, slowStop) {
			logger.Warn("still finishing work in order to stop; a second signal ends the server at once", "at_most", longestStop)
		}
		if wait.Sleep(running, longestStop-slowStop) {
			result <- errStuck
		}
	})()
	return <-result
}
