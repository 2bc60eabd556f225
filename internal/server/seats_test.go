package server

import "testing"

func TestFewClientsCannotTakeManySeats(t *testing.T) {
	const hostile = 2000
	cs := clients{byNumber: map[uint32]*clientState{}}
	var all, ended []*session
	for i := range hostile * maxPerClient {
		c := new(session)
		c.hangUp = func() { ended = append(ended, c) }
		c.client = cs.join(uint32(i/maxPerClient), c)
		all = append(all, c)
		for _, old := range ended {
			if old == c {
				t.Fatal("a client's newest connection was ended")
			}
			cs.leave(old)
			old.client = nil
		}
		ended = nil
	}
	if got := cs.count(); got < hostile || got > hostile+maxSpare {
		t.Errorf("%d clients have %d seats", hostile, got)
	}
	for _, c := range all {
		cs.leave(c)
	}
	if cs.sessions != 0 || cs.spare != 0 {
		t.Errorf("all have left, yet %d sessions and %d spare ones are counted", cs.sessions, cs.spare)
	}
}

func TestSeatsFollowTheLimitOnOpenFiles(t *testing.T) {
	for files, want := range map[uint64]int{1024: 512, 20_000: 15_000, 65_536: 60_536, 1<<64 - 1: 500_000} {
		if got := seatsFor(files); got != want {
			t.Errorf("%d files give %d seats, want %d", files, got, want)
		}
	}
}
