// Package query reads what a journalist types into the desk's search box. docs/journalists.md has the language.
package query

import (
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"
)

// A Query is a parsed search. The zero Query finds every post.
type Query struct {
	Expr
	From, Before time.Time // midnights in UTC, or zero for no limit
}

// An Expr is a condition on a text. It has Words, Any or All. With none it is always true.
type Expr struct {
	Words  []string // these stand side by side
	Prefix bool     // Words is one word, and its ending is free
	Any    []Expr
	All    []Expr
	Not    bool // the opposite of the rest
}

// MaxLength is the length of the longest search, in characters.
const MaxLength = 500

const (
	maxDepth  = 5 // of brackets
	minPrefix = 3 // letters before a *
	quotes    = `"“”„«»「」`
	spaces    = `\s\p{Z}`
)

var (
	// A quote or a minus counts only at the start of a word.
	tokenPattern = regexp.MustCompile(`-?[` + quotes + `][^` + quotes + `]*[` + quotes + `]?|-?\(|\)|[^()` + spaces + `]+`)
	datePattern  = regexp.MustCompile(`(?i)^-?((after|since|before|until|on):|[a-z]+:\d{4}-\d\d-\d\d$)`)
)

// A Mistake is a sentence for whoever typed a search. It may quote what they typed.
type Mistake string

func (m Mistake) Error() string { return string(m) }

func mistake(format string, args ...any) error { return Mistake(fmt.Sprintf(format, args...)) }

// Parse reads a search. Every error is a [Mistake].
func Parse(typed string) (Query, error) {
	if !utf8.ValidString(typed) {
		return Query{}, Mistake("The search is not valid UTF-8: type it again.")
	}
	if n := utf8.RuneCountInString(typed); n > MaxLength {
		return Query{}, mistake("The search has %d characters: shorten it to %d.", n, MaxLength)
	}
	p := parser{tokens: tokenPattern.FindAllString(typed, -1)}
	e, err := p.all(0)
	if err == nil && p.peek() == ")" {
		err = Mistake("A bracket is closed but was never opened: add a ( or remove the ).")
	}
	if err == nil && !p.Before.IsZero() && !p.From.Before(p.Before) {
		err = Mistake("No day fits those dates: make the first one earlier than the last.")
	}
	p.Expr = e
	return p.Query, err
}

type parser struct {
	Query
	tokens []string
}

func (p *parser) peek() string {
	if len(p.tokens) == 0 {
		return ""
	}
	return p.tokens[0]
}

func (p *parser) next() string {
	token := p.peek()
	p.tokens = p.tokens[min(1, len(p.tokens)):]
	return token
}

// all reads up to a closing bracket, or to the end.
func (p *parser) all(depth int) (all Expr, err error) {
	for first := true; err == nil && p.peek() != "" && p.peek() != ")"; first = false {
		if !first && p.peek() == "AND" {
			p.next()
		}
		if depth == 0 && datePattern.MatchString(p.peek()) {
			err = p.date(p.next())
		} else {
			var e Expr
			e, err = p.any(depth)
			all.All = append(all.All, e)
		}
	}
	return all, err
}

// any reads terms that OR joins. It binds more tightly than a space, as in web search engines.
func (p *parser) any(depth int) (Expr, error) {
	e, err := p.term(depth)
	choices := []Expr{e}
	for err == nil && p.peek() == "OR" {
		p.next()
		e, err = p.term(depth)
		choices = append(choices, e)
	}
	if len(choices) > 1 {
		e = Expr{Any: choices}
	}
	return e, err
}

func (p *parser) term(depth int) (e Expr, err error) {
	token, not := strings.CutPrefix(p.next(), "-")
	first, size := utf8.DecodeRuneInString(token)
	switch {
	case token == "NOT", token == "" && not:
		err = Mistake("To leave a word out, put a minus right before it, as in: harbour -casino.")
	case token == "", token == ")", token == "OR", token == "AND":
		err = Mistake("OR and AND need a word on each side, as in: harbour OR port.")
	case datePattern.MatchString(token):
		err = Mistake("A date limits the whole search: put it outside any brackets, and not after OR.")
	case token == "(":
		e, err = p.brackets(depth + 1)
	case strings.ContainsRune(quotes, first) && !strings.ContainsAny(token[size:], quotes):
		err = Mistake("A quotation mark is not closed: add one at the end of the phrase.")
	default:
		e, err = phrase(token)
	}
	e.Not = not
	return e, err
}

func (p *parser) brackets(depth int) (Expr, error) {
	if depth > maxDepth {
		return Expr{}, mistake("Brackets can go %d deep: remove some.", maxDepth)
	}
	e, err := p.all(depth)
	if err == nil && p.next() != ")" {
		err = Mistake("A bracket is not closed: add a ) after the words that belong together.")
	}
	if err == nil && len(e.All) == 0 {
		err = Mistake("Two brackets have nothing between them: remove them.")
	}
	return e, err
}

func phrase(token string) (Expr, error) {
	text, prefix := strings.CutSuffix(token, "*")
	words := Words(text)
	if len(words) == 0 {
		return Expr{}, mistake("There is no letter or digit in %s, and punctuation is not searched: remove it.", token)
	}
	if prefix && (len(words) > 1 || utf8.RuneCountInString(words[0]) < minPrefix) {
		return Expr{}, mistake("Put a * only after one word of %d letters or more, as in: corrup*.", minPrefix)
	}
	return Expr{Words: words, Prefix: prefix}, nil
}

func (p *parser) date(token string) error {
	name, value, _ := strings.Cut(strings.ToLower(token), ":")
	day, err := time.Parse(time.DateOnly, value)
	if err != nil || day.Unix() < 0 {
		return mistake("The date in %s cannot be read: write the year, month and day, as in %s:2027-01-31.", token, name)
	}
	var from, before time.Time
	switch name {
	case "after", "since":
		from = day
	case "before":
		before = day
	case "until":
		before = day.AddDate(0, 0, 1)
	case "on":
		from, before = day, day.AddDate(0, 0, 1)
	default:
		return mistake("The desk does not know %s: put after:, before: or on: in front of the date.", token)
	}
	if from.After(p.From) {
		p.From = from
	}
	if p.Before.IsZero() || !before.IsZero() && before.Before(p.Before) {
		p.Before = before
	}
	return nil
}
