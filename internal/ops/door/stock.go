package door

import (
	"bytes"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sort"
	"sync"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// A stock's file has a header: stockFormat, the federation's ID, the newsroom's key, and the first
// serial and the count in four bytes each. Then come the invitations, as [federation.Invitation.Secret]
// has them. They are given out from the front, and overwritten with zeros.
//
// They are in random order. A server sees the serial of whoever joins, and serials in order
// would tell it when that person had been at the door.
const (
	stockSuffix = ".stock"
	stockFormat = "lanternwall/v1 stock\n"
	headerSize  = len(stockFormat) + 32 + ed25519.PublicKeySize + 8
	entrySize   = federation.InvitationSecretSize
)

func headerPrefix(f *federation.Federation, newsroom ed25519.PublicKey) []byte {
	id := f.ID()
	return slices.Concat([]byte(stockFormat), id[:], newsroom)
}

// WriteStock adds a stock of count invitations to a door's folder, with serials from first on, and returns its path.
func WriteStock(dir string, f *federation.Federation, key ed25519.PrivateKey, first, count int) (string, error) {
	file := headerPrefix(f, key.Public().(ed25519.PublicKey))
	file = binary.BigEndian.AppendUint32(file, uint32(first))
	file = binary.BigEndian.AppendUint32(file, uint32(count))
	file = append(file, make([]byte, count*entrySize)...)

	var seed [32]byte
	cryptorand.Read(seed[:])
	order := rand.New(rand.NewChaCha8(seed)).Perm(count)
	var signing sync.WaitGroup
	workers := runtime.GOMAXPROCS(0)
	for worker := range workers {
		signing.Go(func() {
			for i := worker; i < count; i += workers {
				secret := federation.Invite(f, key, uint32(first+order[i])).Secret()
				copy(file[offset(i):], secret[:])
			}
		})
	}
	signing.Wait()
	path := filepath.Join(dir, fmt.Sprintf("%d-%d%s", first, first+count-1, stockSuffix))
	return path, durable.WriteFile(path, file)
}

func offset(entry int) int64 { return int64(headerSize) + int64(entry)*entrySize }

// A stock is an open file of invitations.
type stock struct {
	*os.File
	id    string // a hash of its header, by which the tally knows it under any name
	first int    // its lowest serial
	count int
}

func openStock(path string, prefix []byte) (*stock, error) {
	file, state, err := durable.Open(path, os.O_RDWR)
	if state == durable.Absent {
		return nil, fmt.Errorf("%s has just been removed", path)
	} else if err != nil {
		return nil, fmt.Errorf("%w: let the door's user read and write it", err)
	}
	s := &stock{File: file}
	if err := s.readHeader(prefix); err != nil {
		file.Close()
		return nil, fmt.Errorf("%s %w", path, err)
	}
	return s, nil
}

func (s *stock) readHeader(prefix []byte) error {
	incomplete := errors.New("is not whole: if it is not still being copied, copy it again")
	header := make([]byte, headerSize)
	if _, err := s.ReadAt(header, 0); err != nil {
		return incomplete
	}
	numbers, ok := bytes.CutPrefix(header, prefix)
	if !ok {
		return errors.New("is of another newsroom, federation or version: remove it")
	}
	s.id = fmt.Sprintf("%x", sha256.Sum256(header))[:16]
	s.first, s.count = int(binary.BigEndian.Uint32(numbers)), int(binary.BigEndian.Uint32(numbers[4:]))
	if size, _ := s.Seek(0, io.SeekEnd); size != offset(s.count) {
		return incomplete
	}
	return nil
}

func (s *stock) read(i int) (entry [entrySize]byte, err error) {
	_, err = s.ReadAt(entry[:], offset(i))
	return entry, err
}

func (s *stock) isErased(i int) bool {
	entry, err := s.read(i)
	return err == nil && entry == [entrySize]byte{}
}

// erase overwrites the first n entries. Whoever seizes the door then finds neither those nor their order.
func (s *stock) erase(n int) error {
	from := sort.Search(n, func(i int) bool { return !s.isErased(i) })
	if from >= n {
		return nil
	}
	if _, err := s.WriteAt(make([]byte, (n-from)*entrySize), offset(from)); err != nil {
		return err
	}
	return durable.Sync(s)
}
