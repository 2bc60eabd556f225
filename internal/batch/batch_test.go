package batch

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"reflect"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

const entry = 4

var format = Format{Federation: [32]byte{1}, Round: 7, Life: 3, Claim: 5}

// upload returns a submission whose bytes are the same in every process, but for its packets.
func upload(f Format, client uint32, deals bool) *submission.Submission {
	d := &submission.Draft{Header: &submission.Header{
		Federation: f.Federation, Round: f.Round, Client: client, Dealing: [32]byte{9, byte(client)},
		Salt: [16]byte{8, byte(client), 15: 1}, Claim: bytes.Repeat([]byte{byte(client)}, f.Claim),
	}}
	if deals {
		d.Deal(ed25519.NewKeyFromSeed(make([]byte, 32)), f.Life)
	}
	return d.Seal([submission.Servers][]byte{})
}

func mixed() []*submission.Submission {
	return []*submission.Submission{upload(format, 1, false), upload(format, 2, true), upload(format, 3, false), upload(format, 4, true)}
}

func TestABatchGivesBackWhatWasPacked(t *testing.T) {
	subs := mixed()
	packed := format.Pack(entry, subs)
	var logged Roster
	encoded := coder.Append(nil, packed.Roster().Serialize)
	if !coder.Parse(encoded, logged.Serialize) || !reflect.DeepEqual(&logged, packed.Roster()) || len(encoded) != RosterSize(4, 2) {
		t.Fatalf("the roster comes back as %+v", logged)
	}
	b := must.Get(format.Open(entry, logged.Hash(format.Federation, entry), bytes.Clone(packed.Body)))
	if !logged.Names(b.Body) || b.Len() != 4 || b.Dealings() != 2 || len(b.Body) != format.Size(4, 2) {
		t.Errorf("%d items, %d dealings and %d bytes", b.Len(), b.Dealings(), len(b.Body))
	}
	for place, sub := range subs {
		if h := b.Header(place); !reflect.DeepEqual(&h, sub.Header) || b.ClaimHash(place) != h.Hash() || cap(h.Claim) != format.Claim ||
			!reflect.DeepEqual(b.Dealing(place), sub.Dealing) || b.Bare(place) != (sub.Dealing == nil) || logged.Items[place].Bare() != b.Bare(place) {
			t.Errorf("item %d has changed", place)
		}
		for server := 1; server <= submission.Servers; server++ {
			packets := PacketsFor(subs, server)
			if b.MAC(place, server) != sub.MACs[server-1] || !bytes.Equal(b.Packet(place, packets), sub.Packets[server-1]) {
				t.Errorf("item %d has another MAC or packet for server %d", place, server)
			}
			if b.Packet(place, nil) != nil || b.Packet(place, append(packets, 0)) != nil {
				t.Errorf("item %d has a packet, out of the wrong number of bytes", place)
			}
		}
	}
}

// The bytes are put together as docs/protocol/submissions.md says.
func TestVectors(t *testing.T) {
	bare, dealt := upload(format, 1, false), upload(format, 2, true)
	body, items := []byte{0, 2}, []byte{3: 2}
	for i, sub := range []*submission.Submission{bare, dealt} {
		h, hash := sub.Header, sub.Header.Hash()
		body = slices.Concat(body, []byte{3: byte(h.Client), byte(i)}, h.Dealing[:], h.Salt[:])
		for _, mac := range sub.MACs {
			body = append(body, mac[:]...)
		}
		body, items = append(body, h.Claim...), slices.Concat(items, []byte{3: byte(h.Client)}, hash[:4], h.Salt[:4])
	}
	body = append(body, dealt.Dealing.Key[:]...)
	for _, end := range dealt.Dealing.Ends {
		body = append(body, end[:]...)
	}
	body = append(body, dealt.Dealing.Signature[:]...)
	roster := slices.Concat([]byte{7: 7}, new(sha256.Sum256(body))[:], items, []byte{3: 1, 0, 1}, dealt.Header.Dealing[:])
	hash := sha256.Sum256(slices.Concat([]byte("lanternwall/v1 batch\x00"), format.Federation[:], []byte{entry}, roster))

	b := format.Pack(entry, []*submission.Submission{bare, dealt})
	if !bytes.Equal(b.Body, body) || !bytes.Equal(coder.Append(nil, b.Roster().Serialize), roster) || b.Hash != hash {
		t.Errorf("the batch is %s, with the roster %+v", hex.EncodeToString(b.Body), b.Roster())
	}
}

// Servers take a body from anyone, so no two may pass under one hash. That goes for the MACs too.
func TestTrapTheHashFixesEveryByte(t *testing.T) {
	b := format.Pack(entry, mixed())
	for i := range b.Body {
		for _, flip := range []byte{1, 2} {
			body := bytes.Clone(b.Body)
			body[i] ^= flip
			if _, err := format.Open(entry, b.Hash, body); err == nil || b.Roster().Names(body) {
				t.Errorf("byte %d can be changed", i)
			}
		}
	}
	bare := format.Pack(entry, mixed()[:1])
	next, foreign := format, format
	next.Round++
	foreign.Federation[0]++
	for f, as := range map[Format]int{format: entry + 1, next: entry, foreign: entry} {
		if _, err := f.Open(as, bare.Hash, bare.Body); err == nil {
			t.Errorf("the batch passes as server %d's, in %+v", as, f)
		}
	}
}

// The ledger reads only the roster. One that lied could admit a client twice, under another's
// number, or have a dealing stand that nobody has checked.
func TestTrapARosterMustMatchItsBatch(t *testing.T) {
	b := format.Pack(entry, mixed())
	for name, lie := range map[string]func(*Roster){
		"number":          func(r *Roster) { r.Items[0].Client++ },
		"name":            func(r *Roster) { r.Items[2].Name[0]++ },
		"previous":        func(r *Roster) { r.Items[2].Previous = submission.Name{} },
		"another dealing": func(r *Roster) { r.Items[1].Dealing[31]++ },
		"hidden dealing":  func(r *Roster) { r.Items[1].Dealing = [32]byte{} },
		"feigned dealing": func(r *Roster) { r.Items[0].Dealing = b.DealingHash(0) },
		"fewer":           func(r *Roster) { r.Items = r.Items[:3] },
		"more":            func(r *Roster) { r.Items = append(r.Items, Item{Client: 5}) },
		"order":           func(r *Roster) { slices.Reverse(r.Items) },
		"round":           func(r *Roster) { r.Round++ },
	} {
		r := b.Roster()
		lie(r)
		if _, err := format.Open(entry, r.Hash(format.Federation, entry), b.Body); err == nil || !r.Names(b.Body) {
			t.Errorf("%s: the lie passes, or is not the entry's", name)
		}
	}
}

// A member and its entry make any dealing that they like, and sign it.
func TestTrapADealingIsItsClaimsOwn(t *testing.T) {
	for name, change := range map[string]func(*submission.Dealing){
		"an earlier round": func(d *submission.Dealing) { d.First-- },
		"a later round":    func(d *submission.Dealing) { d.First++ },
		"a longer life":    func(d *submission.Dealing) { d.Life++ },
		"another number":   func(d *submission.Dealing) { d.Client++ },
		"another ID":       func(d *submission.Dealing) { d.Federation[0]++ },
		"other ends":       func(d *submission.Dealing) { d.Ends[20][0]++ },
	} {
		b := format.Pack(entry, mixed())
		named := b.Dealing(3)
		change(named)
		copy(b.item(3)[atDealing:], new(named.Hash())[:])
		if _, err := format.Parse(entry, b.Body); err == nil {
			t.Errorf("a claim can name a dealing with %s", name)
		}
	}
}

func TestMalformedBodies(t *testing.T) {
	one := format.Pack(entry, mixed()[:1]).Body
	flagged := func(flag byte) []byte {
		body := bytes.Clone(one)
		body[countSize+atDealt] = flag
		return body
	}
	for name, body := range map[string][]byte{
		"nothing": nil, "no items": {0, 0}, "cut short": one[:len(one)-1], "too long": append(bytes.Clone(one), 0),
		"a missing dealing": flagged(1), "an unknown flag": flagged(2),
		"too many items": append([]byte{MaxItems >> 8, 1}, bytes.Repeat(one[countSize:], MaxItems+1)...),
	} {
		if _, err := format.Open(entry, [32]byte{}, body); err != errMalformed {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestMalformedRosters(t *testing.T) {
	encode := func(items int, places ...byte) []byte {
		b := coder.Append(nil, (&Roster{Items: make([]Item, items)}).Serialize)
		b[len(b)-1] = byte(len(places))
		for _, place := range places {
			b = append(b, []byte{1: place, 33: 1}...)
		}
		return b
	}
	noHash := encode(1, 0)
	noHash[len(noHash)-1] = 0
	if !coder.Parse(encode(MaxItems, 0, 1), new(Roster).Serialize) {
		t.Error("a full roster is refused")
	}
	for name, b := range map[string][]byte{
		"no items": encode(0), "too many": encode(MaxItems + 1), "a place twice": encode(2, 1, 1),
		"places out of order": encode(2, 1, 0), "a place beyond the end": encode(2, 2), "a dealing of zeros": noHash,
	} {
		if coder.Parse(b, new(Roster).Serialize) {
			t.Errorf("a roster with %s passes", name)
		}
	}
}

func FuzzRoster(f *testing.F) {
	f.Add(coder.Append(nil, format.Pack(entry, mixed()).Roster().Serialize))
	f.Fuzz(func(t *testing.T, b []byte) {
		if r := new(Roster); coder.Parse(b, r.Serialize) && !bytes.Equal(coder.Append(nil, r.Serialize), b) {
			t.Error("a roster has a second encoding")
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(format.Pack(entry, mixed()).Body)
	f.Add(format.Pack(entry, mixed()[:1]).Body)
	f.Fuzz(func(t *testing.T, body []byte) {
		b, err := format.Parse(entry, body)
		if err != nil {
			return
		}
		subs := make([]*submission.Submission, b.Len())
		for place := range subs {
			subs[place] = &submission.Submission{Header: new(b.Header(place)), Dealing: b.Dealing(place)}
			for i := range submission.Servers {
				subs[place].MACs[i] = b.MAC(place, i+1)
			}
		}
		if !bytes.Equal(format.Pack(entry, subs).Body, body) {
			t.Error("a batch has a second body")
		}
	})
}

// full returns a full batch of a factored table's claims.
func full(deals bool) (Format, []*submission.Submission) {
	f := format
	f.Claim = 600
	return f, slices.Repeat([]*submission.Submission{upload(f, 1, deals)}, MaxItems)
}

func TestParsingAllocatesNothingForABareItem(t *testing.T) {
	f, subs := full(false)
	allocations := func(items int) float64 {
		body := f.Pack(entry, subs[:items]).Body
		return testing.AllocsPerRun(3, func() { f.Parse(entry, body) })
	}
	if few, many := allocations(2), allocations(MaxItems); many > few {
		t.Errorf("%v allocations for two items, and %v for a full batch", few, many)
	}
}

func BenchmarkFullBatch(b *testing.B) {
	for _, name := range []string{"bare", "dealings"} {
		f, subs := full(name != "bare")
		packed := f.Pack(entry, subs)
		b.Run("pack "+name, func(b *testing.B) {
			for b.Loop() {
				f.Pack(entry, subs).Roster()
			}
		})
		b.Run("open "+name, func(b *testing.B) {
			for b.Loop() {
				must.Get(f.Open(entry, packed.Hash, packed.Body))
			}
		})
	}
}
