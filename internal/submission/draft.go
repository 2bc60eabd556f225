package submission

import (
	"crypto/ed25519"
	"crypto/rand"
)

// A Draft is a submission on its way through the stages of [Sender.Deal] or [Sender.Bare]. Each
// stage reads the fields as it finds them.
type Draft struct {
	Header  *Header
	Dealing *Dealing // nil if the claim is bare
	Roots   Roots    // at the header's round
	Seeds   [Pairs]Seed
	Body    []byte
}

// NewDraft starts a draft with random roots, and no dealing yet.
func NewDraft(federation [32]byte, round uint64, client uint32) *Draft {
	d := &Draft{Header: &Header{Federation: federation, Round: round, Client: client}}
	d.Roots.generate()
	d.Redraw()
	return d
}

// Deal gives the draft a signed dealing of its roots. The seeds stay as they are. It comes before
// [Encoder.Fill], since a claim may depend on the dealing's hash.
func (d *Draft) Deal(key ed25519.PrivateKey, life int) {
	h := d.Header
	d.Dealing = &Dealing{Federation: h.Federation, Client: h.Client, First: h.Round, Life: life}
	copy(d.Dealing.Key[:], key.Public().(ed25519.PublicKey))
	d.Dealing.Commit(d.Dealing.First, &d.Roots)
	d.Dealing.Sign(key)
	h.Dealing = d.Dealing.Hash()
}

// Redraw replaces the salt's fresh bytes, and so the seeds.
func (d *Draft) Redraw() {
	rand.Read(d.Header.Salt[len(Name{}):])
	d.DeriveSeeds()
}

// DeriveSeeds sets the seeds from the roots and the header.
func (d *Draft) DeriveSeeds() {
	var all [Pairs]Pair
	for pair := range Pair(Pairs) {
		all[pair] = pair
	}
	d.Header.seeds(all[:], d.Roots[:], d.Seeds[:])
}

// Held returns what a server is to hold of the draft. The seeds are a copy.
func (d *Draft) Held(server int) Held {
	seeds := new(Seeds)
	for i, pair := range PairsOf(server) {
		seeds[i] = d.Seeds[pair]
	}
	return Held{d.Header, seeds}
}

// Seal returns the finished submission: with its MACs, and with packets if it has a dealing.
func (d *Draft) Seal(sealingKeys [Servers][]byte) *Submission {
	sub := &Submission{Header: d.Header, Body: d.Body, Dealing: d.Dealing, Expected: new(Expected)}
	hash := d.Header.Hash()
	for i := range Servers {
		roots := d.Roots.Of(i + 1)
		key := roots.MACKey(d.Header, i+1)
		sub.MACs[i] = key.Upload(hash)
		sub.Expected[i].Fallen, sub.Expected[i].Stands = key.Receipt(hash, false), key.Receipt(hash, true)
		if d.Dealing != nil {
			sub.Packets[i] = roots.Seal(d.Header.Dealing, i+1, sealingKeys[i])
		}
	}
	return sub
}

// Erase overwrites the roots and seeds. The keys inside crypto/aes and crypto/hpke are out
// of reach: they last until their memory is reused, or, under [EraseGODEBUG],
// until the next collection.
func (d *Draft) Erase() {
	clear(d.Roots[:])
	clear(d.Seeds[:])
}
