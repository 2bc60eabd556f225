package client

// A Snapshot is the client at one instant. Say all that you say of a post from one: a post can move on
// between two calls, and its event comes later still.
type Snapshot struct {
	Status  Status
	Waiting []Waiting // as from [Client.Waiting]
	Leaving PostID    // as from [Client.Leaving]
	// Pending has the events that have happened, and from which [Config.OnEvent] has yet to return.
	Pending []Event
}

// Snapshot returns the client as it is now.
func (c *Client) Snapshot() Snapshot {
	c.mu.Lock() // under which a post changes, and its event is added
	defer c.mu.Unlock()
	return Snapshot{c.currentStatus(), c.waiting(), c.leaving(), c.events.undelivered()}
}
