package federation

import (
	"errors"
	"fmt"
)

// Tables says how a federation's clients send their tables.
type Tables string

const (
	// Factored tables are sent as two short factors, which the servers multiply.
	Factored Tables = "factored"
	// Whole tables are sent cell by cell.
	Whole Tables = "whole"

	// DefaultTables is the kind that a new federation gets unless it asks for a kind.
	DefaultTables = Factored
)

const (
	// MaxCapacity is the most posts that a whole table can be sized for.
	MaxCapacity = 7000
	// maxIgnoredCapacity bounds the capacity in the file of a federation with factored tables, which
	// is part of its ID and has no other effect.
	maxIgnoredCapacity = 32768
)

// Validate returns an error unless t is one of the two kinds.
func (t Tables) Validate() error {
	if t != Factored && t != Whole {
		return fmt.Errorf("the tables must be %q or %q", Factored, Whole)
	}
	return nil
}

// SetDefaults fills in the rules about tables that are zero. A whole table then
// never shrinks below Capacity, and grows to twice that.
func (f *Federation) SetDefaults() {
	if f.Tables == "" {
		f.Tables = DefaultTables
	}
	if f.Tables != Whole {
		return
	}
	if f.QuietCapacity == 0 {
		f.QuietCapacity = f.Capacity
	}
	if f.Ceiling == 0 {
		// It has no effect, but the same cards and rules must give the same fingerprint as ever.
		f.Ceiling = max(f.Capacity, min(2*f.Capacity, 1000))
	}
}

func (f *Federation) validateTables() error {
	maxCapacity := MaxCapacity
	if f.Tables == Factored {
		maxCapacity = maxIgnoredCapacity
	}
	switch {
	case f.Capacity < 1 || f.Capacity > maxCapacity:
		return fmt.Errorf("the capacity must be from 1 to %d", maxCapacity)
	case f.Tables != Whole:
		if f.QuietCapacity != 0 || f.Ceiling != 0 {
			return errors.New("only whole tables have a quiet capacity and a ceiling: leave them out")
		}
	case f.QuietCapacity < 1 || f.QuietCapacity > f.Capacity:
		return errors.New("the quiet capacity must be from 1 to the capacity")
	case f.Ceiling < f.Capacity || f.Ceiling > maxCapacity:
		return fmt.Errorf("the ceiling must be from the capacity to %d", maxCapacity)
	}
	return nil
}
