// Package record defines what a Lanternwall federation publishes, and how
// anyone checks it.
//
// Every round, published or aborted, ends in one [Record]. Records are the
// leaves of a C2SP transparency log whose index is the round's number. A
// [Round] is a record with the evidence that five of the seven servers
// co-signed it; [Round.Verify] checks that evidence with nothing but the
// federation file. A [Brief] is a round without its posts, which is what most
// clients are sent.
//
// The package has no clock, disk or socket. Its formats are specified in
// docs/protocol/records.md, "Records and the bulletin".
package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/lanternwall/lanternwall/federation"
)

const (
	numServers = federation.Size

	// MaxText is the length of the longest post, in bytes.
	MaxText = 160

	// MaxNonce is the largest nonce. A nonce has 56 bits.
	MaxNonce = 1<<56 - 1

	// Certain is the [Terms.Chance] at which every waiting post is sent.
	Certain = 1 << 16
)

// A Post is one published text. Its sender draws the nonce afresh for every
// attempt, to tell their own post from another with the same words.
//
// Text is written by strangers. It is valid UTF-8 and nothing more: it may
// hold markup, terminal escapes and direction overrides.
type Post struct {
	Text  string
	Nonce uint64 // at most MaxNonce

	// Withheld is set if this copy of the round lacks the post. Text and Nonce are then zero.
	Withheld *Notice
}

// CheckText returns an error unless text is 1 to [MaxText] bytes of UTF-8.
// The same rule holds at the sender, the decoder and the reader.
func CheckText(text string) error {
	switch {
	case text == "":
		return errors.New("the post is empty: write something first")
	case len(text) > MaxText:
		return fmt.Errorf("the post is %d bytes long: shorten it to %d or fewer", len(text), MaxText)
	case !utf8.ValidString(text):
		return errors.New("the post is not valid UTF-8: retype it, or convert it to UTF-8")
	}
	return nil
}

// Sort puts posts in the order of a record: by text, bytewise, then by nonce.
// The order says nothing about who sent which.
func Sort(posts []Post) { slices.SortFunc(posts, comparePosts) }

func comparePosts(a, b Post) int {
	return cmp.Or(strings.Compare(a.Text, b.Text), cmp.Compare(a.Nonce, b.Nonce))
}

// Terms are what a client must know to take part in a round.
type Terms struct {
	Deadline    time.Time          // when the round stops taking submissions
	Capacity    int                // the posts that a whole table is made for; zero with factored tables
	Chance      uint32             // always Certain, except in old records of whole tables
	SealingKeys [numServers][]byte // indexed by server-1; nil if the server has none, and all nil in a parsed [Brief]
}

// None reports whether the round takes no submissions. It is then one of the two that
// open an era.
func (t Terms) None() bool { return t.Deadline.IsZero() }

// An Outcome says whether a round published, and if not, why.
type Outcome uint8

// Every outcome but Published is an abort: the round has no posts, and those
// who sent one send it again.
const (
	Published Outcome = iota + 1
	Opening           // an era's first two rounds, which only carry the first terms
	TooFew            // the crowd was too small to hide in
	Overfull          // only in old records: more posts than a whole table could decode
	GaveUp            // the servers reached no verdict in time
	Stalled           // the servers could not take uploads for much of its time
	Voided            // its texts could not be opened, and five operators ended it
	RootsLost         // the servers have lost secrets that clients dealt, and every client deals again
)

var outcomeNames = [...]string{
	Published: "published", Opening: "opening", TooFew: "too_few", Overfull: "overfull",
	GaveUp: "gave_up", Stalled: "stalled", Voided: "voided", RootsLost: "roots_lost",
}

// Valid reports whether o is one of the outcomes.
func (o Outcome) Valid() bool { return Published <= o && o <= RootsLost }

// String returns the outcome's name in JSON, logs and metrics.
func (o Outcome) String() string {
	if !o.Valid() {
		return fmt.Sprintf("outcome(%d)", uint8(o))
	}
	return outcomeNames[o]
}

// Status returns "published" or "aborted".
func (o Outcome) Status() string {
	if o == Published {
		return "published"
	}
	return "aborted"
}

// Reason says, for a person, why a round aborted. It is empty for Published.
func (o Outcome) Reason() string {
	switch o {
	case Opening:
		return "the first two rounds, and the first two after a change of servers or rules, only announce the terms of the next"
	case TooFew:
		return "too few took part to hide a source, or far fewer than usual, so nothing was opened"
	case Overfull:
		return "there was no room for all that arrived"
	case GaveUp:
		return "the servers did not reach a verdict in time"
	case Stalled:
		return "the servers were held up and many could not join, so nothing was opened"
	case Voided:
		return "the servers could not finish it, and five operators ended it without its posts"
	case RootsLost:
		return "the servers had lost keys that clients need to take part, so nothing was opened"
	}
	return ""
}

// A Verdict is the result of a round's audit, on which five servers agree before any text is opened.
// Unrecovered is zero until the posts are opened, and so is Count unless a whole table's tags were.
type Verdict struct {
	Outcome      Outcome
	Participants int      // clients admitted and not convicted
	Count        int      // how many of them sent a post
	Unrecovered  int      // 1 if any posts could not be read; in old records of whole tables, their number
	Convicted    []uint32 // clients whose tables were malformed, ascending
	Sum          [32]byte // hash of the ciphertext sum and the tags; if the posts are read from factors, of their audit's coin
}

// A Record is everything the federation says about one round.
type Record struct {
	Number uint64
	Verdict
	Closed time.Time // when the round closed, by the servers' common log
	Next   Terms     // the terms of round Number+2
	Posts  []Post    // sorted; none unless the outcome is Published

	keysHash [32]byte // stands for Next.SealingKeys in a record that came as a [Brief]; zero in any other
}

// Has reports whether the record lists post, with that very nonce.
func (r *Record) Has(post Post) bool { return slices.Contains(r.Posts, post) }
