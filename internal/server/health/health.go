// Package health defines what a server reports about itself on its private port.
// The server fills in these types, and the operator's commands read them as JSON.
package health

import (
	"fmt"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
)

// A State says whether a server is well, and if not, why.
type State string

const (
	Serving     State = "serving"
	DiskFailing State = "disk-failing" // the server cannot write; the disk is probably full
	CatchingUp  State = "catching-up"  // its log or its archive is behind its peers'
	LogStalled  State = "log-stalled"  // no blocks: fewer than five servers reach each other
	Repairing   State = "repairing"    // it takes submissions, but may still lack seeds that it lost or missed
	Keyless     State = "keyless"      // it passes submissions on, but an open round names no sealing key that it has
	Unconfirmed State = "unconfirmed"  // it takes submissions, but cannot show that it is up to date
)

// TakesPart reports whether a server in this state takes submissions.
func (s State) TakesPart() bool {
	return s == Serving || s == Repairing || s == Keyless || s == Unconfirmed
}

// CanVote reports whether the server's operator can vote. A vote needs the ledger, and no round.
func (s Status) CanVote() bool { return s.State.TakesPart() || s.AwaitsRound }

// Status is what the private port's /status reports. It has totals only.
type Status struct {
	Version           int       `json:"version"`
	Build             string    `json:"build"` // the version of this program
	Federation        string    `json:"federation"`
	Fingerprint       string    `json:"fingerprint"`
	Server            int       `json:"server"`
	Home              string    `json:"home"` // the durable.ID of the folder that it runs from
	Time              time.Time `json:"time"`
	State             State     `json:"state"`
	Problem           string    `json:"problem,omitempty"`
	Height            int64     `json:"height"`     // of this server's log
	PeerHeight        int64     `json:"tip"`        // the height of its peers' logs
	NextRound         uint64    `json:"next_round"` // the first round not yet published here
	FirstUnreplicated uint64    `json:"shared"`     // the first round that five servers are not yet known to have
	Connections       int       `json:"connections"`
	MaxConnections    int       `json:"seats"` // the most connections that the server takes from clients

	Fronts           []Front `json:"fronts,omitempty"`             // their connections and seats are among those above
	FrontsProblem    string  `json:"fronts_problem,omitempty"`     // why they keep the server from vouching
	FrontListProblem string  `json:"front_list_problem,omitempty"` // why their list cannot be read

	Waiting *Waiting `json:"waiting,omitempty"` // for other servers, or for its operator's word

	ArchiveCheck *archive.Check `json:"archive_check,omitempty"` // until it has read every round since its start

	ArchiveDamaged bool `json:"archive_damaged,omitempty"` // reads have met damaged rounds that are not mended yet
	AwaitsRound    bool `json:"awaits_round,omitempty"`    // it is catching up only for a round that may not be co-signed yet
	CrowdTooSmall  bool `json:"too_few,omitempty"`         // the newest round was aborted for too small a crowd

	KeyNotOverwritten bool `json:"key_not_overwritten,omitempty"` // an old sealing key may be left on the disk

	PeriodTooShort bool `json:"period_too_short,omitempty"` // see federation.CheckPeriod

	LogAheadSeconds int64 `json:"log_ahead_seconds,omitempty"` // of this server's clock, if that is over ledger.MaxClockLead

	LedgerTime time.Time `json:"ledger_time,omitzero"` // of the last block applied

	// VoteLead is how many milliseconds a vote's expiry must be put later, once the ledger's time has been set back.
	VoteLead int64 `json:"vote_lead_ms,omitempty"`

	ListensAt string `json:"listens_at,omitempty"` // for clients
	Announces string `json:"announces,omitempty"`  // the address that clients are told

	HTTPSProblem     string `json:"https_problem,omitempty"`     // why the last attempt to get a certificate failed
	WithheldProblem  string `json:"withheld_problem,omitempty"`  // why the list of withheld posts cannot be read
	WithheldFailure  string `json:"withheld_failure,omitempty"`  // why that list is not in force
	WithheldUnerased string `json:"withheld_unerased,omitempty"` // why withheld texts are still on the disk

	Era            int            `json:"era"` // how many times the federation has changed
	EraFirstRound  uint64         `json:"era_first_round"`
	EraFingerprint string         `json:"era_fingerprint"`
	Changes        []ChangeStatus `json:"changes,omitempty"`

	Rounds []RoundStatus `json:"rounds"` // not yet published, oldest first
	Peers  []PeerStatus  `json:"peers"`

	MissingTexts     MissingTexts `json:"gaps,omitzero"`
	HoldsTextsBack   bool         `json:"holds_texts_back,omitempty"`  // it has yet to learn from the log which posts it withholds
	OldestWanted     *uint64      `json:"oldest_wanted,omitempty"`     // see archive.Wanted
	WithheldUnlogged int          `json:"withheld_unlogged,omitempty"` // changes to the list of withheld posts that the ledger lacks

	Enrolled        int                     `json:"enrolled"`               // members that have a number
	Expired         int                     `json:"away"`                   // members whose number has expired
	MaxEnrolled     int                     `json:"max_enrolled,omitempty"` // that can have a number
	Newsrooms       []Newsroom              `json:"newsrooms"`
	NewsroomMotions []ledger.NewsroomMotion `json:"motions"`
	Removals        []ledger.Removal        `json:"removals,omitempty"` // pending, with some votes
	Removed         []ledger.Removal        `json:"removed,omitempty"`  // the newest MaxRemoved
}

// Every vote begins by reading the status. So nothing in the ledger may make a status too large to
// read, or impossible to encode.
const (
	MaxRemoved   = 1000     // removals that have carried
	MaxCancelled = 32       // ranges of each newsroom's cancelled invitations
	MaxStatus    = 16 << 20 // bytes of JSON; several times what the fullest ledger gives
)

// A Newsroom is the ledger's, with only the highest MaxCancelled ranges of its cancelled invitations.
type Newsroom struct {
	ledger.Newsroom
	MoreCancelled int `json:"more_cancelled,omitempty"` // how many lower ranges are left out
}

// SetMembers fills in what the ledger says of newsrooms and removals, as far as a status can hold
// it. It keeps and changes the lists.
func (s *Status) SetMembers(newsrooms []ledger.Newsroom, motions []ledger.NewsroomMotion, removed []ledger.Removal) {
	for _, n := range newsrooms {
		more := max(len(n.Cancelled)-MaxCancelled, 0)
		n.Cancelled = n.Cancelled[more:]
		s.Newsrooms = append(s.Newsrooms, Newsroom{n, more})
	}
	for i := range motions {
		motions[i].Expires = Encodable(time.UnixMilli(motions[i].Expires.UnixMilli() - s.VoteLead).UTC())
	}
	s.NewsroomMotions, s.Removed = motions, removed[max(len(removed)-MaxRemoved, 0):]
}

// Encodable returns a time from the ledger, or else the year 9999, after which JSON has no times.
// The ledger has none before the year 1.
func Encodable(t time.Time) time.Time {
	if latest := time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC); t.After(latest) {
		return latest
	}
	return t
}

// RoundStatus is an unpublished round.
type RoundStatus struct {
	Number   uint64    `json:"number"`
	Stage    Stage     `json:"stage"`
	Deadline time.Time `json:"deadline"`
	Capacity int       `json:"capacity"`
	Admitted int       `json:"admitted"` // clients

	// Contributions is how many servers' own contributions to a factored table are admitted.
	Contributions int `json:"contributions"`

	VoidVotes  []int `json:"void_votes,omitempty"`  // the servers whose operators have voted to void it
	LacksSeeds bool  `json:"lacks_seeds,omitempty"` // of a stuck round
	HasTexts   bool  `json:"has_texts,omitempty"`   // this server has opened the posts of a stuck round
}

// A Stage says how far an unpublished round has come.
type Stage string

const (
	Open      Stage = "open"
	Closed    Stage = "closed"
	Decided   Stage = "decided"
	Stuck     Stage = "stuck"     // for two periods, five servers have not opened its tags, or its texts
	Confirmed Stage = "confirmed" // five servers have opened its texts
	Voided    Stage = "voided"    // five operators have ended it without its texts
)

// ChangeStatus is a change of servers or rules that has votes, or has carried.
type ChangeStatus struct {
	ID       string `json:"id"`
	Seat     int    `json:"seat,omitempty"`
	Name     string `json:"name,omitempty"` // of the seat's new holder
	Card     string `json:"card,omitempty"` // the fingerprint of the new holder's card
	Host     string `json:"host,omitempty"` // the new holder's address for clients
	Period   string `json:"period"`
	MinCrowd int    `json:"min_crowd"`

	Servers    []int  `json:"servers,omitempty"`     // that have voted for it, until it carries
	FirstRound uint64 `json:"first_round,omitempty"` // of the next era, once it has carried
}

// StatusOf describes a change, without its votes.
func StatusOf(c federation.Change) ChangeStatus {
	s := ChangeStatus{ID: fmt.Sprintf("%x", c.ID()), Seat: c.Seat, Period: c.Period.String(), MinCrowd: c.MinCrowd}
	if c.Seat != 0 {
		s.Name, s.Card, s.Host = c.Card.Name, c.Card.Fingerprint(), c.Card.ClientAddress
	}
	return s
}

// PeerStatus is a peer, as this server sees it.
type PeerStatus struct {
	Server         int          `json:"server"`
	Name           string       `json:"name"`
	Build          string       `json:"build,omitempty"` // the version that the peer last reported
	Connected      bool         `json:"connected"`
	Starting       bool         `json:"starting,omitempty"`         // it answers, but is not connected, since it takes no part yet
	Deaf           bool         `json:"deaf,omitempty"`             // it is connected, but has not answered at its own address for some periods
	NeverCalls     bool         `json:"never_calls,omitempty"`      // it is connected, but has not got through to this server's for as long
	ClientPortShut bool         `json:"client_port_shut,omitempty"` // it is connected, but its port for clients takes no connection from here
	Faulty         bool         `json:"faulty,omitempty"`           // it says so itself, by its state or that of its fronts
	OtherVersion   bool         `json:"other_version,omitempty"`    // it answers, but with another version of the protocol
	Unheard        bool         `json:"unheard,omitempty"`          // it is connected, but has yet to say which texts it lacks at present
	Height         int64        `json:"height"`
	Published      uint64       `json:"published"`      // how many rounds the peer has reported to this era's log
	Lies           []Lie        `json:"lies,omitempty"` // since this server started
	MissingTexts   MissingTexts `json:"gaps,omitzero"`
}

// A Lie counts the times that a peer was caught at one kind of lie.
type Lie struct {
	About string `json:"about"`
	Count int    `json:"count"`
	Round uint64 `json:"round"` // the latest in which the peer was caught
}

// SignedTwice is the lie of two different votes or proposals at one step of the log.
// It is the only lie that an honest server can tell: once, on coming back with a
// lost or an old disk. The constant's value says so wherever an operator reads it.
const SignedTwice = "signed-twice-or-lost-disk"

// MissingTexts are the posts whose texts a server says that it lacks.
type MissingTexts struct {
	Total  int           `json:"total"`
	Newest []archive.Gap `json:"newest"`
}

// HomeHeader has [Status.Home] in the answer of a server that stands by, and so has no status.
const HomeHeader = "Lanternwall-Home"
