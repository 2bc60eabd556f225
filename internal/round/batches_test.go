package round_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A member can spoil what an honest entry cannot check. That must cost the entry's other clients nothing.
// And without the check of the key, one server could get any honest client excluded.
func TestTrapEachItemIsJudgedByItself(t *testing.T) {
	spoil := func(f func(*submission.Submission)) func(*testServer) *submission.Submission {
		return func(s *testServer) *submission.Submission { sub := s.seal(newSubmission(1, 'a')); f(sub); return sub }
	}
	for name, spoilt := range map[string]func(*testServer) *submission.Submission{
		"a wrong MAC":       spoil(func(sub *submission.Submission) { sub.MACs[0][0]++ }),
		"another text":      spoil(func(sub *submission.Submission) { sub.Header.Claim[0]++ }),
		"a wrong packet":    spoil(func(sub *submission.Submission) { sub.Packets[0][0]++ }),
		"the table refuses": func(s *testServer) *submission.Submission { return s.seal(newSubmission(1, 0)) },
		"not enrolled":      func(s *testServer) *submission.Submission { return s.seal(newSubmission(3, 'a')) },
		"dealt by the entry": func(s *testServer) *submission.Submission {
			p := newSubmission(1, 'a')
			p.Deal(fed.Key(2).Identity, p.Dealing.Life)
			return s.seal(p)
		},
	} {
		withServer(t, name, func(s *testServer) {
			s.wantPasses(s.post(pack(2, spoilt(s), s.seal(newSubmission(2, 'a')))), 1)
			s.wantPasses(s.post(s.pack(3, newSubmission(1, 'a'))), 0) // and the client has not used up its pass
			s.WantLies()
		})
	}
}

func TestTrapABareClaimPassesOnlyUnderTheDealingThatStands(t *testing.T) {
	useFactored(t)
	withServer(t, "", func(s *testServer) {
		stands, rival := newSubmission(1, 'a'), newSubmission(1, 'b')
		s.wantPasses(s.post(s.pack(3, rival)), 0) // so it has those roots too
		s.admit(stands)
		spoilt := s.seal(stands.next())
		spoilt.MACs[0][0]++
		s.wantPasses(s.post(s.pack(2, rival.next())))
		s.wantPasses(s.post(pack(3, spoilt)))
		s.wantPasses(s.post(s.pack(4, stands.next())), 0)
	})
}

// Under other roots than its peers', two liars could give the server a false coin.
func TestTrapAnAdmittedClaimIsUsedOnlyUnderItsOwnDealing(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		admitted := newSubmission(1, 'a')
		s.wantPasses(s.post(s.pack(3, newSubmission(1, 'a'))), 0)
		s.offer(s.admitUnseen(admitted).reply(), 4)
		if s.sleep(2 * time.Second); s.prepared != nil {
			s.T.Fatal("it has used the other dealing, or packets that are not from the entry")
		}
		s.offerRoots(admitted)
		if s.sleep(2 * time.Second); len(s.prepared) != 1 || *s.prepared[0].Seeds != *admitted.Held(1).Seeds {
			s.T.Errorf("it has prepared %v", s.prepared)
		}
	})
}

func TestAnAdmittedClaimIsUsedWhateverItsMACSaid(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		p := newSubmission(1, 'a')
		sub := s.seal(p)
		sub.MACs[0][0]++
		b := pack(2, sub)
		s.offerRoots(p)
		s.rootsSync.Store(int64(round.Tick))
		s.offer(b.reply(), 2)
		s.Apply(b.roster(), 2)
		s.log(b.passAll(), five...)
		if s.wantPasses(b); len(s.prepared) != 1 || s.Repaired != 0 {
			s.T.Errorf("it has prepared %d claims, and repaired %d", len(s.prepared), s.Repaired)
		}
	})
}

func TestOnlyPacketsThatMayBeOfUseAreOpened(t *testing.T) {
	for name, before := range map[string]func(*testServer){
		"its client is admitted":  func(s *testServer) { s.admitUnseen(newSubmission(1, 'b')) },
		"the sealing key is lost": func(s *testServer) { s.Do(func() { s.secret = nil }) },
	} {
		withServer(t, name, func(s *testServer) {
			before(s)
			live := s.seal(newSubmission(2, 'a'))
			live.MACs[0][0]++
			if s.wantPasses(s.post(pack(3, s.seal(newSubmission(1, 'a')), live))); s.round.Roots.Len() > 0 {
				s.T.Error("it has stored roots")
			}
			if s.secret == nil && s.Rejected > 0 {
				s.T.Errorf("it blames %d packets for its own lost key", s.Rejected)
			}
		})
	}
}

func TestTrapNothingPassesOfAnEntryThatHasLied(t *testing.T) {
	for name, lie := range map[string]func(*testServer){
		"a false roster": func(s *testServer) {
			b := s.pack(2, newSubmission(3, 'a'), newSubmission(1, 'a'))
			roster, reply := b.roster(), b.reply()
			roster.Items[0].Previous[0]++
			reply.Hash = roster.Hash(fed.ID(), 2)
			s.offer(reply, 2)
			s.log(roster, 2)
		},
		"a false signature": func(s *testServer) {
			s.enrol(3)
			forged := newSubmission(3, 'a')
			forged.Dealing.Signature[0]++
			s.post(s.pack(2, newSubmission(1, 'a'), forged))
		},
		"another batch": func(s *testServer) {
			b, other := s.pack(2, newSubmission(1, 'a')), s.pack(2, newSubmission(1, 'b'))
			s.Do(func() { s.offered[b.Hash] = map[int]*wire.Batch{2: other.reply()} })
			s.log(b.roster(), 2)
		},
	} {
		withServer(t, name, func(s *testServer) {
			lie(s)
			s.post(s.pack(2, newSubmission(2, 'a')))
			s.WantLies("2 batch")
			if _, late := s.vote(silence(0, 0)); submitted[ledger.Answers](s) != nil || s.asked[2] != 1 || late > time.Second {
				s.T.Errorf("it has answered %v, asked for %d batches, and waited %v", submitted[ledger.Answers](s), s.asked[2], late)
			}
		})
	}
}

// The entry is slow for a moment, and a liar sends the true body with false packets. Its dealers must not lose this pass.
func TestTrapPacketsAreTakenOnlyFromTheEntry(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		b := s.pack(2, newSubmission(1, 'a'))
		spoilt := b.reply()
		spoilt.Packets[0]++
		s.offer(spoilt, 7)
		s.log(b.roster(), 2)
		s.sleep(5 * time.Second)
		s.offer(b.reply(), 2)
		s.sleep(time.Second)
		if s.wantPasses(b, 0); s.asked[7] != 1 || s.Rejected != 0 {
			s.T.Errorf("it asked the liar %d times, and tried %d of its packets", s.asked[7], s.Rejected)
		}
	})
}

func TestABareClaimIsPassedOnceItsBatchAndRootsComeFromAnyone(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		p := newSubmission(1, 'a')
		s.offer(s.admitUnseen(p).reply(), 3)
		b := s.pack(4, p.next())
		s.offer(b.reply(), 5)
		s.log(b.roster(), 4)
		s.sleep(3 * time.Second)
		s.wantPasses(b)
		s.offerRoots(p)
		s.sleep(2 * time.Second)
		if s.wantPasses(b, 0); s.asked[4] > 4 {
			s.T.Errorf("it asked the entry %d times", s.asked[4])
		}
	})
}

func TestAServerAnswersOnlyWithTheBatchOnDisk(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.DiskFull.Store(true)
		b, other := s.post(s.pack(2, newSubmission(1, 'a'))), s.post(s.pack(3, newSubmission(2, 'a')))
		s.wantPasses(b)
		s.wantPasses(other)
		s.DiskFull.Store(false)
		s.quiesce()
		s.wantPasses(b, 0)
		s.logOwn()

		s.Do(func() {
			clear(s.offered)
			s.Records["batches"] = append(s.Records["batches"], nil, []byte("junk"))
		})
		s.restart()
		s.sleep(2 * time.Second)
		if s.log(b.passAll(), five...); len(s.prepared) != 1 {
			s.T.Error("after a restart it lacks what it has passed")
		}
	})
}

func TestASlowBodyDelaysTheRestOfItsBatchByOnlyASecond(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.Do(func() { s.backlog = []int{2} })
		b := s.post(s.pack(2, newSubmission(1, 'a'), newSubmission(2, 'a')))
		s.wantPasses(b)
		s.sleep(time.Second)
		s.wantPasses(b, 0)
		s.Do(func() { s.backlog = nil })
		s.quiesce()
		s.wantPasses(b, 0, 1)
	})
}

// Servers 2 and 3 lie, and never finish a reply. Only server 7 has the batches, and every bucket has one.
func TestTrapWithheldBatchesDelayTheBucketsOnlyOnce(t *testing.T) {
	const clients = 150
	withServer(t, "", func(s *testServer) {
		var parts []testSubmission
		var enrolments []federation.Enrolment
		for client := uint32(3); client < 3+clients; client++ {
			parts, enrolments = append(parts, newSubmission(client, 'a')), append(enrolments, fed.Invite(client).Enrol(roundtest.ClientKey(client)))
		}
		s.log(ledger.Enrol{Enrolments: enrolments}, 2)
		s.offerRoots(parts...)
		s.Do(func() { s.slow[2], s.slow[3] = 50*time.Second, 50*time.Second })
		for _, p := range parts {
			b := s.pack(2, p)
			s.offer(b.reply(), 7)
			s.Apply(b.roster(), 2)
			s.BlockApplied(s.Apply(b.passAll(), five...))
		}
		s.wantPasses(s.post(s.pack(4, newSubmission(1, 'a'))), 0)
		s.sleep(3 * round.HedgeDelay)
		if s.quiesce(); len(s.prepared) != clients {
			s.T.Errorf("it has prepared %d claims", len(s.prepared))
		}
	})
}

func TestAHealthyEntryIsTheOnlyOneAsked(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		s.Do(func() { s.slow[2], s.slow[3] = round.HedgeDelay/2, time.Second })
		s.post(s.pack(2, newSubmission(1, 'a')))
		s.log(s.pack(3, newSubmission(2, 'a')).roster(), 3)
		s.suspendAll() // so nothing is pending
		if s.sleep(5 * time.Second); s.asked != [8]int{2: 1, 3: 1} {
			s.T.Errorf("it asked its peers %v times", s.asked[2:])
		}
	})
}

func TestABatchOfWhichNothingPassesIsNotKept(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		sub := s.seal(newSubmission(1, 'a'))
		sub.MACs[0][0]++
		b := s.post(pack(2, sub))
		request := &wire.WantBatches{Round: number, Hashes: [][32]byte{b.Hash}}
		s.sleep(5 * time.Second)
		if s.request(request) != nil || s.Records["batches"] != nil || s.round.Roots.Len() > 0 || s.asked[2] != 1 {
			s.T.Fatal("it keeps the batch or the roots, or asks again")
		}
		if s.log(b.passAll(), five...); s.request(request) == nil || s.Records["batches"] == nil {
			s.T.Error("it has not fetched it again for a bucket")
		}
	})
}

func TestAnEntrySendsEachPeerOnlyItsOwnPackets(t *testing.T) {
	withServer(t, "", func(s *testServer) {
		m := s.uploadOf(newSubmission(1, 'a'))
		m.MACs[0][0]++ // so that the entry passes nothing of its own batch
		s.upload(1, m)
		s.quiesce()
		roster := submitted[ledger.Roster](s)[0]
		s.log(roster, 1)
		other := s.post(s.pack(3, newSubmission(2, 'a')))
		s.sleep(5 * time.Second)
		var packets [][]byte
		for _, reply := range s.request(&wire.WantBatches{Round: number, Hashes: [][32]byte{{}, roster.Hash(fed.ID(), 1), other.Hash}}) {
			packets = append(packets, reply.(*wire.Batch).Packets)
		}
		if !slices.EqualFunc(packets, [][]byte{m.Deal.Packets[1][:], nil}, bytes.Equal) {
			s.T.Errorf("it sent %d batches, or the wrong packets", len(packets))
		}
	})
}
