package order

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math"
	"slices"
	"sync"

	"golang.org/x/crypto/cryptobyte"
)

// A download gathers a snapshot's chunks from all its sources at once. Each chunk proves itself, and each
// source is asked for the one that fewest have been asked for. So a slow or lying source holds up nothing.
type download struct {
	mu           sync.Mutex
	body, commit []byte
	asked        []int // for each chunk, how often; or else arrived
}

const arrived = math.MaxInt

// next returns the chunk to ask for, unless all have arrived.
func (d *download) next() (index int, wanted bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	index = slices.Index(d.asked, slices.Min(d.asked))
	if wanted = d.asked[index] != arrived; wanted {
		d.asked[index]++
	}
	return index, wanted
}

func (d *download) add(index int, chunk, commit []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	copy(d.body[index*chunkSize:], chunk)
	d.asked[index], d.commit = arrived, commit
}

// fetchSnapshot fetches a snapshot that an honest server has vouched for.
func (l *Log) fetchSnapshot(ctx context.Context, sources []int, o snapshotInfo) (*fetchedLog, error) {
	d := &download{body: make([]byte, o.size), asked: make([]int, (int(o.size)-1)/chunkSize+1)}
	ctx, done := context.WithCancel(ctx)
	defer done()
	var fetching sync.WaitGroup
	for _, peer := range sources {
		fetching.Go(func() {
			for index, wanted := d.next(); wanted; index, wanted = d.next() {
				chunk, commit, err := l.fetchChunk(ctx, peer, o, index)
				if err != nil {
					return
				}
				d.add(index, chunk, commit)
			}
			done()
		})
	}
	fetching.Wait()
	if _, wanted := d.next(); wanted {
		return nil, errNotStored
	}
	s, err := parseSnapshot(d.body, d.commit)
	if err != nil {
		return nil, err
	}
	return &fetchedLog{snapshot: s}, nil
}

// fetchChunk returns a verified chunk of a snapshot, and a verified commit at its height.
func (l *Log) fetchChunk(ctx context.Context, peer int, o snapshotInfo, index int) (chunk, commit []byte, err error) {
	chunk, err = l.sendRequest(ctx, peer, request{snapshotRequest, o.height, uint32(index * chunkSize)}, replyTimeout)
	if err != nil {
		return nil, nil, err
	}
	var hashes []byte
	readField((*cryptobyte.String)(&chunk), &commit)
	readField((*cryptobyte.String)(&chunk), &hashes)
	if hash := sha256.Sum256(chunk); sha256.Sum256(hashes) != o.hash || !bytes.HasPrefix(hashes[index*len(hash):], hash[:]) {
		l.cfg.Logger.Warn("a server sent another snapshot than it offered; its disk is damaged, or it is lying", "server", peer)
		return nil, nil, errMalformed
	}
	parsed, _ := parseCommit(commit)
	if parsed == nil || parsed.Height != o.height {
		return nil, nil, errMalformed
	}
	return chunk, commit, l.chain.verify(parsed)
}
