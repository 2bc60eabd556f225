package ledger

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

var update = flag.Bool("update", false, "rewrite the test vectors")

// vectorBlocks is a list of blocks that uses most kinds of statement, and leaves a round
// at every stage. With factored tables, Audited has none.
func vectorBlocks(fed *federationtest.Federation) [][]Signed {
	n := fed.Newsrooms[0]
	verdict := record.Verdict{Outcome: record.TooFew, Participants: 5000, Count: 3000, Convicted: []uint32{2}, Sum: [32]byte{9}}
	if fed.Tables == federation.Factored {
		verdict.Count = 0
	}
	return [][]Signed{
		from(SealingKey{1, []byte("sealing key")}, seven...),
		from(enrol(fed.Invite(1).Enrol(secretKey(1)), fed.Invite(2).Enrol(secretKey(2))), 6),
		slices.Concat(passedBy(fed.Federation, 1, roster(2, dealers(1, 2, 0), contribution(1, 0)), five...), from(Published{0}, five...)),
		slices.Concat(passedBy(fed.Federation, 2, roster(3, after(9, bare(1, 1, 2))), five...),
			passedBy(fed.Federation, 3, roster(3, after(0, bare(1, 1, 3)), dealers(2, 2, 3)), 1, 2, 3, 4)),
		slices.Concat(from(Close{Round: 2}, five...), from(Close{3, seventh}, five...)),
		slices.Concat(from(VerdictVote{2, verdict, nil}, five...), from(VerdictVote{3, published, nil}, 1), from(GiveUp{3}, 7)),
		slices.Concat(from(Commit{3, 0, [32]byte{1}}, 4, 2), from(Commit{3, 1, [32]byte{2}}, 3), from(Commit{Round: 3, Reveal: 2}, 7)),
		slices.Concat(from(VerdictVote{3, published, nil}, 2, 3, 4, 5), from(Close{Round: 4}, five...)),
		slices.Concat(from(Commit{3, 1, [32]byte{3}}, 7), from(Commit{Round: 4}, 1), from(VerdictVote{4, published, nil}, 1), from(GiveUp{4}, 7)),
		slices.Concat(from(Opened{3, [32]byte{4}}, 1, 2), from(VoidVote{3}, 2, 6)),
		from(Opened{3, [32]byte{4}}, 3, 4, 5),
		{{1, roster(5, bare(1, 2, 1))}, {7, roster(5, dealers(1, 1, 2), contribution(7, 0))}, {7, Close{Round: 5}},
			{2, NewsroomVote{n.Key, "Renamed", 9, true, 1, epoch.Add(time.Hour)}}},
		append(from(NewsroomVote{n.Key, n.Name, 40, false, 1, epoch.Add(time.Hour)}, five...), Signed{6, move(fed, 6, 20270105143000)}),
		slices.Concat(from(Cancel{federation.NewCancellation(fed.Federation, fed.NewsroomKey, 2, 7)}, 3),
			from(RemovalVote{[32]byte(n.Key), 1, epoch.Add(time.Hour)}, 4), from(enrol(fed.Invite(8).Enrol(secretKey(8))), 6),
			from(RemovalVote{[32]byte(n.Key), 8, epoch.Add(time.Hour)}, five...),
			from(Rejoin{[]federation.RejoinRequest{federation.NewRejoinRequest(fed.Federation, secretKey(1), federation.Ticket{})}}, 2)),
		slices.Concat(from(Audited{4, [32]byte{5}}, five...), from(GiveUp{4}, 1, 2, 3), from(VoidVote{4}, 3)),
		slices.Concat(from(Close{5, seventh}, 1, 2, 3), from(passAll(fed.Federation, 1, roster(5, bare(1, 2, 1))), 1, 2)),
	}
}

type vectors struct {
	Federation string  `json:"federation"`
	Blocks     []block `json:"blocks"`
	Snapshot   string  `json:"final_snapshot"`
}

type block struct {
	Time       int64    `json:"time_ms"`
	Statements []string `json:"entries"`
	Snapshot   string   `json:"snapshot_sha256"`
}

func snapshotHash(l *Ledger) string {
	sum := sha256.Sum256(l.Snapshot())
	return hex.EncodeToString(sum[:])
}

func TestVectors(t *testing.T) {
	checkVectors(t, "testdata/vectors.json", whole)
	checkVectors(t, "testdata/factored.json", factored)
}

func checkVectors(t *testing.T, path string, o federationtest.Options) {
	if *update {
		w := newTestLedger(t, o)
		v := vectors{Federation: string(w.fed.Marshal())}
		for i, statements := range vectorBlocks(w.fed) {
			w.Apply(epoch.Add(time.Duration(i)*20*time.Second), statements)
			b := block{Time: w.now.UnixMilli(), Snapshot: snapshotHash(w.Ledger)}
			for _, s := range statements {
				b.Statements = append(b.Statements, hex.EncodeToString(Sign(w.fed.Federation, w.fed.Key(s.From), s.Statement)))
			}
			v.Blocks, v.Snapshot = append(v.Blocks, b), hex.EncodeToString(w.Snapshot())
		}
		if err := os.WriteFile(path, must.Get(json.MarshalIndent(v, "", " ")), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	var v vectors
	if err := json.Unmarshal(must.Get(os.ReadFile(path)), &v); err != nil {
		t.Fatal(err)
	}
	fed := must.Get(federation.Parse([]byte(v.Federation)))
	l := New(fed)
	for i, b := range v.Blocks {
		var statements []Signed
		for _, raw := range b.Statements {
			statements = append(statements, must.Get(Parse(fed, must.Get(hex.DecodeString(raw)))))
		}
		l.Apply(time.UnixMilli(b.Time), statements)
		if snapshotHash(l) != b.Snapshot {
			t.Fatalf("%s: the state differs after block %d", path, i)
		}
	}
	if hex.EncodeToString(l.Snapshot()) != v.Snapshot {
		t.Errorf("%s: the final snapshot differs", path)
	}
}

func fullAnswers(count uint32) (e Answers) {
	for i := range count {
		e.Answers = append(e.Answers, Answer{dealingHash(i, 0), make(Places, batch.MaxItems/8)})
	}
	return e
}

func TestStatementsSurviveTheLog(t *testing.T) {
	fed := newTestLedger(t, federationtest.Options{}).fed
	vote, pieces := NewVote(2, convicting(record.MaxConvicted))
	largest := []Signed{
		{1, roster(1<<60, dealers(1, batch.MaxItems, 0))},
		{5, fullAnswers(MaxAnswers)},
		{2, vote},
		{2, pieces[len(pieces)-1]},
		{3, SealingKey{1, make([]byte, MaxSealingKey)}},
		{4, Enrol{slices.Repeat([]federation.Enrolment{fed.Invite(1).Enrol(secretKey(1))}, MaxEnrolments)}},
	}
	for _, s := range append(slices.Concat(vectorBlocks(fed)...), largest...) {
		got, err := Parse(fed.Federation, Sign(fed.Federation, fed.Key(s.From), s.Statement))
		if err != nil || !reflect.DeepEqual(got, s) {
			t.Errorf("%T came back changed: %v", s.Statement, err)
		}
	}
}

func TestTrapProposerCannotForgeStatements(t *testing.T) {
	fed := newTestLedger(t, federationtest.Options{}).fed
	raw := Sign(fed.Federation, fed.Key(1), Close{Round: 2})
	for bit := range 8 * len(raw) {
		bent := bytes.Clone(raw)
		bent[bit/8] ^= 1 << (bit % 8)
		if _, err := Parse(fed.Federation, bent); err == nil {
			t.Fatalf("accepted with bit %d flipped", bit)
		}
	}
	sameKeys := newTestLedger(t, federationtest.Options{Name: "Another"}).fed
	if _, err := Parse(sameKeys.Federation, raw); err == nil {
		t.Error("accepted in another federation")
	}
}

func TestInvalidStatements(t *testing.T) {
	fed := newTestLedger(t, federationtest.Options{}).fed
	for _, e := range []Statement{
		roster(2), roster(2, bare(1, batch.MaxItems+1, 0)), fullAnswers(MaxAnswers + 1),
		Answers{2, make([]Answer, 2)}, Answers{2, []Answer{{Passed: make(Places, batch.MaxItems/8+1)}}},
		VerdictVote{2, record.Verdict{}, nil}, VerdictVote{2, record.Verdict{Outcome: record.Opening}, nil}, VerdictVote{2, record.Verdict{Outcome: record.GaveUp}, nil},
		VerdictVote{2, record.Verdict{Outcome: record.RootsLost}, nil},
		Close{2, 128}, SealingKey{1, nil}, SealingKey{1, make([]byte, MaxSealingKey+1)},
		NewsroomVote{Newsroom: clientKey(1)[:31], Name: "Short key"},
		NewsroomVote{Newsroom: clientKey(1), Name: "\x1b[2J"},
		NewsroomVote{Newsroom: clientKey(1), Name: "Greedy", Quota: federation.MaxQuota + 1},
	} {
		if _, err := Parse(fed.Federation, Sign(fed.Federation, fed.Key(1), e)); err == nil {
			t.Errorf("an invalid %T was accepted", e)
		}
	}
}

// randomStatement is near enough to the ledger's state to have an effect, often.
func randomStatement(w *testLedger, r *rand.Rand) Statement {
	round := w.firstRound + r.Uint64N(uint64(len(w.rounds))+1)
	id := r.Uint32N(w.leases.size + 2)
	verdict := record.Verdict{Outcome: record.Published, Participants: 9000, Count: r.IntN(2) * 4000, Convicted: []uint32{uint32(round)}}
	if w.factored() {
		verdict.Count = 0
	}
	switch r.IntN(16) {
	case 0:
		return []Statement{Close{Round: round}, Close{Round: round}, Close{round, AllAbsent}}[r.IntN(3)]
	case 1:
		return []Statement{GiveUp{round}, GiveUp{round}, Rootless{round}}[r.IntN(3)]
	case 2:
		return Published{round}
	case 3:
		return SealingKey{w.servers[r.IntN(7)].keySerial + 1, []byte{byte(id)}}
	case 4:
		n := w.newsrooms[0]
		return NewsroomVote{n.Key, n.Name, n.Quota, r.IntN(4) == 0, n.Version + 1, w.clock.Add(time.Duration(r.IntN(60)) * time.Second)}
	case 5, 6:
		return VerdictVote{round, verdict, nil}
	case 7:
		return Commit{round, r.IntN(4), [32]byte{byte(id)}}
	case 8, 9:
		return []Statement{Opened{round, [32]byte{1}}, Opened{round, [32]byte{1}}, VoidVote{round}}[r.IntN(3)]
	case 12:
		return []Statement{Close{round, 1 << r.IntN(7)}, Close{round, uint8(r.IntN(128))}}[r.IntN(2)]
	case 11:
		return RemovalVote{[32]byte(w.newsrooms[0].Key), id, w.clock.Add(time.Duration(r.IntN(60)) * time.Second)}
	case 10:
		return roster(round, contribution(r.IntN(9), byte(r.IntN(2))), dealers(id, id+r.Uint32N(8), byte(r.IntN(2))))
	case 13:
		items := bare(id, id+r.Uint32N(30), byte(r.IntN(2)))
		for i := range items {
			items[i].Previous = bare(items[i].Client, items[i].Client, byte(r.IntN(2)))[0].Name
		}
		return roster(w.NextToClose()+r.Uint64N(2), items, dealers(id/2, id, 2))
	}
	answers := Answers{Round: w.NextToClose() + r.Uint64N(2)}
	if open := w.unclosedRound(answers.Round); open != nil {
		for _, b := range open.batches {
			answers.Answers = append(answers.Answers, Answer{b.Hash, binary.BigEndian.AppendUint64(nil, r.Uint64())})
		}
	}
	return answers
}

// Servers say anything. One ledger is restored from its snapshot before every
// block, and is fed every statement of the block twice. It must stay the same as
// one that is not, and what was fixed about a round must stay fixed.
func TestTrapReplaysAndRestoresChangeNothing(t *testing.T) {
	slowtest.Mark(t)
	seeds := uint64(20)
	if testing.Short() {
		seeds = 3
	}
	for seed := range seeds {
		r := rand.New(rand.NewPCG(seed, 1))
		o := []federationtest.Options{factored, whole}[seed%2]
		o.Absence = time.Duration(seed%3) * time.Minute
		w := openedLedger(t, o, 60)
		for range 540 {
			w.clock = w.clock.Add(time.Duration(r.IntN(4000)-1000) * time.Millisecond)
			var block, doubled []Signed
			for range r.IntN(5) {
				for _, s := range from(randomStatement(w, r), seven[r.IntN(4):7-r.IntN(3)]...) {
					block, doubled = append(block, s), append(doubled, s, s)
				}
			}
			before, restored := w.Rounds(), must.Get(Restore(w.fed.Federation, w.Snapshot()))
			checkDeferred := w.checkDeferred()
			w.Apply(w.clock, block)
			checkDeferred()
			restored.Apply(w.clock, doubled)
			if !bytes.Equal(w.Snapshot(), restored.Snapshot()) || !reflect.DeepEqual(w.Rounds(), restored.Rounds()) {
				t.Fatalf("seed %d: the ledgers differ", seed)
			}
			for _, old := range before {
				if old.Number >= w.firstRound && !extends(w.round(old.Number), old) {
					t.Fatalf("seed %d: %+v became %+v", seed, old, w.round(old.Number))
				}
			}
		}
		if w.firstRound < 3 {
			t.Errorf("seed %d: only %d rounds were played", seed, w.firstRound)
		}
	}
}

func extends(now, old View) bool {
	clients, ended := map[uint32]bool{}, now.Ended()
	for _, m := range slices.Concat(now.Buckets...) {
		if clients[m.Client] || !slices.ContainsFunc(now.Batches, func(b Batch) bool { return b.Hash == m.Batch }) {
			return false
		}
		clients[m.Client] = true
	}
	if old.Closed.IsZero() {
		now.Buckets, now.Closed = now.Buckets[:len(old.Buckets)], old.Closed
		now.MaxReveals, now.Batches = 0, old.Batches
	}
	if old.Verdict == nil {
		now.Verdict, now.Decided = nil, old.Decided
		now.Agreed = now.Agreed && old.Agreed
	}
	begins := func(list, with []Commitment) bool {
		return len(list) >= len(with) && slices.Equal(list[:len(with)], with)
	}
	for reveal, list := range old.Commits {
		if !ended && !begins(now.Commitments(reveal), list) {
			return false
		}
	}
	if now.Commits = old.Commits; !old.Ended() {
		now.RecordHash, now.VoidVotes = old.RecordHash, old.VoidVotes
	}
	if now.PreviousFinal = now.PreviousFinal && old.PreviousFinal; !old.Final {
		now.Final, now.Next = false, old.Next
	}
	if len(now.Buckets) == 0 {
		now.Buckets = nil
	}
	return reflect.DeepEqual(now, old)
}

// FuzzParse plays a hostile server: the fuzzer's bytes are properly signed.
func FuzzParse(f *testing.F) {
	w := newTestLedger(f, factored)
	fed, key := w.fed.Federation, w.fed.Key(7)
	for _, block := range vectorBlocks(w.fed) {
		w.Apply(epoch, block)
		for _, s := range block {
			raw := Sign(fed, key, s.Statement)
			f.Add(raw[:len(raw)-ed25519.SignatureSize])
		}
	}
	change, _ := w.changeVote(1)
	for _, e := range []Statement{change, SuccessionSignature{}} {
		raw := Sign(fed, key, e)
		f.Add(raw[:len(raw)-ed25519.SignatureSize])
	}
	snapshot := w.Snapshot()
	f.Fuzz(func(t *testing.T, body []byte) {
		raw := slices.Concat(body, ed25519.Sign(key.Identity, signedBytes(fed, body)))
		s, err := Parse(fed, raw)
		if err != nil {
			return
		}
		if !bytes.Equal(Sign(fed, key, s.Statement), raw) {
			t.Fatal("a second encoding")
		}
		l := must.Get(Restore(fed, snapshot))
		l.Apply(epoch, from(s.Statement, seven...))
		must.Get(Restore(fed, l.Snapshot()))
	})
}

func FuzzRestore(f *testing.F) {
	ledgers := []*testLedger{newTestLedger(f, whole), newTestLedger(f, factored)}
	blocksOf := make([][][]Signed, len(ledgers))
	for i, w := range ledgers {
		blocksOf[i] = vectorBlocks(w.fed)
		f.Add(w.Snapshot())
		for _, block := range blocksOf[i] {
			w.Apply(epoch, block)
			f.Add(w.Snapshot())
		}
	}
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		for i, w := range ledgers {
			l, err := Restore(w.fed.Federation, snapshot)
			if err != nil {
				continue
			}
			if !bytes.Equal(l.Snapshot(), snapshot) {
				t.Fatal("a second encoding")
			}
			for _, block := range blocksOf[i] {
				l.Apply(epoch, block)
				l.Rounds()
				l.NewsroomMotions()
			}
		}
	})
}

func BenchmarkEnrol(b *testing.B) {
	w := newTestLedger(b, federationtest.Options{})
	var e Enrol
	for i := range uint32(MaxEnrolments) {
		e.Enrolments = append(e.Enrolments, w.fed.Invite(i+1).Enrol(secretKey(i)))
	}
	raw := Sign(w.fed.Federation, w.fed.Key(1), e)
	apply := func() { w.Apply(epoch, []Signed{must.Get(Parse(w.fed.Federation, raw))}) }
	b.Run("new", func(b *testing.B) {
		for b.Loop() {
			w.Ledger = New(w.fed.Federation)
			apply()
		}
	})
	b.Run("replayed", func(b *testing.B) {
		for apply(); b.Loop(); {
			apply()
		}
	})
}
