package receipt

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

var (
	update = flag.Bool("update", false, "rewrite testdata/vectors.json")
	fed    = federationtest.New(federationtest.Options{Seed: "receipt"})
)

const round = 9

func bucket(size int, signers ...int) (submissions []SubmissionID, tree *Tree, sigs [federation.Size][]byte) {
	for i := range size {
		submissions = append(submissions, SubmissionID{uint32(1000 + i), [32]byte{byte(i), 1}})
	}
	tree = NewTree(fed.Federation, round, 3, submissions)
	for _, n := range signers {
		sigs[n-1] = tree.Sign(fed.Key(n))
	}
	return submissions, tree, sigs
}

func verify(f *federation.Federation, b []byte, round uint64, m SubmissionID) []int {
	r, err := Parse(b)
	if err != nil {
		return nil
	}
	servers, _ := r.Verify(f, round, m)
	return servers
}

func TestEveryMemberGetsAReceipt(t *testing.T) {
	signers := []int{1, 3, 4, 6, 7}
	for _, size := range []int{1, 2, 3, 5, 129, MaxBucketSize} {
		submissions, tree, sigs := bucket(size, signers...)
		if !tree.Verify(3, sigs[2]) || tree.Verify(4, sigs[2]) || tree.Verify(2, nil) {
			t.Error("Tree.Verify does not tell the servers apart")
		}
		for i, m := range submissions {
			if got := verify(fed.Federation, tree.Receipt(i, sigs).Bytes(), round, m); !slices.Equal(got, signers) {
				t.Fatalf("member %d of %d: signers %v", i, size, got)
			}
		}
	}
	if _, tree, sigs := bucket(MaxBucketSize, 1, 2, 3, 4, 5, 6, 7); len(tree.Receipt(255, sigs).Bytes()) != maxSize {
		t.Error("maxSize is wrong")
	}
}

func TestTrapEntryCannotForgeAReceipt(t *testing.T) {
	submissions, tree, sigs := bucket(3, 1, 2, 3, 4, 5)
	good, m := tree.Receipt(2, sigs).Bytes(), submissions[2]
	four, repeated := sigs, sigs
	four[4], repeated[4] = nil, sigs[0]
	sameKeys := federationtest.New(federationtest.Options{Seed: "receipt", Name: "Another"})
	for name, servers := range map[string][]int{
		"another round":      verify(fed.Federation, good, round+1, m),
		"another client":     verify(fed.Federation, good, round, SubmissionID{m.Client + 1, m.Header}),
		"another header":     verify(fed.Federation, good, round, SubmissionID{Client: m.Client}),
		"another federation": verify(sameKeys.Federation, good, round, m),
		"the padding":        verify(fed.Federation, tree.Receipt(3, sigs).Bytes(), round, SubmissionID{}),
		"four servers":       verify(fed.Federation, tree.Receipt(2, four).Bytes(), round, m),
		"one server twice":   verify(fed.Federation, tree.Receipt(2, repeated).Bytes(), round, m),
	} {
		if servers != nil {
			t.Errorf("accepted for %s", name)
		}
	}
	for i := range good {
		bent := bytes.Clone(good)
		bent[i] ^= 4
		if verify(fed.Federation, bent, round, m) != nil {
			t.Errorf("accepted with byte %d changed", i)
		}
	}
}

func TestVectors(t *testing.T) {
	const path = "testdata/vectors.json"
	type vector struct {
		Client  uint32 `json:"client"`
		Header  string `json:"header_hash"`
		Receipt string `json:"receipt"`
		Signers []int  `json:"signers"` // none if it must be refused
	}
	var file struct {
		Federation string   `json:"federation"`
		Round      uint64   `json:"round"`
		Vectors    []vector `json:"vectors"`
	}
	if *update {
		file.Federation, file.Round = string(fed.Marshal()), round
		for size, signers := range [][]int{{1, 2, 3, 4, 5, 6, 7}, {1, 2, 3, 4}, {2, 3, 5, 6, 7}} {
			submissions, tree, sigs := bucket(2*size+1, signers...)
			m, b := submissions[2*size], tree.Receipt(2*size, sigs).Bytes()
			file.Vectors = append(file.Vectors, vector{m.Client, hex.EncodeToString(m.Header[:]), hex.EncodeToString(b), verify(fed.Federation, b, round, m)})
		}
		if err := os.WriteFile(path, must.Get(json.MarshalIndent(file, "", " ")), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if err := json.Unmarshal(must.Get(os.ReadFile(path)), &file); err != nil {
		t.Fatal(err)
	}
	f := must.Get(federation.Parse([]byte(file.Federation)))
	for i, v := range file.Vectors {
		m := SubmissionID{v.Client, [32]byte(must.Get(hex.DecodeString(v.Header)))}
		if got := verify(f, must.Get(hex.DecodeString(v.Receipt)), file.Round, m); !slices.Equal(got, v.Signers) {
			t.Errorf("vector %d: signers %v, want %v", i, got, v.Signers)
		}
	}
}

func FuzzParse(f *testing.F) {
	submissions, tree, sigs := bucket(5, 1, 2, 3, 4, 5)
	f.Add(tree.Receipt(4, sigs).Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		r, err := Parse(b)
		if err != nil {
			return
		}
		if !bytes.Equal(r.Bytes(), b) {
			t.Fatal("a second encoding")
		}
		if _, err := r.Verify(fed.Federation, round+1, submissions[4]); err == nil {
			t.Fatal("a receipt for a round that nobody signed")
		}
	})
}

func TestMalformedReceipts(t *testing.T) {
	_, tree, sigs := bucket(2, 1, 2, 3, 4, 5)
	good, deep := tree.Receipt(0, sigs).Bytes(), tree.Receipt(0, sigs)
	deep.path = make([][32]byte, maxDepth+1)
	eighth := bytes.Clone(good)
	eighth[len(good)-5*len(sigs[0])-1] |= 1 << federation.Size
	for name, b := range map[string][]byte{
		"only a version":    good[:1],
		"a signature short": good[:len(good)-len(sigs[0])],
		"a byte more":       append(bytes.Clone(good), 0),
		"too long a path":   deep.Bytes(),
		"an eighth signer":  eighth,
	} {
		if _, err := Parse(b); err == nil {
			t.Errorf("%s: it parses", name)
		}
	}
}
