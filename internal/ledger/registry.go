package ledger

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// Why an enrolment is refused.
var (
	errEnrolled        = errors.New("this client is already enrolled")
	ErrUsed            = errors.New("this invitation has been used; ask your newsroom for another")
	ErrCancelled       = errors.New("this invitation has been cancelled; ask your newsroom for another")
	errOverQuota       = errors.New("this invitation is beyond its newsroom's quota; ask the newsroom to have it raised")
	errUnknownNewsroom = errors.New("the federation does not know this invitation's newsroom; ask the newsroom whether it has been voted in")
	ErrSuspended       = errors.New("this invitation's newsroom is suspended; ask another newsroom for one")
	ErrFull            = errors.New("the federation has as many members as it can; tell your newsroom, and try again later")
)

// maxPendingVotes is how many votes on newsrooms one server can have pending, and also how many
// on removals.
const maxPendingVotes = 64

// A Client is the member that has a number, or was the last to have it.
type Client struct {
	Key      ed25519.PublicKey
	Standing federation.Standing
}

// A Newsroom is one that five servers have voted on, or a founding newsroom.
type Newsroom struct {
	federation.Newsroom
	Suspended bool    `json:"suspended"`
	Version   uint64  `json:"version"`   // how many motions on it have carried
	Used      int     `json:"used"`      // how many invitations
	Cancelled Serials `json:"cancelled"` // for good, unless they were used first
}

// registry lists newsrooms and clients, in order of arrival, with indexes.
type registry struct {
	newsrooms []Newsroom
	clients   paged[client]               // everyone who has ever enrolled
	latest    paged[submission.Admission] // of each client, under whatever number
	removals  []carriedRemoval            // no item ever changes
	numberPool

	newsroomByKey      map[[32]byte]uint32 // indexes into newsrooms
	clientByKey        index[[32]byte]
	clientByInvitation index[invitation]
}

// A client is one member: its key and its invitation, for good.
type client struct {
	key [32]byte
	invitation
	ban    federation.Standing // Excluded, Removed or zero
	number uint32              // zero once it has expired
}

type invitation struct {
	newsroom uint32 // index into newsrooms
	serial   uint32
}

func newRegistry() registry {
	return registry{
		newsroomByKey:      map[[32]byte]uint32{},
		clientByKey:        index[[32]byte]{keyOf: func(c *client) [32]byte { return c.key }},
		clientByInvitation: index[invitation]{keyOf: func(c *client) invitation { return c.invitation }},
	}
}

// share returns all that a snapshot needs of the registry as it is now.
func (r *registry) share() registry {
	shared := registry{
		newsrooms: slices.Clone(r.newsrooms), clients: r.clients.share(), latest: r.latest.share(),
		removals: r.removals, numberPool: r.numberPool,
	}
	shared.leases, shared.recents = r.leases.share(), r.recents.share()
	return shared
}

func (r *registry) newsroomWithKey(key []byte) (uint32, bool) {
	if len(key) != ed25519.PublicKeySize {
		return 0, false
	}
	n, ok := r.newsroomByKey[[32]byte(key)]
	return n, ok
}

func (r *registry) memberWithKey(key []byte) (uint32, bool) {
	if len(key) != ed25519.PublicKeySize {
		return 0, false
	}
	return r.clientByKey.find(&r.clients, [32]byte(key))
}

func (r *registry) memberWithInvitation(newsroom, serial uint32) (uint32, bool) {
	return r.clientByInvitation.find(&r.clients, invitation{newsroom, serial})
}

// isLeased reports whether any member has ever had a number.
func (r *registry) isLeased(id uint32) bool { return id != 0 && id <= r.leases.size }

// client returns the member that has a number, or had it last. The caller must not change it.
func (r *registry) client(id uint32) *client {
	if !r.isLeased(id) {
		return nil
	}
	return r.clients.at(r.leases.at(id - 1).member)
}

// standing returns the standing of c, as the holder of number id.
func (r *registry) standing(c *client, id uint32) federation.Standing {
	switch {
	case c.ban != 0:
		return c.ban
	case r.newsrooms[c.newsroom].Suspended:
		return federation.Suspended
	case id == 0 || c.number != id:
		return federation.Expired
	}
	return federation.Enrolled
}

func (l *Ledger) addClient(c client) { l.indexFrom(l.addUnindexed(c)) }

func (l *Ledger) addUnindexed(c client) (member uint32) {
	member = l.clients.push(c)
	l.latest.push(submission.Admission{})
	l.assignNumber(member)
	return member
}

// indexFrom indexes and counts the members from first on. It reports whether every key and invitation appears once.
func (r *registry) indexFrom(first uint32) bool {
	for member := first; member < r.clients.size; member++ {
		r.newsrooms[r.clients.at(member).newsroom].Used++
	}
	return r.clientByKey.update(&r.clients) && r.clientByInvitation.update(&r.clients)
}

func (r *registry) setNewsroom(n Newsroom) {
	if i, ok := r.newsroomWithKey(n.Key); ok {
		old := r.newsrooms[i]
		n.Used, n.Cancelled = old.Used, old.Cancelled.With(SerialRange{n.Quota + 1, old.Quota})
		r.newsrooms[i] = n
		return
	}
	r.newsroomByKey[[32]byte(n.Key)] = uint32(len(r.newsrooms))
	r.newsrooms = append(r.newsrooms, n)
}

// Client returns the client with that number.
func (l *Ledger) Client(id uint32) (Client, bool) {
	c := l.client(id)
	if c == nil {
		return Client{}, false
	}
	return Client{bytes.Clone(c.key[:]), l.standing(c, id)}, true
}

// Lookup returns the standing of a key, and its number if it has one.
func (l *Ledger) Lookup(key ed25519.PublicKey) (uint32, federation.Standing) {
	i, ok := l.memberWithKey(key)
	if !ok {
		return 0, federation.Unknown
	}
	c := l.clients.at(i)
	return c.number, l.standing(c, c.number)
}

// Clients returns how many members have a number.
func (l *Ledger) Clients() int { return int(l.leases.size) - len(l.freeNumbers) }

// ExpiredClients returns how many members have expired.
func (l *Ledger) ExpiredClients() int { return int(l.clients.size) - l.Clients() }

// Newsrooms returns every newsroom, oldest first.
func (l *Ledger) Newsrooms() []Newsroom { return slices.Clone(l.newsrooms) }

// CanEnrol says why e would be refused now, if it would. It does not check
// e's signatures: see [federation.Enrolment.Verify].
func (l *Ledger) CanEnrol(e federation.Enrolment) error {
	_, enrolled := l.memberWithKey(e.Client)
	i, known := l.newsroomWithKey(e.Newsroom)
	_, used := l.memberWithInvitation(i, e.Serial)
	switch {
	case enrolled:
		return errEnrolled
	case !known:
		return errUnknownNewsroom
	case used:
		return ErrUsed
	case l.newsrooms[i].Cancelled.has(int(e.Serial)):
		return ErrCancelled
	case l.newsrooms[i].Suspended:
		return ErrSuspended
	case e.Serial == 0 || e.Serial > uint32(l.newsrooms[i].Quota):
		return errOverQuota
	case l.nextNumber() == 0 || l.clients.size >= MaxEnrolled:
		return ErrFull
	}
	return nil
}

func (e Enrol) check(l *Ledger, from int) error {
	if l.servers[from-1].spent.relayedForgery {
		return errRateLimited
	}
	canEnrol := func(e federation.Enrolment) bool { return l.CanEnrol(e) == nil }
	return effectIf(slices.ContainsFunc(e.Enrolments, canEnrol))
}

// apply verifies signatures last, so each verification either enrols a client
// or bars the server: a liar can waste one verification a round, and a replay wastes none.
func (e Enrol) apply(l *Ledger, from int) {
	for _, enrolment := range e.Enrolments {
		if l.CanEnrol(enrolment) != nil {
			continue
		}
		if !l.verifier.genuine(enrolment) {
			l.servers[from-1].spent.relayedForgery = true
			return
		}
		l.addClient(l.clientOf(enrolment))
	}
}

func (l *Ledger) clientOf(e federation.Enrolment) client {
	newsroom, _ := l.newsroomWithKey(e.Newsroom)
	return client{key: [32]byte(e.Client), invitation: invitation{newsroom, e.Serial}}
}

func (m NewsroomVote) newsroom() Newsroom {
	return Newsroom{Newsroom: federation.Newsroom{Name: m.Name, Key: m.Newsroom, Quota: m.Quota},
		Suspended: m.Suspended, Version: m.Version}
}

// SameMotion reports whether votes for m and o count together.
func (m NewsroomVote) SameMotion(o NewsroomVote) bool {
	return m.Newsroom.Equal(o.Newsroom) && m.Name == o.Name && m.Quota == o.Quota &&
		m.Suspended == o.Suspended && m.Version == o.Version
}

func (m NewsroomVote) expiry() time.Time { return m.Expires }

func (m NewsroomVote) check(l *Ledger, from int) error {
	var current uint64
	i, known := l.newsroomWithKey(m.Newsroom)
	if known {
		current = l.newsrooms[i].Version
	}
	switch err := l.newsroomVotes.check(m, from, l.voteTime()); {
	case m.Version != current+1:
		return errors.New("another motion on this newsroom has carried meanwhile; look at the newsrooms and vote again")
	case err != nil:
		return err
	case !known && len(l.newsrooms) >= federation.MaxNewsrooms:
		return errors.New("the federation has as many newsrooms as it can")
	case len(l.newsroomVotes[from-1]) >= maxPendingVotes:
		return errors.New("this server has too many votes pending; wait until some carry or lapse")
	case l.servers[from-1].spent.votes >= votesPerRound:
		return errRateLimited
	}
	return nil
}

func (m NewsroomVote) apply(l *Ledger, from int) {
	l.servers[from-1].spent.votes++
	if l.newsroomVotes.cast(m, from).quorum() {
		l.setNewsroom(m.newsroom())
		l.newsroomVotes.deleteFunc(func(o NewsroomVote) bool { return o.Newsroom.Equal(m.Newsroom) })
	}
}

// A NewsroomMotion is a motion on a newsroom that has fewer than five votes so far.
type NewsroomMotion struct {
	NewsroomVote       // as the first of Servers cast it
	Servers      []int `json:"servers"` // ascending
}

// NewsroomMotions returns the motions on newsrooms that are pending.
func (l *Ledger) NewsroomMotions() (pending []NewsroomMotion) {
	for vote, servers := range l.newsroomVotes.motions() {
		pending = append(pending, NewsroomMotion{vote, servers})
	}
	return pending
}
