package run

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// clientsFile has the public keys of clients that are enrolled beforehand, in the order of their indexes.
const clientsFile = "clients.pub"

// founders returns how many members the ledger has from the start. Each one's serial is its number. Attackers and
// browsers enrol as anyone would, so a browser's place among these goes to an absent member.
func (r *Run) founders() int {
	if !r.Enrolled {
		return 0
	}
	w := r.Workload
	return w.Clients + max(w.Members-w.TotalClients()-w.Browsers, 0)
}

// quota returns the highest serial that the run uses.
func (r *Run) quota() int { return r.founders() + r.Workload.TotalClients() }

// stride returns how far apart the clients' numbers are. Absent members have those between.
func (r *Run) stride() int { return r.founders() / r.Workload.Clients }

// Invite returns the invitation of the client with the given index, if it enrols by itself.
func (r *Run) Invite(index int) *federation.Invitation {
	return federation.Invite(r.Federation, r.newsroom, uint32(r.founders()+index+1))
}

// Member returns what the client with the given index knows, if it was enrolled beforehand.
func (r *Run) Member(index int) (number uint32, key ed25519.PrivateKey, enrolment []byte) {
	number, key = uint32(index*r.stride()+1), r.keyOf(index)
	return number, key, federation.Invite(r.Federation, r.newsroom, number).Enrol(key).Bytes()
}

// keyOf derives a client's key from the newsroom's, which is fresh for each run.
func (r *Run) keyOf(index int) ed25519.PrivateKey {
	seed := sha256.Sum256(binary.BigEndian.AppendUint32(r.newsroom.Seed(), uint32(index)))
	return ed25519.NewKeyFromSeed(seed[:])
}

// prepareMembers writes the clients' public keys, which would take a starting server too long to derive.
func (r *Run) prepareMembers() error {
	if !r.Enrolled {
		return nil
	}
	keys, cores := make([]byte, r.Workload.Clients*ed25519.PublicKeySize), runtime.GOMAXPROCS(0)
	var deriving sync.WaitGroup
	for core := range cores {
		deriving.Go(func() {
			for index := core; index < r.Workload.Clients; index += cores {
				copy(keys[index*ed25519.PublicKeySize:], r.keyOf(index).Public().(ed25519.PublicKey))
			}
		})
	}
	deriving.Wait()
	return durable.WriteFile(filepath.Join(r.Dir, clientsFile), keys)
}

// Populate gives a new ledger the members that are enrolled beforehand.
func (r *Run) Populate(l *ledger.Ledger) error {
	keys, err := os.ReadFile(filepath.Join(r.Dir, clientsFile))
	if err != nil || len(keys) != r.Workload.Clients*ed25519.PublicKeySize {
		return fmt.Errorf("%s is missing or damaged: copy the prepared folder again", clientsFile)
	}
	stride := r.stride()
	return l.Populate(r.newsroom.Public().(ed25519.PublicKey), func(yield func(uint32, [32]byte) bool) {
		for i := range r.founders() {
			var key [32]byte
			if index := i / stride; i%stride == 0 && index < r.Workload.Clients {
				key = [32]byte(keys[index*ed25519.PublicKeySize:])
			} else {
				binary.BigEndian.PutUint32(key[:], uint32(i))
				key = sha256.Sum256(key[:]) // nobody has its secret
			}
			if !yield(uint32(i+1), key) {
				return
			}
		}
	})
}
