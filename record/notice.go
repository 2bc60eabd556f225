package record

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/lanternwall/lanternwall/federation"
)

// MaxReason is the length of a notice's longest reason, in bytes. With such a reason a
// notice takes no more room than the longest post.
const MaxReason = 128

// A Notice stands for a post whose text and nonce this copy of a round lacks. The
// round verifies all the same, and no copy can lack a post without a notice.
type Notice struct {
	Hash [32]byte // the post's, which the co-signatures cover

	// Reason is why the copy's operator withholds the text. It is empty if the operator
	// would show the text, but has not found it. Nobody has signed the reason, and like a
	// post it may hold hostile text.
	Reason string
}

// CheckReason returns an error unless reason is 1 to [MaxReason] bytes of UTF-8.
func CheckReason(reason string) error {
	switch {
	case reason == "":
		return errors.New("the reason is empty: say why the post is withheld, in words for its readers")
	case len(reason) > MaxReason:
		return fmt.Errorf("the reason is %d bytes long: shorten it to %d or fewer, perhaps with the address of a page that says more",
			len(reason), MaxReason)
	case !utf8.ValidString(reason):
		return errors.New("the reason is not valid UTF-8: retype it")
	}
	return nil
}

// hash returns the hash by which a round's record commits to the post.
func (p Post) hash(federationID [32]byte, round uint64) [32]byte {
	if p.Withheld != nil {
		return p.Withheld.Hash
	}
	padded := Pad(p)
	return padded.Hash(federationID, round)
}

// Notice returns what would stand in the place of r.Posts[i], with that reason.
func (r *Record) Notice(fed *federation.Federation, i int, reason string) Post {
	return Post{Withheld: &Notice{r.Posts[i].hash(fed.ID(), r.Number), reason}}
}

func isNotice(p Post) bool { return p.Withheld != nil }

// Complete reports whether this copy has the text of every post.
func (r *Record) Complete() bool { return !slices.ContainsFunc(r.Posts, isNotice) }

// Fill takes from another copy's posts the texts that r lacks, and reports whether
// there were any. Those posts need no signature, since each is checked against its
// notice. Fill replaces r.Posts, and leaves the old slice as it was.
func (r *Record) Fill(fed *federation.Federation, other []Post) (filled bool) {
	posts, id := slices.Clone(r.Posts), fed.ID()
	for i, post := range other[:min(len(other), len(posts))] {
		if isNotice(posts[i]) && !isNotice(post) && post.hash(id, r.Number) == posts[i].Withheld.Hash {
			posts[i], filled = post, true
		}
	}
	r.Posts = posts
	return filled
}

// inOrder reports whether the posts that have their texts are sorted.
func inOrder(posts []Post) bool {
	var last Post
	for _, post := range posts {
		if isNotice(post) {
			continue
		}
		if comparePosts(last, post) > 0 {
			return false
		}
		last = post
	}
	return true
}
