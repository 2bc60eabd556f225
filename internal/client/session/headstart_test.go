package session

import (
	"testing"
	"time"
)

type writtenSocket struct {
	nopSocket
	at      time.Time
	writing bool
}

func (s writtenSocket) Progress() (time.Time, bool) { return s.at, s.writing }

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
		k.measure(&turn{link: &Link{socket: writtenSocket{at: now}}, sentAt: now.Add(-c.took), hasBody: true}, c.bytes, now)
		if k.perByte > slowByte != c.isSlow {
			t.Errorf("%s: a byte takes %v", c.name, k.perByte)
		}
	}
}

func TestALineWhoseSpeedCannotBeSeenIsSlow(t *testing.T) {
	now := time.Unix(1, 0)
	for name, c := range map[string]struct{ proxied, writing, hasBody, isSlow bool }{
		"a quick line":                   {hasBody: true},
		"behind a proxy":                 {proxied: true, hasBody: true, isSlow: true},
		"receipts before the body's end": {writing: true, hasBody: true, isSlow: true},
		"receipts for another's copy":    {isSlow: true},
	} {
		s := start()
		k := New(Config{Federation: s.fed, Proxied: c.proxied, Network: s, Queue: s}, s.time).uploader.uplink
		k.measure(&turn{link: &Link{socket: writtenSocket{at: now, writing: c.writing}}, sentAt: now, hasBody: c.hasBody}, 260_000, now)
		if k.perByte > slowByte != c.isSlow {
			t.Errorf("%s: a byte takes %v", name, k.perByte)
		}
	}
}
