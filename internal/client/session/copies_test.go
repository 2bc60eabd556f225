package session

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A copyLog notes the header that each finding of a copy says to follow.
type copyLog struct {
	*testSession
	found []submission.Name
}

func (c *copyLog) CopyFound(header submission.Name) { c.found = append(c.found, header) }

func (c *copyLog) report(server int, round uint64, header byte) {
	c.copies.queue = c
	last := submission.Admission{Round: round, Header: submission.Name{header}}
	c.copies.onStatus(&Link{peer: c.servers.peers[server], status: &wire.Status{Standing: federation.Enrolled, Next: 100, Last: last}})
}

func TestALiarCannotHaveOneCopyFoundAgainAndAgain(t *testing.T) {
	c := &copyLog{testSession: start()}
	c.report(1, 50, 7)
	c.report(2, 50, 7)
	for round := range uint64(10) {
		c.report(0, 10+round, 9)
	}
	if clearing := c.copies.countClearing(51); len(c.found) != 1 || clearing != 2 {
		t.Fatalf("the posts were kept %d times, and %d of the 2 honest servers clear the next round", len(c.found), clearing)
	}
	for server := range MinAgreeing {
		c.report(server, 51, 8)
	}
	if len(c.found) != 2 {
		t.Error("the copy's next admission was not found")
	}
}

// Each of the liar's reports meets two more honest ones.
func TestALiarCannotHaveOneCopyFoundThreeTimes(t *testing.T) {
	knownbug.Mark(t, "copy-found-again")
	c := &copyLog{testSession: start()}
	for i := range 3 {
		c.report(0, 10+uint64(i), 9)
		c.report(1+2*i, 50, 7)
		c.report(2+2*i, 50, 7)
	}
	if len(c.found) > 1 {
		t.Errorf("the posts were kept %d times", len(c.found))
	}
}

func TestALiarCannotChooseTheHeaderThatIsFollowed(t *testing.T) {
	for _, told := range []struct {
		round        uint64
		header, want byte
	}{{50, 7, 7}, {50, 9, 0}, {49, 9, 0}} {
		c := &copyLog{testSession: start()}
		c.report(0, told.round, told.header)
		c.report(1, 50, 7)
		c.report(2, 50, 7)
		if !slices.Equal(c.found, []submission.Name{{told.want}}) {
			t.Errorf("%+v: the client follows %v", told, c.found)
		}
	}
}

func TestHonestServersHaveACopyFoundOnce(t *testing.T) {
	c := &copyLog{testSession: start()}
	for server := range c.servers.peers {
		c.report(server, 50, 7)
	}
	if len(c.found) != 1 {
		t.Errorf("the posts were kept %d times", len(c.found))
	}
}
