package tally

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/record"
)

// small is a capacity whose table is quick to sum.
const small = 12

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("builds hundreds of submissions")
	}
}

func TestHonestRound(t *testing.T) {
	w := newTestCluster(t, small)
	w.crowd(1, 1)
	w.crowd(17, 5)
	w.crowd(2, 0)
	w.buckets = append(w.buckets, []*client{w.honest("the same"), w.honest("the same")})
	res := w.run()
	res.expect()
	res.expectSteps(Coin, Claims, Buckets, Ciphertext, Tags, Texts)
	if res.reread != 0 {
		t.Errorf("%d submissions were read again with nobody to find", res.reread)
	}
}

func TestRoundWithoutPosts(t *testing.T) {
	w := newTestCluster(t, small)
	w.crowd(3, 0)
	res := w.run()
	res.expect()
	res.expectSteps(Coin, Claims, Buckets, Ciphertext, Tags)
}

func TestRoundWithoutClients(t *testing.T) {
	res := newTestCluster(t, small).run()
	res.expectSteps()
	if res.verdict.Outcome != record.TooFew {
		t.Errorf("verdict %+v", res.verdict)
	}
}

// The crowd is counted after convictions, and a small one shows not even its count.
func TestTrapSmallCrowdOpensNothing(t *testing.T) {
	w := newTestCluster(t, small)
	w.minCrowd = 5
	bucket := w.crowd(5, 3)
	w.run().expect()

	bucket[4].change(0, 1)
	res := w.run()
	res.expectSteps(Coin, Claims, Buckets, Groups)
	if v := res.verdict; v.Outcome != record.TooFew || v.Participants != 4 || v.Count != 0 || len(v.Convicted) != 1 {
		t.Errorf("verdict %+v", v)
	}
}

func TestBurstOverCapacity(t *testing.T) {
	slowtest.Mark(t)
	skipIfShort(t)
	w := newTestCluster(t, 1000)
	for range 7 {
		w.crowd(200, 200)
	}
	w.run().expect()
}

func TestOverfull(t *testing.T) {
	w := newTestCluster(t, 2)
	posts := table.Lanes*w.scheme.Shape.Width + 1 // more than there are cells
	w.crowd(posts+3, posts)
	res := w.run()
	res.expectSteps(Coin, Claims, Buckets, Ciphertext, Tags)
	res.expectRescue(posts)
}

// A bucket that has only contributions is empty here.
func TestEmptyBuckets(t *testing.T) {
	w := newTestCluster(t, small)
	w.crowd(0, 0)
	w.crowd(3, 2)
	w.crowd(0, 0)
	culprit := w.crowd(3, 2)[1]
	w.crowd(0, 0)
	culprit.change(0, 1)
	w.run().expect(culprit)
}

func TestTrapNoTagsAreOpenedIfOnlyTheFactorsConvictSomeone(t *testing.T) {
	w := newTestCluster(t, small)
	culprit := w.crowd(5, 3)[4]
	w.falseFactors = []uint32{culprit.Header.Client}
	res := w.run()
	res.expectSteps(Coin, Claims, Buckets)
	if res.expectRescue(0); !slices.Equal(res.verdict.Convicted, w.falseFactors) || res.verdict.Participants != 4 {
		t.Errorf("verdict %+v", res.verdict)
	}
	if w.minCrowd = 5; w.run().verdict.Outcome != record.TooFew {
		t.Error("it counts in the crowd")
	}
	w.minCrowd = 4
	culprit.change(0, 1)
	w.run().expect(culprit)
}

// Being over the limit is no reason for a rescue if every text is determined.
func TestOverLimitButDecodable(t *testing.T) {
	w := newTestCluster(t, 2)
	n := w.scheme.Shape.Limit + 1
	if n > w.scheme.Shape.Width {
		t.Fatal("this test needs a cell for each post")
	}
	for i, c := range w.crowd(n, n) {
		c.place(field.Element(i + 1))
	}
	w.run().expect()
}

// place moves a client's post to cell p of every lane.
func (c *client) place(p field.Element) {
	c.item.Cells = [table.Lanes]field.Element{p, p, p, p, p}
	c.build()
}

// jam returns a cluster in which three colluders share all five cells with a
// victim. Their texts are zero, so there is not even anything to subtract.
func jam(t *testing.T) (w *testCluster, victim, bystander *client) {
	w = newTestCluster(t, small)
	bucket := w.crowd(8, 2)
	victim, bystander = bucket[0], bucket[1]
	bystander.place(2)
	victim.place(1)
	for _, colluder := range bucket[2:5] {
		colluder.place(1)
	}
	return w, victim, bystander
}

// readable reports whether c's text can be read from what was opened: as it is,
// or by taking opened elements for the pad of c's first cell.
func (res *result) readable(c *client) bool {
	text := field.Vector(c.item.Text[:])
	pad := slices.Clone(slices.Concat(res.opened[Ciphertext].Coefficients[:]...)[res.scheme.Shape.Cell(0, int(c.item.Cells[0]))+3:][:len(text)])
	pad.Sub(text)
	return slices.ContainsFunc(res.opened[:], func(o *share.Opened) bool {
		return o != nil && (slices.Contains(o.Secret(), text[0]) || slices.Contains(o.Secret(), pad[0]))
	})
}

func TestTrapJammedTextStaysClosed(t *testing.T) {
	w, victim, bystander := jam(t)
	res := w.run()
	if res.expectRescue(5); res.verdict.Convicted != nil || res.readable(victim) || res.readable(bystander) {
		t.Errorf("a text can be read before the rescue, or someone is convicted: %+v", res.verdict)
	}
}

func TestTrapNoTextBeforeTheVerdict(t *testing.T) {
	w := newTestCluster(t, small)
	bucket := w.crowd(8, 2)
	victim, bystander := bucket[0], bucket[1]
	res := w.audit()
	if res.readable(victim) || res.readable(bystander) {
		t.Error("a text can be read before the verdict")
	}
	for name, change := range map[string]func(*record.Verdict){
		"given up":        func(v *record.Verdict) { v.Outcome = record.GaveUp },
		"another sum":     func(v *record.Verdict) { v.Sum[0]++ },
		"a stranger":      func(v *record.Verdict) { v.Convicted = []uint32{1} },
		"a smaller crowd": func(v *record.Verdict) { v.Convicted = []uint32{victim.Header.Client} },
	} {
		v, r := res.verdict, res.rounds[0]
		change(&v)
		r.Peers = openFunc(func(Step, field.Vector) (*share.Opened, error) {
			t.Errorf("%s: a share was sent", name)
			return nil, errors.New("refused")
		})
		if _, err := r.Texts(t.Context(), v, res.sum); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
	v, stale := res.verdict, *res.sum
	stale.scheme.Round--
	v.Sum = stale.Hash()
	for _, sum := range []*Sum{nil, &stale} {
		r := res.rounds[0]
		r.Peers = nil // it must not get so far
		if _, err := r.Texts(t.Context(), v, sum); err == nil {
			t.Error("a sum that is not this round's was opened")
		}
	}
	res.expectSteps(Coin, Claims, Buckets, Ciphertext, Tags)
}

type openFunc func(Step, field.Vector) (*share.Opened, error)

func (f openFunc) Open(_ context.Context, step Step, mine field.Vector) (*share.Opened, error) {
	return f(step, mine)
}

// A well-formed item whose elements are no text is counted, but neither published
// nor blamed.
func TestItemThatIsNoText(t *testing.T) {
	w := newTestCluster(t, small)
	bucket := w.crowd(3, 2)
	field.NewStream([32]byte{}).Fill(bucket[1].item.Text[:])
	bucket[1].build()
	res := w.run()
	if v := res.verdict; v.Count != 2 || v.Convicted != nil || !slices.Equal(res.posts, []record.Post{*bucket[0].post}) {
		t.Errorf("verdict %+v, posts %v", v, res.posts)
	}
}

// The last third of a ciphertext is filled up with an element that nothing checks.
func TestFillerIsIgnored(t *testing.T) {
	w := newTestCluster(t, small)
	c := w.crowd(3, 2)[0]
	before := w.run()
	c.Ciphertext = append(c.Ciphertext, 12345)
	if len(c.Ciphertext) != 3*w.scheme.FragmentLen() {
		t.Fatal("the table no longer has one element of filler")
	}
	after := w.run()
	after.expect()
	if before.verdict.Sum != after.verdict.Sum {
		t.Error("the filler changed the sum")
	}
}

// A server that restarts at any step sends the same shares again, and one that
// fails at a step sends nothing of the next.
func TestRestartSendsTheSameShares(t *testing.T) {
	w := newTestCluster(t, small)
	w.crowd(20, 4)[3].change(0, 1)
	res := w.run()
	res.expectSteps(Coin, Claims, Buckets, Groups, Singles, Ciphertext, Tags, Texts)
	errCut := errors.New("cut off")
	for last := range Steps {
		r := res.rounds[2]
		r.Store = w.store(r.Server)
		r.Peers = openFunc(func(step Step, mine field.Vector) (*share.Opened, error) {
			if step > last || !slices.Equal(mine, res.points[step][r.Server-1]) {
				t.Errorf("cut off at %v, the server sent a new share of %v", last, step)
			}
			if step == last {
				return nil, errCut
			}
			return res.opened[step], nil
		})
		v, sum, err := r.verdict(t.Context())
		if err == nil {
			_, err = r.Texts(t.Context(), v, sum)
		}
		if !errors.Is(err, errCut) {
			t.Errorf("cut off at %v: got error %v", last, err)
		}
	}
}

// Work that was cut short is a wrong share, which would get this server named
// as a liar.
func TestCancelSendsNoPartialShare(t *testing.T) {
	w := newTestCluster(t, small)
	w.crowd(20, 4)[3].change(0, 1)
	res := w.audit()
	for last := range Tags {
		ctx, cancel := context.WithCancel(t.Context())
		r := res.rounds[0]
		r.Peers = openFunc(func(step Step, _ field.Vector) (*share.Opened, error) {
			if step > last {
				t.Errorf("cancelled at %v, the server sent %v", last, step)
			} else if step == last {
				cancel()
			}
			return res.opened[step], nil
		})
		if _, _, err := r.verdict(ctx); !errors.Is(err, context.Canceled) {
			t.Errorf("cancelled at %v: got error %v", last, err)
		}
		cancel()
	}
}

func TestEveryBucketSplitsDownToSingles(t *testing.T) {
	for size := 1; size <= 256; size++ {
		next := 0
		groups := Span{3, 0, size}.split()
		for _, group := range groups {
			for _, single := range group.split() {
				if single != (Span{3, next, next + 1}) {
					t.Fatalf("bucket of %d: got %v at %d", size, single, next)
				}
				next++
			}
		}
		if next != size || len(groups) > fanOut {
			t.Fatalf("bucket of %d: %d clients in %d groups", size, next, len(groups))
		}
	}
}

func FuzzParseSum(f *testing.F) {
	scheme := upload.Scheme{Shape: table.Shape{Width: 1}}
	valid := append([]byte{sumVersion}, noise(scheme.Shape.Len()+scheme.Shape.TagLen()).Bytes()...)
	f.Add(valid)
	f.Add(valid[1:])
	f.Add([]byte{})
	f.Add(append([]byte{sumVersion + 1}, valid[1:]...))
	f.Add(append(bytes.Clone(valid[:len(valid)-8]), bytes.Repeat([]byte{0xff}, 8)...))
	f.Fuzz(func(t *testing.T, b []byte) {
		if sum, err := ParseSum(scheme, b); err == nil && (!bytes.Equal(sum.Bytes(), b) || slices.Max(sum.tags) >= field.Q) {
			t.Error("a sum has a second encoding")
		}
	})
}

func FuzzParseResult(f *testing.F) {
	scheme := upload.Scheme{Shape: table.ShapeFor(1)}
	valid := (&Result{convicted: []uint32{7}, ciphertext: make(field.Vector, scheme.Shape.Len())}).Bytes()
	f.Add(valid)
	f.Add(valid[:8])
	f.Add(valid[:41])
	f.Add([]byte{0})
	f.Add(new(Result).Bytes())
	f.Add(append([]byte{2}, valid[1:]...))
	f.Add(valid[:len(valid)-1])
	f.Fuzz(func(t *testing.T, b []byte) {
		if r, err := ParseResult(scheme, b); err == nil && !bytes.Equal(r.Bytes(), b) {
			t.Error("it does not encode to the same bytes")
		}
	})
}
