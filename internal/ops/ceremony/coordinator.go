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
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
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

func (s stage) inProgress() bool { return s == gathering || s == comparing }

// A refusal is a code, not a sentence, so that an opener cannot put advice on others' screens.
type refusal string

const (
	wrongCode     refusal = "code"
	badCard       refusal = "card"
	duplicateCard refusal = "clash"
	noSeatLeft    refusal = "full"
)

// A request says all that its sender has done so far, so it can be repeated. An empty
// request only reads the state.
type request struct {
	Code      string `json:"code"`
	Card      string `json:"card,omitempty"`
	Confirmed string `json:"confirmed,omitempty"` // the fingerprint
	Installed bool   `json:"installed,omitempty"`
	Abort     bool   `json:"abort,omitempty"`
}

// A reply is the opener's answer to any request: the whole state of the ceremony.
type reply struct {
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

	card           federation.ServerCard
	knowsOfFailure bool // it has been sent the stage aborted or expired
}

// A coordinator is the opener's state of a ceremony. It is only ever in memory.
type coordinator struct {
	code     string
	rules    federation.Federation
	deadline time.Time

	mu         sync.Mutex
	seats      []seat // in order of arrival
	fed        *federation.Federation
	finalStage stage // empty until the ceremony ends
	abortedBy  string
}

// handle applies a request from someone who has proved that they hold the key from.
func (c *coordinator) handle(from ed25519.PublicKey, r request, now time.Time) reply {
	if subtle.ConstantTimeCompare([]byte(r.Code), []byte(c.code)) != 1 {
		return reply{Refusal: wrongCode}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.After(c.deadline) {
		c.end(expired, "")
	}
	var v reply
	if r.Card != "" && c.seatOf(from) == nil {
		v.Refusal = c.addSeat(from, r.Card)
	}
	s := c.seatOf(from)
	if s == nil {
		s = new(seat) // for a sender without a seat; it is discarded
	}
	if r.Abort {
		c.end(aborted, s.Name)
	}
	if c.fed != nil {
		v.Federation = string(c.fed.Marshal())
		s.Confirmed = s.Confirmed || r.Confirmed == c.fed.Fingerprint()
		if !slices.ContainsFunc(c.seats, func(s seat) bool { return !s.Confirmed }) {
			c.end(founded, "")
		}
	}
	s.Installed = s.Installed || r.Installed
	s.knowsOfFailure = c.finalStage == aborted || c.finalStage == expired
	v.Stage, v.Seats, v.AbortedBy = c.stage(), slices.Clone(c.seats), c.abortedBy
	v.SecondsLeft = int(c.deadline.Sub(now).Seconds())
	return v
}

func (c *coordinator) stage() stage {
	switch {
	case c.finalStage != "":
		return c.finalStage
	case c.fed != nil:
		return comparing
	}
	return gathering
}

// end does nothing the second time: what one operator has been told holds for all.
func (c *coordinator) end(how stage, by string) {
	if c.finalStage == "" {
		c.finalStage, c.abortedBy = how, by
	}
}

func (c *coordinator) seatOf(key ed25519.PublicKey) *seat {
	if i := slices.IndexFunc(c.seats, func(s seat) bool { return key.Equal(s.card.Identity) }); i >= 0 {
		return &c.seats[i]
	}
	return nil
}

func (c *coordinator) addSeat(from ed25519.PublicKey, file string) refusal {
	if len(c.seats) == federation.Size {
		return noSeatLeft
	}
	card, err := federation.ParseServerCard([]byte(file))
	if err != nil || !from.Equal(card.Identity) {
		return badCard
	}
	cards := []federation.ServerCard{card}
	for _, s := range c.seats {
		cards = append(cards, s.card)
	}
	fed, err := draftFederation(c.rules, cards)
	if err != nil {
		return duplicateCard
	}
	c.seats = append(c.seats, seat{Name: card.Name, Address: card.ClientAddress, card: card})
	if len(c.seats) == federation.Size {
		c.fed = fed
	}
	return ""
}

// uninformed names the operators who have yet to hear how the ceremony ended.
func (c *coordinator) uninformed() (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.seats {
		if !s.knowsOfFailure && !s.Installed {
			names = append(names, sanitize.Text(s.Name))
		}
	}
	return names
}

// draftFederation makes the federation, with made-up cards in any empty seats. So a bad rule or
// card is refused at once, and not when the last operator arrives.
func draftFederation(rules federation.Federation, cards []federation.ServerCard) (*federation.Federation, error) {
	for len(cards) < federation.Size {
		name := rand.Text()
		card, err := operator.Site{Name: name, Host: name, Port: 1}.Card(federation.NewServerKey())
		if err != nil {
			return nil, err
		}
		cards = append(cards, card)
	}
	return operator.Found(rules, [federation.Size]federation.ServerCard(cards))
}
