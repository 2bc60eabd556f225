package page

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/lanternwall/lanternwall/internal/ui/page/view"
)

// Show the minutes of a newcomer's wait only on a screen. In a log, with its time, they would say
// for good in which round a post that waited was sent.

func minutesLeft(s view.State) int64 {
	return (s.Newcomer + time.Minute.Milliseconds() - 1) / time.Minute.Milliseconds()
}

// FollowWait tells of the newcomer's wait of the client whose page is at url, until ctx ends or that client
// stops. It says the same with posts and without. Its sentences must not be logged.
func FollowWait(ctx context.Context, url string, say func(string)) {
	c := &apiClient{ctx: ctx, transport: new(http.Transport), base: url}
	defer c.transport.CloseIdleConnections()
	for last := (view.State{}); ; {
		var s view.State
		if c.call(http.MethodGet, fmt.Sprint("wait?since=", last.Version), "", &s) != nil {
			return
		}
		if sentence := waitNews(minutesLeft(last), minutesLeft(s)); sentence != "" {
			say(sentence)
		}
		last = s
	}
}

// waitNews speaks when a wait begins, every ten minutes, and when it ends.
func waitNews(before, now int64) string {
	switch {
	case now == 0 && before > 0:
		return "the newcomer's wait is over"
	case now > before || (now+9)/10 < (before+9)/10:
		return fmt.Sprintf("you have only just connected, so a post would wait: about %d min of rounds are left", now)
	}
	return ""
}
