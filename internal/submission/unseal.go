package submission

import (
	"crypto/hpke"
	"crypto/mlkem"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"sync"
)

const (
	// SealingKeySize is the length of a public sealing key: ML-KEM-768, then X25519.
	SealingKeySize = mlkem.EncapsulationKeySize768 + 32

	// maxCachedChains is how many clients' chains a key caches, in about 40 MB.
	// Further clients cost a decapsulation every round.
	maxCachedChains = 1 << 18
)

// A SealingSecret opens the packets sent to one of a server's sealing keys. It
// may be used by many goroutines at once.
type SealingSecret struct {
	key hpke.PrivateKey

	// chains caches each client's latest hash chain. The cache holds only what key would compute,
	// so it changes no result, tells a thief nothing more, and is erased with key.
	mu     sync.Mutex
	chains map[uint32]cachedChain
}

type cachedChain struct {
	id    [32]byte // the hash of all that first depends on: info and encapsulation
	first ratchet
}

// GenerateSealingKey returns a new sealing key.
func GenerateSealingKey() (secret, public []byte) {
	secret = make([]byte, 32)
	rand.Read(secret)
	s, err := ParseSealingSecret(secret)
	if err != nil {
		panic(err) // any 32 bytes are a secret
	}
	return secret, s.Public()
}

// ParseSealingSecret expands a secret made by GenerateSealingKey.
func ParseSealingSecret(secret []byte) (*SealingSecret, error) {
	key, err := kem.NewPrivateKey(secret)
	if err != nil {
		return nil, fmt.Errorf("reading a sealing secret: %w", err)
	}
	return &SealingSecret{key: key, chains: map[uint32]cachedChain{}}, nil
}

// Public returns the key to which clients seal.
func (s *SealingSecret) Public() []byte { return s.key.PublicKey().Bytes() }

// Unseal opens a server's packet, and returns the seeds that its roots give if the header names
// every seed. The caller has checked the header's federation and round, and either its signature or
// [SealingSecret.Knows].
func (s *SealingSecret) Unseal(h *Header, server int, packet []byte) (*Seeds, error) {
	if len(packet) != PacketSize || int(packet[encapsulationSize])+int(h.Step) >= maxSteps {
		return nil, fmt.Errorf(
			"a packet must be %d bytes long, and its step and its header's must add up to less than %d",
			PacketSize, maxSteps)
	}
	encapsulation, step := packet[:encapsulationSize], packet[encapsulationSize]
	sealed := packet[encapsulationSize+1 : sealedRootsSize]
	c, err := s.chain(h, server, encapsulation)
	if err != nil {
		return nil, fmt.Errorf("opening a packet: %w", err)
	}
	r := c.first
	defer clear(r[:])
	defer clear(c.first[:])
	for range step {
		r.advance(labelChainStep)
	}
	plain, err := r.cipher().Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, fmt.Errorf("opening a packet: %w", err)
	}
	defer clear(plain)
	for range h.Step {
		r.advance(labelChainStep)
	}
	if subtle.ConstantTimeCompare(r.mac(h.Hash()), packet[sealedRootsSize:]) != 1 {
		return nil, errors.New("the packet's MAC is for another header")
	}
	seeds := new(Seeds)
	for i, pair := range PairsOf(server) {
		root := (*ratchet)(plain[i*len(ratchet{}):])
		for range h.Step {
			root.advance(labelRoot)
		}
		seeds[i] = h.seed(pair, root)
		if !h.CheckSeed(pair, seeds[i]) {
			return nil, errors.New("the packet holds a seed that its header does not name")
		}
	}
	// Anyone can make a packet that opens, but only the client has these roots:
	// any two other servers lack one root. So nobody else can displace the client's chain.
	s.cacheChain(h.Client, c)
	return seeds, nil
}

// Knows reports whether a packet continues the chain that this secret has cached for the header's
// client. Only that client and this server have the chain, and a packet's MAC binds the packet to
// its header. So if such a packet opens, the client made the header, as surely as if its signature
// had been checked.
func (s *SealingSecret) Knows(h *Header, server int, packet []byte) bool {
	_, known := s.lookupChain(h, server, packet[:min(len(packet), encapsulationSize)])
	return known
}

// lookupChain returns the cached chain that an encapsulation starts or, if there is none, only the
// chain's id.
func (s *SealingSecret) lookupChain(h *Header, server int, encapsulation []byte) (c cachedChain, known bool) {
	var buffer [128 + encapsulationSize]byte
	id := sha256.Sum256(append(append(buffer[:0], h.chainInfo(server)...), encapsulation...))
	s.mu.Lock()
	defer s.mu.Unlock()
	if c = s.chains[h.Client]; c.id == id {
		return c, true
	}
	return cachedChain{id: id}, false
}

// chain returns the chain that an encapsulation starts.
func (s *SealingSecret) chain(h *Header, server int, encapsulation []byte) (cachedChain, error) {
	c, known := s.lookupChain(h, server, encapsulation)
	if known {
		return c, nil
	}
	recipient, err := hpke.NewRecipient(encapsulation, s.key, kdf, aead, h.chainInfo(server))
	if err != nil {
		return cachedChain{}, err
	}
	first, err := startRatchet(recipient.Export)
	return cachedChain{c.id, first}, err
}

func (s *SealingSecret) cacheChain(client uint32, c cachedChain) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, ok := s.chains[client]; ok || len(s.chains) < maxCachedChains {
		s.chains[client] = c
	}
}
