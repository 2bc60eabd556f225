//go:build unix

package main

import (
	"bytes"
	"cmp"
	"fmt"
	"go/ast"
	"go/printer"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

// A check is one expression that can get something refused.
type check struct {
	pkg      *pkg
	function string
	text     string // says when it refuses; with function, its key in the list
	spans    []span // several only for cutShort
	kind     kind
	answer   string // from the list: a test, an exemption, or nothing
}

// A span is where an expression is.
type span struct{ from, to token.Position }

// cutShort is the one check that all the reads of a parser make together. If only
// one of them were removed, the next would fail in its place.
const cutShort = "the input is cut short"

// A kind says how a check is removed. It is the name of a function in switches.
type kind string

const (
	refuses  kind = "mutateRefuses"  // a condition that refuses when true
	requires kind = "mutateRequires" // a condition that refuses when false
	fails    kind = "mutateFails"    // an error that is passed on unseen
	limits   kind = "mutateLimits"   // the most that will be read
)

// A function is a declared one, with the function literals inside it.
type function struct {
	*ast.FuncDecl
	pkg  *pkg
	info *types.Info
	fset *token.FileSet
}

type finder struct {
	functions []*function
	declared  map[types.Object]*function
	outside   map[types.Object]bool // variables that may hold something from outside
	judges    map[*function]bool    // functions with a check that ends in an error
	found     map[ast.Expr]bool
}

// find fills in the checks of the packages.
func find(pkgs []*pkg, loaded map[*pkg]*packages.Package) {
	f := &finder{declared: map[types.Object]*function{}, outside: map[types.Object]bool{},
		judges: map[*function]bool{}, found: map[ast.Expr]bool{}}
	for _, p := range pkgs {
		l := loaded[p]
		for _, file := range l.Syntax {
			if slices.Contains(p.ownFiles, filepath.Base(l.Fset.Position(file.Pos()).Filename)) {
				continue
			}
			for _, d := range file.Decls {
				if d, ok := d.(*ast.FuncDecl); ok && d.Body != nil {
					fn := &function{d, p, l.TypesInfo, l.Fset}
					f.functions, f.declared[l.TypesInfo.Defs[d.Name]] = append(f.functions, fn), fn
				}
			}
		}
	}
	// What is learned of one function can add to another, so go round until nothing is.
	for before := -1; before != len(f.outside)+len(f.judges)+len(f.found); {
		before = len(f.outside) + len(f.judges) + len(f.found)
		for _, fn := range f.functions {
			f.follow(fn)
			f.search(fn, fn.Type, fn.Body)
		}
	}
	for _, p := range pkgs {
		slices.SortFunc(p.checks, func(a, b *check) int {
			x, y := a.spans[0].from, b.spans[0].from
			return cmp.Or(cmp.Compare(x.Filename, y.Filename), x.Offset-y.Offset)
		})
		seen := map[string]int{}
		for _, c := range p.checks {
			key := c.key()
			if seen[key]++; seen[key] > 1 {
				c.text += fmt.Sprintf(" #%d", seen[key])
			}
		}
	}
}

func (c *check) key() string { return c.function + "\t" + c.text }

// follow marks the variables of fn that hold something from outside, and the
// parameters to which fn passes one. It does not follow what is stored in fields.
func (f *finder) follow(fn *function) {
	mark := func(from ast.Expr, to ...ast.Expr) {
		for _, e := range to {
			if id, ok := e.(*ast.Ident); ok && fn.info.ObjectOf(id) != nil && f.fromOutside(fn, from) {
				f.outside[fn.info.ObjectOf(id)] = true
			}
		}
	}
	ast.Inspect(fn.FuncDecl, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.Ident:
			if v, ok := fn.info.ObjectOf(n).(*types.Var); ok && !v.IsField() && (arrives(v.Type()) || isInput(v)) {
				f.outside[v] = true
			}
		case *ast.AssignStmt:
			for i, left := range n.Lhs {
				mark(n.Rhs[min(i, len(n.Rhs)-1)], left)
			}
		case *ast.RangeStmt:
			mark(n.X, n.Key, n.Value)
		case *ast.CallExpr:
			if callee := f.callee(fn, n); callee != nil && callee.pkg == fn.pkg {
				params := callee.info.Defs[callee.Name].(*types.Func).Signature().Params()
				for i, arg := range n.Args[:min(len(n.Args), params.Len())] {
					if f.fromOutside(fn, arg) {
						f.outside[params.At(i)] = true
					}
				}
			}
		}
		return true
	})
}

// arrives reports whether values of a type come from outside.
func arrives(t types.Type) bool {
	name := strings.TrimLeft(strings.ReplaceAll(t.String(), module, ""), "*[]")
	_, isStruct := t.Underlying().(*types.Struct)
	_, isPointer := t.(*types.Pointer)
	return outsideTypes.MatchString(name) || (isStruct || isPointer) && isMessage(t, name)
}

// isInput reports whether a variable is a parameter with bytes, or a sender's number.
func isInput(v *types.Var) bool {
	t := v.Type().String()
	return v.Kind() == types.ParamVar && (t == "[]byte" || t == "int" && v.Name() == "from")
}

func isMessage(t types.Type, name string) bool {
	if !strings.HasPrefix(name, "internal/wire.") && !strings.HasPrefix(name, "internal/ledger.") {
		return false
	}
	return slices.ContainsFunc(typeutil.IntuitiveMethodSet(t, nil), func(m *types.Selection) bool { return m.Obj().Name() == "kind" })
}

func (f *finder) fromOutside(fn *function, n ast.Node) bool {
	for n := range ast.Preorder(n) {
		if call, ok := n.(*ast.CallExpr); ok && strings.HasPrefix(strings.ToLower(fn.calleeName(call)), "parse") {
			return true
		}
		if id, ok := n.(*ast.Ident); ok && f.outside[fn.info.ObjectOf(id)] {
			return true
		}
	}
	return false
}

// callee returns the function that is called, if it is one of those searched.
func (f *finder) callee(fn *function, call *ast.CallExpr) *function {
	return f.declared[typeutil.Callee(fn.info, call)]
}

var (
	judging  = regexp.MustCompile(`(?i)^(parse|verify|valid|check|decode|unmarshal|unseal|inflate|split|atoi|sscan|new.*key$|.*fromproto$)`)
	counting = regexp.MustCompile(`(?i)\b(quorum|faulty|minagreeing|enough\w*|mincrowd)\b`)
	checking = regexp.MustCompile(`(?i)^(verify|valid|check)`)
)

// search finds the checks in one function or function literal.
func (f *finder) search(fn *function, signature *ast.FuncType, body *ast.BlockStmt) {
	handlesInput := f.fromOutside(fn, fn.FuncDecl)
	branch := func(cond ast.Expr, then, otherwise []ast.Stmt) {
		exposed := handlesInput || counting.MatchString(fn.source(cond))
		switch yes, no := fn.ending(signature, then), fn.ending(signature, otherwise); {
		case yes == withError:
			f.judges[fn] = f.split(fn, cond, refuses) || f.judges[fn]
		case no == withError && yes != not:
			f.judges[fn] = f.split(fn, cond, requires) || f.judges[fn]
		case no == quietly && yes == withValue && exposed:
			f.split(fn, cond, requires)
		case yes == quietly && exposed && !fn.verifies(cond):
			f.split(fn, cond, refuses)
		case exposed && f.isGate(fn, cond):
			f.split(fn, cond, requires)
		case yes == withValue && counting.MatchString(fn.source(cond)):
			f.split(fn, cond, refuses)
		}
	}
	next := map[ast.Stmt][]ast.Stmt{}
	ast.Inspect(body, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.FuncLit:
			f.search(fn, n.Type, n.Body)
			return false
		case *ast.BlockStmt:
			if last := len(n.List) - 1; last > 0 {
				next[n.List[last-1]] = n.List[last:]
			}
		case *ast.IfStmt:
			if block, ok := n.Else.(*ast.BlockStmt); ok {
				next[n] = block.List
			}
			then := n.Body.List
			f.step(fn, then)
			if last := len(then) - 1; last >= 0 && fn.ending(signature, next[n]) == withError {
				// Success may lie inside several ifs, with one error after them all.
				if inner, ok := then[last].(*ast.IfStmt); ok && fn.ending(signature, inner.Body.List) != withError {
					then, next[inner] = inner.Body.List, next[n]
				}
			}
			branch(n.Cond, then, next[n])
		case *ast.SwitchStmt:
			for _, clause := range n.Body.List {
				for _, cond := range clause.(*ast.CaseClause).List {
					if n.Tag == nil {
						branch(cond, clause.(*ast.CaseClause).Body, nil)
					}
				}
			}
		case *ast.CaseClause:
			f.step(fn, n.Body)
		case *ast.ReturnStmt:
			if len(n.Results) > 0 {
				last := n.Results[len(n.Results)-1]
				f.passedOn(fn, last)
				if isCount(fn, last) {
					f.split(fn, last, requires)
				}
			}
		case *ast.CallExpr:
			for _, arg := range n.Args {
				if literal, ok := arg.(*ast.FuncLit); ok {
					f.handedOver(fn, n, literal)
				}
			}
			switch fn.calleeName(n) {
			case "Require", "effectIf":
				f.judges[fn] = f.split(fn, n.Args[0], requires) || f.judges[fn]
			case "refuse":
				if len(n.Args) > 0 && isBool(fn.info.TypeOf(n.Args[0])) {
					f.judges[fn] = f.split(fn, n.Args[0], refuses) || f.judges[fn]
				}
			case "LimitReader", "MaxBytesReader":
				f.add(fn, n.Args[len(n.Args)-1], limits, "reads more than "+fn.source(n.Args[len(n.Args)-1]))
			case "Or", "Join":
				for _, arg := range n.Args {
					f.passedOn(fn, arg)
				}
			}
		}
		return true
	})
}

// handedOver adds the conditions of a function literal that says who may come in,
// or how long to wait for the log or the peers.
func (f *finder) handedOver(fn *function, call *ast.CallExpr, literal *ast.FuncLit) {
	if name := fn.calleeName(call); name == "Await" || name == "Until" {
		if s, ok := literal.Body.List[0].(*ast.ReturnStmt); ok {
			f.split(fn, s.Results[0], requires)
		}
	} else if f.callee(fn, call) != nil && f.fromOutside(fn, literal.Type) {
		f.parts(fn, literal.Body, requires)
	}
}

// passedOn adds a call such as x.Verify(), whose error is returned without an if.
func (f *finder) passedOn(fn *function, e ast.Expr) {
	call, ok := e.(*ast.CallExpr)
	if !ok || !isError(fn.info.TypeOf(e)) {
		return
	}
	if f.judges[f.callee(fn, call)] {
		f.judges[fn] = true
	}
	if checking.MatchString(fn.calleeName(call)) {
		f.add(fn, e, fails, fn.source(call.Fun)+" fails")
		f.judges[fn] = true
	}
}

// step adds a call that ends a branch, and leaves its error for an if further on.
func (f *finder) step(fn *function, branch []ast.Stmt) {
	if len(branch) == 0 {
		return
	}
	if s, ok := branch[len(branch)-1].(*ast.AssignStmt); ok {
		if call := f.judgement(fn, s.Rhs[len(s.Rhs)-1]); call != nil && isError(fn.info.TypeOf(call)) {
			f.add(fn, call, fails, fn.source(call.Fun)+" fails")
		}
	}
}

// isGate reports whether a condition lets work be done only after something
// from outside has been verified, or compared with a bound or a hash, or said by
// enough servers.
func (f *finder) isGate(fn *function, cond ast.Expr) bool {
	switch e := ast.Unparen(cond).(type) {
	case *ast.CallExpr:
		name := fn.calleeName(e)
		return fn.verifies(e) || counting.MatchString(name) || name == "Equal"
	case *ast.BinaryExpr:
		if isCount(fn, e) {
			return true
		}
		switch e.Op {
		case token.LAND:
			return f.isGate(fn, e.X) || f.isGate(fn, e.Y)
		case token.LSS, token.LEQ:
			return f.fromOutside(fn, e.X) && !counting.MatchString(fn.source(e.Y))
		case token.EQL:
			if fn.isNil(e.Y) {
				return isError(fn.info.TypeOf(e.X)) && f.judgement(fn, e.X) != nil
			}
			_, hash := fn.info.TypeOf(e.X).Underlying().(*types.Array)
			return (hash || fn.source(e.Y) == "fingerprint" || fn.source(e.Y) == "sketch") && f.fromOutside(fn, fn.FuncDecl)
		}
	}
	return false
}

// verifies reports whether a condition is true only if some verification passes.
func (fn *function) verifies(cond ast.Expr) bool {
	if e, ok := cond.(*ast.BinaryExpr); ok && e.Op == token.LAND {
		return fn.verifies(e.X) || fn.verifies(e.Y)
	}
	call, ok := cond.(*ast.CallExpr)
	return ok && (checking.MatchString(fn.calleeName(call)) || slices.Contains([]string{"Adopt", "Fits"}, fn.calleeName(call)))
}

// isCount reports whether a condition says that there are enough servers.
func isCount(fn *function, cond ast.Expr) bool {
	e, ok := cond.(*ast.BinaryExpr)
	return ok && slices.Contains([]token.Token{token.GTR, token.GEQ, token.EQL}, e.Op) && counting.MatchString(fn.source(e.Y))
}

// An ending is how a branch ends.
type ending int

const (
	not       ending = iota // it goes on to the next statement
	withValue               // it returns something
	quietly                 // it returns nothing or a constant, or skips an item
	withError               // it returns an error, or reports one
)

func (fn *function) ending(signature *ast.FuncType, branch []ast.Stmt) ending {
	if len(branch) == 0 {
		return not
	}
	for _, s := range branch {
		switch s := s.(type) {
		case *ast.ExprStmt:
			if call, ok := s.X.(*ast.CallExpr); ok && reporters.MatchString(fn.source(call.Fun)) {
				return withError
			}
		case *ast.AssignStmt:
			if len(branch) == 1 && isError(fn.info.TypeOf(s.Lhs[0])) && fn.makesError(s.Rhs[0]) || reporters.MatchString(fn.source(s.Rhs[0])) {
				return withError
			}
		}
	}
	switch last := branch[len(branch)-1].(type) {
	case *ast.BranchStmt:
		return quietly
	case *ast.ReturnStmt:
		if n := len(last.Results); n > 0 && isError(fn.info.TypeOf(signature.Results.List[len(signature.Results.List)-1].Type)) {
			if _, variable := last.Results[n-1].(*ast.Ident); variable && !fn.isNil(last.Results[n-1]) || fn.makesError(last.Results[n-1]) {
				return withError
			}
		}
		if slices.ContainsFunc(last.Results, fn.isValue) && !strings.HasSuffix(fn.source(last), "false") {
			return withValue
		}
		return quietly
	}
	return not
}

func (fn *function) isValue(e ast.Expr) bool {
	if literal, ok := e.(*ast.CompositeLit); ok {
		return len(literal.Elts) > 0
	}
	if _, work := e.(*ast.CallExpr); work && isError(fn.info.TypeOf(e)) {
		return true
	}
	t := fn.info.Types[e]
	return t.Value == nil && !t.IsNil() && !isError(t.Type) || fn.source(e) == "true"
}

// makesError reports whether e is an error that is never nil, or sends a refusal.
func (fn *function) makesError(e ast.Expr) bool {
	switch e := e.(type) {
	case *ast.CallExpr:
		wraps := slices.ContainsFunc(e.Args, func(arg ast.Expr) bool { return isError(fn.info.TypeOf(arg)) })
		return wraps || reporters.MatchString(fn.source(e.Fun)) || strings.Contains(fn.source(e), "wire.Refusal{")
	case *ast.SelectorExpr:
		return fn.makesError(e.Sel)
	case *ast.Ident:
		v, ok := fn.info.Uses[e].(*types.Var)
		return ok && v.Parent() == v.Pkg().Scope()
	}
	return true // a literal
}

// split adds each part of a condition that can refuse by itself, and reports
// whether there is any.
func (f *finder) split(fn *function, cond ast.Expr, k kind) bool {
	cond = ast.Unparen(cond)
	if fn.info.Types[cond].Value != nil {
		return false
	}
	text := fn.source(cond)
	if _, binary := cond.(*ast.BinaryExpr); k == requires && binary {
		text = "!(" + text + ")"
	} else if k == requires {
		text = "!" + text
	}
	switch e := cond.(type) {
	case *ast.UnaryExpr:
		if e.Op == token.NOT {
			return f.split(fn, e.X, map[kind]kind{refuses: requires, requires: refuses}[k])
		}
	case *ast.BinaryExpr:
		switch {
		case e.Op == token.LOR && k == refuses, e.Op == token.LAND && k == requires:
			left, right := f.split(fn, e.X, k), f.split(fn, e.Y, k)
			return left || right
		case fn.isNil(e.Y) && isError(fn.info.TypeOf(e.X)):
			call := f.judgement(fn, e.X)
			if call != nil && fn.calleeName(call) == "Or" {
				return true // each of its arguments is a check
			} else if call == nil || (e.Op == token.NEQ) != (k == refuses) {
				return false
			}
			text = fn.source(call.Fun) + " fails"
		}
	case *ast.Ident:
		switch value := fn.lastValue(e).(type) {
		case *ast.BinaryExpr:
			return f.split(fn, value, k)
		case *ast.CallExpr:
			if fn.waits(value) || fn.calleeName(value) == "AsType" {
				return false
			}
			text += " from " + fn.source(value.Fun)
			f.within(fn, value, k)
		}
	case *ast.CallExpr:
		if fn.waits(e) || slices.Contains([]string{"Is", "As", "Reading"}, fn.calleeName(e)) {
			return false
		}
		f.within(fn, e, k)
		if reads := takesInput(typeutil.Callee(fn.info, e)) && fn.calleeName(e) != "Empty"; reads && takesInput(fn.info.Defs[fn.Name]) {
			return false // its caller has the check
		} else if reads {
			text = cutShort
		}
	}
	f.add(fn, cond, k, text)
	return true
}

// takesInput reports whether a function reads from a cryptobyte.String of its caller's.
func takesInput(o types.Object) bool {
	function, ok := o.(*types.Func)
	return ok && strings.Contains(function.FullName()+function.Signature().Params().String(), "*golang.org/x/crypto/cryptobyte.String")
}

// within adds the parts of a function whose answer is a check.
func (f *finder) within(fn *function, call *ast.CallExpr, k kind) {
	if callee := f.callee(fn, call); callee != nil && !f.found[call.Fun] {
		f.found[call.Fun] = true
		f.parts(callee, callee.Body, k)
	}
}

// parts adds each way in which a function can give the answer that refuses.
func (f *finder) parts(fn *function, body *ast.BlockStmt, k kind) {
	refusal, joint := "true", token.LOR
	if k == requires {
		refusal, joint = "false", token.LAND
	}
	ast.Inspect(body, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.IfStmt:
			if then := n.Body.List; len(then) > 0 && strings.HasSuffix(fn.source(then[len(then)-1]), refusal) {
				f.split(fn, n.Cond, refuses)
			}
		case *ast.ReturnStmt:
			if len(n.Results) > 0 {
				e, ok := n.Results[len(n.Results)-1].(*ast.BinaryExpr)
				if ok && isBool(fn.info.TypeOf(e)) && (e.Op == joint || len(body.List) > 1) {
					f.split(fn, e, k)
				}
			}
		}
		_, literal := n.(*ast.FuncLit)
		return !literal
	})
}

// judgement returns the call that an error came from, if that call passes
// judgement on its input. A disk or a network that fails refuses nothing.
func (f *finder) judgement(fn *function, err ast.Expr) *ast.CallExpr {
	if id, ok := err.(*ast.Ident); ok {
		err = fn.lastValue(id)
	}
	call, ok := err.(*ast.CallExpr)
	if !ok || fn.waits(call) {
		return nil
	}
	if name := fn.calleeName(call); judging.MatchString(name) || f.judges[f.callee(fn, call)] ||
		name == "Open" && len(call.Args) > 1 || // of a cipher
		name == "Or" && slices.ContainsFunc(call.Args, func(e ast.Expr) bool { return f.judgement(fn, e) != nil }) {
		return call
	}
	// A function that only runs another passes on that one's judgement.
	if len(call.Args) == 1 {
		if literal, ok := call.Args[0].(*ast.FuncLit); ok {
			for n := range ast.Preorder(literal.Body) {
				if inner, ok := n.(*ast.CallExpr); ok && f.judgement(fn, inner) != nil {
					return call
				}
			}
		}
	}
	return nil
}

// waits reports whether a call takes a context, and so can fail for lack of time.
func (fn *function) waits(call *ast.CallExpr) bool {
	return len(call.Args) > 0 && fn.info.TypeOf(call.Args[0]).String() == "context.Context"
}

// lastValue returns what is assigned to a variable last before this use, or nil.
func (fn *function) lastValue(use *ast.Ident) (value ast.Expr) {
	for n := range ast.Preorder(fn.Body) {
		if s, ok := n.(*ast.AssignStmt); ok && s.End() <= use.Pos() {
			for i, left := range s.Lhs {
				if id, ok := left.(*ast.Ident); ok && fn.info.ObjectOf(id) == fn.info.ObjectOf(use) {
					value = s.Rhs[min(i, len(s.Rhs)-1)]
				}
			}
		}
	}
	return value
}

func (f *finder) add(fn *function, e ast.Expr, k kind, text string) {
	if f.found[e] {
		return
	}
	f.found[e] = true
	name := fn.Name.Name
	if fn.Recv != nil {
		name = strings.TrimPrefix(fn.source(fn.Recv.List[0].Type), "*") + "." + name
	}
	here := span{fn.fset.Position(e.Pos()), fn.fset.Position(e.End())}
	for _, c := range fn.pkg.checks {
		if c.function == name && c.text == cutShort && text == cutShort {
			c.spans = append(c.spans, here)
			return
		}
	}
	fn.pkg.checks = append(fn.pkg.checks, &check{pkg: fn.pkg, function: name, text: text, kind: k, spans: []span{here}})
}

func (fn *function) calleeName(call *ast.CallExpr) string {
	if callee := typeutil.Callee(fn.info, call); callee != nil {
		return callee.Name()
	}
	return ""
}

// source returns the code of a node, on one line.
func (fn *function) source(n ast.Node) string {
	var b bytes.Buffer
	printer.Fprint(&b, fn.fset, n)
	return strings.Join(strings.Fields(b.String()), " ")
}

func (fn *function) isNil(e ast.Expr) bool { return fn.info.Types[e].IsNil() }

func isError(t types.Type) bool { return t != nil && t.String() == "error" }

func isBool(t types.Type) bool { return types.AssignableTo(t, types.Typ[types.Bool]) }
