package round

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const heldFile = "held"

// A Holding is this server's checked part of one submission. Once stored, a Holding may be
// replaced, but is never changed.
type Holding struct {
	submission.Held // without seeds while the server lacks the round's sealing key

	hash [32]byte // the header's
}

func (h *Holding) submissionID() receipt.SubmissionID {
	return receipt.SubmissionID{Client: h.Header.Client, Header: h.hash}
}

var (
	errInvalidPart = errors.New("the submission fails a check")
	errUnsigned    = errors.New("the header is not signed by its client")
)

// After so many failures in a round, forwards are dropped unchecked. Each failure is
// charged so that no hostile party can get an honest party's forwards dropped.
const (
	// maxInvalid is for one entry's forwards for one client, with a true header. Either the entry
	// or the client may be at fault. The entry's other clients, and the client's other entries,
	// lose nothing.
	maxInvalid = 2
	// maxForged is for all of an entry's forwards with a false signature. An honest entry
	// checks each signature, so no client can make it send a false one.
	maxForged = 1000
)

// isSigned reports whether key signed the header, for this federation. It does not need the lock.
func (h *Host) isSigned(header *submission.Header, key ed25519.PublicKey) bool {
	return header.Federation == h.federationID && header.Verify(key)
}

// lookupClient returns the key and standing of a client, or of a server as a contributor.
func (r *Round) lookupClient(number uint32) (client ledger.Client) {
	if server, ok := receipt.ContributorOf(number); ok && r.layout.Contributions {
		return ledger.Client{Key: r.Federation.Server(server).Identity, Standing: federation.Enrolled}
	}
	r.Log.View(func(l *ledger.Ledger) { client, _ = l.Client(number) })
	return client
}

// An entryClient names an entry and a client.
type entryClient struct {
	entry  int
	client uint32
}

// handleForward checks a part that an entry forwarded.
func (r *Round) handleForward(from int, header *submission.Header, hash [32]byte, m *wire.Forward) error {
	r.table.WaitToCheck(from, time.Duration(m.Delay)*time.Millisecond)
	defer r.yieldToPrevious()()
	slots := &r.limits[from-1].checkSlots
	if !r.Acquire(r.Alive, slots) {
		return nil
	}
	defer slots.Release()
	r.Sleep(r.Alive, 0) // or a backlog of forwards would keep the log from the processor
	if !r.wants(receipt.SubmissionID{Client: header.Client, Header: hash}) {
		return nil
	}
	client := r.lookupClient(header.Client)
	if client.Key == nil {
		return errInvalidPart
	}
	// Holding for clients that the ledger will not admit would let a hostile entry spend
	// this server's memory in the name of everyone who was ever excluded or suspended.
	if _, admitted := r.admitted[header.Client]; !admitted && client.Standing != federation.Enrolled {
		return nil
	}
	by, entry := entryClient{from, header.Client}, &r.peerStates[from-1]
	if len(m.Attachment) != r.layout.Attachment || r.invalidForwards[by] >= maxInvalid || entry.forged >= maxForged {
		return errInvalidPart
	}
	r.invalidForwards[by]++ // until the forward has passed, or several could be checked at once
	err := r.hold(header, hash, m.Packet, m.Attachment)
	switch err {
	case nil:
		r.invalidForwards[by]--
	case errUnsigned:
		r.invalidForwards[by]--
		entry.forged++
	}
	return err
}

// checkPart verifies a claim and a server's attachment. It does not need the lock.
func (r *Round) checkPart(header *submission.Header, server int, attachment []byte) error {
	if len(header.Claim) != r.layout.Claim || len(attachment) != r.layout.Attachment {
		return errInvalidPart
	}
	return r.table.Check(header, server, attachment)
}

// isValidClaim verifies the claim of a header that comes without an attachment. It does not need
// the lock.
func (r *Round) isValidClaim(header *submission.Header) bool {
	return len(header.Claim) == r.layout.Claim && r.table.Check(header, r.Self, nil) == nil
}

// hold checks this server's part of a submission, and stores it.
// See "Holding" in docs/protocol.md.
func (r *Round) hold(header *submission.Header, hash [32]byte, packet, attachment []byte) error {
	h := &Holding{Held: submission.Held{Header: header}, hash: hash}
	key := r.lookupClient(header.Client).Key
	if err := r.tryUnlocked(func() error {
		// On a cached hash chain the packet shows who sent it, at a tenth of a signature's cost.
		secret := r.Secret(r.Terms.SealingKeys[r.Self-1])
		known := secret != nil && secret.Knows(header, r.Self, packet)
		if !known && !r.isSigned(header, key) {
			return errUnsigned
		}
		err := r.checkPart(header, r.Self, attachment)
		// A server that has lost its sealing key cannot hold the submission. But it keeps the
		// attachment, so that it has only the seeds to repair.
		if err == nil && secret != nil {
			h.Seeds, err = secret.Unseal(header, r.Self, packet)
		}
		return err
	}); err != nil {
		return err
	}
	for _, other := range []*Round{r.runningRound(r.Number - 1), r.runningRound(r.Number + 1)} {
		if other != nil {
			other.awaitLoaded() // if it ends first, the ledger has its admissions
		}
	}
	if r.awaitLoaded() != nil || !r.wants(h.submissionID()) || !r.IsAdmitted(header.Client) && r.isFromAnotherCopy(h, key) {
		return nil
	}
	if h.Seeds != nil {
		r.unannounced = append(r.unannounced, h)
	}
	r.storeHolding(*h)
	r.table.KeepAttachment(h.submissionID(), attachment)
	return nil
}

func (r *Round) awaitLoaded() error { return r.Await(r.Alive, func() bool { return r.loaded }) }

// isFromAnotherCopy reports whether h cannot come from the same folder as the client's submission to the round
// before or after. A client makes a header before it has the record of the round before. So one copy of a folder
// could repeat the post that another has just published. Any two sets of five holders share an honest server, which
// refuses the second of the two. The headers of a single folder always pass.
func (r *Round) isFromAnotherCopy(h *Holding, key ed25519.PublicKey) bool {
	heldIn := func(number uint64) *Holding {
		if other := r.runningRound(number); other != nil && !other.closed() {
			return other.held[h.Header.Client]
		}
		return nil
	}
	before, after := heldIn(r.Number-1), heldIn(r.Number+1)
	var last receipt.Admission
	r.Log.View(func(l *ledger.Ledger) { last = l.LastAdmission(key) })
	return !r.mayFollowAdmission(h, last) ||
		before != nil && !h.Header.MayFollow(submission.NameOf(before.hash)) ||
		after != nil && !after.Header.MayFollow(submission.NameOf(h.hash))
}

// mayFollowAdmission reports whether h may follow the client's admission to the round before, if there is one.
// The ledger remembers only the last admission, and the round after may have admitted the client already.
// A server that has then no memory of the round before cannot tell, and says no.
func (r *Round) mayFollowAdmission(h *Holding, last receipt.Admission) bool {
	if r.contradictsRoundBefore(h) || last.Round > r.Number && r.admittedBefore == nil {
		return false
	}
	return last.Round != r.Number-1 || h.Header.MayFollow(last.Header)
}

// contradictsRoundBefore reports whether the server remembers an admission to the round before that h may not follow.
func (r *Round) contradictsRoundBefore(h *Holding) bool {
	p, admitted := r.admittedBefore[h.Header.Client]
	return admitted && !h.Header.MayFollow(submission.NameOf(p.submissionID().Header))
}

// storeHolding stores a holding, in place of any other of the same client. Seeds that the server
// already has for the same header stay.
func (r *Round) storeHolding(h Holding) {
	if old := r.held[h.Header.Client]; old != nil && old.hash == h.hash {
		h.Seeds = cmp.Or(old.Seeds, h.Seeds)
	}
	r.held[h.Header.Client] = &h
}

// wants reports whether the server has a use for a submission.
func (r *Round) wants(m receipt.SubmissionID) bool {
	if r.Verdict != nil {
		return false
	}
	have := r.held[m.Client]
	if have != nil && have.hash == m.Header {
		return !r.hasAttachment(m) // lost in a restart
	}
	if p, ok := r.admitted[m.Client]; ok {
		return p.submissionID() == m // whatever else this client sent us
	}
	return have == nil // one submission a client and round
}

// announce saves new holdings and then submits them to the log, a batch at a time.
// Every admitted seed is therefore on the disk of an honest server.
func (r *Round) announce() {
	for r.Sleep(r.Undecided, Tick) {
		batch := r.unannounced
		r.unannounced = nil
		if r.saveHeld(r.Alive, batch) != nil {
			return
		}
		// Holdings that other servers have got admitted meanwhile need no announcing.
		var submissions []receipt.SubmissionID
		for _, h := range batch {
			if _, in := r.admitted[h.Header.Client]; !in && !r.closed() {
				submissions = append(submissions, h.submissionID())
			}
		}
		for chunk := range slices.Chunk(submissions, ledger.MaxHoldings) {
			e := ledger.Holdings{Round: r.Number, Submissions: chunk}
			r.announced = append(r.announced, e)
			r.Submit(e)
			r.announcedAt = r.blocks
		}
	}
}

// saveHeld writes the headers and seeds that are not on disk yet, one record each.
func (r *Round) saveHeld(ctx context.Context, batch []*Holding) error {
	// A client's last record must be that of the header that is held. So a write of a header that
	// has been replaced must have ended, or never begin.
	free := func() bool { return !slices.ContainsFunc(batch, r.savingAnother) }
	if !free() && r.Until(ctx, &r.saveEnded, free) != nil { // with an ended ctx there is still one attempt
		return ctx.Err()
	}
	batch = slices.DeleteFunc(slices.Clone(batch), func(h *Holding) bool {
		return r.saved[h.Header.Client] == h.hash || !r.hasSeeds(h.submissionID())
	})
	if len(batch) == 0 {
		return nil
	}
	for _, h := range batch {
		r.saving[h.Header.Client] = h.hash
	}
	defer func() {
		for _, h := range batch {
			delete(r.saving, h.Header.Client)
		}
		r.saveEnded.Broadcast()
	}()
	var records [][]byte
	r.Unlocked(func() {
		for _, h := range batch {
			records = append(records, append(h.Seeds.Bytes(), h.Header.Bytes()...))
		}
	})
	if err := r.Save(ctx, heldFile, records...); err != nil {
		return err
	}
	for _, h := range batch {
		r.saved[h.Header.Client] = h.hash
	}
	return nil
}

func (r *Round) savingAnother(h *Holding) bool {
	hash, saving := r.saving[h.Header.Client]
	return saving && hash != h.hash
}

// loadHeld reads back what saveHeld wrote. A later record of a client replaces an earlier one. An
// announcement promises the attachment too, so a holding is announced again only if its attachment
// is not missing.
func (r *Round) loadHeld() error {
	records, err := r.Load(heldFile, submission.SeedsSize+submission.BaseHeaderSize+r.layout.Claim)
	var held []*Holding
	r.Unlocked(func() {
		for _, record := range records {
			header, err := submission.ParseHeader(record[submission.SeedsSize:])
			if err == nil && r.isValidClaim(header) {
				seeds := submission.SeedsFrom((*[submission.SeedsSize]byte)(record))
				part := submission.Held{Header: header, Seeds: seeds}
				held = append(held, &Holding{Held: part, hash: header.Hash()})
			}
		}
	})
	for _, h := range held {
		r.held[h.Header.Client], r.saved[h.Header.Client] = h, h.hash
	}
	r.unannounced = slices.DeleteFunc(held, func(h *Holding) bool {
		return r.held[h.Header.Client] != h || !r.hasAttachment(h.submissionID())
	})
	return err
}

// hasSeeds reports whether the server has its seeds of a submission.
func (r *Round) hasSeeds(m receipt.SubmissionID) bool {
	h := r.held[m.Client]
	return h != nil && h.hash == m.Header && h.Seeds != nil
}

// Lookup returns the holdings of those submissions whose seeds the server has, and the other submissions.
func (r *Round) Lookup(submissions []receipt.SubmissionID) (held []*Holding, missing []receipt.SubmissionID) {
	for _, m := range submissions {
		if r.hasSeeds(m) {
			held = append(held, r.held[m.Client])
		} else {
			missing = append(missing, m)
		}
	}
	return held, missing
}
