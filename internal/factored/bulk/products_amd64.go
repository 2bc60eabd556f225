//go:build !purego

//lint:file-ignore U1000 the linter does not see that the assembly reads the tables

package bulk

import (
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

var nibbleShuffles = forEachFactor(shuffle, gf.FromNibble)

// nibbleBits has what each bit of a byte of two nibbles stands for, highest first, in the field of AES.
var nibbleBits = func() (bits [8]byte) {
	for i := range bits {
		bits[i] = toAES(gf.FromNibble(8 >> (i % 4)))
	}
	return bits
}()

// A workspace holds copies of shares, and is erased after use.
type workspace struct {
	panel    [panelLists][panelColumns]byte
	matrices [mostRows / 8 * panelLists][8]uint64 // of eight rows, for two products
	offsets  [mostRows / 8 * panelLists][8]uint16 // of eight rows' shuffles, for one product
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
	add, most := (*workspace).addAVX2, panelLists
	if useGFNI {
		add, most = (*workspace).addGFNI, 2*panelLists
	}
	for row := 0; row < rows; row += mostRows {
		part := table[row*columns : min(row+mostRows, rows)*columns]
		for i := 0; i < n; i += most {
			add(w, block{part, left[i*rows+row:], right[i/2*columns:], min(mostRows, rows-row), columns, min(most, n-i), rows})
		}
	}
	return true
}

// A block is as much of the work as a workspace has room for.
type block struct {
	table, left, right []byte
	rows, columns, n   int
	stride             int // between lists of left
}

// addGFNI does two products with one instruction: a matrix multiplies each nibble of a byte by its
// own factor, and adds the two.
func (w *workspace) addGFNI(b block) {
	pairs := b.n / 2
	matrices := w.matrices[:b.rows/8*pairs]
	defer clear(matrices)
	for row := 0; row < b.rows; row += 8 {
		matricesGFNI(&matrices[row/8*pairs], &b.left[row], b.stride, pairs)
	}
	for column := 0; column < b.columns; column += panelColumns {
		for i := range pairs {
			w.panel[i] = [panelColumns]byte(b.right[i*b.columns+column:])
		}
		for row := 0; row < b.rows; row += 8 {
			addTileGFNI(&b.table[row*b.columns+column], b.columns, &w.panel[0], &matrices[row/8*pairs], pairs)
		}
	}
}

// addAVX2 looks each product up with a shuffle, so its panel has a byte for each nibble.
func (w *workspace) addAVX2(b block) {
	offsets := w.offsets[:b.rows/8*b.n]
	defer clear(offsets)
	for row := 0; row < b.rows; row += 8 {
		offsetsAVX2(&offsets[row/8*b.n], &b.left[row], b.stride, b.n)
	}
	for column := 0; column < b.columns; column += panelColumns {
		splitAVX2(&w.panel[0], &b.right[column], b.columns, b.n/2)
		for row := 0; row < b.rows; row += 2 {
			addTileAVX2(&b.table[row*b.columns+column], b.columns, &w.panel[0], &offsets[row/8*b.n][row%8], b.n/2)
		}
	}
}

// matricesGFNI makes the matrices of eight rows from each pair of lists of left.
//
//go:noescape
func matricesGFNI(matrices *[8]uint64, left *byte, stride, pairs int)

// addTileGFNI adds some pairs of products, at least one, to eight rows of a table.
//
//go:noescape
func addTileGFNI(table *byte, stride int, panel *[panelColumns]byte, matrices *[8]uint64, pairs int)

// offsetsAVX2 finds eight rows' places in nibbleShuffles, for each of n lists of left.
//
//go:noescape
func offsetsAVX2(offsets *[8]uint16, left *byte, stride, n int)

// addTileAVX2 is addTileGFNI for two rows, whose offsets are two of each eight.
//
//go:noescape
func addTileAVX2(table *byte, stride int, panel *[panelColumns]byte, offsets *uint16, pairs int)

// splitAVX2 fills two lists of a panel from each list of right: low nibbles, and then high ones.
//
//go:noescape
func splitAVX2(panel *[panelColumns]byte, right *byte, stride, pairs int)
