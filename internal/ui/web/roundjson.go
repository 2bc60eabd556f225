package web

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
)

// A storedJSON is a round's JSON, safe to print. A byte of a text can take six in it, so it is never
// made whole. Its long lists are read from the round's binary encoding, an item at a time.
type storedJSON struct {
	frame []string // the text before, between and after the lists
	lists []storedList
}

// A storedList is a run of values in a round's encoding.
type storedList struct {
	at, count int
	item      func(out []byte, s *scanner, number int) []byte // reads a value, and appends its JSON or nothing
}

func newStoredJSON(r *storedRound) (storedJSON, error) {
	blank := *r.Round
	blank.Convicted = nil
	clear(blank.Next.SealingKeys[:])
	b, err := blank.MarshalJSON()
	rest := string(sanitize.JSON(b)) + "\n"

	var j storedJSON
	add := func(name string, list storedList) {
		start := strings.Index(rest, `"`+name+`":[`) + len(name) + len(`"":[`)
		j.frame, j.lists = append(j.frame, rest[:start]), append(j.lists, list)
		rest = rest[start+strings.Index(rest[start:], "]"):]
	}
	add("posts", storedList{r.postsAt, r.count, appendText})
	if r.withheld {
		j.frame, j.lists = append(j.frame, `],"withheld":[`), append(j.lists, storedList{r.postsAt, r.count, appendNotice})
	}
	add("convicted", storedList{convictedAt, len(r.Convicted), appendConviction})
	add("nonces", storedList{r.postsAt, r.count, appendNonce})
	add("sealing_keys", storedList{convictedAt + 4*len(r.Convicted), federation.Size, appendKey})
	j.frame = append(j.frame, rest)
	return j, err
}

// jsonContent is to a round's JSON what [storedContent] is to its encoding.
func jsonContent(encoded *io.SectionReader, readAt readAtFunc) (*content, error) {
	round, err := scanRound(encoded, nil)
	if err != nil {
		return nil, err
	}
	j, err := newStoredJSON(round)
	if err != nil {
		return nil, err
	}
	text := j.open(readAt, encoded.Size())
	return checkedContent(j.open(encoded, encoded.Size()), func(p []byte, _ int64) error {
		_, err := io.ReadFull(text, p)
		return err
	})
}

type readAtFunc func(p []byte, offset int64) error

func (f readAtFunc) ReadAt(p []byte, offset int64) (int, error) {
	if err := f(p, offset); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (j storedJSON) open(encoded io.ReaderAt, size int64) io.Reader {
	parts := []io.Reader{strings.NewReader(j.frame[0])}
	for i, list := range j.lists {
		source := io.NewSectionReader(encoded, int64(list.at), size-int64(list.at))
		parts = append(parts, &listReader{storedList: list, source: source}, strings.NewReader(j.frame[i+1]))
	}
	return io.MultiReader(parts...)
}

// A listReader reads as the items of a list, with commas between them.
type listReader struct {
	storedList
	source io.Reader

	scanner        *scanner // of source, from the first read on
	done           int
	comma          string
	buffer, unread []byte
}

func (l *listReader) Read(p []byte) (int, error) {
	if l.scanner == nil {
		l.scanner = newScanner(l.source)
	}
	for len(l.unread) == 0 {
		if l.done == l.count {
			return 0, io.EOF
		}
		l.done++
		if l.buffer = l.item(append(l.buffer[:0], l.comma...), l.scanner, l.done); len(l.buffer) > len(l.comma) {
			l.unread, l.comma = l.buffer, ","
		}
	}
	n := copy(p, l.unread)
	l.unread = l.unread[n:]
	return n, l.scanner.err
}

func appendText(out []byte, s *scanner, _ int) []byte { return appendString(out, s.post().text) }

func appendNonce(out []byte, s *scanner, _ int) []byte {
	nonce := s.post().nonce
	return append(hex.AppendEncode(append(out, '"'), nonce[:]), '"')
}

func appendNotice(out []byte, s *scanner, number int) []byte {
	p := s.post()
	if p.hash == nil {
		return out
	}
	out = fmt.Appendf(out, `{"post":%d,"hash":"%s","unsigned_reason":`, number, base64.StdEncoding.EncodeToString(p.hash))
	return append(appendString(out, p.reason), '}')
}

func appendConviction(out []byte, s *scanner, _ int) []byte {
	return strconv.AppendUint(out, uint64(binary.BigEndian.Uint32(s.next(4))), 10)
}

func appendKey(out []byte, s *scanner, _ int) []byte {
	key := s.key()
	if len(key) == 0 {
		return append(out, "null"...)
	}
	return append(base64.StdEncoding.AppendEncode(append(out, '"'), key), '"')
}

// asciiJSON is how each character is spelled in a string.
var asciiJSON = func() (spellings [utf8.RuneSelf][]byte) {
	for c := range spellings {
		quoted := must.Get(json.Marshal(string(rune(c))))
		spellings[c] = sanitize.JSON(quoted[1 : len(quoted)-1])
	}
	return spellings
}()

// appendString does without package json, whose garbage would be several times the size of a round.
func appendString(out, text []byte) []byte {
	out = append(out, '"')
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		text = text[size:]
		if r < utf8.RuneSelf {
			out = append(out, asciiJSON[r]...)
		} else {
			out = sanitize.AppendJSON(out, r)
		}
	}
	return append(out, '"')
}
