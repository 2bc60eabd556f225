package audit

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/pad"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
)

const (
	labelChallenge = "lanternwall/v1 challenge\x00"
	labelNu        = "lanternwall/v1 product weights\x00"
)

// A Challenge is the random numbers of one round's audit, which nobody can know
// before the close (docs/whole-tables.md, "Challenges"). Goroutines may share it.
type Challenge struct {
	shape      table.Shape
	seed       [32]byte
	alpha, tau field.Element
	gamma      field.Vector // a weight for each element of a cell
	lambda     field.Vector // a weight for each lane
	r          field.Vector // a weight for each element of the table
	rOfKey     pad.Key      // rOfKey.Dot(key) is ⟨r, pad(key)⟩
}

// NewChallenge derives the challenge from the opened coin and from everything
// that the round admitted.
func NewChallenge(s upload.Scheme, coin field.Vector, buckets [][]submission.Ref) *Challenge {
	ch := &Challenge{
		shape:  s.Shape,
		seed:   challengeSeed(s, coin, buckets),
		gamma:  make(field.Vector, table.CellElements),
		lambda: make(field.Vector, table.Lanes),
	}
	stream := field.NewStream(ch.seed)
	for ch.alpha <= field.Element(s.Shape.Width) { // α − p must not be zero
		ch.alpha = stream.Element()
	}
	ch.tau = stream.Element()
	// The count's weight is random too. Were it 1, a false ρ·c could stand in
	// for any count.
	stream.Fill(ch.gamma)
	stream.Fill(ch.lambda)
	ch.r = ch.tableWeights()
	ch.rOfKey = s.Pads().Transpose(ch.r)
	return ch
}

func challengeSeed(s upload.Scheme, coin field.Vector, buckets [][]submission.Ref) [32]byte {
	h := sha256.New()
	b := append([]byte(labelChallenge), s.Federation[:]...)
	b = binary.BigEndian.AppendUint64(b, s.Round)
	h.Write(append(b, coin.Bytes()...))
	for _, members := range buckets {
		b = binary.BigEndian.AppendUint16(b[:0], uint16(len(members)))
		for _, m := range members {
			b = binary.BigEndian.AppendUint16(append(b, m.Batch[:]...), m.Place)
		}
		h.Write(b)
	}
	return [32]byte(h.Sum(nil))
}

// tableWeights returns r, which has λ_l·γ_m/(α − p) at lane l, cell p, element m.
func (ch *Challenge) tableWeights() field.Vector {
	poles := make(field.Vector, ch.shape.Width+1)
	for p := range poles {
		poles[p] = field.Sub(ch.alpha, field.Element(p))
	}
	field.InvertAll(poles)
	r := make(field.Vector, ch.shape.Len())
	for l, lambda := range ch.lambda {
		r[ch.shape.Idle(l)] = field.Mul(field.Mul(lambda, poles[0]), ch.gamma[0])
		for p := 1; p < len(poles); p++ {
			r[ch.shape.Cell(l, p):][:table.CellElements].AddScaled(ch.gamma, field.Mul(lambda, poles[p]))
		}
	}
	return r
}

// nu returns ν: a weight for each product of each of a bucket's clients. They
// differ between clients, so that two false products cannot cancel.
func (ch *Challenge) nu(bucket, clients int) field.Vector {
	b := append([]byte(labelNu), ch.seed[:]...)
	nu := make(field.Vector, clients*products)
	field.NewStream(sha256.Sum256(binary.BigEndian.AppendUint32(b, uint32(bucket)))).Fill(nu)
	return nu
}
