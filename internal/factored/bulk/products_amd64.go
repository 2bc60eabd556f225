//go:build !purego

//lint:file-ignore U1000 the linter does not see that the assembly reads the tables

package bulk

import (
	"bytes"
	"sync"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
)

// Outer products are a product of matrices, and are worked out like one. A panel of the right
// factors stays in the first cache, while the left factors pass by in the order of their use. A few
// rows of sums, as wide as the panel, stay in registers.
const (
	panelColumns = 128
	panelLists   = 128 // 16 KiB in all
	mostRows     = 192 // at a time
)

// nibbleBits has what each bit of a byte of two nibbles stands for, highest first, in the field of AES.
var nibbleBits = func() (bits [8]byte) {
	for i := range bits {
		bits[i] = toAES(gf.FromNibble(8 >> (i % 4)))
	}
	return bits
}()

// A workspace holds copies of shares, and is erased after use.
type workspace struct {
	panel   [panelLists][panelColumns]byte
	factors [mostRows / 8 * panelLists][64]byte // of eight rows, for two products
}

// idle has as many workspaces as were ever in use at once. A sync.Pool would drop them at times.
var idle struct {
	sync.Mutex
	workspaces []*workspace
}

func takeWorkspace() (w *workspace) {
	idle.Lock()
	defer idle.Unlock()
	last := len(idle.workspaces) - 1
	if last < 0 {
		return new(workspace)
	}
	w, idle.workspaces = idle.workspaces[last], idle.workspaces[:last]
	return w
}

func (w *workspace) release() {
	clear(w.panel[:])
	idle.Lock()
	defer idle.Unlock()
	idle.workspaces = append(idle.workspaces, w)
}

func addNibbleProductsSIMD(table, left, right []byte, rows, columns, n int) (done bool) {
	if !useAVX2 || rows%8 != 0 || columns%panelColumns != 0 {
		return false
	}
	w := takeWorkspace()
	defer w.release()
	add := (*workspace).addAVX2
	if useGFNI {
		add = (*workspace).addGFNI
	}
	for row := 0; row < rows; row += mostRows {
		part := table[row*columns : min(row+mostRows, rows)*columns]
		for i := 0; i < n; i += 2 * panelLists {
			add(w, block{part, left[i*rows+row:], right[i/2*columns:], min(mostRows, rows-row), columns, min(panelLists, (n-i)/2), rows})
		}
	}
	return true
}

// A block is as much of the work as a workspace has room for.
type block struct {
	table, left, right   []byte
	rows, columns, pairs int
	stride               int // between lists of left
}

// addGFNI does two products with one instruction: a matrix multiplies each nibble of a byte by its
// own factor, and adds the two.
func (w *workspace) addGFNI(b block) {
	matrices := w.factors[:b.rows/8*b.pairs]
	defer clear(matrices)
	for row := 0; row < b.rows; row += 8 {
		matricesGFNI(&matrices[row/8*b.pairs], &b.left[row], b.stride, b.pairs)
	}
	for column := 0; column < b.columns; column += panelColumns {
		for i := range b.pairs {
			w.panel[i] = [panelColumns]byte(b.right[i*b.columns+column:])
		}
		for row := 0; row < b.rows; row += 8 {
			addTileGFNI(&b.table[row*b.columns+column], b.columns, &w.panel[0], &matrices[row/8*b.pairs], b.pairs)
		}
	}
}

// addAVX2 looks products up with shuffles. A shuffle takes four bits and gives eight, which is one
// whole product, or four thirds: it adds a third of two products to two rows.
func (w *workspace) addAVX2(b block) {
	shuffles := w.factors[:b.rows/8*b.pairs]
	defer clear(shuffles)
	for i := range thirds {
		t := &thirds[i]
		for row := 0; row < b.rows; row += 8 {
			shufflesAVX2(&shuffles[row/8*b.pairs], &b.left[row], b.stride, b.pairs, &t.times)
		}
		for column := 0; column < b.columns; column += panelColumns {
			panelAVX2(&w.panel[0], &b.right[column], b.columns, b.pairs, &t.right)
			for row := 0; row < b.rows; row += 4 {
				addTileAVX2(&b.table[row*b.columns+column], b.columns, &w.panel[0], &shuffles[row/8*b.pairs][row%8*8], b.pairs, &t.join)
			}
		}
	}
}

// A third is one term of Karatsuba's product. A nibble is r + r′ω, with r and r′ in GF(4), which has
// two bits. A byte is l + l′ω, with l and l′ in GF(4) + GF(4)·x, which has four. Their product is
//
//	lr·(1 + ω) + l′r′·(ω + ω²) + (l + l′)(r + r′)·ω.
type third struct {
	right [16]byte         // each nibble's r, r′ or r + r′
	times [2][256][16]byte // each byte's l, l′ or l + l′, times the low two bits of a nibble, or the high two
	join  [16]byte         // each such product, times the term's constant
}

var thirds = func() (thirds [3]third) {
	omega, g := gf.FromNibble(2), gf.FromNibble(6)
	twoBits := [4]byte{0, 1, g, g ^ 1}
	fourBits := shuffle(func(l byte) byte { return twoBits[l&3] ^ gf.Mul(twoBits[l>>2], 2) })
	nibbles := shuffle(gf.FromNibble)
	for i, constant := range []byte{1 ^ omega, omega ^ gf.Mul(omega, omega), omega} {
		t, choose := &thirds[i], func(a, b int) int { return [...]int{a, b, a ^ b}[i] }
		t.join = shuffle(func(l byte) byte { return gf.Mul(fourBits[l], constant) })
		for r := range 16 {
			nibble := bytes.IndexByte(nibbles[:], twoBits[r&3]^gf.Mul(twoBits[r>>2], omega))
			t.right[nibble] = byte(choose(r&3, r>>2))
		}
		for l := range 256 {
			b, part := fourBits[l&15]^gf.Mul(fourBits[l>>4], omega), fourBits[choose(l&15, l>>4)]
			for r, factor := range twoBits {
				product := byte(bytes.IndexByte(fourBits[:], gf.Mul(part, factor)))
				for other := range 4 {
					t.times[0][b][r|other<<2], t.times[1][b][r<<2|other] = product, product
				}
			}
		}
	}
	return thirds
}()

// matricesGFNI makes the matrices of eight rows from each pair of lists of left.
//
//go:noescape
func matricesGFNI(matrices *[64]byte, left *byte, stride, pairs int)

// addTileGFNI adds some pairs of products, at least one, to eight rows of a table.
//
//go:noescape
func addTileGFNI(table *byte, stride int, panel *[panelColumns]byte, matrices *[64]byte, pairs int)

// shufflesAVX2 makes a shuffle for each two of eight rows, from each pair of lists of left.
//
//go:noescape
func shufflesAVX2(shuffles *[64]byte, left *byte, stride, pairs int, times *[2][256][16]byte)

// panelAVX2 copies lists of right to a panel, with two bits for each nibble.
//
//go:noescape
func panelAVX2(panel *[panelColumns]byte, right *byte, stride, pairs int, bits *[16]byte)

// addTileAVX2 adds a third of some pairs of products to four rows. Their shuffles are 32 bytes of each 64.
//
//go:noescape
func addTileAVX2(table *byte, stride int, panel *[panelColumns]byte, shuffles *byte, pairs int, join *[16]byte)
