package demo

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/internal/desk"
)

// startDesk plays a newsroom's desk, and returns its sign-in address.
func (d *demo) startDesk(ctx context.Context) (url string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	opened, err := desk.Open(d.net.Federation, desk.Options{Dir: filepath.Join(d.net.Dir, "desk"), Listener: listener})
	if err != nil {
		listener.Close()
		return "", err
	}
	d.clients.Go(func() {
		defer opened.Close()
		d.fail(opened.Run(ctx, bulletin.NewReader(d.net.Federation), slog.New(slog.DiscardHandler)))
	})
	return opened.SignIn(), nil
}
