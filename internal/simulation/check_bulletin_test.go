package simulation

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/record"
)

// checkRecord checks a record that a server is about to sign or publish.
func (w *testCluster) checkRecord(server int, r *record.Record) {
	t, decided := w.round(r.Number), w.rounds[r.Number]
	w.require(decided.Verdict != nil,
		"invariant 5: server %d has a record of round %d before its verdict", server, r.Number)
	w.require(decided.Confirmed() || decided.Aborted(),
		"invariant 5: server %d signs round %d, which may yet be voided", server, r.Number)
	w.require(decided.Final, "invariant 5: server %d signs round %d before it has the next terms", server, r.Number)
	if t.record == nil {
		t.record = new(decided.Record())
		if t.record.Next = decided.Next; t.record.Outcome == record.Published {
			t.record.Posts, t.record.Count, t.record.Unrecovered = t.posts, t.counted, t.unrecovered
		}
	}
	w.require(slices.Equal(r.Leaf(w.fed.Federation), t.record.Leaf(w.fed.Federation)),
		"invariant 5: server %d has the record %+v, not %+v", server, r, t.record)
}

// checkPublished checks a round that a server has put in its archive.
func (w *testCluster) checkPublished(s *server, r *record.Record) {
	w.checkRecord(s.number, r)
	if w.calmRound != 0 && r.Number == w.calmRound && s.fault == honest {
		w.require(w.now.Sub(w.rounds[r.Number].Terms.Deadline) < period,
			"promise 3: server %d has taken over two periods for round %d", s.number, r.Number)
	}
	if int(r.Number) < len(w.bulletin) {
		return
	}
	w.bulletin = append(w.bulletin, r)
	w.attack(r.Number+2, r.Next)
	w.require(r.Next.Chance == record.Certain && r.Next.Capacity <= w.fed.Capacity,
		"promise 2: members have changed the terms of round %d", r.Number+2)
	t := w.round(r.Number)
	if r.Outcome == record.GaveUp && t.shares[w.tagsStep()-1] != nil {
		w.logf("gave up after the audit: round %d", r.Number)
	}
	if r.Outcome != record.Published {
		return
	}
	for _, c := range w.clients {
		w.require(!w.onlyStalls || c.hostile || slices.Contains(t.participants, w.sent(c, r.Number)),
			"stall: round %d is published without client %d", r.Number, c.number)
	}
	missing := 0
	for _, u := range t.participants {
		switch {
		case u.post == record.Post{}:
		case !r.Has(u.post):
			missing++
		case !u.client.hostile:
			w.require(!w.published[u.post.Text], "invariant 4: %q is published twice", u.post.Text)
			w.published[u.post.Text] = true
		}
	}
	w.require(missing == 0 || r.Unrecovered == 1,
		"invariant 4: round %d has lost %d posts, and admits to %d", r.Number, missing, r.Unrecovered)
}

func (w *testCluster) recordUpload(u *upload) {
	u.member = claimID{Client: u.client.number, Header: u.Header.Hash()}
	t := w.round(u.Header.Round)
	w.uploads[u.member.Header], t.uploads = u, append(t.uploads, u)
}

// sent returns what an honest client made for a round, or nil.
func (w *testCluster) sent(c *client, round uint64) *upload {
	for _, u := range w.round(round).uploads {
		if u.client == c {
			return u
		}
	}
	return nil
}

// checkBuilt checks an honest client's submission.
func (w *testCluster) checkBuilt(u *upload, encoder submission.Encoder) {
	claim, body := encoder.Sizes()
	w.require(len(u.Header.Claim) == claim && len(u.Body) == body &&
		!slices.ContainsFunc(u.Packets[:], func(p []byte) bool { return len(p) != map[bool]int{true: submission.PacketSize}[u.Dealing != nil] }),
		"invariant 3: the submission of client %d has a size of its own", u.client.number)
	w.require(w.sent(u.client, u.Header.Round) == nil,
		"invariant 3: client %d makes two headers for round %d", u.client.number, u.Header.Round)
	previous := w.sent(u.client, u.Header.Round-1)
	w.require(!u.counts || previous == nil || previous.post.Text != u.post.Text || w.fed.Lag() == 1,
		"promise 4: client %d sends a post again in the very next round, %d", u.client.number, u.Header.Round)
	w.require(u.Header.Round < uint64(len(w.bulletin))+w.fed.Lag(),
		"promise 4: client %d takes part in round %d without a record that all in it must have", u.client.number, u.Header.Round)
	w.recordUpload(u)
}

func (w *testCluster) checkReceipt(c *client, round uint64, servers []int) {
	w.require(len(servers) >= federation.Quorum && w.admits(round, w.sent(c, round)),
		"promise 2: client %d has a receipt for round %d, which has not admitted it", c.number, round)
	w.logf("receipt: client %d, round %d", c.number, round)
}

// checkSettled checks what an honest client makes of a round.
func (w *testCluster) checkSettled(c *client, r *record.Record, hadPost, published bool) {
	truth := w.round(r.Number).record
	w.require(truth != nil && r.Outcome == truth.Outcome && r.Participants == truth.Participants &&
		(!c.reads || slices.Equal(r.Posts, truth.Posts)),
		"promise 1: client %d reads another round %d than the servers'", c.number, r.Number)
	if !hadPost {
		return
	}
	w.require(published == truth.Has(w.sent(c, r.Number).post),
		"promise 2: client %d is wrong about its post in round %d", c.number, r.Number)
	if !published {
		w.logf("retried: client %d, after round %d", c.number, r.Number)
	}
}

func abandoned(o record.Outcome) bool {
	return o == record.GaveUp || o == record.Stalled || o == record.RootsLost
}

// checkEnd checks that the liars alone could not spoil the calm round, and that no post
// has been lost. Every round before it is out by now.
func (w *testCluster) checkEnd() {
	last := w.rounds[w.calmRound]
	w.require(!abandoned(last.Verdict.Outcome),
		"progress: round %d was abandoned in the calm", w.calmRound)
	for _, server := range w.round(w.calmRound).absent() {
		w.require(w.servers[server-1].fault != honest, "progress: honest server %d was counted as absent in the calm", server)
	}
	for _, c := range w.clients {
		if c.hostile {
			continue
		}
		u := w.sent(c, w.calmRound)
		w.require(w.admits(w.calmRound, u),
			"progress: client %d was kept out of round %d in the calm", c.number, w.calmRound)
		w.checkNothingIsLost(c)
	}
	for _, s := range w.servers {
		if s.fault == honest {
			w.checkErased(s)
		}
	}
}

func (w *testCluster) checkNothingIsLost(c *client) {
	waiting := map[string]bool{}
	for _, p := range c.run.outbox.Posts() {
		waiting[p.Post().Text] = true
	}
	for _, text := range c.queued {
		w.require(w.published[text] || waiting[text], "promise 2: %q is neither published nor waiting", text)
	}
}
