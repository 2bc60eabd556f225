package session

import (
	"testing"
	"time"
)

type writtenSocket struct {
	nopSocket
	at time.Time
}

func (s writtenSocket) Progress() (time.Time, bool) { return s.at, false }

func TestALineIsSlowOnlyIfNoLargeBodyHasLatelyLeftQuickly(t *testing.T) {
	const large = 260_000
	var k uplink
	now := time.Unix(1, 0)
	for _, c := range []struct {
		name        string
		bytes       int
		after, took time.Duration
		isSlow      bool
	}{
		{"a body that the kernel took nearly at once", buffered + 1000, 0, time.Second, false},
		{"a slow one", large, period, 3 * time.Second, true},
		{"a quick one", large, period, time.Second, false},
		{"busy servers", large, period, 9 * time.Second, false},
		{"an hour later", large, time.Hour, 3 * time.Second, true},
	} {
		now = now.Add(c.after)
		k.measure(&turn{link: &Link{socket: writtenSocket{at: now}}, sentAt: now.Add(-c.took)}, c.bytes, now)
		if k.perByte > slowByte != c.isSlow {
			t.Errorf("%s: a byte takes %v", c.name, k.perByte)
		}
	}
}
