// Package recent is the newest posts of the bulletin, as a client that reads keeps
// them (docs/implementation/client-files.md, "The client's folder"). It is given published rounds and
// nothing else, so it cannot know which posts were the client's own.
//
// The posts fill a ring of pages of one size. A round rewrites only the pages that
// it adds to. The newest round is kept even if it has no posts, so that the ring knows how far it has got.
package recent

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/record"
)

// The ring holds about 23,000 posts of full length.
const Pages, PageSize = 16, 256 << 10

// A Round is the posts of one round, in the record's order.
type Round struct {
	Number uint64
	Closed time.Time // to the second
	Texts  []string  // empty for a post that is withheld

	// Missed is not zero for a gap, which has no texts. The client lacks that many rounds, the last being Number.
	Missed uint64
}

// A page is its serial number, and then each post's round, time, length and text.
const serialSize, postHeaderSize = 8, 8 + 8 + 1

// No post begins with any of these bytes. withheldMarker stands for a withheld post. foundMarker
// begins a text that was found later, which takes the place of a withheld post in its round.
// countMarker comes before a round's posts, with their number in decimal. gapMarker stands for a gap, with its length.
const withheldMarker, foundMarker, countMarker, gapMarker = "\xff", "\xfe", "\xfd", "\xfc"

// maxRoundSize is what a round may take without overwriting its own start, wherever it begins.
const maxRoundSize = (Pages - 1) * (PageSize - serialSize - postHeaderSize - record.MaxText)

type page struct {
	serial uint64 // its place in the ring is this modulo Pages
	size   int    // of its posts, encoded
	rounds []Round
}

func (p *page) add(number uint64, closed int64, text string) {
	if n := len(p.rounds); n == 0 || p.rounds[n-1].Number != number {
		p.rounds = append(p.rounds, Round{Number: number, Closed: time.Unix(closed, 0)})
	}
	last := &p.rounds[len(p.rounds)-1]
	last.Texts, p.size = append(last.Texts, text), p.size+postHeaderSize+len(text)
}

// dropEmptyRound removes the page's last round, if that had no posts.
func (p *page) dropEmptyRound() {
	const empty = countMarker + "0"
	if last := len(p.rounds) - 1; last >= 0 && slices.Equal(p.rounds[last].Texts, []string{empty}) {
		p.rounds, p.size = p.rounds[:last], p.size-postHeaderSize-len(empty)
	}
}

// The zero Ring is empty.
type Ring struct {
	pages  [Pages]page
	serial uint64 // of the page that is filling
}

// Add stores a round, unless the ring has all of that round or of a later one, or could not hold it.
// Of a round that it has, it takes the texts that were withheld. Add returns the pages that have changed.
func (g *Ring) Add(r *record.Record) (changed []int) {
	texts, size := []string{countMarker + strconv.Itoa(len(r.Posts))}, 0
	for _, post := range r.Posts {
		texts = append(texts, cmp.Or(post.Text, withheldMarker))
	}
	for _, text := range texts {
		size += postHeaderSize + len(text)
	}
	if size > maxRoundSize {
		return nil
	}
	if len(g.all(r.Number)) > 0 {
		return g.Fill(r)
	}
	if p := &g.pages[g.serial%Pages]; len(r.Posts) == 0 {
		p.dropEmptyRound() // this one takes its place, in the same write
	}
	for _, text := range texts {
		changed = g.add(r, text, changed)
	}
	return changed
}

// Skip stores a gap, from the ring's end until r. An empty ring begins at round first. A new reader
// begins at round 0, and has missed nothing. Skip returns the pages that have changed.
func (g *Ring) Skip(first uint64, r *record.Record) (changed []int) {
	for _, kept := range g.all(0) {
		first = kept.Number + 1
	}
	if first == 0 || first >= r.Number {
		return nil
	}
	last := &record.Record{Number: r.Number - 1, Closed: r.Closed}
	return g.add(last, gapMarker+strconv.FormatUint(r.Number-first, 10), nil)
}

// Fill stores the texts that a kept round lacked. It returns the pages that have changed.
func (g *Ring) Fill(r *record.Record) (changed []int) {
	kept := g.Since(r.Number)
	if len(kept) == 0 || kept[0].Number != r.Number || len(kept[0].Texts) != len(r.Posts) {
		return nil // the round has been overwritten
	}
	have := map[string]int{}
	for _, text := range kept[0].Texts {
		have[text]++
	}
	for _, post := range r.Posts {
		have[post.Text]--
		if have[post.Text] < 0 && post.Withheld == nil {
			changed = g.add(r, foundMarker+post.Text, changed)
		}
	}
	return changed
}

func (g *Ring) add(r *record.Record, text string, changed []int) []int {
	if serialSize+g.pages[g.serial%Pages].size+postHeaderSize+len(text) > PageSize {
		g.serial++
		g.pages[g.serial%Pages] = page{serial: g.serial}
	}
	i := int(g.serial % Pages)
	g.pages[i].add(r.Number, r.Closed.Unix(), text)
	if !slices.Contains(changed, i) {
		changed = append(changed, i)
	}
	return changed
}

// Since returns the kept rounds, oldest first, starting at round from. It leaves out a round that is not
// whole, because its start has been overwritten or one of its pages was never written. A gap stands for the
// rounds of a page that is missing between two others.
func (g *Ring) Since(from uint64) []Round {
	return slices.DeleteFunc(g.all(from), func(r Round) bool { return len(r.Texts) == 0 && r.Missed == 0 })
}

// all is [Ring.Since] with the rounds that had no posts.
func (g *Ring) all(from uint64) (rounds []Round) {
	type attempt struct {
		Round
		count int
		gaps  []int // where its withheld posts are
		lost  int   // how many pages before it are missing
	}
	var attempts []*attempt
	latest := map[uint64]*attempt{} // by round
	lost := 0
	for age := range uint64(Pages) {
		p := &g.pages[(g.serial+1+age)%Pages]
		if p.serial+Pages <= g.serial || len(p.rounds) == 0 {
			lost++ // it was damaged, or the write that should have replaced it was lost
			continue
		}
		for _, r := range p.rounds {
			a := latest[r.Number]
			for _, text := range r.Texts {
				switch marker, rest := text[:1], text[1:]; {
				case marker == countMarker:
					a = &attempt{Round: Round{Number: r.Number, Closed: r.Closed}, lost: lost}
					a.count, _ = strconv.Atoi(rest) // the file is authenticated
					attempts, latest[r.Number] = append(attempts, a), a
				case marker == gapMarker:
					missed, _ := strconv.ParseUint(rest, 10, 64)
					gap := Round{Number: r.Number, Closed: r.Closed, Texts: []string{}, Missed: missed}
					attempts = append(attempts, &attempt{Round: gap, lost: lost})
				case a == nil:
				case marker == withheldMarker:
					a.gaps, a.Texts = append(a.gaps, len(a.Texts)), append(a.Texts, "")
				case marker != foundMarker:
					a.Texts = append(a.Texts, text)
				case len(a.gaps) > 0:
					a.Texts[a.gaps[0]], a.gaps = rest, a.gaps[1:]
				}
			}
		}
	}
	var previous *attempt
	for _, a := range attempts {
		if len(a.Texts) != a.count {
			continue
		}
		if first := a.Number + 1 - max(a.Missed, 1); previous != nil && previous.lost < a.lost && previous.Number+1 < first {
			rounds = append(rounds, Round{Number: first - 1, Closed: a.Closed, Texts: []string{}, Missed: first - 1 - previous.Number})
		}
		rounds, previous = append(rounds, a.Round), a
	}
	return slices.DeleteFunc(rounds, func(r Round) bool { return r.Number < from })
}

// Snapshot encodes a page, in PageSize bytes.
func (g *Ring) Snapshot(i int) []byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, PageSize), g.pages[i].serial)
	for _, r := range g.pages[i].rounds {
		for _, text := range r.Texts {
			b = binary.BigEndian.AppendUint64(b, r.Number)
			b = binary.BigEndian.AppendUint64(b, uint64(r.Closed.Unix()))
			b = append(append(b, byte(len(text))), text...)
		}
	}
	return b[:PageSize]
}

// Load puts a page back, as far as it can be read.
func (g *Ring) Load(i int, snapshot []byte) {
	var p page
	var number, closed uint64
	var text cryptobyte.String
	s := cryptobyte.String(snapshot[:min(len(snapshot), PageSize)])
	if !s.ReadUint64(&p.serial) || p.serial%Pages != uint64(i) {
		return
	}
	for s.ReadUint64(&number) && s.ReadUint64(&closed) && s.ReadUint8LengthPrefixed(&text) && len(text) > 0 {
		p.add(number, int64(closed), string(text))
	}
	g.pages[i], g.serial = p, max(g.serial, p.serial)
}
