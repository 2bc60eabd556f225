package record

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"
	"unicode/utf8"

	"github.com/lanternwall/lanternwall/federation"
)

// Salvage is [Record.Fill] for an encoded copy that may be damaged anywhere. It tries each
// offset as the beginning of a post, until the copy ends or cannot be read.
func (r *Record) Salvage(fed *federation.Federation, damaged io.Reader) {
	lacking := map[[32]byte][]int{}
	for i, post := range r.Posts {
		if isNotice(post) {
			lacking[post.Withheld.Hash] = append(lacking[post.Withheld.Hash], i)
		}
	}
	r.Posts = slices.Clone(r.Posts)
	for in, id := bufio.NewReader(damaged), fed.ID(); len(lacking) > 0; in.Discard(1) {
		b, _ := in.Peek(maxPost)
		if len(b) == 0 {
			return
		}
		end := 1 + int(b[0]) // of the text, which seven bytes of nonce follow
		if end == 1 || end+7 > len(b) || !utf8.Valid(b[1:end]) {
			continue
		}
		post := Post{Text: string(b[1:end]), Nonce: binary.BigEndian.Uint64(b[end-1:]) & MaxNonce}
		hash := post.hash(id, r.Number)
		for _, i := range lacking[hash] {
			r.Posts[i] = post
		}
		delete(lacking, hash)
	}
}
