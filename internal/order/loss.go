package order

// A loss is what a server that has lost some of its files still knows of its own signatures. It may
// sign at a height only if it knows all that it has signed there. No peer is asked, because liars
// could hold back the very vote that matters. See docs/protocol/recovery.md, "Lost votes".
type loss struct {
	signed step  // the last that is marked
	copied step  // the last in the copy of its votes
	since  int64 // the copy has its votes above this height
}

// remembers reports whether the server knows all that it has signed above its height. tip is the highest
// block that it has heard of. If not, it needs a block that is newer than its loss: see [nonces].
func (l loss) remembers(height, tip int64) bool {
	// A copy is read up to its first damage, so one that reaches the marked step has all before it.
	whole := l.signed.height <= height || l.since <= height && !l.copied.before(l.signed)
	// An older mark may be from a backup.
	recent := l.signed != step{} && l.signed.height >= tip
	return whole && recent
}

// VotesCopy returns the file beside a Config.Mark that has the second copy of the server's votes.
func VotesCopy(mark string) string { return mark + ".votes" }

// recallVotes is for a server that has lost files. It takes the copy of its votes, unless its own file goes further.
func (c *chain) recallVotes() error {
	marked := c.progress.newest()
	c.loss.signed = marked.signed
	// The peers may lack the marked block, if the precommit that decided it never reached them.
	height := max(c.state.LastBlockHeight, marked.height-1)
	for _, path := range c.wal.files[1:] { // the copy, if there is a mark
		copied, err := c.readBallots(path, height)
		if err != nil {
			return err
		}
		if last := lastSigned(copied.ballots); copied.version == walVersion && !last.before(c.wal.lastSigned()) {
			c.wal.ballots, c.loss.copied, c.loss.since = copied.ballots, last, max(height, copied.since)
		}
	}
	c.wal.dropLocksWithoutBlocks()
	return nil
}
