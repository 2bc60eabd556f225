package table

import (
	"slices"

	"github.com/lanternwall/lanternwall/internal/whole/field"
)

// A system is a sparse set of linear equations, each giving the sum of a few unknowns, prepared for
// solving with any right-hand side (docs/whole-tables.md, "Pivots").
//
// It uses the inactivation decoding of fountain codes. Most unknowns follow by
// substitution, one equation each, once a few others are set aside as
// "inactive". Only those few need Gaussian elimination.
//
// On a table, equations to spare agree with the rest. On a share of a table
// they do not, so which equations are used is part of the protocol.
type system struct {
	equations [][]int // the unknowns in each, ascending
	unknowns  int
	cascade   []substitution // substitutions, in order
	inactive  []int          // the unknown of each column of rows
	rows      []denseRow     // independent equations among the inactive unknowns
}

// A substitution is an equation in which every unknown but one is inactive or comes
// earlier in the cascade.
type substitution struct{ equation, unknown int }

// A denseRow is an equation among the inactive unknowns, after elimination:
// scale × (the equation + Σ factors[j] × rows[j]) has these coefficients, which
// are 1 at column, and 0 before it and at the column of every earlier row.
type denseRow struct {
	equation, column int
	scale            field.Element
	factors          field.Vector
	coefficients     field.Vector
}

// newSystem prepares equations in which each unknown appears at least once.
func newSystem(equations [][]int, unknowns int) *system {
	s := &system{equations: equations, unknowns: unknowns}
	s.buildCascade()
	s.eliminate()
	return s
}

// buildCascade keeps taking the first of the equations with the fewest unknowns
// left. Its first such unknown joins the cascade, and any others become inactive.
func (s *system) buildCascade() {
	left := make([]int, len(s.equations))
	appearsIn := make([][]int, s.unknowns) // nil once the unknown is dealt with
	for e, unknowns := range s.equations {
		left[e] = len(unknowns)
		for _, u := range unknowns {
			appearsIn[u] = append(appearsIn[u], e)
		}
	}
	for e := sparsest(left); e >= 0; e = sparsest(left) {
		linked := false
		for _, u := range s.equations[e] {
			if appearsIn[u] == nil {
				continue
			}
			if linked {
				s.inactive = append(s.inactive, u)
			} else {
				s.cascade, linked = append(s.cascade, substitution{e, u}), true
			}
			for _, other := range appearsIn[u] {
				left[other]--
			}
			appearsIn[u] = nil
		}
	}
}

// sparsest returns the index of the first smallest positive count, or −1.
func sparsest(counts []int) int {
	best := -1
	for i, n := range counts {
		if n == 1 {
			return i
		}
		if n > 0 && (best < 0 || n < counts[best]) {
			best = i
		}
	}
	return best
}

// eliminate rewrites each equation in terms of the inactive unknowns, and keeps
// those that are independent of the ones before. The cascade's own equations come to zero.
func (s *system) eliminate() {
	values := matrix(s.unknowns, len(s.inactive))
	for column, u := range s.inactive {
		values[u][column] = 1
	}
	s.substitute(values, zero)
	for e := 0; e < len(s.equations) && len(s.rows) < len(s.inactive); e++ {
		row := make(field.Vector, len(s.inactive))
		for _, u := range s.equations[e] {
			row.Add(values[u])
		}
		factors := make(field.Vector, len(s.rows))
		for j, earlier := range s.rows {
			if factors[j] = field.Neg(row[earlier.column]); factors[j] != 0 {
				row[earlier.column:].AddScaled(earlier.coefficients[earlier.column:], factors[j])
			}
		}
		if column := slices.IndexFunc(row, nonzero); column >= 0 {
			scale := field.Inv(row[column])
			multiply(row, scale)
			s.rows = append(s.rows, denseRow{e, column, scale, factors, row})
		}
	}
}

// determined returns the unknowns that have the same value in every solution:
// those that are zero throughout a basis of the solutions for a zero right-hand
// side. That basis has one member for each inactive unknown without a row.
func (s *system) determined() (unknowns []int) {
	pinned := make([]bool, len(s.inactive))
	for _, row := range s.rows {
		pinned[row.column] = true
	}
	values := matrix(s.unknowns, len(s.inactive)-len(s.rows))
	free := 0
	for column, u := range s.inactive {
		if !pinned[column] {
			values[u][free] = 1
			free++
		}
	}
	s.solve(values, zero)
	for u, value := range values {
		if !slices.ContainsFunc(value, nonzero) {
			unknowns = append(unknowns, u)
		}
	}
	return unknowns
}

// A rightSide gives the value of an equation, or nil for zero.
type rightSide func(equation int) field.Vector

func zero(int) field.Vector { return nil }

// solve completes values, one vector for each unknown, to a solution of the
// cascade and the rows. Inactive unknowns without a row keep their values.
func (s *system) solve(values []field.Vector, right rightSide) {
	s.substitute(values, right)
	corrections := make([]field.Vector, len(s.rows))
	for i, row := range s.rows {
		corrections[i] = make(field.Vector, len(values[0]))
		s.residual(corrections[i], values, row.equation, right)
		for j, factor := range row.factors {
			corrections[i].AddScaled(corrections[j], factor)
		}
		multiply(corrections[i], row.scale)
	}
	for i, row := range slices.Backward(s.rows) {
		for j := i + 1; j < len(s.rows); j++ {
			corrections[i].AddScaled(corrections[j], field.Neg(row.coefficients[s.rows[j].column]))
		}
		values[s.inactive[row.column]].Add(corrections[i])
	}
	s.substitute(values, right)
}

// substitute computes the cascade's unknowns from the inactive ones.
func (s *system) substitute(values []field.Vector, right rightSide) {
	var correction field.Vector
	for _, l := range s.cascade {
		correction = append(correction[:0], values[l.unknown]...)
		s.residual(correction, values, l.equation, right)
		values[l.unknown].Add(correction)
	}
}

// residual sets out to an equation's right-hand side less its left.
func (s *system) residual(out field.Vector, values []field.Vector, equation int, right rightSide) {
	clear(out)
	copy(out, right(equation))
	for _, u := range s.equations[equation] {
		out.Sub(values[u])
	}
}

func matrix(rows, columns int) []field.Vector {
	elements := make(field.Vector, rows*columns)
	m := make([]field.Vector, rows)
	for i := range m {
		m[i] = elements[i*columns:][:columns:columns]
	}
	return m
}

func multiply(v field.Vector, by field.Element) {
	for i := range v {
		v[i] = field.Mul(v[i], by)
	}
}

func nonzero(w field.Element) bool { return w != 0 }
