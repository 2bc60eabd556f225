package order

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// No commit covers a snapshot's body, so three servers must vouch for it. Their reports do that only
// while they have their disks. So each server also keeps three signatures for each of its snapshots,
// and can then restore the others alone. See docs/protocol/recovery.md, "Coming back".
const (
	endorsementsFile = "endorsements"
	endorsementSize  = 8 + 4 + 32 + 1 + ed25519.SignatureSize
	maxEndorsements  = keptSegments * (faulty + 1) * endorsementSize
)

// An endorsement is a server's signed word that it has held a snapshot.
type endorsement struct {
	snapshotInfo
	server    int
	signature []byte
}

func (o snapshotInfo) bytes() []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(o.height)), o.size), o.hash[:]...)
}

func endorsedBytes(logID [32]byte, o snapshotInfo) []byte {
	return slices.Concat([]byte("lanternwall/v1 order snapshot"), logID[:], o.bytes())
}

func (cfg *Config) endorse(o snapshotInfo) endorsement {
	return endorsement{o, cfg.Self, ed25519.Sign(cfg.Key, endorsedBytes(cfg.ID, o))}
}

// endorsements are verified. For each snapshot there are up to three, of different servers.
type endorsements []endorsement

func (es endorsements) bytes() (b []byte) {
	for _, e := range es {
		b = slices.Concat(b, e.snapshotInfo.bytes(), []byte{byte(e.server)}, e.signature)
	}
	return b
}

// readEndorsements returns those in b that verify. It skips anything else.
func (cfg *Config) readEndorsements(b []byte) (es endorsements) {
	for b = b[:min(len(b), maxEndorsements)]; len(b) >= endorsementSize; b = b[endorsementSize:] {
		o := snapshotInfo{int64(binary.BigEndian.Uint64(b)), binary.BigEndian.Uint32(b[8:]), [32]byte(b[12:])}
		e := endorsement{o, int(b[44]), b[45:endorsementSize]}
		if e.server >= 1 && e.server <= servers && ed25519.Verify(cfg.Keys[e.server-1], endorsedBytes(cfg.ID, o), e.signature) {
			es = es.with(e)
		}
	}
	return es
}

func (es endorsements) signers(o snapshotInfo) (signers []int) {
	for _, e := range es {
		if e.snapshotInfo == o {
			signers = append(signers, e.server)
		}
	}
	return signers
}

// suffice reports whether three servers, and so an honest one, have held a snapshot.
func (es endorsements) suffice(o snapshotInfo) bool { return len(es.signers(o)) > faulty }

// lack reports whether a server's endorsement would be of use. Nobody fetches the snapshot at height 0.
func (es endorsements) lack(o snapshotInfo, server int) bool {
	return o.height > 0 && !es.suffice(o) && !slices.Contains(es.signers(o), server)
}

func (es endorsements) with(e endorsement) endorsements {
	if !es.lack(e.snapshotInfo, e.server) {
		return es
	}
	return append(es, e)
}

// keptEndorsements are those that a server has on its disk.
type keptEndorsements struct {
	saving sync.Mutex // is held while the file is written

	mu    sync.Mutex
	saved endorsements // replaced, never changed
}

func (k *keptEndorsements) get() endorsements {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.saved
}

func (k *keptEndorsements) set(es endorsements) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.saved = es
}

func (k *keptEndorsements) load(cfg *Config) {
	b, _, _ := durable.Read(filepath.Join(cfg.Dir, endorsementsFile)) // what is missing is collected again
	k.set(cfg.readEndorsements(b))
}

// endorsementsWith returns those for the snapshots that are now on disk: the saved ones, our own, and more.
func (c *chain) endorsementsWith(more endorsements) (es endorsements) {
	held := c.disk.snapshots()
	for _, e := range slices.Concat(c.endorsements.get(), more) {
		if slices.Contains(held, e.snapshotInfo) {
			es = es.with(e)
		}
	}
	for _, o := range held {
		if es.lack(o, c.cfg.Self) {
			es = append(es, c.cfg.endorse(o))
		}
	}
	return es
}

// keepEndorsements saves those that are new. If that fails, they are collected again.
func (c *chain) keepEndorsements(more endorsements) {
	k := &c.endorsements
	k.saving.Lock()
	defer k.saving.Unlock()
	es := c.endorsementsWith(more)
	isNew := func(e endorsement) bool { return k.get().lack(e.snapshotInfo, e.server) }
	if slices.ContainsFunc(es, isNew) && durable.WriteFile(filepath.Join(c.cfg.Dir, endorsementsFile), es.bytes()) == nil {
		k.set(es)
	}
}

// collectEndorsements asks a peer whenever it could add one: soon after each snapshot, and then once a second.
func (l *Log) collectEndorsements(ctx context.Context, peer int) {
	var askedAt time.Time
	var askedFor []snapshotInfo
	for wait.Sleep(ctx, 2*pollInterval) {
		held, saved := l.chain.disk.snapshots(), l.chain.endorsements.get()
		useful := slices.ContainsFunc(held, func(o snapshotInfo) bool { return saved.lack(o, peer) })
		if useful && (!slices.Equal(held, askedFor) || time.Since(askedAt) > stallTimeout) {
			askedAt, askedFor = time.Now(), held
			l.chain.keepEndorsements(l.fetchEndorsements(ctx, peer))
		}
	}
}

func (l *Log) fetchEndorsements(ctx context.Context, peer int) endorsements {
	raw, _ := l.sendRequest(ctx, peer, request{kind: endorsementsRequest}, reportTimeout)
	return l.cfg.readEndorsements(raw)
}

// fetchEndorsed fetches a peer's newest snapshot that three servers have endorsed, if that is after a height.
func (l *Log) fetchEndorsed(ctx context.Context, peer int, after int64) (*fetchedLog, error) {
	es, best := l.fetchEndorsements(ctx, peer), snapshotInfo{}
	for _, e := range es {
		if es.suffice(e.snapshotInfo) && e.height > best.height {
			best = e.snapshotInfo
		}
	}
	if best.height <= after {
		return nil, errNotStored
	}
	return l.fetchSnapshot(ctx, []int{peer}, best)
}
