package simulation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

var planted = flag.Bool("planted", false, "build the simulation once for each planted fault, and require it to fail")

// plants are faults, each with the complaint that it must draw. They are put in a copy of
// one file, which the compiler is given in place of the real one.
var plants = []struct{ name, file, right, wrong, complaint string }{
	{"holding", "round/hold.go",
		"if r.saveHeld(r.Alive, batch) != nil {", "if r.Spawn(func() { r.saveHeld(r.Alive, batch) }); false {",
		"holding: .* before it is on disk"},
	{"repair", "round/repair.go",
		"h.Seeds.For(r.Self, to)", "h.Seeds.For(r.Self, max(to, 2))",
		"repair: .* a seed that is not its own"},
	{"voting", "round/finish.go",
		"r.sum, err = sum, r.write(sumFile, sum)", "r.sum = sum; r.Spawn(func() { r.write(sumFile, sum) })",
		"voting: .* before its sum is on disk"},
	{"erasure", "round/series.go",
		"h.Disk.Erase(ctx, floor)", "h.Disk.Erase(ctx, floor+1)",
		"erasure: .* before it is published"},
	{"texts", "round/finish.go",
		"r.Post(ledger.Vote{Round: r.Number, Verdict: verdict})",
		"r.Post(ledger.Vote{Round: r.Number, Verdict: verdict}); if sum != nil && r.table.Adopt(verdict, sum) { r.table.Texts(r.Undecided, &record.Record{Verdict: verdict}) }",
		"share of the texts .* before its log has a verdict"},
	{"record", "round/texts.go",
		"return r.write(recordFile, encoded)", "r.Spawn(func() { r.write(recordFile, encoded) }); return nil",
		"voting: .* before its record is on disk"},

	{"no erasure", "round/series.go",
		"h.Disk.Erase(ctx, floor)", "h.Disk.Erase(ctx, floor-1)",
		"erasure: .* keeps files"},
	{"keys", "round/keys.go",
		"keys.Erase(ctx, k.serial, k.named)", "keys.Erase(ctx, k.serial, nil)",
		"erasure: .* still needed"},
	{"giving up", "round/vote.go",
		"r.wellUntil.Sub(since) >= period && ", "r.wellUntil.After(since) && ",
		"voting: .* within a period"},
	{"stall", "round/vote.go",
		"if termsInTime && ", "if true || termsInTime && ",
		"stall: "},
	{"early check", "factored/reveal.go",
		"if hashes < k {", "if hashes < tally.FirstCheck {",
		"with [56] hashes in its log"},
	{"six points", "factored/reveal/reveal.go",
		"len(servers) < submission.Servers ||", "len(servers) < submission.Servers-1 ||",
		"invariant [25]: server"},
	{"four votes", "ledger/ledger.go",
		"s.size() >= federation.Quorum", "s.size() >= federation.Quorum-1",
		"invariant [45]: "},
	{"small crowd", "whole/tally/tally.go",
		"v.Participants < max(r.MinCrowd, 1)", "v.Participants < 1",
		"share of the tags .* is not of the length"},
}

// Without -planted, this only makes sure that each fault still has its place.
func TestPlantedFaultsAreCaught(t *testing.T) {
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			path := must.Get(filepath.Abs(filepath.Join("..", p.file)))
			code := string(must.Get(os.ReadFile(path)))
			if strings.Count(code, p.right) != 1 {
				t.Fatalf("%s must have %q once: plant this fault anew", p.file, p.right)
			}
			if !*planted {
				return
			}
			t.Parallel()
			dir := t.TempDir()
			wrong, overlay := filepath.Join(dir, "wrong.go"), filepath.Join(dir, "overlay.json")
			must.Get(0, os.WriteFile(wrong, []byte(strings.Replace(code, p.right, p.wrong, 1)), 0o600))
			must.Get(0, os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": map[string]string{path: wrong}})), 0o600))
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-count=1", "-vet=off", "-overlay", overlay, "-run", "^TestSchedules$", "-v", "-stride=1", "-schedules=100").CombinedOutput()
			caught := regexp.MustCompile(`"Seed":\d+,"Failure":"[^"]*` + p.complaint + `[^"]*"`).Find(out)
			if caught == nil {
				t.Fatalf("no schedule complained of %q:\n%s", p.complaint, regexp.MustCompile(`(?m)^.*"Failure":"",.*\n`).ReplaceAll(out, nil))
			}
			t.Logf("%s", caught)
		})
	}
}
