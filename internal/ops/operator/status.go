package operator

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
)

// A peer lags if it is further behind than this many blocks or rounds. Both reports are a little
// stale even when all is well.
const (
	lagBlocks = 50
	lagRounds = 2
)

// maxRemovalsShown is how many removals that have carried are printed. The JSON has more.
const maxRemovalsShown = 5

// overdueAfter is how long after its deadline an unpublished round gets advice.
const overdueAfter = time.Minute

var shortPeriodAdvice = fmt.Sprintf("The period is under %v, so two lying servers can abort rounds and keep sources out of them. "+
	"Five operators must run `lanternwall vote rules --period 30s`.", federation.LeastPeriod)

// A Report is a server's status, and what its operator should do about it.
type Report struct {
	*health.Status
	Advice []string `json:"advice"` // empty if all is well
	// LastCopies names the texts that could be lost with this server's archive. That is no fault, and may last for good.
	LastCopies []string `json:"last_copies,omitempty"`
}

// Assess works out the advice for a status.
func Assess(s *health.Status) Report {
	r := Report{Status: s, Advice: []string{}, LastCopies: lastCopies(s)}
	r.assessSelf()
	r.assessStuck()
	if s.LogAheadSeconds > 0 {
		r.advise("The log's time is %v ahead of this machine's clock. Either this clock is behind, or three others are or were ahead. Check every clock: rounds come again by themselves once five are right.",
			time.Duration(s.LogAheadSeconds)*time.Second)
	}
	if s.ArchiveDamaged {
		r.advise("Some published rounds are damaged on this disk. The server is fetching them again. Check the disk.")
	}
	if s.KeyNotOverwritten {
		r.advise("An old sealing key, or a file in data/roots, was deleted, but could NOT be overwritten, so it may be left on this disk. Move to a sound disk, wipe or destroy this one, and then delete data/keys-not-overwritten.")
	}
	if s.HTTPSProblem != "" {
		r.advise("HTTPS has no new certificate, because %s. The server tries again by itself, or at once if you restart it.",
			sanitize.Text(s.HTTPSProblem))
	}
	if s.WithheldFailure != "" {
		r.advise("Withheld posts may still be served, since this server %s.", sanitize.Text(s.WithheldFailure))
	}
	if s.WithheldUnerased != "" {
		r.advise("Texts that are not served are still on this disk, since %s.", sanitize.Text(s.WithheldUnerased))
	}
	if s.WithheldProblem != "" {
		r.advise("This server keeps its last list of withheld posts, but would not start again: %s.", sanitize.Text(s.WithheldProblem))
	}
	// A client that has got through shows that the port is forwarded.
	if s.Connections == 0 && portIn(s.ListensAt) != portIn(s.Announces) {
		r.advise("Clients are told to come to %s, but this server listens at %s, and has none. Make the ports under [listen] in server.toml match your card, or forward them.",
			sanitize.Text(s.Announces), sanitize.Text(s.ListensAt))
	}
	if s.PeriodTooShort {
		r.advise("%s", shortPeriodAdvice)
	}
	r.assessFronts()
	r.assessPeers()
	r.assessTexts()
	r.assessUnchecked()
	r.assessChanges()
	for _, p := range s.NewsroomMotions {
		if !slices.Contains(p.Servers, s.Server) {
			r.advise("A motion on %s is open. If you agree, and have checked its key with the newsroom, cast the same `lanternwall vote`.",
				p.Name)
		}
	}
	for _, p := range s.Removals {
		if !slices.Contains(p.Servers, s.Server) {
			r.advise("A vote to remove member %d of %s is open. If you agree, and have heard why from the newsroom, cast the same `lanternwall vote remove`.",
				p.Serial, p.Name)
		}
	}
	if s.State == health.Serving && len(s.Newsrooms) == 0 {
		r.advise("No newsroom can invite sources yet. Five operators must run `lanternwall vote quota CARD NUMBER`.")
	}
	if s.MaxEnrolled > 0 && s.Enrolled >= s.MaxEnrolled {
		r.advise("The federation has %d members, and room for %d. Nobody can join or rejoin until there are fewer. Tell the newsrooms, and found a second federation for the rest.",
			s.Enrolled, s.MaxEnrolled)
	}
	if r.CrowdTooSmall {
		r.advise("Round %d was aborted because too few took part, or far fewer than before. If this lasts and the clients can reach the servers, ask the newsrooms for more members.",
			s.NextRound-1)
	}
	return r
}

func portIn(address string) string { return address[strings.LastIndex(address, ":")+1:] }

func (r *Report) advise(format string, args ...any) {
	r.Advice = append(r.Advice, fmt.Sprintf(format, args...))
}

func (r *Report) assessSelf() {
	reached := 1
	for _, p := range r.Peers {
		if p.Connected || p.Starting {
			reached++
		}
	}
	switch {
	case r.State == health.DiskFailing:
		r.advise("This server cannot write (%s). Make room on its disk; it recovers by itself.", sanitize.Text(r.Problem))
	case reached == 1 && !slices.ContainsFunc(r.Peers, func(p health.PeerStatus) bool { return p.OtherVersion }):
		r.advise("This server reaches no other. Check its network and firewall, and that the others run with this fingerprint, at the addresses in federation.toml.")
	case reached < federation.Quorum:
		r.advise("This server reaches only %d of the others, and needs %d to make rounds. Nothing is lost: it goes on when it reaches enough.",
			reached-1, federation.Quorum-1)
	case r.Waiting != nil:
		r.assessWaiting()
	case r.State == health.CatchingUp && r.Problem != "":
		r.advise("This server cannot take part yet (%s). It keeps trying. Until it is serving it counts as faulty: no other should be stopped.",
			sanitize.Text(r.Problem))
	case r.AwaitsRound:
		r.advise("This server takes no submissions until round %d is co-signed. You can vote. If this lasts, bring back every missing server.", r.NextRound)
	case r.State == health.CatchingUp:
		r.advise("This server is catching up, and needs no help. Until it is serving it counts as faulty: no other should be stopped.")
	case r.State == health.LogStalled && slices.ContainsFunc(r.Peers, func(p health.PeerStatus) bool { return p.Starting }):
		r.advise("This server is ready, and rounds come once five take part.")
	case r.State == health.LogStalled:
		r.advise("The servers are connected but agree on nothing. Compare `lanternwall status` with the others, and check every clock.")
	case r.State == health.Repairing:
		r.advise("This server takes part, but is still repairing rounds that began before it started. Until it is serving, no other should be rebuilt.")
	case r.State == health.Keyless:
		r.advise("This server has no key for the open rounds, which mends itself within three rounds. Until it is serving it counts as faulty: no other should be stopped.")
	case r.State == health.Unconfirmed:
		r.advise("This server takes part, but cannot show that it is up to date. Look again in a moment. Until it is serving, no other should be stopped.")
	case len(r.Rounds) > 0 && r.Rounds[0].Stage != health.Stuck && !r.Rounds[0].Deadline.IsZero() &&
		r.Time.Sub(r.Rounds[0].Deadline) > overdueAfter:
		r.advise("Round %d is still %s, %v after its deadline. Check this machine's clock, then compare with the others.",
			r.Rounds[0].Number, r.Rounds[0].Stage, r.Time.Sub(r.Rounds[0].Deadline).Round(time.Second))
	}
}

// mayFetchFrom reports whether this server wants a text that a connected peer does not say that it lacks.
func (r *Report) mayFetchFrom(p health.PeerStatus) bool {
	own, theirs := r.MissingTexts, p.MissingTexts
	return p.Connected && slices.ContainsFunc(own.Newest, func(gap archive.Gap) bool {
		couldBeUnlisted := isCut(theirs) && theirs.Total >= own.Total
		return gap.Reason == "" && !lists(theirs.Newest, gap) && !couldBeUnlisted
	})
}

func (r *Report) assessPeers() {
	alone := !slices.ContainsFunc(r.Peers, func(p health.PeerStatus) bool { return p.Connected })
	faulty, neverCall := 0, 0
	for _, p := range r.Peers {
		switch {
		case p.OtherVersion:
			r.advise("Server %d (%s) runs another version of the protocol, so the two cannot work together. Compare `lanternwall version` with its operator, and read the changelog.",
				p.Server, p.Name)
		case p.Starting:
			r.advise("Server %d (%s) answers, but takes no part yet. If that lasts, ask its operator what `lanternwall status` says.", p.Server, p.Name)
		case alone: // the fault is more likely here
		case !p.Connected:
			r.advise("Server %d (%s) cannot be reached. Tell its operator.", p.Server, p.Name)
		case p.Deaf:
			r.advise("Server %d (%s) runs, but does not answer at its address. It counts as faulty. Tell its operator.", p.Server, p.Name)
		case p.ClientPortShut:
			r.advise("Server %d (%s) runs, but its port for clients cannot be reached from here. Unless your own firewall is the cause, it counts as faulty. Tell its operator.", p.Server, p.Name)
		case r.lags(p):
			r.advise("Server %d (%s) is behind. If it has not caught up in a few minutes, tell its operator.",
				p.Server, p.Name)
		case p.Faulty:
			r.advise("Server %d (%s) says that it counts as faulty. If that lasts, ask its operator what `lanternwall status` says.", p.Server, p.Name)
		}
		if r.mayFetchFrom(p) {
			r.advise("Server %d (%s) seems to have texts that this server is still fetching. Until that is done, it should not be rebuilt.",
				p.Server, p.Name)
		}
		if len(p.Lies) == 1 && p.Lies[0].About == health.SignedTwice {
			r.advise("Server %d (%s) has signed two different votes. Ask its operator whether it has just come back without its disk. If not, it has lied.",
				p.Server, p.Name)
		} else if len(p.Lies) > 0 {
			r.advise("Server %d (%s) has lied. Keep your log, ask the other operators whether they saw it too, then tell its organisation.",
				p.Server, p.Name)
		}
		if r.peerCondition(p) != "ok" {
			faulty++
		}
		if p.NeverCalls {
			neverCall++
		}
	}
	if neverCall > federation.Faulty {
		r.advise("The other servers do not get through to this one, so it counts as faulty. Check its firewall, and its addresses in federation.toml. `lanternwall federation move` corrects those.")
	}
	if r.State == health.Serving && faulty >= federation.Faulty {
		r.advise("There is no server to spare. Do not stop or upgrade this one now.")
	}
}

func (r *Report) lags(p health.PeerStatus) bool {
	// Published comes from this server's ledger, so it means nothing while that is behind.
	ledgerCurrent := r.State != health.CatchingUp && r.Height+lagBlocks >= r.PeerHeight
	// Nor does a peer report anything in a new era until that has a round.
	return p.Height+lagBlocks < r.PeerHeight || ledgerCurrent && max(p.Published, r.EraFirstRound)+lagRounds < r.NextRound
}

func (r *Report) peerCondition(p health.PeerStatus) string {
	var words []string
	if p.OtherVersion {
		words = append(words, "another version")
	} else if p.Starting {
		words = append(words, "starting")
	} else if !p.Connected {
		words = append(words, "unreachable")
	} else if p.Deaf {
		words = append(words, "takes no calls")
	} else if p.ClientPortShut {
		words = append(words, "takes no clients")
	} else if r.lags(p) {
		words = append(words, "behind")
	} else if p.Faulty {
		words = append(words, "says it is faulty")
	}
	for _, lie := range p.Lies {
		words = append(words, fmt.Sprintf("LIED: %s ×%d, last in round %d", lie.About, lie.Count, lie.Round))
	}
	if words == nil {
		return "ok"
	}
	return strings.Join(words, "; ")
}

// Print writes the report for a person.
func (r *Report) Print(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "Server %d of %s: %s\nFingerprint: %s\nVersion: %s\n",
		r.Server, r.Federation, r.State, r.Fingerprint, printableVersion(r.Build))
	if r.Era > 0 {
		fmt.Fprintf(w, "Fingerprint of era %d: %s\n", r.Era, r.EraFingerprint)
	}
	fmt.Fprintf(w, "Rounds out: %d. Log height: %d (peers: %d). Clients: %d connected here, %d enrolled, %d expired.\n",
		r.NextRound, r.Height, r.PeerHeight, r.Connections, r.Enrolled, r.Expired)
	printTable(w, "ROUND\tSTAGE\tDEADLINE\tCAPACITY\tADMITTED", r.Rounds, func(round health.RoundStatus) string {
		capacity := "any" // with factored tables
		if round.Capacity > 0 {
			capacity = fmt.Sprint(round.Capacity)
		}
		return fmt.Sprintf("%d\t%s\t%s\t%s\t%d",
			round.Number, round.Stage, relativeTime(round.Deadline, r.Time), capacity, round.Admitted)
	})
	printTable(w, "PEER\tNAME\tHEIGHT\tROUNDS OUT\tCONDITION\tVERSION", r.Peers, func(p health.PeerStatus) string {
		published := fmt.Sprint(p.Published)
		if p.Published == 0 && r.EraFirstRound > 0 {
			published = "unknown"
		}
		return fmt.Sprintf("%d\t%s\t%d\t%s\t%s\t%s",
			p.Server, p.Name, p.Height, published, r.peerCondition(p), printableVersion(p.Build))
	})
	printFronts(w, r.Fronts)
	printTable(w, "NEWSROOM\tUSED\tQUOTA\tSTANDING\tKEY\tCANCELLED", r.Newsrooms, func(n health.Newsroom) string {
		standing := "active"
		if n.Suspended {
			standing = "suspended"
		}
		return fmt.Sprintf("%s\t%d\t%d\t%s\t%s\t%s",
			n.Name, n.Used, n.Quota, standing, KeyText(n.Key), cmp.Or(listCancelled(n), "none"))
	})
	printTable(w, "MOTION ON\tFOR\tVOTES OF\tKEY", r.NewsroomMotions, func(p ledger.NewsroomMotion) string {
		return fmt.Sprintf("%s\t%s\t%v\t%s", p.Name, describeQuota(p.NewsroomVote), p.Servers, KeyText(p.Newsroom))
	})
	removals := slices.Concat(r.Removed[max(len(r.Removed)-maxRemovalsShown, 0):], r.Removals)
	printTable(w, "REMOVAL FROM\tINVITATION\tVOTES OF\tKEY", removals, func(p ledger.Removal) string {
		votes := fmt.Sprint(p.Servers)
		if p.Servers == nil {
			votes = fmt.Sprintf("carried in round %d", p.Round)
		}
		return fmt.Sprintf("%s\t%d\t%s\t%s", p.Name, p.Serial, votes, KeyText(p.Newsroom))
	})
	printTable(w, "CHANGE\tVOTES OF\tCARD", r.Changes, func(c health.ChangeStatus) string {
		votes := fmt.Sprint(c.Servers)
		if c.FirstRound != 0 {
			votes = "carried"
		}
		return fmt.Sprintf("%s\t%s\t%s", describeChange(c), votes, cmp.Or(c.Card, "none"))
	})
	printTable(w, "SERVER\tLACKS, OF ROUND\tPOST\tBY ITS OWN WORD", r.missingTextRows(),
		func(row string) string { return row })
	printTable(w, "WHAT TO DO", r.Advice, func(advice string) string { return "- " + advice })
	if len(r.Advice) == 0 {
		fmt.Fprint(w, "\nAll is well.\n")
	}
	printTable(w, "IF YOU MOVE, REBUILD OR REPLACE THIS SERVER, keep data/archive. See \"Back up and restore\" in the operators' guide.",
		r.LastCopies, func(note string) string { return "- " + note })
	return w.Flush()
}

// printableVersion makes a version safe to print. A peer chooses its own version string, so that
// string comes last in its row.
func printableVersion(version string) string { return cmp.Or(sanitize.Text(version), "unknown") }

func printTable[T any](w io.Writer, head string, rows []T, format func(T) string) {
	if len(rows) > 0 {
		fmt.Fprintf(w, "\n%s\n", head)
	}
	for _, row := range rows {
		fmt.Fprintln(w, format(row))
	}
}

func relativeTime(t, now time.Time) string {
	switch {
	case t.IsZero():
		return "none"
	case t.After(now):
		return fmt.Sprintf("in %v", t.Sub(now).Round(time.Second))
	}
	return fmt.Sprintf("%v ago", now.Sub(t).Round(time.Second))
}
