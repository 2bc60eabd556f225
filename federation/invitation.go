package federation

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/crypto/cryptobyte"
)

// An Invitation lets one source enrol, once. It is a secret until it is used.
// It pins the federation, so it is all that a source needs to be given.
type Invitation struct {
	Federation [32]byte // the ID that the federation file must have
	Era        [32]byte // the ID of an era that the file must have too, or zero before the first change
	URLs       []string // servers to fetch URL/federation.toml from
	Newsroom   ed25519.PublicKey
	Serial     uint32

	key         ed25519.PrivateKey // used once, to sign an Enrolment
	certificate [ed25519.SignatureSize]byte
}

const (
	invitationPrefix = "lanternwall1"
	invitationURLs   = Faulty + 1
	checksumSize     = 4
)

// Letters and digits only, so that a double click selects all of it.
var invitationEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Invite makes the newsroom's invitation with the given serial number, from 1
// to its quota. Of two invitations with one serial, only one can be used.
func Invite(f *Federation, newsroom ed25519.PrivateKey, serial uint32) *Invitation {
	i := uncertified(f, publicKey(newsroom), serial, newKey())
	copy(i.certificate[:], ed25519.Sign(newsroom, i.enrolment().certificateMessage(i.Federation)))
	return i
}

func uncertified(f *Federation, newsroom ed25519.PublicKey, serial uint32, key ed25519.PrivateKey) *Invitation {
	i := &Invitation{Federation: f.ID(), Newsroom: newsroom, Serial: serial, key: key}
	if f.Era() > 0 {
		i.Era = f.EraID()
	}
	for k := range uint32(invitationURLs) {
		i.URLs = append(i.URLs, f.Servers[(serial+k)%Size].URL)
	}
	return i
}

// InvitationSecretSize is the length of [Invitation.Secret].
const InvitationSecretSize = 4 + ed25519.SeedSize + ed25519.SignatureSize

// Secret returns the part of the invitation that takes the newsroom's key to make, for storing in bulk.
func (i *Invitation) Secret() [InvitationSecretSize]byte {
	return [InvitationSecretSize]byte(slices.Concat(binary.BigEndian.AppendUint32(nil, i.Serial), i.key.Seed(), i.certificate[:]))
}

// RestoreInvitation checks a [Invitation.Secret], and makes an invitation of it. That has f's addresses
// and era, however old the secret is.
func RestoreInvitation(f *Federation, newsroom ed25519.PublicKey, secret [InvitationSecretSize]byte) (*Invitation, error) {
	seed, certificate := secret[4:4+ed25519.SeedSize], secret[4+ed25519.SeedSize:]
	i := uncertified(f, newsroom, binary.BigEndian.Uint32(secret[:]), ed25519.NewKeyFromSeed(seed))
	copy(i.certificate[:], certificate)
	if len(newsroom) != ed25519.PublicKeySize || !ed25519.Verify(newsroom, i.enrolment().certificateMessage(i.Federation), certificate) {
		return nil, errors.New("the invitation is damaged, or of another newsroom or federation")
	}
	return i, nil
}

// Pins reports whether f is the invitation's federation, in the invitation's era or a later
// era. So keys that were retired by then cannot mislead the invitation's holder.
func (i *Invitation) Pins(f *Federation) bool {
	return f.ID() == i.Federation &&
		(i.Era == [32]byte{} || slices.ContainsFunc(f.Eras(), func(f *Federation) bool { return f.EraID() == i.Era }))
}

// String returns the invitation as one word to paste.
func (i *Invitation) String() string {
	var b cryptobyte.Builder
	b.AddBytes(i.Federation[:])
	b.AddBytes(i.Newsroom)
	b.AddUint32(i.Serial)
	b.AddBytes(i.key.Seed())
	b.AddBytes(i.certificate[:])
	for _, u := range i.URLs {
		addString(&b, u)
	}
	if i.Era != [32]byte{} {
		b.AddUint8(0) // which is no URL's length
		b.AddBytes(i.Era[:])
	}
	body := b.BytesOrPanic()
	sum := sha256.Sum256(slices.Concat([]byte("lanternwall/v1 invitation checksum"), body))
	return invitationPrefix + invitationEncoding.EncodeToString(append(body, sum[:checksumSize]...))
}

// Link returns the invitation as a link to page, where a newsroom hosts the client
// for browsers. The invitation is in the URL's fragment, which a browser sends to no server.
func (i *Invitation) Link(page string) string { return page + "#" + i.String() }

// ParseInvitation reads what [Invitation.String] or [Invitation.Link] wrote. It
// ignores case, and all but letters and digits: mail programs and people add spaces, quotes and full stops.
func ParseInvitation(text string) (*Invitation, error) {
	text = strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, text)
	text = text[max(0, strings.LastIndex(text, invitationPrefix)):] // the encoding has no 1
	encoded, ok := strings.CutPrefix(text, invitationPrefix)
	if !ok {
		return nil, errors.New("that is not an invitation; paste the long word from your newsroom that begins with " + invitationPrefix)
	}
	damaged := errors.New("the invitation is cut short or mistyped; copy all of it again")
	raw, err := invitationEncoding.DecodeString(encoded)
	if err != nil || len(raw) < checksumSize {
		return nil, damaged
	}
	s := cryptobyte.String(raw[:len(raw)-checksumSize])
	i := new(Invitation)
	var seed []byte
	if !s.CopyBytes(i.Federation[:]) || !s.ReadBytes((*[]byte)(&i.Newsroom), ed25519.PublicKeySize) ||
		!s.ReadUint32(&i.Serial) || !s.ReadBytes(&seed, ed25519.SeedSize) || !s.CopyBytes(i.certificate[:]) {
		return nil, damaged
	}
	i.key = ed25519.NewKeyFromSeed(seed)
	for !s.Empty() && s[0] != 0 {
		var u cryptobyte.String
		if !s.ReadUint8LengthPrefixed(&u) || checkURL(string(u)) != nil {
			return nil, damaged
		}
		i.URLs = append(i.URLs, string(u))
	}
	if s.Skip(1) {
		s.CopyBytes(i.Era[:])
	}
	// Encoding it again checks the checksum, and that the encoding is canonical.
	if len(i.URLs) == 0 || len(i.URLs) > Size || i.String() != text {
		return nil, damaged
	}
	return i, nil
}

// Enrol spends the invitation on a client's key. The invitation's secret stays
// with the client, so a server that sees the result cannot use it for another key.
// The client signs too. Otherwise a server that saw the client's key could enrol that key first,
// under a hostile newsroom, and suspending the newsroom would then suspend the client.
func (i *Invitation) Enrol(client ed25519.PrivateKey) Enrolment {
	e := i.enrolment()
	e.Client = client.Public().(ed25519.PublicKey)
	copy(e.signature[:], ed25519.Sign(i.key, e.signedMessage(i.Federation)))
	copy(e.consent[:], ed25519.Sign(client, e.consentMessage(i.Federation)))
	return e
}

func (i *Invitation) enrolment() Enrolment {
	return Enrolment{Newsroom: i.Newsroom, Serial: i.Serial,
		oneTimeKey: [32]byte(publicKey(i.key)), certificate: i.certificate}
}

// An Enrolment asks the ledger to spend an invitation on a client's key.
type Enrolment struct {
	Newsroom ed25519.PublicKey
	Serial   uint32
	Client   ed25519.PublicKey

	oneTimeKey  [ed25519.PublicKeySize]byte
	certificate [ed25519.SignatureSize]byte // by Newsroom, of Serial and oneTimeKey
	signature   [ed25519.SignatureSize]byte // by oneTimeKey, of Client
	consent     [ed25519.SignatureSize]byte // by Client, of the invitation
}

// EnrolmentSize is the length of [Enrolment.Bytes].
const EnrolmentSize = 3*ed25519.PublicKeySize + 4 + 3*ed25519.SignatureSize

func (e Enrolment) certificateMessage(id [32]byte) []byte {
	return e.message("lanternwall/v1 invitation", id)
}

func (e Enrolment) signedMessage(id [32]byte) []byte {
	return append(e.message("lanternwall/v1 enrolment", id), e.Client...)
}

func (e Enrolment) consentMessage(id [32]byte) []byte { return e.message("lanternwall/v1 consent", id) }

func (e Enrolment) message(label string, id [32]byte) []byte {
	serial := binary.BigEndian.AppendUint32(nil, e.Serial)
	return slices.Concat([]byte(label), id[:], e.Newsroom, serial, e.oneTimeKey[:])
}

// Bytes encodes the enrolment.
func (e Enrolment) Bytes() []byte {
	return slices.Concat(e.Newsroom, binary.BigEndian.AppendUint32(nil, e.Serial),
		e.oneTimeKey[:], e.certificate[:], e.Client, e.signature[:], e.consent[:])
}

// ParseEnrolment decodes an enrolment without verifying it.
func ParseEnrolment(b []byte) (Enrolment, error) {
	e := Enrolment{Newsroom: make([]byte, ed25519.PublicKeySize), Client: make([]byte, ed25519.PublicKeySize)}
	s := cryptobyte.String(b)
	if !s.CopyBytes(e.Newsroom) || !s.ReadUint32(&e.Serial) || !s.CopyBytes(e.oneTimeKey[:]) ||
		!s.CopyBytes(e.certificate[:]) || !s.CopyBytes(e.Client) || !s.CopyBytes(e.signature[:]) ||
		!s.CopyBytes(e.consent[:]) || !s.Empty() {
		return Enrolment{}, errors.New("malformed enrolment")
	}
	return e, nil
}

// A Signature is one that a request carries, for a verifier that checks many at once.
type Signature struct {
	Key            ed25519.PublicKey
	Message, Bytes []byte
}

func (s Signature) forged() bool {
	return len(s.Key) != ed25519.PublicKeySize || !ed25519.Verify(s.Key, s.Message, s.Bytes)
}

// Signatures returns what [Enrolment.Verify] checks, in the federation with that ID.
func (e Enrolment) Signatures(id [32]byte) []Signature {
	return []Signature{
		{e.Newsroom, e.certificateMessage(id), e.certificate[:]},
		{e.oneTimeKey[:], e.signedMessage(id), e.signature[:]},
		{e.Client, e.consentMessage(id), e.consent[:]},
	}
}

// Verify checks all three signatures. Whether the newsroom may invite anyone, and
// whether the serial is still free, only the ledger knows.
func (e Enrolment) Verify(f *Federation) error {
	if slices.ContainsFunc(e.Signatures(f.ID()), Signature.forged) {
		return errors.New("the invitation is not valid in this federation; ask your newsroom for another")
	}
	return nil
}
