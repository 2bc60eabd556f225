package federation_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestTheAbsenceIsOneOfTheRules(t *testing.T) {
	with := func(absence time.Duration) (*federationtest.Federation, error) {
		return federationtest.Make(federationtest.Options{Seed: "absence", Absence: absence})
	}
	usual, brief := must.Get(with(0)), must.Get(with(time.Hour))
	if read := must.Get(federation.Parse(brief.Marshal())); read.MaxAbsence() != time.Hour || read.ID() != brief.ID() || read.ID() == usual.ID() {
		t.Error("the file or the ID leaves it out")
	}
	if must.Get(with(federation.DefaultAbsence)).ID() != usual.ID() {
		t.Error("naming the default makes another federation")
	}
	for _, absence := range []time.Duration{-time.Hour, time.Microsecond, 101 * federation.DefaultAbsence} {
		if _, err := with(absence); err == nil {
			t.Errorf("%v is valid", absence)
		}
	}
	if _, err := federation.Parse(bytes.Replace(brief.Marshal(), []byte("1h0m0s"), []byte("a while"), 1)); err == nil {
		t.Error("an absence that is no duration is valid")
	}
}

func TestACancellationNamesSerialsThatCanBe(t *testing.T) {
	for _, c := range []federation.Cancellation{{First: 0, Last: 1}, {First: 2, Last: 1}, {First: 1, Last: federation.MaxQuota + 1}} {
		if coder.Parse(coder.Append(nil, c.Serialize), new(federation.Cancellation).Serialize) {
			t.Errorf("%d to %d parses", c.First, c.Last)
		}
	}
}

func TestARejoinRequestAndACancellationAreForOneFederation(t *testing.T) {
	ours, other := federationtest.New(federationtest.Options{}), federationtest.New(federationtest.Options{})
	r := federation.NewRejoinRequest(ours.Federation, ours.NewsroomKey, federation.Ticket{1})
	c := federation.NewCancellation(ours.Federation, ours.NewsroomKey, 1, 1)
	if !r.Verify(ours.Federation) || !c.Verify(ours.Federation) || r.Verify(other.Federation) || c.Verify(other.Federation) {
		t.Error("they verify in the wrong federation")
	}
	r.Ticket[0]++
	if r.Verify(ours.Federation) {
		t.Error("a return verifies with another ticket")
	}
}
