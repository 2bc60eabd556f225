package order

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"
	"time"
)

// noncePrefix and a request for a report make up the statement that carries a nonce.
const noncePrefix = "lanternwall nonce"

// nonces show a starting server that a block is new. It sends a random one in each request for a
// report, and proposers put it in their blocks. A server signs at a height only once the block before
// is fixed. So no earlier run of it has signed above a block that has its nonce, whatever peers claim.
type nonces struct {
	mu       sync.Mutex
	own      request // the zero request once the server takes part
	returned bool    // a block has had it
	peers    [servers]heardNonce
}

type heardNonce struct {
	request
	at time.Time
}

func newNonces() *nonces {
	var b [12]byte
	rand.Read(b[:])
	return &nonces{own: request{reportRequest, int64(binary.BigEndian.Uint64(b[:]) >> 2), binary.BigEndian.Uint32(b[8:])}}
}

func nonceStatement(r request) []byte { return append([]byte(noncePrefix), r.bytes()...) }

// reportRequest returns this server's request for a report.
func (n *nonces) reportRequest() request {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.own
}

// withdraw stops asking for this server's nonce to be put in blocks.
func (n *nonces) withdraw() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.own = request{}
}

// hear notes a peer's request for a report.
func (n *nonces) hear(peer int, r request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.peers[peer-1] = heardNonce{r, time.Now()}
}

// wanted returns the statements of the nonces that peers are sending. Each goes in every block for
// that long, because a snapshot may carry its sender past any one of them.
func (n *nonces) wanted() (statements [][]byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, heard := range n.peers {
		if heard.request != (request{}) && time.Since(heard.at) < reportTimeout {
			statements = append(statements, nonceStatement(heard.request))
		}
	}
	return statements
}

// strip takes the nonces out of a committed block's statements, and notes this server's own.
func (n *nonces) strip(statements [][]byte) [][]byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	own := nonceStatement(n.own)
	return slices.DeleteFunc(statements, func(s []byte) bool {
		n.returned = n.returned || bytes.Equal(s, own)
		return len(s) == len(own) && bytes.HasPrefix(s, []byte(noncePrefix))
	})
}

// holdsNewBlock reports whether the chain has a block that was made after this run began.
func (n *nonces) holdsNewBlock() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.returned
}
