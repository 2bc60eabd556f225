package ledger

import (
	"slices"
	"testing"
)

func sevenHashes(first int) (list []Commitment) {
	for n := range 7 {
		list = append(list, Commitment{Server: 1 + (first+n)%7})
	}
	return list
}

func checksOf(reveals ...int) (facts []Fact) {
	for _, reveal := range reveals {
		facts = append(facts, CheckFact(reveal, 5), CheckFact(reveal, 6), CheckFact(reveal, 7))
	}
	return facts
}

// fullView has every fact of a round with three reveals.
func fullView(t *testing.T) (View, Basis) {
	w := openedLedger(t, factored, 3)
	w.pass(1, roster(2, dealers(1, 2, 0)), five...)
	basis := Basis{Shape: []byte("shape"), Sheets: 2, Sheet: [32]byte{1}}
	for f := range CheckFact(3, 5) {
		if _, known := w.round(2).HashFact(f, basis); known {
			t.Errorf("an open round has fact %d", f)
		}
	}
	w.submit(Close{Round: 2}, five...)
	full := w.round(2)
	full.AuditHash, full.Verdict, full.Commits = audited.Hash, &withPosts, [][]Commitment{sevenHashes(0), sevenHashes(0), sevenHashes(0)}
	return full, basis
}

func TestTrapAFactsHashCoversAllOfTheFact(t *testing.T) {
	for name, test := range map[string]struct {
		fork    func(*View, *Basis)
		differs []Fact
	}{
		"the terms":   {func(v *View, _ *Basis) { v.Terms.Chance-- }, []Fact{FactClose}},
		"the crowd":   {func(v *View, _ *Basis) { v.Buckets = append(v.Buckets, v.Buckets[0][:1]) }, []Fact{FactClose}},
		"a batch":     {func(v *View, _ *Basis) { v.Buckets[0][1].Batch[31]++ }, []Fact{FactClose}},
		"a place":     {func(v *View, _ *Basis) { v.Buckets[0][1].Place++ }, []Fact{FactClose}},
		"what stands": {func(v *View, _ *Basis) { v.Buckets[0][1].Stands = false }, []Fact{FactClose}},
		"the shape":   {func(_ *View, b *Basis) { b.Shape = []byte("other") }, []Fact{FactClose}},
		"the audit":   {func(v *View, _ *Basis) { v.AuditHash[0]++ }, []Fact{FactAudit}},
		"the verdict": {func(v *View, _ *Basis) { v.Verdict = &published }, []Fact{FactVerdict}},
		"the order":   {func(v *View, _ *Basis) { v.Commits[0] = sevenHashes(1) }, checksOf(0)},
		"a late hash": {func(v *View, _ *Basis) { v.Commits[1][5].Hash[0]++ }, checksOf(1)[1:]},
		"the sheets":  {func(_ *View, b *Basis) { b.Sheets *= 2 }, checksOf(1, 2)},
		"the sheet":   {func(_ *View, b *Basis) { b.Sheet[0]++ }, checksOf(1, 2)},
	} {
		full, basis := fullView(t)
		forked, other := fullView(t)
		test.fork(&forked, &other)
		for f := range full.NumFacts() {
			a, known := full.HashFact(f, basis)
			if b, _ := forked.HashFact(f, other); !known || (a != b) != slices.Contains(test.differs, f) {
				t.Errorf("with a fork in %s, fact %d is known: %v, and differs: %v", name, f, known, a != b)
			}
		}
	}
}

func TestACheckIsAFactOnlyWithItsHashesAndItsSheet(t *testing.T) {
	v, basis := fullView(t)
	v.Commits[2] = v.Commits[2][:5]
	for _, f := range checksOf(0, 1, 2) {
		_, known := v.HashFact(f, basis)
		if _, early := v.HashFact(f, Basis{}); known != (f <= CheckFact(2, 5)) || early != (f <= CheckFact(0, 7)) {
			t.Errorf("fact %d is known: %v, and before the sheet: %v", f, known, early)
		}
	}
}
