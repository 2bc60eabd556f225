package index

import (
	"cmp"
	"context"
	"database/sql"
	"iter"
)

// A transaction keeps its first error, and does nothing after it. It prepares each statement once.
type transaction struct {
	ctx      context.Context
	tx       *sql.Tx
	prepared map[string]*sql.Stmt
	err      error
}

// transact commits what f does, unless any of it fails.
func transact(ctx context.Context, db *sql.DB, f func(*transaction)) error {
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	t := &transaction{ctx: ctx, tx: tx, prepared: map[string]*sql.Stmt{}}
	if f(t); t.err == nil {
		t.err = tx.Commit()
	}
	if t.err != nil {
		return cmp.Or(ctx.Err(), t.err)
	}
	return nil
}

func (t *transaction) prepare(statement string) *sql.Stmt {
	if t.err == nil && t.prepared[statement] == nil {
		t.prepared[statement], t.err = t.tx.Prepare(statement)
	}
	return t.prepared[statement]
}

func (t *transaction) exec(statement string, args ...any) {
	if s := t.prepare(statement); t.err == nil {
		_, t.err = s.ExecContext(t.ctx, args...)
	}
}

// into lists the variables that take a row's columns.
type into []any

// each reads one row after another into columns.
func (t *transaction) each(columns into, statement string, args ...any) iter.Seq[struct{}] {
	return func(yield func(struct{}) bool) {
		var rows *sql.Rows
		if s := t.prepare(statement); t.err == nil {
			rows, t.err = s.QueryContext(t.ctx, args...)
		}
		if t.err != nil {
			return
		}
		defer rows.Close()
		for t.err == nil && rows.Next() {
			if t.err = rows.Scan(columns...); t.err != nil || !yield(struct{}{}) {
				return
			}
		}
		t.err = cmp.Or(t.err, rows.Err())
	}
}

// get reads the first row, and reports whether there is one.
func (t *transaction) get(columns into, statement string, args ...any) bool {
	for range t.each(columns, statement, args...) {
		return true
	}
	return false
}
