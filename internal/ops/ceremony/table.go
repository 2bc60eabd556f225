package ceremony

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/subtle"
	"slices"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/ui/plain"
)

// A stage is how far a ceremony has got. It goes from gathering through comparing to
// founded. From the first two it can also go to aborted or expired.
type stage string

const (
	gathering stage = "gathering"
	comparing stage = "comparing"
	founded   stage = "founded"
	aborted   stage = "aborted"
	expired   stage = "expired"
)

func (s stage) open() bool { return s == gathering || s == comparing }

// A refusal is a word, not a sentence, so that an opener cannot put advice on others' screens.
type refusal string

const (
	wrongCode refusal = "code"
	badCard   refusal = "card"
	clash     refusal = "clash"
	full      refusal = "full"
)

// A request says all that its sender has done so far, so it can be repeated. An empty one only looks.
type request struct {
	Code      string `json:"code"`
	Card      string `json:"card,omitempty"`
	Confirmed string `json:"confirmed,omitempty"` // the fingerprint
	Installed bool   `json:"installed,omitempty"`
	Abort     bool   `json:"abort,omitempty"`
}

// A view is the answer to any request.
type view struct {
	Refusal     refusal `json:"refusal,omitempty"`
	Stage       stage   `json:"stage,omitempty"`
	SecondsLeft int     `json:"seconds_left,omitempty"`
	Seats       []seat  `json:"seats,omitempty"`
	Federation  string  `json:"federation,omitempty"` // its file, once there are seven cards
	AbortedBy   string  `json:"aborted_by,omitempty"`
}

type seat struct {
	Name      string `json:"name"`
	Address   string `json:"address"`
	Confirmed bool   `json:"confirmed,omitempty"`
	Installed bool   `json:"installed,omitempty"`

	card federation.Server
	told bool // that the ceremony has failed
}

// A table is the opener's record of a ceremony. It is only ever in memory.
type table struct {
	code     string
	rules    federation.Federation
	deadline time.Time

	mu        sync.Mutex
	seats     []seat // in order of arrival
	fed       *federation.Federation
	over      stage // empty until it is
	abortedBy string
}

// handle applies a request from someone who has proved that they hold the key from.
func (t *table) handle(from ed25519.PublicKey, r request, now time.Time) view {
	if subtle.ConstantTimeCompare([]byte(r.Code), []byte(t.code)) != 1 {
		return view{Refusal: wrongCode}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.After(t.deadline) {
		t.end(expired, "")
	}
	var v view
	if r.Card != "" && t.seatOf(from) == nil {
		v.Refusal = t.admit(from, r.Card)
	}
	s := t.seatOf(from)
	if s == nil {
		s = new(seat) // an onlooker's, which counts for nothing
	}
	if r.Abort {
		t.end(aborted, s.Name)
	}
	if t.fed != nil {
		v.Federation = string(t.fed.Marshal())
		s.Confirmed = s.Confirmed || r.Confirmed == t.fed.Fingerprint()
		if !slices.ContainsFunc(t.seats, func(s seat) bool { return !s.Confirmed }) {
			t.end(founded, "")
		}
	}
	s.Installed = s.Installed || r.Installed
	s.told = t.over == aborted || t.over == expired
	v.Stage, v.Seats, v.AbortedBy, v.SecondsLeft = t.stage(), slices.Clone(t.seats), t.abortedBy, int(t.deadline.Sub(now).Seconds())
	return v
}

func (t *table) stage() stage {
	switch {
	case t.over != "":
		return t.over
	case t.fed != nil:
		return comparing
	}
	return gathering
}

// end does nothing the second time: what one operator has been told holds for all.
func (t *table) end(how stage, by string) {
	if t.over == "" {
		t.over, t.abortedBy = how, by
	}
}

func (t *table) seatOf(key ed25519.PublicKey) *seat {
	if i := slices.IndexFunc(t.seats, func(s seat) bool { return key.Equal(s.card.Identity) }); i >= 0 {
		return &t.seats[i]
	}
	return nil
}

func (t *table) admit(from ed25519.PublicKey, file string) refusal {
	if len(t.seats) == federation.Size {
		return full
	}
	card, err := federation.ParseServer([]byte(file))
	if err != nil || !from.Equal(card.Identity) {
		return badCard
	}
	cards := []federation.Server{card}
	for _, s := range t.seats {
		cards = append(cards, s.card)
	}
	fed, err := draft(t.rules, cards)
	if err != nil {
		return clash
	}
	t.seats = append(t.seats, seat{Name: card.Name, Address: card.ClientAddress, card: card})
	if len(t.seats) == federation.Size {
		t.fed = fed
	}
	return ""
}

// unaware names those who have yet to hear how the ceremony ended.
func (t *table) unaware() (names []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range t.seats {
		if !s.told && !s.Installed {
			names = append(names, plain.Text(s.Name))
		}
	}
	return names
}

// draft makes the federation, with made-up cards in any empty seats. So a bad rule or
// card is refused at once, and not when the last operator arrives.
func draft(rules federation.Federation, cards []federation.Server) (*federation.Federation, error) {
	for len(cards) < federation.Size {
		name := rand.Text()
		card, err := operator.Site{Name: name, Host: name, Port: 1}.Card(federation.NewServerKey())
		if err != nil {
			return nil, err
		}
		cards = append(cards, card)
	}
	return operator.Found(rules, [federation.Size]federation.Server(cards))
}
