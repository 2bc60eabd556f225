"""For each attack and traitor: what is played, the defence that is taken out, and the harm that must follow."""

from collections import namedtuple

# Play is the fields of a workload, or a command. An edit is a file, a line of it, and what replaces that.
Case = namedtuple("Case", "play edits harm")

AUDIT = "internal/factored/audit/audit.go"
REVEAL = "internal/factored/reveal.go"


def attack(kind, clients=1, **more):
    return {"attacks": [{"period": 1, "clients": clients, "kind": kind}]} | more


def traitors(kind, **more):
    return {"faults": [{"period": 1, "at": 0, "servers": [1, 2], "kind": kind}]} | more


NO_AUDIT = [("internal/factored/tally/tally.go", "if gf.At(tests, i) != 0 {", "if false {")]
PICKS_UNTESTED = [(AUDIT, "	c.Shifts = words[", "	c.Lambda = [table.Lanes]gf.Word{}\n	c.Shifts = words[")]
PRODUCTS_UNTESTED = [(AUDIT, "	product := gf.Word(1)", "	c.Tau = [claim.Products]gf.Word{}\n	product := gf.Word(1)")]
NO_SHIFT = [(AUDIT, "	product := gf.Word(1)", "	clear(c.Shifts)\n	product := gf.Word(1)")]
ONLY_CHECK_5 = [(REVEAL, "k <= tally.LastCheck", "k <= tally.FirstCheck")]

# That a culprit went unconvicted is not harm enough: these are things that honest people suffer.
OVERFULL = r"aborted \(overfull\)"
HALTED = r"aborted \(gave_up\)|no round came out"
WRONG_TABLE = OVERFULL + "|unrecovered|doubled or invented"
SLANDER = "which was honest"

CASES = {
    "garbage": Case(attack("garbage"), NO_AUDIT, OVERFULL),
    "one-word": Case(attack("one-word"), NO_AUDIT, OVERFULL),
    "wrong-key": Case(attack("wrong-key"), NO_AUDIT, OVERFULL),
    "stuff": Case(attack("stuff"), PICKS_UNTESTED, OVERFULL),
    "two-posts": Case(attack("two-posts"), PICKS_UNTESTED, OVERFULL),
    "negative": Case(attack("negative"), PRODUCTS_UNTESTED, OVERFULL),
    "cancel": Case(attack("cancel", 2), NO_SHIFT, "unrecovered"),
    "collide": Case(attack("collide", 3), NO_SHIFT, OVERFULL),
    "blanket": Case(attack("blanket", 3), NO_SHIFT, OVERFULL),
    "bad-shares": Case(
        attack("bad-shares", 2),
        [("internal/submission/unseal.go", "if !h.CheckSeed(pair, seeds[i]) {", "if _, _ = pair, i; false {")],
        HALTED + "|" + SLANDER),
    "split": Case(
        attack("split", 2),
        [("internal/round/hold.go", "h != nil && h.hash == m.Header && (pieces", "h != nil && (pieces"),
         ("internal/round/hold.go", "return p.member() == m //", "return p.member() == m && have == nil //")],
        HALTED + "|" + SLANDER),
    "replay": Case(
        attack("replay", 1, posts=[40] * 9),
        [("internal/submission/seed.go", "AppendUint64(b, h.Round)", "AppendUint64(b, 0)"),
         ("internal/submission/seed.go", "AppendUint32(b, h.Client)", "AppendUint32(b, 0)"),
         ("internal/submission/packet.go", "AppendUint32(b, h.Client)", "AppendUint32(b, 0)"),
         ("internal/submission/packet.go", "header[:]...)", "header[:0]...)")],
        "doubled or invented"),
    "flood": Case(
        attack("flood"),  # the round waits for each upload
        [("internal/round/client.go", "sub, err := c.readUpload(header, body, s.h.Now().Add(s.h.Federation.Period))", """\
var sub *submission.Submission
		s.h.Do(func() { sub, err = c.readUpload(header, body, s.h.Now().Add(s.h.Federation.Period)) })""")],
        "progress:"),
    "dropout": Case(
        {"dropout": 0.3, "drain": 25},
        [("internal/round/client.go", "len(packets.Sealed) != submission.Servers", "false"),
         ("internal/ledger/admission.go", "only(from); holders.quorum() {", "only(from); holders.size() > 0 {")],
        HALTED),
    "kill": Case(
        "LANTERNWALL_DRILLS=restart go test -count=1 -run TestWorkloads ./drill",
        [("internal/round/hold.go", "return r.Save(ctx, heldFile, records...)", "return nil")],
        "submissions again"),
    "lie-shares": Case(
        traitors("lie"), [("internal/factored/share/open.go", "Choose(p.Senders(n), Quorum)", "Choose(p.Senders(n), 4)")],
        HALTED + "|" + SLANDER),
    "lie-first": Case(traitors("lie"), ONLY_CHECK_5, HALTED),
    "lie-six-agree": Case(
        traitors("lie", posts=[20] * 8),
        [("internal/factored/reveal/reveal.go", "	if len(servers) < submission.Servers || !points", """\
	for six := range share.Choose(servers, 6) {
		if points.Fits(six[enough:], six[:enough]) {
			return points.At(six[:enough], 0), true
		}
	}
	if len(servers) < submission.Servers || !points""")],
        WRONG_TABLE + "|" + HALTED),
    "lie-committed": Case(
        traitors("lie"), [("internal/factored/reveal/check.go", "if got == fingerprint {", "if true {")], WRONG_TABLE + "|" + HALTED),
    "lie-last": Case(
        traitors("lie", posts=[20] * 8),
        [(REVEAL, "j.check.Accept(&judged, j.fingerprint)", "j.check.Accept(&e.points, j.fingerprint)")],
        WRONG_TABLE + "|" + HALTED),
    "lie-right-table": Case(
        traitors("lie"), [("internal/factored/reveal/reveal.go", "if len(off) <= 1 {", "if len(off) <= 2 {")], SLANDER),
    "equivocate": Case(
        traitors("equivocate"), [("record/round.go", "if len(signers) < federation.Quorum {", "if len(signers) == 0 {")],
        "differ on round|signed only by"),
    "withhold-parts": Case(
        traitors("withhold"), [("internal/round/repair.go", "if worthwhile() {", "if false {")], HALTED),
    "withhold-points": Case(traitors("withhold"), ONLY_CHECK_5, HALTED),
    "censor": Case(
        traitors("censor", clients=200, posts=[20] * 6),
        [("internal/client/session/submit.go", "case r.offered.has(p) || !s.mayOffer(r, p):", "case r.offered.has(p) || !s.mayOffer(r, p) || r.first != nil && r.first != p:"),
         ("internal/client/session/entry.go", "func (s *Session) shun(p *peer) {", "func (s *Session) shun(p *peer) {\n	if p != nil {\n		return\n	}")],
        "four rounds in a row"),
    "frame": Case(
        traitors("frame"), [("internal/round/hold.go", "!known && !r.signed(header, key)", "!known && key == nil")],
        "convicted client .* which was honest"),
    "pry": Case(
        "go test -count=1 -run TestPrivacy/factored ./internal/server",
        [(REVEAL, "if hashes < k {", "if false {"), (REVEAL, "v.committed()[:k]", "v.committed()[:min(k, len(v.committed()))]")],
        "that the rules do not name"),
}
