package ledger

import (
	"bytes"
	"crypto/ed25519"
	"runtime"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// Where an enrolment's encoding has each of its signatures.
const certificateAt, signatureAt, consentAt = 68, 164, 228

func altered(e federation.Enrolment, at int, with ...byte) federation.Enrolment {
	b := e.Bytes()
	copy(b[at:], with)
	return must.Get(federation.ParseEnrolment(b))
}

func forged(e federation.Enrolment, at int) federation.Enrolment {
	return altered(e, at+32, ^e.Bytes()[at+32])
}

func TestTrapVerifyingAheadChangesNoOutcome(t *testing.T) {
	for _, at := range []int{certificateAt, signatureAt, consentAt} {
		plain, ahead := newTestLedger(t, factored), newTestLedger(t, factored)
		honest, lying := plain.enrolments(1, 4), plain.enrolments(5, 4)
		ahead.VerifyAhead(Signed{2, lying})() // a forgery must not pass for its genuine twin
		lying.Enrolments[2] = forged(lying.Enrolments[2], at)
		block := []Signed{{2, lying}, {1, honest}}
		if ahead.VerifyAhead(block...)() {
			t.Errorf("the forgery at %d was not found", at)
		}
		plain.Apply(epoch, block)
		ahead.Apply(epoch, block)
		if ahead.Clients() != 6 || !bytes.Equal(plain.Snapshot(), ahead.Snapshot()) {
			t.Errorf("with a forgery at %d, %d are enrolled, and %d without verifying ahead", at, ahead.Clients(), plain.Clients())
		}
	}
}

// Checks of Ed25519 differ on points of small order. If a batch and a single check did, the ledgers would part.
// If the ledger refused what an entry accepts, a client could get that entry barred.
func TestTrapAllServersAgreeOnOddSignatures(t *testing.T) {
	w := newTestLedger(t, factored)
	identity, ofOrderFour := [32]byte{1}, [32]byte{}
	invitation := w.fed.Invite(1)
	secret := invitation.Secret()
	for r, entryAccepts := range map[[32]byte]bool{identity: true, ofOrderFour: false} {
		e := invitation.Enrol(secretKey(1))
		e.Client = identity[:]
		e = altered(e, signatureAt, ed25519.Sign(ed25519.NewKeyFromSeed(secret[4:36]), e.Signatures(w.fed.ID())[1].Message)...)
		e = altered(e, consentAt, append(r[:], make([]byte, 32)...)...)
		if got := e.Verify(w.fed.Federation) == nil; got != entryAccepts {
			t.Fatalf("whether an entry accepts it: %v", got)
		}
		for _, ahead := range []bool{false, true} {
			l, s := New(w.fed.Federation), Signed{1, enrol(append(w.enrolments(2, 2).Enrolments, e)...)}
			if ahead && !l.VerifyAhead(s)() {
				t.Errorf("a batch refuses R = %x", r)
			}
			if l.Apply(epoch, []Signed{s}); l.Clients() != 3 {
				t.Errorf("with R = %x, %d are enrolled", r, l.Clients())
			}
		}
	}
}

func TestApplyDoesNotVerifyAgain(t *testing.T) {
	w := withShortAbsence(t, 2)
	w.publishRounds(sweepsPerAbsence+1, 1)
	block := []Signed{{1, w.enrolments(3, 2)}, {2, w.rejoin(2)}}
	if !w.VerifyAhead(block...)() {
		t.Error("it found a forgery")
	}
	w.verifier.federation[0]++ // now no signature verifies
	if w.Apply(w.clock, block); w.Clients() != 4 {
		t.Errorf("%d have a number", w.Clients())
	}
}

func TestTrapALiarWastesFewVerifications(t *testing.T) {
	w := withShortAbsence(t, 2)
	w.publishRounds(sweepsPerAbsence+1, 1)
	w.submit(enrol(forged(w.enrolments(9, 1).Enrolments[0], consentAt)), 7)
	wanted := w.wantedRequests([]Signed{
		{1, w.enrolments(3, 1)}, {1, w.rejoin(2)},
		{2, enrol(w.fed.Invite(3).Enrol(secretKey(4)), w.fed.Invite(4).Enrol(secretKey(3)), w.fed.Invite(0).Enrol(secretKey(5)))},
		{3, w.rejoin(2)}, {4, w.rejoin(1)}, {7, w.enrolments(6, 1)},
	})
	if len(wanted[0]) != 2 || len(slices.Concat(wanted[:]...)) != 2 {
		t.Errorf("it would verify %v", wanted)
	}

	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	many := w.enrolments(10, requestsPerBatch+1)
	many.Enrolments[0] = forged(many.Enrolments[0], consentAt)
	if w.VerifyAhead(Signed{6, many})(); w.verifier.remembers(many.Enrolments[requestsPerBatch]) {
		t.Error("it went on after a forgery")
	}
}

func TestTheVerifierForgetsOldRequests(t *testing.T) {
	var v verifier
	request := func(n uint32) signedRequest { return federation.RejoinRequest{Client: dealingHash(n, 0)} }
	for n := range uint32(2*rememberedRequests + 1) {
		v.remember(request(n))
	}
	if v.remembers(request(rememberedRequests-1)) || !v.remembers(request(rememberedRequests)) {
		t.Error("it does not keep just the latest")
	}
}
