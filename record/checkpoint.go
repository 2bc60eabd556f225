package record

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternwall/lanternwall/federation"
)

// A checkpoint is a C2SP signed note to which each co-signer adds two lines: a
// log signature, named after the origin, and a tlog-cosignature. Generic note
// libraries skip lines they do not know and read the clock to sign. We accept
// only one encoding and take the time as an argument, so the few lines are
// written here, and the tests compare them with those libraries.

// Signature types of c2sp.org/signed-note.
const (
	typeLog     = 0x01
	typeWitness = 0x04
)

type noteKey struct {
	name   string
	kind   byte
	public ed25519.PublicKey
}

// noteKeys returns a server's two keys in the log called origin.
func noteKeys(fed *federation.Federation, origin string, server int) (log, witness noteKey) {
	card := fed.Server(server)
	return noteKey{origin, typeLog, card.Log}, noteKey{witnessName(origin, server), typeWitness, card.Witness}
}

func witnessName(origin string, server int) string {
	return fmt.Sprintf("%s/server-%d", origin, server)
}

func (k noteKey) id() []byte {
	sum := sha256.Sum256(slices.Concat([]byte(k.name), []byte{'\n', k.kind}, k.public))
	return sum[:4]
}

// String returns the key as a note verifier key.
func (k noteKey) String() string {
	key := base64.StdEncoding.EncodeToString(append([]byte{k.kind}, k.public...))
	return fmt.Sprintf("%s+%x+%s", k.name, k.id(), key)
}

func (k noteKey) line(signature []byte) []byte {
	return fmt.Appendf(nil, "— %s %s\n", k.name, base64.StdEncoding.EncodeToString(slices.Concat(k.id(), signature)))
}

// signature is the inverse of line, for a signature of the given size.
func (k noteKey) signature(line []byte, size int) ([]byte, bool) {
	b, err := base64.StdEncoding.DecodeString(string(line[bytes.LastIndexByte(line, ' ')+1:]))
	if err != nil || len(b) != 4+size {
		return nil, false
	}
	return b[4:], bytes.Equal(line, k.line(b[4:]))
}

func cosignedMessage(seconds uint64, body []byte) []byte {
	return fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", seconds, body)
}

// Cosign returns one server's two signature lines for a checkpoint body from
// [Draft]. The server must be able to produce the record again after a crash.
func Cosign(fed *federation.Federation, key *federation.ServerKey, body []byte, now time.Time) ([]byte, error) {
	server, err := fed.Number(key)
	if err != nil {
		return nil, err
	}
	if origin(body) != fed.Origin() {
		return nil, ErrOtherFederation
	}
	seconds := uint64(max(now.Unix(), 1))
	signature := ed25519.Sign(key.Witness, cosignedMessage(seconds, body))
	cosignature := append(binary.BigEndian.AppendUint64(nil, seconds), signature...)
	log, witness := noteKeys(fed, origin(body), server)
	return append(log.line(ed25519.Sign(key.Log, body)), witness.line(cosignature)...), nil
}

// VerifyCosignature checks that lines are what [Cosign] gave that server for body.
func VerifyCosignature(fed *federation.Federation, server int, body, lines []byte) error {
	if server < 1 || server > numServers {
		return fmt.Errorf("there is no server %d", server)
	}
	if origin(body) != fed.Origin() {
		return ErrOtherFederation
	}
	if err := verifyWitnessLine(fed, server, body, lines); err != nil {
		return err
	}
	key, _ := noteKeys(fed, origin(body), server)
	line, _ := cutLine(lines)
	signature, ok := key.signature(line, ed25519.SignatureSize)
	if !ok || !ed25519.Verify(key.public, body, signature) {
		return fmt.Errorf("the log signature of server %d is false", server)
	}
	return nil
}

// verifyWitnessLine checks the cosignature, and only the form of the log line.
// The caller has checked the body's origin.
func verifyWitnessLine(fed *federation.Federation, server int, body, lines []byte) error {
	return verifyWitness(fed, server, body, witnessSignature(fed, server, lines))
}

// cosignatureSize is the length of a cosignature: a time and a signature.
const cosignatureSize = 8 + ed25519.SignatureSize

// witnessSignature returns the cosignature in a server's two lines, or nil if
// either is malformed.
func witnessSignature(fed *federation.Federation, server int, lines []byte) []byte {
	log, key := noteKeys(fed, fed.Origin(), server)
	first, second := cutLine(lines)
	_, wellFormed := log.signature(first, ed25519.SignatureSize)
	if signature, ok := key.signature(second, cosignatureSize); wellFormed && ok {
		return signature
	}
	return nil
}

func verifyWitness(fed *federation.Federation, server int, body, signature []byte) error {
	if signature != nil {
		// C2SP caps the time at 2^63-1; a liar must not get a line in that others refuse.
		seconds := binary.BigEndian.Uint64(signature)
		if 0 < seconds && seconds < 1<<63 &&
			ed25519.Verify(fed.Server(server).Witness, cosignedMessage(seconds, body), signature[8:]) {
			return nil
		}
	}
	return fmt.Errorf("the cosignature of server %d is false", server)
}

// Assemble returns the checkpoint made of body and the servers' lines, indexed
// by server-1 and nil where absent.
func Assemble(body []byte, lines [numServers][]byte) []byte {
	return slices.Concat(body, []byte("\n"), bytes.Join(lines[:], nil))
}

// splitCheckpoint is the inverse of Assemble. Each server appears at most once, in order.
func splitCheckpoint(checkpoint []byte) (body []byte, lines [numServers][]byte, err error) {
	end := bytes.Index(checkpoint, []byte("\n\n"))
	if end < 0 {
		return nil, lines, errors.New("the round's checkpoint is not signed")
	}
	body, rest := checkpoint[:end+1], checkpoint[end+2:]
	for i := range lines {
		first, after := cutLine(rest)
		second, after := cutLine(after)
		if bytes.HasPrefix(second, []byte("— "+witnessName(origin(body), i+1)+" ")) {
			lines[i], rest = rest[:len(first)+len(second)], after
		}
	}
	if len(rest) > 0 {
		return nil, lines, errors.New("the round's checkpoint has a signature that is unknown, repeated or out of order")
	}
	return body, lines, nil
}

func signersOf(lines [numServers][]byte) (signers []int) {
	for i := range lines {
		if lines[i] != nil {
			signers = append(signers, i+1)
		}
	}
	return signers
}

// cutLine cuts b after its first newline. Without one, the line is empty.
func cutLine(b []byte) (line, rest []byte) {
	n := bytes.IndexByte(b, '\n') + 1
	return b[:n], b[n:]
}

func origin(body []byte) string {
	line, _, _ := bytes.Cut(body, []byte("\n"))
	return string(line)
}

// Policy returns the federation's c2sp.org/tlog-policy file: any one log
// signature, and five of the seven cosignatures.
func Policy(fed *federation.Federation) []byte {
	var logs, witnesses, names strings.Builder
	for n := 1; n <= numServers; n++ {
		url := fed.Server(n).URL
		log, witness := noteKeys(fed, fed.Origin(), n)
		fmt.Fprintf(&logs, "log %s %s\n", log, url)
		fmt.Fprintf(&witnesses, "witness server-%d %s %s\n", n, witness, url)
		fmt.Fprintf(&names, " server-%d", n)
	}
	return fmt.Appendf(nil, "%s\n%s\ngroup federation %d%s\nquorum federation\n",
		&logs, &witnesses, federation.Quorum, &names)
}
