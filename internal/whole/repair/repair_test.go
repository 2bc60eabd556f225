package repair_test

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/repair"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
)

// A dealt submission is in all seven servers' hands.
type dealt struct{ *submission.Draft }

func deal() dealt {
	d := submission.Scheme{Shape: table.ShapeFor(1)}.Draw(1)
	d.Encrypt(table.Entry{})
	d.Commit()
	d.Sign(federation.NewNewsroomKey())
	return dealt{d}
}

func (d dealt) part(server int) (*submission.Seeds, field.Vector) {
	var seeds submission.Seeds
	for i, pair := range share.Held(server) {
		seeds[i] = d.Seeds[pair]
	}
	fragment := make(field.Vector, d.Scheme.FragmentLen())
	share.Fragment(fragment, d.Ciphertext, server)
	return &seeds, fragment
}

func (d dealt) piece(from, to int) repair.Piece {
	seeds, fragment := d.part(from)
	return repair.Piece{From: from, To: to, Seeds: repair.SeedsFor(seeds, from, to), Fragment: fragment}
}

func TestAnyThreeHelpersSuffice(t *testing.T) {
	d := deal()
	for set := range 1 << share.Servers {
		var helpers, others []int
		for server := 1; server <= share.Servers; server++ {
			if set>>(server-1)&1 == 1 {
				helpers = append(helpers, server)
			} else {
				others = append(others, server)
			}
		}
		for _, to := range others {
			var pieces repair.Pieces
			for _, from := range helpers {
				p := d.piece(from, to)
				if err := p.Check(d.Scheme, d.Header); err != nil {
					t.Fatalf("from %d to %d: %v", from, to, err)
				}
				pieces.Add(p)
			}
			enough := len(helpers) >= 3
			if (pieces.Seeds() != nil) != enough || pieces.HasFragment() != enough {
				t.Fatalf("server %d, helped by %v: whole is not %v", to, helpers, enough)
			}
			if seeds, fragment := d.part(to); enough && (*pieces.Seeds() != *seeds || !slices.Equal(pieces.Fragment(to), fragment)) {
				t.Fatalf("server %d, helped by %v, has the wrong part", to, helpers)
			}
		}
	}
}

func TestOnlyTheAskersOwnSeedsAreGiven(t *testing.T) {
	d := deal()
	for from := 1; from <= share.Servers; from++ {
		for to := 1; to <= share.Servers; to++ {
			own, _ := d.part(to)
			for seed := range slices.Chunk(d.piece(from, to).Seeds, len(submission.Seed{})) {
				if !slices.Contains(own[:], submission.Seed(seed)) {
					t.Fatalf("server %d gave server %d a seed that was not dealt to it", from, to)
				}
			}
		}
	}
}

func TestFalsePiecesAreRefused(t *testing.T) {
	d := deal()
	for name, spoil := range map[string]func(*repair.Piece){
		"a wrong seed":       func(p *repair.Piece) { p.Seeds[len(p.Seeds)-1] ^= 1 },
		"too few seeds":      func(p *repair.Piece) { p.Seeds = p.Seeds[1:] },
		"a seed too many":    func(p *repair.Piece) { p.Seeds = append(p.Seeds, p.Seeds[:len(submission.Seed{})]...) },
		"a wrong fragment":   func(p *repair.Piece) { p.Fragment[0] = field.Add(p.Fragment[0], 1) },
		"a short fragment":   func(p *repair.Piece) { p.Fragment = p.Fragment[1:] },
		"another's fragment": func(p *repair.Piece) { _, p.Fragment = d.part(3) },
	} {
		p := d.piece(1, 2)
		spoil(&p)
		if p.Check(d.Scheme, d.Header) == nil {
			t.Errorf("%s passed", name)
		}
	}
}

// A hostile client can sign a header that names fragments of any length.
func TestAFragmentMustFitTheRound(t *testing.T) {
	d := deal()
	p, larger := d.piece(1, 2), submission.Scheme{Shape: table.ShapeFor(100)}
	if p.Check(larger, d.Header) == nil {
		t.Error("a fragment of another size of table passed")
	}
	if p.Fragment = nil; p.Check(larger, d.Header) != nil {
		t.Error("seeds alone did not pass")
	}
}

// Whatever passes the check is what the client dealt.
func FuzzPiece(f *testing.F) {
	d := submission.Scheme{Shape: table.ShapeFor(1)}.Draw(1)
	for pair := range d.Seeds { // the same in every process, so that inputs can be kept
		d.Seeds[pair] = submission.Seed{byte(pair)}
	}
	d.Encrypt(table.Entry{})
	d.Commit()
	right := dealt{d}.piece(2, 5)
	f.Add(right.Seeds, right.Fragment.Bytes())
	f.Add(right.Seeds, []byte{})
	f.Fuzz(func(t *testing.T, seeds, fragment []byte) {
		words, err := field.Parse(fragment, len(fragment)/field.WordSize)
		p := repair.Piece{From: 2, To: 5, Seeds: seeds, Fragment: words}
		if err != nil || p.Check(d.Scheme, d.Header) != nil {
			return
		}
		if !slices.Equal(seeds, right.Seeds) || len(words) > 0 && !slices.Equal(words, right.Fragment) {
			t.Error("a false piece passed")
		}
		new(repair.Pieces).Add(p)
	})
}
