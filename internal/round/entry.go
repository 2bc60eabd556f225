package round

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// replyToOffer decides the reply to an authentic header.
func (r *Round) replyToOffer(
	header *submission.Header, hash [32]byte, standing federation.Standing, again bool,
) wire.Reply {
	p, admitted := r.admitted[header.Client]
	switch accept := r.table.AcceptUpload(again); {
	case accept == wire.Early:
		return accept
	case admitted && p.submissionID().Header == hash:
		return wire.Admitted
	case r.closed():
		return wire.Closed
	case admitted || standing != federation.Enrolled || r.uploads[header.Client] >= wire.MaxUploads ||
		r.forwarded[header.Client] || len(header.Claim) != r.layout.Claim:
		return wire.Refused
	case accept != wire.Send:
		return accept
	}
	r.uploads[header.Client]++
	return wire.Send
}

// forward sends each peer its part of a submission, and holds this server's. It does so once for
// each client, because peers read an entry's forwards at a rate that all its clients share.
func (r *Round) forward(sub *submission.Submission) error {
	var attachmentFor func(server int) []byte
	var header []byte
	m, received := receipt.SubmissionID{Client: sub.Header.Client}, r.Now()
	if err := r.tryUnlocked(func() (err error) {
		header, m.Header = sub.Header.Bytes(), sub.Header.Hash()
		attachmentFor, err = r.table.Split(sub.Body)
		return err
	}); err != nil {
		return err
	}
	if r.forwarded[m.Client] {
		return nil // the client uploaded on several connections at once
	}
	r.forwarded[m.Client] = m.Client != receipt.Contributor(r.Self)
	for _, to := range r.Others {
		queued := r.Peers.Push(to, func(conn wire.Sender) error {
			var send bool
			r.Locked(func() { r.table.WaitToForward(); send = r.peerNeeds(to, m) })
			if !send {
				return nil
			}
			part := &wire.Forward{Header: header, Packet: sub.Packets[to-1], Attachment: attachmentFor(to)}
			defer wire.Recycle(part.Attachment)
			r.Locked(func() {
				part.Delay = uint32((r.Since(received) + r.Peers.RoundTrip(to)).Milliseconds())
				send = r.table.WaitToSend(to, part.Attachment)
			})
			if !send {
				return nil
			}
			return conn.Send(part)
		})
		if !queued {
			r.Monitor.Count(Dropped)
		}
	}
	if r.wants(m) {
		var attachment []byte
		r.Unlocked(func() { attachment = attachmentFor(r.Self) })
		if r.hold(sub.Header, m.Header, sub.Packets[r.Self-1], attachment) != nil {
			r.Monitor.Count(Rejected)
		}
	}
	return nil
}

// peerNeeds reports whether a peer has a use for a submission: the submission is or can be in the
// audit, and no other entry's copy has reached the peer first.
func (r *Round) peerNeeds(to int, m receipt.SubmissionID) bool {
	if header, ok := r.peerStates[to-1].holds[m.Client]; ok && header == m.Header {
		return false
	}
	_, admitted := r.admitted[m.Client]
	return r.Undecided.Err() == nil && (admitted || !r.closed() || len(r.buckets) < len(r.Buckets))
}

// recordHoldings records the submissions that a peer has announced, so that they are not forwarded
// to that peer.
func (r *Round) recordHoldings(from int, e ledger.Holdings) {
	if from == r.Self {
		return
	}
	peer, enrolled := &r.peerStates[from-1], r.enrolledClients()
	if peer.holds == nil {
		peer.holds = map[uint32][32]byte{}
	}
	for _, m := range e.Submissions {
		if int64(m.Client) <= int64(enrolled) { // or a liar could make the map grow without end
			peer.holds[m.Client] = m.Header
		}
	}
}

// contribute gets this server's own seeds admitted, if the table wants contributions. The seeds are
// on disk before they leave, so that a restart does not make a second header.
func (r *Round) contribute() {
	if !r.layout.Contributions || r.closed() {
		return
	}
	const file = "contribution"
	me := receipt.Contributor(r.Self)
	sub := parseContribution(r.read(file))
	if sub == nil {
		sender := submission.Sender{Federation: r.federationID, Key: r.Key.Identity}
		r.Unlocked(func() { // Build fails only for a key of the wrong size
			sub, _ = sender.Build(r.Number, me, zeroClaim(r.layout.Claim), r.Terms.SealingKeys, nil)
		})
		sender.Dealer.Erase()
		if r.Write(file, append(slices.Concat(sub.Packets[:]...), sub.Header.Bytes()...)) != nil {
			return
		}
	}
	for !r.closed() && !r.IsAdmitted(me) {
		r.forward(sub)
		if !r.Sleep(r.Undecided, r.Federation.Period/8) {
			return
		}
	}
}

// A zeroClaim is a [submission.Encoder] whose claim is so many zeros.
type zeroClaim int

func (n zeroClaim) Sizes() (claim, body int)                   { return int(n), 0 }
func (n zeroClaim) MaxNonce() uint64                           { return 0 }
func (n zeroClaim) Fill(d *submission.Draft, _ *record.Padded) { d.Header.Claim = make([]byte, n) }

func parseContribution(b []byte) *submission.Submission {
	const packets = submission.Servers * submission.PacketSize
	header, err := submission.ParseHeader(b[min(packets, len(b)):])
	if err != nil {
		return nil
	}
	sealed := slices.Collect(slices.Chunk(b[:packets], submission.PacketSize))
	return &submission.Submission{Header: header, Packets: [submission.Servers][]byte(sealed)}
}
