//go:build unix

package main

import (
	"fmt"
	"strings"
)

// defences are the mutations that are written by hand. Those whose names begin with
// "simulation/" are tried in virtual time. The others start real servers, and need free cores.
var defences = []defence{
	{"simulation/holding", []edit{
		{"internal/round/answers.go", "r.batches.save(b) != nil {", "func() bool { r.Spawn(func() { r.batches.save(b) }); return false }() {"},
	}, schedules, "holding: .* before it is on disk"},
	{"simulation/repair", []edit{
		{"internal/round/repair.go", "first, h.Self, to)", "first, h.Self, h.Others[0])"},
	}, schedules, "repair: .* a root that is not its own"},
	{"simulation/packets", []edit{
		{"internal/round/batches.go", "b.packets[to-1]", "b.packets[to%7]"},
	}, schedules, "repair: .* a packet that is not its own"},
	{"simulation/macs", []edit{
		{"internal/round/answers.go", "right := key.Upload(", "right := dealing == nil || key.Upload("},
	}, schedules, "passes a claim that its client did not make"},
	{"simulation/two-dealings", []edit{
		{"internal/roots/roots.go", "if !s.lookup(h.Dealing, h.Round, &e) ||", `dealing, lacking := h.Dealing, !s.Has(h.Dealing, h.Round)
	for some := range s.Parts() {
		some.each(func(_ uint32, other *entry) {
			if lacking && h.Client < 1000 && other.Dealing.Client == h.Client && other.Dealing.First == h.Round {
				dealing = other.hash
			}
		})
	}
	if !s.lookup(dealing, h.Round, &e) ||`},
	}, script("TestAServerThatHoldsAMembersOtherDealing"), "gives a receipt .* before it is on disk|has other roots"},
	{"simulation/receipts", []edit{
		{"internal/round/batches.go", "return bodies, s.save(states...)", "return bodies, nil"},
	}, schedules, "holding: .* gives a receipt .* before it is on disk"},
	{"simulation/two-passes", []edit{
		{"internal/ledger/answers.go", ".size() > federation.Faulty", ".size() >= federation.Faulty"},
	}, schedules, "without enough passes|a claim that it did not make"},
	{"simulation/rosters", []edit{
		{"internal/round/close.go", "r.awaitLogged(until, rosters)", ""},
	}, script("TestCensorsWhoChooseTheBlocks/every_roster"), "stall: the round is published, with 7"},
	{"simulation/confirm", []edit{
		{"internal/server/state.go", "c.log.Confirm(ctx)", "error(nil)"},
	}, trial{test: []string{"./drill/scenario", "-run=TestAPausedServerNeverDeniesAPublishedRound"}}, "it denies round"},
	{"simulation/voting", []edit{
		{"internal/round/finish.go",
			"r.sum, err = sum, r.Write(sumFile, sum)",
			"r.sum = sum; r.Spawn(func() { r.Write(sumFile, sum) })"},
	}, schedules, "voting: .* before its sum is on disk"},
	{"simulation/erasure", []edit{
		{"internal/round/manager.go", "h.Disk.Erase(ctx, floor, next)", "h.Disk.Erase(ctx, floor+1, next)"},
	}, schedules, "erasure: .* before it is published"},
	{"simulation/texts", []edit{
		{"internal/round/finish.go",
			"r.Submit(vote)",
			"r.Submit(vote); if sum != nil && r.table.Adopt(verdict, sum) { r.table.Texts(r.Undecided, &record.Record{Verdict: verdict}) }"},
	}, schedules, "share of the texts .* before its log has a verdict"},
	{"simulation/sheet", []edit{
		{"internal/factored/serve.go", " && f.reveals.released", ""},
	}, schedules, "share of the texts .* before its log has a verdict"},
	{"simulation/tags-whole", []edit{
		{"internal/whole/whole.go",
			"agreed, err := w.awaitAudit(ctx)",
			"var agreed []byte; if result != nil { agreed = result.Bytes() } else { agreed, err = w.awaitAudit(ctx) }"},
	}, schedules, "share of the tags .* while the round can still be given up"},
	{"simulation/no-rescue", []edit{
		{"internal/whole/tally/tally.go", "sum.plan.Unrecovered > 0", "false"},
	}, script("TestJammersKeepNoPostOut"), "share of the texts .* is not of the length"},
	{"simulation/cancelling-pair", []edit{
		{"internal/whole/tally/tally.go", "len(result.convicted) > len(convicted)", "false"},
	}, script("TestACancellingPair"), "share of the ciphertext .* is not of the length"},
	{"simulation/early-commit", []edit{
		{"internal/whole/whole.go", "w.factors.AuditOnly(ctx)", "w.factors.Audit(ctx)"},
	}, script("TestARescueLeavesOut"), "progress: "},
	{"simulation/record", []edit{
		{"internal/round/texts.go",
			"return r.Write(RecordFile, encoded)",
			"r.Spawn(func() { r.Write(RecordFile, encoded) }); return nil"},
	}, schedules, "voting: .* before its record is on disk"},
	{"simulation/no-erasure", []edit{
		{"internal/round/manager.go", "h.Disk.Erase(ctx, floor, next)", "h.Disk.Erase(ctx, floor-1, next)"},
	}, schedules, "erasure: .* keeps files"},
	{"simulation/keys", []edit{
		{"internal/round/keys.go", "keys.Erase(ctx, k.serial, k.inUse)", "keys.Erase(ctx, k.serial, nil)"},
	}, schedules, "erasure: .* still needed"},
	{"simulation/giving-up", []edit{
		{"internal/round/vote.go", "since.Add(worked+period)", "since.Add(worked+1)"},
	}, schedules, "voting: .* within a period"},
	{"simulation/stall", []edit{
		{"internal/round/close.go", "Absent: c.absent()", "Absent: 0"},
	}, schedules, "stall: "},
	{"simulation/absent", []edit{
		{"internal/ledger/close.go", "if namers > federation.Faulty {", "if namers > 0 {"},
	}, schedules, "invariant 4: |progress: "},
	{"simulation/early-check", earlyChecks, schedules, "with [0-6] hashes in its log"},
	{"simulation/witnessed-check", []edit{
		{"internal/factored/checks.go", "return s.r.Witnessed(ledger.CheckFact(v.Number(), c.k))", "return true"},
	}, trial{test: []string{"./internal/factored", "-run=TestTrapOnlyWitnessedHashes"}}, "on the word of four ledgers"},
	{"simulation/triple", []edit{
		{"internal/factored/tally/reveal.go", "kind*Checks + k - FirstCheck", "kind%2*Checks + k - FirstCheck"},
	}, schedules, "opens a triple again"},
	{"simulation/basis", []edit{
		{"internal/factored/posts.go", "Sheets: w.G(),", "Sheets: 1,"},
	}, script("TestAServerThatWidensDifferently"), "server 5('s| gives its) share of the slice"},
	{"simulation/shape", []edit{
		{"internal/factored/factored.go", " Shape: shape.Bytes(),", ""},
	}, script("TestAServerThatWidensDifferently"), "server 5 gives its share of the coin"},
	{"simulation/final", []edit{
		{"internal/round/finish.go", "func() bool { return r.Final }", "func() bool { return true }"},
	}, script("TestARoundThatEndsFirst"), "invariant 5: server . (signs round|has the record)"},
	{"simulation/one-widening", []edit{
		{"internal/factored/posts.go", "return r.PreviousFinal", "return true"},
	}, script("TestARoundThatEndsFirst"), "before the round before has ended"},
	{"simulation/overtaken", []edit{
		{"internal/factored/pull.go", "r.Go(func() { r.Await(ctx, overtaken); r.Sleep(ctx, dialGrace); cancel() })", ""},
	}, script("TestLiarsWhoFallSilent"), "progress: "},
	{"simulation/offset", []edit{
		{"internal/factored/pull.go", "\tend := next + 1\n", "\tend := next + 1\n\ts.all[next].gathering.partial[from-1] = nil\n"},
	}, script("TestAShareArrivesOver"), "progress: "},
	{"simulation/window", []edit{
		{"internal/factored/posts.go", "s.window = s.kind.window(w.Slice(0).Size(), s.crowd.Len())", "s.window = w.Slices()"},
	}, trial{test: []string{"./internal/factored", "-run=TestMemoryStays"}}, "over the bound"},
	{"simulation/six-points", []edit{
		{"internal/factored/reveal/reveal.go",
			"len(servers) < submission.Servers ||",
			"len(servers) < submission.Servers-1 ||"},
	}, script("TestSixProductShares"), "invariant [25]: server|without a sheet that has overflowed|product share .* not of the same values"},
	{"simulation/four-votes", []edit{
		{"internal/ledger/ledger.go", "s.size() >= federation.Quorum", "s.size() >= federation.Quorum-1"},
	}, schedules, "invariant [45]: "},
	{"simulation/small-crowd", []edit{
		{"internal/whole/tally/tally.go", "v.Participants < max(r.MinCrowd, 1)", "v.Participants < 1"},
	}, schedules, "share of the ciphertext .* is not of the length"},

	{"drill/garbage", noAudit, drill(attack("garbage", 1)), unrecovered},
	{"drill/one-word", noAudit, drill(attack("one-word", 1)), unrecovered},
	{"drill/wrong-key", noAudit, drill(attack("wrong-key", 1)), unrecovered},
	{"drill/stuff", selectorsUntested, drill(attack("stuff", 1)), unrecovered},
	{"drill/two-posts", selectorsUntested, drill(attack("two-posts", 1)), unrecovered},
	{"drill/negative", productsUntested, drill(attack("negative", 1)), unrecovered},
	{"drill/cancel", noShift, drill(attack("cancel", 2)), unrecovered},
	{"drill/collide", noShift, drill(attack("collide", 3)), unrecovered},
	{"drill/blanket", noShift, drill(attack("blanket", 3)), unrecovered},
	{"drill/bad-shares", []edit{
		{"internal/submission/packet.go", "!d.Leads(server, roots)", "false"},
	}, drill(attack("bad-shares", 2)), halted + "|" + falselyAccused},
	{"drill/split", []edit{
		{"internal/round/bucket.go", "r.repairRoots(r.Alive, r.Number, missing) != nil", "true"},
	}, drill(attack("split", 2), hostileServers("lie")), halted + "|" + falselyAccused},
	{"drill/replay", []edit{
		{"internal/submission/seed.go", "AppendUint64(b, h.Round)", "AppendUint64(b, 0)"},
		{"internal/submission/seed.go", "AppendUint32(b, h.Client)", "AppendUint32(b, 0)"},
		{"internal/submission/header.go", "h.Round), h.Client)", "0), 0)"},
		{"internal/submission/header.go", "h.Dealing[:]...", "h.Dealing[:0]..."},
		{"internal/submission/dealing.go", "d.appendContext(buffer[:0], labelEnd)", "buffer[:0]"},
		{"internal/submission/packet.go", "dealing[:]...", "dealing[:0]..."},
		{"internal/submission/root.go", "if rounds == 0 {", "if true {"},
	}, drill(attack("replay", 1), posts(40, 9)), "doubled or invented"},
	{"drill/flood", []edit{
		{"internal/round/bodies.go",
			"upload, err := expect[*wire.Upload](c.Conn, wire.MaxUpload)",
			`var upload *wire.Upload; var err error
		mgr.h.Locked(func() { upload, err = expect[*wire.Upload](c.Conn, wire.MaxUpload) })`},
	}, drill(attack("flood", 1)), "progress:"},
	{"drill/dropout", []edit{
		{"internal/ledger/answers.go", "return t.passes[place].quorum()", "return true"},
	}, drill(`"dropout": 0.3`, `"drain": 25`), halted},
	{"drill/kill", []edit{
		{"internal/round/batches.go", "r.Disk.Append(r.Alive, r.Number, batchFile, records...)", "error(nil)"},
	}, trial{test: []string{"./drill", "-run=TestWorkloads"}, env: []string{"LANTERNWALL_DRILLS=restart"}}, "submissions again"},
	{"drill/lie-shares", []edit{
		{"internal/factored/share/open.go", "Choose(p.Senders(n), Quorum)", "Choose(p.Senders(n), 4)"},
	}, drill(hostileServers("lie")), halted + "|" + falselyAccused},
	{"drill/lie-first", onlyCheck5, drill(hostileServers("lie")), halted},
	{"drill/lie-six-agree", []edit{
		{"internal/factored/reveal/reveal.go",
			"\tif len(servers) < submission.Servers || !shares",
			`	for six := range share.Choose(servers, 6) {
		if shares.Fits(six[enoughShares:], six[:enoughShares]) {
			return shares.At(six[:enoughShares], 0), true
		}
	}
	if len(servers) < submission.Servers || !shares`},
	}, drill(hostileServers("lie"), posts(20, 8)), wrongTable + "|" + halted},
	{"drill/lie-committed", []edit{
		{"internal/factored/reveal/check.go", "if got == sketch {", "if true {"},
	}, drill(hostileServers("lie")), wrongTable + "|" + halted},
	{"drill/lie-last", []edit{
		{"internal/factored/reveals.go", "Accept(&committed, ", "Accept(shares, "},
	}, drill(hostileServers("lie"), posts(20, 8)), wrongTable + "|" + halted},
	{"drill/lie-right-table", []edit{
		{"internal/factored/reveal/reveal.go", "if len(offCurve) <= 1 {", "if len(offCurve) <= 2 {"},
	}, drill(hostileServers("lie")), falselyAccused},
	{"drill/equivocate", []edit{
		{"record/round.go", "if len(signers) < federation.Quorum {", "if len(signers) == 0 {"},
	}, drill(hostileServers("equivocate")), "differ on round|signed only by"},
	{"drill/withhold-parts", []edit{
		{"internal/round/batches.go", "b.Entry != peer && now.Before(b.hedgeAt)", "b.Entry != peer"},
	}, drill(hostileServers("withhold")), halted},
	{"drill/withhold-points", onlyCheck5, drill(hostileServers("withhold")), halted},
	{"drill/censor", []edit{
		{"internal/client/session/timetable.go",
			"func (c *courier) begin(d *delivery, p *peer) {",
			`func (c *courier) begin(d *delivery, p *peer) {
	if d.firstServer != nil && d.firstServer != p {
		return
	}`},
		{"internal/client/session/servers.go",
			"func (s *serverPool) demote(p *peer) {",
			`func (s *serverPool) demote(p *peer) {
	if p != nil {
		return
	}`},
	}, drill(hostileServers("censor"), `"clients": 200`, posts(20, 6)), "four rounds in a row"},
	{"drill/frame", []edit{
		{"internal/round/answers.go", "places.Has(place) && isEntitled(place)", "places.Has(place) || isEntitled == nil"},
		{"internal/round/answers.go", "dealing != nil && !fast.Verify(dealing)", "false"},
	}, drill(hostileServers("frame")), "convicted client .* which was honest"},
	{"drill/pry", earlyChecks, trial{test: []string{"./internal/server", "-run=TestPrivacy/factored"}}, "that the rules do not name"},
}

var (
	noAudit           = []edit{{"internal/factored/tally/tally.go", "if gf.At(tests, i) != 0 {", "if false {"}}
	selectorsUntested = []edit{
		{"internal/factored/audit/audit.go",
			"\tc.Shifts = elements[",
			`	c.Lambda = [table.AllLanes]gf.Element{}
	c.Shifts = elements[`},
	}
	productsUntested = []edit{
		{"internal/factored/audit/audit.go",
			"\tc.Shifts = elements[copy(c.Tau[:], elements):]\n",
			"\tc.Shifts = elements[len(c.Tau):]\n"},
	}
	noShift = []edit{
		{"internal/factored/audit/audit.go",
			"\tfor lane, lambda := range c.Lambda {",
			`	clear(c.Shifts)
	for lane, lambda := range c.Lambda {`},
	}
	onlyCheck5  = []edit{{"internal/factored/checks.go", "k <= len(list);", "k <= min(len(list), tally.FirstCheck);"}}
	earlyChecks = []edit{
		{"internal/factored/checks.go", "c.commitments == nil || c.done()", "c.done()"},
		{"internal/factored/checks.go", "s.advance(v, &v.checks[i]) {", "v.checks[i].k = tally.FirstCheck + i; s.advance(v, &v.checks[i]) {"},
		{"internal/factored/checks.go", "return s.r.Witnessed(ledger.CheckFact(v.Number(), c.k))", "return true"},
	}
)

// That a cheat went unconvicted is not harm enough. These are things that honest people suffer.
const (
	unrecovered    = "unrecovered"
	halted         = `aborted \(gave_up\)|no round came out`
	wrongTable     = unrecovered + "|doubled or invented"
	falselyAccused = "which was honest"
)

var schedules = trial{test: []string{"./internal/simulation", "-run=^TestSchedules$", "-schedules=100", "-cpu=2"}}

func script(test string) trial { return trial{test: []string{"./internal/simulation", "-run=" + test}} }

func drill(fields ...string) trial { return trial{workload: strings.Join(fields, ", ")} }

func attack(kind string, clients int) string {
	return fmt.Sprintf(`"attacks": [{"period": 1, "clients": %d, "kind": %q}]`, clients, kind)
}

func hostileServers(kind string) string {
	return fmt.Sprintf(`"faults": [{"period": 1, "at": 0, "servers": [1, 2], "kind": %q}]`, kind)
}

func posts(each, periods int) string {
	return fmt.Sprintf(`"posts": [%s%d]`, strings.Repeat(fmt.Sprint(each, ", "), periods-1), each)
}
