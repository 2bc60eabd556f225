package operator

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/health"
)

func newsroom(name string, key byte) health.Newsroom {
	return health.Newsroom{Newsroom: ledger.Newsroom{Newsroom: federation.Newsroom{Name: name, Key: []byte{key}}}}
}

func healthy() *health.Status {
	now := time.Now()
	s := &health.Status{Server: 1, Home: "here", State: health.Serving, Time: now, Height: 900, PeerHeight: 900, NextRound: 10,
		Rounds: []health.RoundStatus{{Number: 10, Stage: "open", Deadline: now}}, Newsrooms: []health.Newsroom{newsroom("Gazette", 1)}}
	for n := 2; n <= federation.Size; n++ {
		s.Peers = append(s.Peers, health.PeerStatus{Server: n, Name: "Group", Connected: true, Height: 899, Published: 9})
	}
	return s
}

func TestAdvice(t *testing.T) {
	cut := func(s *health.Status, peers int) {
		for i := range peers {
			s.Peers[i].Connected = false
		}
	}
	for _, c := range []struct {
		want   string
		advice int
		change func(*health.Status)
	}{
		{"All is well", 0, func(*health.Status) {}},
		{"which folder it runs from", 1, func(s *health.Status) { s.Home = "" }},
		{"has checked 3 of the 9 rounds", 1, func(s *health.Status) { s.ArchiveCheck = &archive.Check{Done: 3, Of: 9} }},
		{"round 3 of its archive (why)", 1, func(s *health.Status) { s.ArchiveCheck = &archive.Check{Done: 3, Of: 9, Problem: "why"} }},
		{"still asking servers [3]", 1, func(s *health.Status) { s.Peers[1].Unheard = true }},
		{"899     unknown     ok", 0, func(s *health.Status) { s.EraFirstRound, s.Peers[0].Published = 10, 0 }},
		{"is behind", 1, func(s *health.Status) { s.EraFirstRound, s.Peers[0].Published = 7, 0 }},
		{"but this server listens at :7500", 1, func(s *health.Status) { s.ListensAt, s.Announces = ":7500", "a.example:7401" }},
		{"All is well", 0, func(s *health.Status) { s.ListensAt, s.Announces, s.Connections = ":7500", "a.example:7401", 1 }},
		{"All is well", 0, func(s *health.Status) { s.ListensAt, s.Announces = "[::]:7401", "a.example:7401" }},
		{"still on this disk", 1, func(s *health.Status) { s.WithheldUnerased = "why" }},
		{"Round 9 was aborted because too few", 1, func(s *health.Status) { s.CrowdTooSmall = true }},
		{"All is well", 0, func(s *health.Status) { s.Enrolled = 100_000 }},
		{"All is well", 0, func(s *health.Status) { s.Enrolled, s.MaxEnrolled = 499_999, 500_000 }},
		{"and room for 500000", 1, func(s *health.Status) { s.Enrolled, s.MaxEnrolled = 500_000, 500_000 }},
		{"Version: v1.1.0\n", 0, func(s *health.Status) { s.Build = "v1.1.0" }},
		{"ok         v1.0.0\n", 0, func(s *health.Status) { s.Peers[0].Build = "v1.0.0" }},
		{"ok         v1↵<U+001B>[2J x\n", 0, func(s *health.Status) { s.Peers[0].Build = "v1\n\x1b[2J\tx" }},
		{"another version  ", 1, func(s *health.Status) { s.Peers[0].Connected, s.Peers[0].OtherVersion = false, true }},
		{"runs another version of the protocol", 1, func(s *health.Status) { s.Peers[0].Connected, s.Peers[0].OtherVersion = false, true }},
		{"seems to have texts that this server is still fetching", 1, func(s *health.Status) {
			s.OldestWanted = new(uint64(4))
			s.MissingTexts = health.MissingTexts{Newest: []archive.Gap{{Round: 4, Post: 1}, {Round: 3, Post: 1, Reason: "why"}}, Total: 2}
			for i := range s.Peers[1:] {
				s.Peers[i].MissingTexts = health.MissingTexts{Newest: s.MissingTexts.Newest[:1], Total: 1}
			}
		}},
		{"shows no post until", 1, func(s *health.Status) { s.HoldsTextsBack = true }},
		{"The log lacks 2 of the changes", 1, func(s *health.Status) { s.WithheldUnlogged = 2 }},
		{"lacks a text of round 4, and no other", 1, func(s *health.Status) { // which is beyond the gaps that are listed
			s.OldestWanted = new(uint64(4))
			s.MissingTexts = health.MissingTexts{Newest: slices.Repeat([]archive.Gap{{Round: 9, Post: 1, Reason: "why"}}, 100), Total: 101}
		}},
		{"damaged on this disk", 1, func(s *health.Status) { s.OldestWanted, s.ArchiveDamaged = new(uint64(4)), true }},
		{"keep the old disk", 1, func(s *health.Status) {
			s.OldestWanted = new(uint64(4))
			s.MissingTexts = health.MissingTexts{Newest: []archive.Gap{{Round: 4, Post: 1}}, Total: 1}
			for i := range s.Peers {
				s.Peers[i].MissingTexts = s.MissingTexts
			}
		}},
		{"Make room", 1, func(s *health.Status) { s.State = health.DiskFailing }},
		{"needs no help", 1, func(s *health.Status) { s.State = health.CatchingUp }},
		{"agree on nothing", 1, func(s *health.Status) { s.State = health.LogStalled }},
		{"Round 10 is still open, 2m0s", 1, func(s *health.Status) { s.Time = s.Time.Add(2 * time.Minute) }},
		{"no other should be rebuilt", 1, func(s *health.Status) { s.State = health.Repairing }},
		{"no key for the open rounds", 1, func(s *health.Status) { s.State = health.Keyless }},
		{"cannot show that it is up to date", 1, func(s *health.Status) { s.State = health.Unconfirmed }},
		{"`lanternwall vote void 10`", 2, func(s *health.Status) { s.Rounds[0].Stage, s.Time = health.Stuck, s.Time.Add(time.Hour) }},
		{"lacks a seed of round 10", 3, func(s *health.Status) { s.Rounds[0].Stage, s.Rounds[0].LacksSeeds = health.Stuck, true }},
		{"has opened its posts, so do not void it", 1, func(s *health.Status) { s.Rounds[0].Stage, s.Rounds[0].HasTexts = health.Stuck, true }},
		{"may be the only way out", 1, func(s *health.Status) { s.Rounds[0].Stage, s.Rounds[0].HasTexts = health.Stuck, true }},
		{"It has 2 of the 5 votes", 2, func(s *health.Status) { s.Rounds[0].Stage, s.Rounds[0].VoidVotes = health.Stuck, []int{1, 4} }},
		{"agree on nothing", 1, func(s *health.Status) { s.Rounds[0].Stage, s.State = health.Stuck, health.LogStalled }},
		{"Server 2 (Group) cannot be reached", 1, func(s *health.Status) { cut(s, 1) }},
		{"no server to spare", 3, func(s *health.Status) { cut(s, 2) }},
		{"This server reaches only 3 of the others", 4, func(s *health.Status) { cut(s, 3); s.State = health.LogStalled }},
		{"reaches no other", 1, func(s *health.Status) { cut(s, 6); s.State = health.CatchingUp }},
		{"Server 3 (Group) is behind", 1, func(s *health.Status) { s.Peers[1].Height = 1 }},
		{"Server 4 (Group) is behind", 1, func(s *health.Status) { s.Peers[2].Published = 1 }},
		{"needs no help", 1, func(s *health.Status) { // it has the archive, and not yet the ledger
			s.State, s.Height, s.Peers[2].Published = health.CatchingUp, 0, 0
		}},
		{"come back without its disk", 1, func(s *health.Status) { s.Peers[5].Lies = []health.Lie{{About: health.SignedTwice, Count: 1}} }},
		{"LIED: share ×2, last in round 8", 1, func(s *health.Status) { s.Peers[5].Lies = []health.Lie{{About: "share", Count: 2, Round: 8}} }},
		{"is open", 1, func(s *health.Status) {
			s.NewsroomMotions = []ledger.NewsroomMotion{{Servers: []int{2}}, {Servers: []int{1}}}
		}},
	} {
		s := healthy()
		c.change(s)
		var out strings.Builder
		r := Assess(s)
		if err := r.Print(&out); err != nil || len(r.Advice) != c.advice || !strings.Contains(out.String(), c.want) {
			t.Errorf("want %q and %d pieces of advice, got:\n%s", c.want, c.advice, &out)
		}
	}
}

func TestStatusNamesLastCopies(t *testing.T) {
	gap, newer := archive.Gap{Round: 4, Post: 1, Reason: "why"}, archive.Gap{Round: 8, Post: 1, Reason: "why"}
	says := map[rune]health.MissingTexts{
		'h': {},                                                       // it has the text
		'w': {Newest: []archive.Gap{gap}, Total: 1},                   // it withholds it
		'r': {Newest: []archive.Gap{gap, gap, gap}, Total: 3},         // it repeats itself
		'c': {Newest: []archive.Gap{newer}, Total: 200},               // its list is cut before that round
		'o': {Newest: []archive.Gap{{Round: 2, Post: 1}}, Total: 200}, // or after it
	}
	// This server comes first. A peer may also be down, be not yet heard, or lack the whole round.
	for servers, want := range map[string]string{
		"hwwwwww": "This server has the only copy of round 4, post 1.",
		"hwwwwwh": "This server has round 4, post 1. Of the others, only [7] say",
		"hwwwwhh": "This server has round 4, post 1. Of the others, only [6 7] say",
		"hwwwdnc": "This server has round 4, post 1. No other is known to have it.",
		"hwwwwwo": "only [7] say",
		"hwwwhhh": "",
		"hwwwhhl": "only [5 6] say",
		"hrrdddd": "too few of the others have answered",
		"hwwhhdd": "too few of the others have answered", // all but the two liars may withhold it
		"hwwhhhd": "",
		"hcchhhh": "",
		"wwwwwww": "",
		"cwwwwww": "may have the last copy of older texts",
		"hoooooo": "may have the last copy of older texts",
	} {
		s := healthy()
		s.MissingTexts = says[rune(servers[0])]
		for i, c := range servers[1:] {
			s.Peers[i].MissingTexts, s.Peers[i].Connected = says[c], c != 'd'
			if c == 'l' {
				s.Peers[i].Published, s.EraFirstRound = 0, s.NextRound
			}
			if c != 'n' {
				s.Peers[i].Build = "v1"
			}
		}
		var out strings.Builder
		r := Assess(s)
		r.Print(&out)
		if got := out.String(); !strings.Contains(got, want) || strings.Contains(got, "keep data/archive") != (want != "") ||
			!strings.Contains(servers, "d") && !strings.Contains(got, "All is well") {
			t.Errorf("%s: want %q, got:\n%s", servers, want, got)
		} else if strings.Contains(want, "too few") && strings.Contains(got, "round 4") {
			t.Errorf("%s: two liars have made up a post:\n%s", servers, got)
		}
	}
}

func TestAmbiguousNameIsRefused(t *testing.T) {
	known := []health.Newsroom{newsroom("Gazette", 1), newsroom("Gazette", 2)}
	if _, err := draftNewsroomVote(known, "Gazette"); err == nil {
		t.Error("picked one of two newsrooms")
	}
	if m, err := draftNewsroomVote(known, KeyText(known[1].Key)); err != nil || m.Newsroom[0] != 2 || m.Version != 1 {
		t.Errorf("by key: %+v, %v", m, err)
	}
}

func TestSimultaneousInvitesShareNoSerial(t *testing.T) {
	home, fed := t.TempDir(), federationtest.New(federationtest.Options{})
	if _, err := InitNewsroom(home, "Gazette"); err != nil {
		t.Fatal(err)
	}
	var printed sync.Map
	var all sync.WaitGroup
	for range 16 {
		all.Go(func() {
			invitations, _ := Invite(home, fed.Federation, 0, 3) // it may find the folder locked
			for _, i := range invitations {
				if _, twice := printed.LoadOrStore(i.Serial, true); twice {
					t.Errorf("serial %d was printed twice", i.Serial)
				}
			}
		})
	}
	all.Wait()
	if _, ok := printed.Load(uint32(1)); !ok {
		t.Error("nothing was printed")
	}
}

func FuzzParseSerial(f *testing.F) {
	f.Add([]byte(serialPrefix + "12\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if next, err := parseSerial(data); err == nil && (next < 1 || fmt.Sprint(serialPrefix, next, "\n") != string(data)) {
			t.Fatalf("read %d", next)
		}
	})
}

// Whatever the private port answers, status can be assessed and printed.
func FuzzStatus(f *testing.F) {
	s := healthy()
	s.Peers[0].Lies = []health.Lie{{About: "share", Count: 1, Round: 9}}
	s.NewsroomMotions = []ledger.NewsroomMotion{{Servers: []int{2}}}
	seed, _ := json.Marshal(s)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, body []byte) {
		var status health.Status
		if json.Unmarshal(body, &status) != nil {
			return
		}
		var out strings.Builder
		report := Assess(&status)
		if err := report.Print(&out); err != nil || len(report.Advice) > 0 && !strings.Contains(out.String(), "WHAT TO DO") {
			t.Errorf("%v, in printing:\n%s", err, &out)
		}
	})
}

func TestAMoveOutranksThoseThatABackupForgot(t *testing.T) {
	now := time.Date(2027, 1, 5, 14, 30, 0, 0, time.UTC)
	forgotten := nextVersion(nextVersion(federation.FirstVersion, now), now)
	if restored := nextVersion(federation.FirstVersion, now.Add(time.Minute)); restored <= forgotten {
		t.Errorf("version %d came after %d", restored, forgotten)
	}
	if slow := nextVersion(forgotten, now.AddDate(-1, 0, 0)); slow <= forgotten {
		t.Errorf("with a slow clock, version %d came after %d", slow, forgotten)
	}
}

func TestFoundersAreToldOfQuotasThatThereIsNoRoomFor(t *testing.T) {
	for quota, want := range map[int]bool{9_999_999: false, 10_000_000: true} {
		f := federationtest.New(federationtest.Options{Tables: federation.Factored}).Federation
		f.Newsrooms = []federation.Newsroom{{Name: "Gazette", Quota: quota}, {Name: "Herald", Quota: 1}}
		var out strings.Builder
		if err := Describe(&out, f, nil); err != nil || strings.Contains(out.String(), "nobody can join") != want {
			t.Errorf("with a quota of %d: %v\n%s", quota, err, &out)
		}
	}
}
