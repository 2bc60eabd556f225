package serve

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

type lines chan string

func (l lines) Write(p []byte) (int, error) { l <- string(p); return len(p), nil }

func TestASignalEndsAServerWhoseWorkIsStuck(t *testing.T) {
	for takes, want := range map[time.Duration]error{0: nil, longestStop / 2: nil, time.Hour: errStuck} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
			defer cancel()
			began, log := time.Now(), make(lines, 1)
			err := runUntilStopped(ctx, slog.New(slog.NewTextHandler(log, nil)), func() error {
				<-ctx.Done()
				select {
				case <-time.After(takes):
				case <-t.Context().Done():
				}
				return nil
			})
			took := time.Since(began) - 24*time.Hour
			if err != want || took != min(takes, longestStop) || len(log) > 0 != (takes > slowStop) {
				t.Errorf("with work of %v left, it ended after %v and %d lines: %v", takes, took, len(log), err)
			}
		})
	}
}
