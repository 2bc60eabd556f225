package record

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"time"
	"unicode/utf16"
	"unicode/utf8"
)

// jsonRound is documented in docs/api.md.
type jsonRound struct {
	Version      int          `json:"version"`
	Round        uint64       `json:"round"`
	Status       string       `json:"status"`
	Outcome      string       `json:"outcome"`
	Closed       time.Time    `json:"closed"`
	Posts        []string     `json:"posts"`
	Withheld     []jsonNotice `json:"withheld,omitempty"`
	Signers      []int        `json:"signers"`
	Participants int          `json:"participants"`
	Count        int          `json:"count"`
	Unrecovered  int          `json:"unrecovered"`
	Convicted    []uint32     `json:"convicted"`
	Nonces       []string     `json:"nonces"`
	Sum          []byte       `json:"sum"`
	Next         struct {
		Deadline    time.Time          `json:"deadline"`
		Capacity    int                `json:"capacity"`
		Chance      uint32             `json:"chance"`
		SealingKeys [numServers][]byte `json:"sealing_keys"`
	} `json:"next"`
	Proof      Proof  `json:"proof"`
	Checkpoint string `json:"checkpoint"`
}

type jsonNotice struct {
	Post   int    `json:"post"` // from 1
	Hash   []byte `json:"hash"`
	Reason string `json:"unsigned_reason"`
}

// MarshalJSON returns the round with all its evidence, so that a saved copy
// can be verified offline. Empty lists are [], never null, and "withheld" is left out.
func (r *Round) MarshalJSON() ([]byte, error) {
	j := jsonRound{
		Version: version, Round: r.Number, Status: r.Outcome.Status(), Outcome: r.Outcome.String(),
		Closed: milliseconds(r.Closed), Participants: r.Participants, Count: r.Count, Unrecovered: r.Unrecovered,
		Posts: []string{}, Nonces: []string{}, Sum: r.Sum[:], Checkpoint: string(r.Checkpoint),
		Signers:   append([]int{}, r.Signers()...),
		Convicted: append([]uint32{}, r.Convicted...),
		Proof:     append(Proof{}, r.Proof...),
	}
	for i, post := range r.Posts {
		if notice := post.Withheld; notice != nil {
			j.Withheld = append(j.Withheld, jsonNotice{i + 1, notice.Hash[:], notice.Reason})
		}
		j.Posts, j.Nonces = append(j.Posts, post.Text), append(j.Nonces, fmt.Sprintf("%014x", post.Nonce))
	}
	j.Next.Deadline, j.Next.Capacity, j.Next.Chance = milliseconds(r.Next.Deadline), r.Next.Capacity, r.Next.Chance
	for i, key := range r.Next.SealingKeys {
		j.Next.SealingKeys[i] = append([]byte(nil), key...)
	}
	return json.Marshal(j)
}

func milliseconds(t time.Time) time.Time { return time.UnixMilli(t.UnixMilli()).UTC() }

// UnmarshalJSON accepts what MarshalJSON wrote, however it is indented or its
// fields ordered, and nothing else. Otherwise a file could pass Verify while
// showing people a "status", "signers" or "posts" that nobody signed.
func (r *Round) UnmarshalJSON(b []byte) error {
	tokens, err := checkJSONLimits(b)
	if err != nil {
		return err
	}
	var j jsonRound
	if err := json.Unmarshal(b, &j); err != nil {
		return err
	}
	if !utf8.Valid(b) || hasLoneSurrogate(b) { // Go reads either as U+FFFD, but other parsers do not
		return errors.New("the round has a broken character")
	}
	if j.Version != version {
		return fmt.Errorf("not a round of version %d", version)
	}
	if len(j.Posts) != len(j.Nonces) {
		return errors.New("the round does not have one nonce for each post")
	}
	round := Round{Proof: append(Proof(nil), j.Proof...), Checkpoint: []byte(j.Checkpoint), Record: Record{
		Number: j.Round, Closed: j.Closed,
		Next: Terms{j.Next.Deadline, j.Next.Capacity, j.Next.Chance, j.Next.SealingKeys},
		Verdict: Verdict{
			Outcome:      Outcome(slices.Index(outcomeNames[:], j.Outcome)),
			Participants: j.Participants, Count: j.Count, Unrecovered: j.Unrecovered,
			Convicted: append([]uint32(nil), j.Convicted...),
		},
	}}
	copy(round.Sum[:], j.Sum)
	for i, text := range j.Posts {
		nonce, _ := strconv.ParseUint(j.Nonces[i], 16, 56) // a bad nonce does not encode back
		round.Posts = append(round.Posts, Post{Text: text, Nonce: nonce})
	}
	for _, n := range j.Withheld {
		if n.Post < 1 || n.Post > len(round.Posts) {
			return errors.New("the round has a notice for a post that it does not list")
		}
		notice := &Notice{Reason: n.Reason}
		copy(notice.Hash[:], n.Hash)
		round.Posts[n.Post-1].Withheld = notice
	}
	if err := cmp.Or(round.check(), round.checkTexts()); err != nil {
		return err
	}
	again, err := round.MarshalJSON()
	if err != nil || !reflect.DeepEqual(jsonValue(b), jsonValue(again)) {
		return errors.New("the round has fields that are unknown, missing or at odds with the rest")
	}
	// Of a repeated field, jsonValue sees only the last. A person, or another parser, may take the first.
	if want, _ := checkJSONLimits(again); tokens != want {
		return errors.New("the round has a field twice")
	}
	*r = round
	return nil
}

// hasLoneSurrogate reports whether valid JSON escapes only one half of a UTF-16 pair.
func hasLoneSurrogate(b []byte) (lone bool) {
	escaped := func(at int) rune { // or zero
		digits, _ := bytes.CutPrefix(b[at:min(at+6, len(b))], []byte(`\u`))
		r, _ := strconv.ParseUint(string(digits), 16, 16)
		return rune(r)
	}
	for i := 0; i < len(b); i++ {
		if b[i] != '\\' {
			continue
		}
		if r := escaped(i); utf16.IsSurrogate(r) {
			i += 6
			lone = lone || b[i] != '\\' || utf16.DecodeRune(r, escaped(i)) == utf8.RuneError
		}
		i++ // past the escaped character, which may be a backslash
	}
	return lone
}

const (
	maxJSONDepth = 3
	// maxJSONTokens allows each post a text, a nonce and a notice of eight tokens.
	maxJSONTokens = 10*MaxPosts + MaxConvicted + 256
)

// checkJSONLimits refuses what is deeper than any round, or has more values, before
// jsonValue recurses into it or anything is allocated for each. It returns the number of tokens.
func checkJSONLimits(b []byte) (int, error) {
	d := json.NewDecoder(bytes.NewReader(b))
	d.UseNumber()
	for depth, tokens := 0, 0; depth <= maxJSONDepth && tokens <= maxJSONTokens; tokens++ {
		switch token, err := d.Token(); {
		case err == io.EOF:
			return tokens, nil
		case err != nil:
			return 0, err
		case token == json.Delim('[') || token == json.Delim('{'):
			depth++
		case token == json.Delim(']') || token == json.Delim('}'):
			depth--
		}
	}
	return 0, errors.New("the round is nested too deeply, or has too many values")
}

func jsonValue(b []byte) (value any) {
	d := json.NewDecoder(bytes.NewReader(b))
	d.UseNumber()
	if d.Decode(&value) != nil {
		return nil
	}
	return value
}
