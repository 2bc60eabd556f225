package operator

import (
	"fmt"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
)

// lastCopies names each text that this server has, and that at most two peers say that they have.
// Those two may be lying. Three must say that they lack it, so liars alone cannot make up a post. With fewer, the note names none.
func lastCopies(s *health.Status) (notes []string) {
	var seen []archive.Gap
	cutLists := 0
	for _, p := range s.Peers {
		if isCut(p.MissingTexts) {
			cutLists++
		}
		for _, gap := range p.MissingTexts.Newest {
			if !lists(seen, gap) {
				seen = append(seen, gap)
			}
		}
	}
	unsure, tooFew := cutLists > federation.Faulty, false
	for _, gap := range seen {
		lacking, holders := 0, []int{}
		for _, p := range s.Peers {
			if lists(p.MissingTexts.Newest, gap) {
				lacking++
			} else if heard := p.Build != "" && !p.Unheard; heard && p.Connected && gap.Round < p.Published && covers(p.MissingTexts, gap) {
				holders = append(holders, p.Server)
			}
		}
		post := fmt.Sprintf("round %d, post %d", gap.Round, gap.Post)
		switch {
		case len(holders) > federation.Faulty || gap.Round >= s.NextRound || lists(s.MissingTexts.Newest, gap):
		case lacking <= federation.Faulty:
			tooFew = true
		case !covers(s.MissingTexts, gap):
			unsure = true
		case lacking == len(s.Peers):
			notes = append(notes, fmt.Sprintf("This server has the only copy of %s.", post))
		case len(holders) == 0:
			notes = append(notes, fmt.Sprintf("This server has %s. No other is known to have it.", post))
		default:
			notes = append(notes, fmt.Sprintf("This server has %s. Of the others, only %v say that they have it.", post, holders))
		}
	}
	if unsure {
		notes = append(notes, "Servers lack more texts than they can list, so this one may have the last copy of older texts.")
	}
	if tooFew {
		notes = append(notes, "Some servers lack texts, and too few of the others have answered, so this one may have the last copy of those.")
	}
	return notes
}

// assessUnchecked keeps "All is well" from a server that cannot know it yet, since operators erase disks on that word.
func (r *Report) assessUnchecked() {
	if r.Home == "" {
		r.advise("This server does not say which folder it runs from. If it is of an older version, it has not checked its archive either: restart it with this one before you erase any other copy.")
	}
	if c := r.ArchiveCheck; c != nil && c.Problem != "" {
		r.advise("This server cannot check round %d of its archive (%s). It keeps trying. Until that is done, erase no other copy.", c.Done, sanitize.Text(c.Problem))
	} else if c != nil {
		r.advise("This server has checked %d of the %d rounds on its disk, and needs no help. Until that is done, erase no other copy.", c.Done, c.Of)
	}
	var unheard []int
	for _, p := range r.Peers {
		if p.Unheard {
			unheard = append(unheard, p.Server)
		}
	}
	if unheard != nil {
		r.advise("This server is still asking servers %v which texts they have, so it cannot tell whether it has a last copy. Look again in a moment. Until then, keep data/archive.", unheard)
	}
}

func lists(gaps []archive.Gap, gap archive.Gap) bool {
	return slices.ContainsFunc(gaps, func(g archive.Gap) bool { return g.Round == gap.Round && g.Post == gap.Post })
}

func isCut(m health.MissingTexts) bool { return m.Total > len(m.Newest) }

// covers reports whether m would list the gap, if its server lacked that text.
func covers(m health.MissingTexts, gap archive.Gap) bool {
	return !isCut(m) || len(m.Newest) > 0 && m.Newest[len(m.Newest)-1].Round < gap.Round
}
