package scenariotest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// The first bytes of the store's wants.
const wantOfRecords, wantOfVersions = "F", "V"

func isWant(f frame.Frame, kind string) bool {
	w, ok := f.(*frame.Want)
	return ok && w.Need == frame.NeedRecords && bytes.HasPrefix(w.Bytes, []byte(kind))
}

func loseWantsOfVersions(_, _ charter.ID, f frame.Frame) frame.Frame {
	if isWant(f, wantOfVersions) {
		return nil
	}
	return f
}

func playFills(t *testing.T, script func(*scene)) {
	play(t, sim.Setting{Retention: 2 * second, Absence: 5 * second}, script)
}

// overwrite puts a key some times, and waits until the ledger no longer has that.
func (s *scene) overwrite(key string, times int) {
	for i := range times {
		s.put(alice, key, fmt.Sprint(i))
	}
	s.Wait(8 * second)
}

func (s *scene) drain(some ...charter.ID) {
	var changes []charter.Change
	for _, id := range some {
		changes = append(changes, charter.Change{Kind: charter.DrainServer, Name: s.Charter().Called(id)})
	}
	s.amend(changes...)
}

func (s *scene) awaitWhole(some ...charter.ID) {
	s.Helper()
	for _, id := range some {
		s.await(fmt.Sprint("server ", id, " is a whole member"), 90*second, func() bool { return s.isSeated(id) && s.isWhole(id) })
	}
	s.Wait(2 * second)
}

func (s *scene) refill(some ...charter.ID) {
	s.Helper()
	for _, id := range some {
		s.wipe(id)
		s.Wait(second)
		s.awaitWhole(id)
	}
}

func (s *scene) expectVersions(key string, count int, some ...charter.ID) {
	s.Helper()
	s.awaitWhole(some...)
	for _, id := range some {
		if has := s.versionsAt(id, key); has != count {
			s.Errorf("server %d has %d versions of %q, and should have %d", id, has, key, count)
		}
	}
}

func (s *scene) storedCopy(id charter.ID) *store.Copy {
	stored, err := store.Open(s.Image(id), charter.NewChecker(s.Charter()), 0)
	if err != nil {
		s.Fatal(err)
	}
	return stored.Copy(0)
}

// storedBytes returns those of a server's rows from one first byte up to another.
func (s *scene) storedBytes(id charter.ID, from, to byte) (sum int) {
	err := s.Image(id).Scan([]byte{from}, []byte{to}, func(key, value []byte) bool {
		sum += len(key) + len(value)
		return true
	})
	if err != nil {
		s.Fatal(err)
	}
	return sum
}

// L2040: crashes seat three new servers before they have the old versions, and those that have them stay away.
func TestServersThatAreFillingWaitForThoseThatHaveTheVersions(t *testing.T) {
	playFills(t, func(s *scene) {
		s.amend(setTerm("history", "3s"))
		s.amend(setTerm("history", "1h"))
		s.overwrite("k", 5)
		s.Tamper(loseWantsOfVersions)
		s.drain(a, b, c)
		for _, id := range (ids{a, b, c}) {
			s.Wait(5 * second)
			s.Kill(id)
			s.await("it is replaced", 10*second, func() bool { return !s.isSeated(id) })
		}
		s.Tamper(nil)
		s.Wait(100 * second)
		s.Start(a, b, c)
		home := s.Charter().Home(0)
		s.expectVersions("k", 6, home[:]...)
	})
}

// L2040: the state says that the versions were replaced under the longer term, so not even two whole members are believed.
func TestNoWordCountsAgainstTheHorizonInTheState(t *testing.T) {
	play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
		s.amend(setTerm("history", "3s"))
		s.overwrite("k", 3)
		s.amend(setTerm("history", "1h"))
		s.overwrite("k", 3)
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if !isWant(f, wantOfVersions) {
				return f
			}
			forNothing := *f.(*frame.Want)
			forNothing.Bytes = []byte(wantOfVersions + "\x00\x00\x00\x00")
			return &forNothing
		})
		if s.wipe(c); s.Await(60*second, func() bool { return s.isWhole(c) }) {
			s.Fatal("the server says that it has all the versions")
		}
		s.Tamper(nil)
		s.expectVersions("k", 4, c)
	})
}

// H2047
func TestAStandInFillsBesideADeadHomeAfterATermIsMadeLonger(t *testing.T) {
	playFills(t, func(s *scene) {
		s.amend(setTerm("history-window", "3s"))
		s.overwrite("k", 3)
		s.amend(setTerm("history-window", "1h"))
		s.Kill(c)
		s.Wait(3 * second)
		s.expectVersions("k", 4, x)
	})
}

// W2042
func TestAShardThatWorksGivesUpAWholeMemberOnlyForAnother(t *testing.T) {
	play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
		s.overwrite("k", 5)
		s.Tamper(loseWantsOfVersions)
		s.drain(a, b, c)
		if s.Await(30*second, func() bool { return !s.isSeated(a) || !s.isSeated(b) || !s.isSeated(c) }) {
			s.Errorf("a server without the old versions has a seat in %+v", s.Epoch())
		}
		s.Tamper(nil)
		home := s.Charter().Home(0)
		s.expectVersions("k", 6, home[:]...)
	})
}

// K2
func TestAnEvictionWaitsUntilTwoOthersHaveTheVersions(t *testing.T) {
	play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
		check := func(id charter.ID, gone ...charter.ID) error {
			next, err := s.Charter().Preview(&charter.Amendment{Number: s.Charter().Version() + 1, Changes: []charter.Change{evict(id)}})
			if err != nil {
				s.Fatal(err)
			}
			return new(s.status()).CheckEvictions(next, gone...)
		}
		s.overwrite("k", 5)
		if err := check(a); err != nil {
			s.Fatal("the first eviction is refused:", err)
		}
		s.Tamper(loseWantsOfVersions)
		s.amend(evict(a))
		s.await("the shard is at home", 20*second, func() bool { return new(s.Epoch().Seats).Servers() == s.Charter().Home(0) })
		if check(b) == nil {
			s.Error("a second eviction is allowed, which leaves the versions on one disk")
		}
		unconcerned := slices.DeleteFunc(slices.Clone(servers[3:]), s.isSeated)[0]
		if forced, other := check(b, b), check(unconcerned); forced != nil || other != nil {
			s.Errorf("a server that is gone: %v; one that has never had the shard: %v", forced, other)
		}
		s.Tamper(nil)
		home := s.Charter().Home(0)
		s.expectVersions("k", 6, home[:]...)
		if err := check(b); err != nil {
			s.Error("the second eviction is still refused:", err)
		}
	})
}

// W2043
func TestARefillKeepsTheWholeHistoryWindow(t *testing.T) {
	playFills(t, func(s *scene) {
		s.amend(setTerm("history", "40s"))
		s.Wait(42 * second)
		cut := s.put(alice, "k", "before")
		s.overwrite("k", 1)
		s.refill(c)
		if lowest := s.storedCopy(c).Compacted(); lowest > cut {
			s.Errorf("nothing is read until %v after a revision within the window", time.Duration(lowest-cut))
		}
	})
}

func TestARefillStoresNoSaltThatARogueHasChanged(t *testing.T) {
	for name, rogue := range map[string]charter.ID{"none": 0, "the leader": a, "the follower": b} {
		t.Run(name, func(t *testing.T) {
			playFills(t, func(s *scene) {
				s.letValuesExpire("k")
				s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
					if supply, ok := f.(*frame.Supply); ok && from == rogue {
						return withFalseSalts(*supply)
					}
					return f
				})
				s.refill(c)
				newest, err := s.storedCopy(a).Records().Lookup([]byte("k"))
				truths, stored := s.storedCopy(a).SaltedHistory([]byte("k"), newest.Link(), 100), s.storedCopy(c).SaltedHistory([]byte("k"), newest.Link(), 100)
				if err != nil || len(truths) < 20 || len(stored) != len(truths) {
					s.Fatalf("it has %d versions of %d: %v", len(stored), len(truths), err)
				}
				unknown := 0
				for i, truth := range truths {
					if bytes.HasPrefix(stored[i], make([]byte, reference.SaltSize)) {
						unknown++
					} else if !bytes.Equal(stored[i], truth) {
						s.Fatal("it has stored a false salt")
					}
				}
				if (unknown > 0) != (rogue != 0) {
					s.Errorf("%d salts are unknown", unknown)
				}
			})
		})
	}
}

// A rogue lies during one refill. Then each member in turn loses its disk.
func TestALieAboutSaltsIsMendedOnceItEnds(t *testing.T) {
	for name, meanwhile := range map[string]func(*scene){
		"at once":         func(*scene) {},
		"after a restart": func(s *scene) { s.Kill(c); s.Start(c); s.awaitWhole(c) },
	} {
		t.Run(name, func(t *testing.T) {
			playFills(t, func(s *scene) {
				s.letValuesExpire("k")
				newest, _ := s.storedCopy(a).Records().Lookup([]byte("k"))
				history := func(id charter.ID) [][]byte { return s.storedCopy(id).SaltedHistory([]byte("k"), newest.Link(), 100) }
				truths, isLying := history(a), true
				s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
					if supply, ok := f.(*frame.Supply); ok && from == b && isLying {
						return withFalseSalts(*supply)
					}
					return f
				})
				s.refill(c)
				meanwhile(s)
				if s.Wait(5 * second); len(truths) < 20 || slices.EqualFunc(history(c), truths, bytes.Equal) {
					s.Fatal("the lie has cost no salt")
				}
				isLying = false
				s.Wait(20 * second)
				s.refill(a, b, c)
				for _, id := range []charter.ID{a, b, c} {
					if !slices.EqualFunc(history(id), truths, bytes.Equal) {
						s.Errorf("server %d has lost a salt", id)
					}
				}
			})
		})
	}
}

// letValuesExpire leaves a key with 20 versions whose values have expired.
func (s *scene) letValuesExpire(key string) {
	s.amend(setTerm("history-window", "5s"))
	s.overwrite(key, 20)
	s.Wait(30 * second)
	s.overwrite(key, 1)
}

// withFalseSalts changes the salt of each version in a store's reply.
func withFalseSalts(s frame.Supply) *frame.Supply {
	spoilt := bytes.Clone(s.Bytes)
	r := wire.NewReader(spoilt)
	for r.Bool(); len(r.Rest()) > 0 && r.Err() == nil; {
		if isVersion, piece := r.Bool(), r.Bytes(len(spoilt)); isVersion && len(piece) > 0 {
			piece[0] ^= 1
		}
	}
	if r.Err() == nil { // or else it is a receipt
		s.Bytes = spoilt
	}
	return &s
}

// commitLate has shard 0 hear of a payment's outcome only after an outage, at whose end it has put a key five times. It returns that key.
func (s *scene) commitLate(outage func()) string {
	s.holdCommitBack()
	outage()
	key := referencetest.Key(twoShards, 0, "cash")
	if s.overwrite(key, 5); !s.HasLocks(0) {
		s.Fatal("the payment has ended early")
	}
	s.letCommit()
	return key
}

func (s *scene) holdCommitBack() {
	s.abandon(feeOfOne, tellsNobody)
	s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
		if requests, ok := f.(*frame.Requests); ok {
			return &frame.Requests{Calls: slices.DeleteFunc(slices.Clone(requests.Calls), func(c frame.Call) bool { return c.Request.Step != nil })}
		}
		return f
	})
}

func (s *scene) letCommit() {
	s.Tamper(nil)
	if owes := s.onAccount(get(debtor), 15); owes != "9999" {
		s.Fatalf("the debtor has %s", owes)
	}
	s.Wait(3 * second)
}

// L2041
func TestALateCommitHidesNoVersionsFromAFill(t *testing.T) {
	playPayments(t, func(s *scene) {
		s.amend(setTerm("history", "3s"))
		s.Wait(10 * second) // until all that the earlier rules have left has expired
		s.amend(setTerm("history", "50s"))
		key, home := s.commitLate(func() { s.Wait(50 * second) }), twoShards.Home(0)
		s.refill(home[2])
		s.expectVersions(key, 5, home[2])
		s.amend(setTerm("history", "3s"))
		s.Wait(12 * second)
		s.expectVersions(key, 1, home[:]...)
	})
}

// refillAfterHours refills a member after a commit that is three hours late. It returns the key that was put just before the commit, and the member.
func (s *scene) refillAfterHours() (string, charter.ID) {
	s.amend(setTerm("history", "90m"))
	key, member := s.commitLate(func() { s.leapTo(3 * time.Hour) }), twoShards.Home(0)[2]
	s.refill(member)
	return key, member
}

// L2041
func TestACommitThatIsHoursLateHidesNoChanges(t *testing.T) {
	playPayments(t, func(s *scene) {
		key, member := s.refillAfterHours()
		s.expectVersions(key, 5, member)
	})
}

// C2044
func TestWhatCameDuringAFillIsStoredInBoundedBatches(t *testing.T) {
	labtest.Thorough(t)
	t.Parallel()
	const mib, written, bound = 1 << 20, 72, 40
	s := newScene(t, 0, sim.Setting{Retention: time.Minute, Absence: second})
	s.Kill(servers[4:]...) // so that x keeps its seat
	s.Wait(10 * second)
	var release func()
	s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame { // for too short a time to make the fill turn to a newer checkpoint
		if !isWant(f, wantOfRecords) {
			return f
		}
		release = func() { s.Send(from, to, f) }
		return nil
	})
	s.Kill(c)
	s.await("the fill has begun", 5*second, func() bool { return release != nil })
	for range written {
		s.mustCommit(session.Txn{Then: []session.Action{{Kind: reference.Put, Key: []byte("large"), Value: make([]byte, mib)}}})
	}
	s.Tamper(nil)
	release()
	began := s.storedBytes(x, 'v', 'w')
	last := began
	hasStored := func(bytes int) func() bool {
		return func() bool {
			now := s.storedBytes(x, 'v', 'w')
			if now-last > bound*mib {
				s.Fatalf("one batch has %d MiB", (now-last)/mib)
			}
			last = now
			return now-began >= bytes
		}
	}
	s.await("the fill has ended", 10*second, hasStored(mib))
	s.Kill(x)
	s.Start(x)
	s.await("it has run the rest", 20*second, hasStored((written-16)*mib)) // up to the last checkpoint
	s.awaitWhole(x)
}

// C2045: a server whose disk is nearly full takes no seat, and follows its home shards all the same.
func TestAHomeServerWithNoSeatFreesWhatHasExpired(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		s.Kill(c)
		s.await("it is replaced", 5*second, func() bool { return !s.isSeated(c) })
		s.FillDisk(c, time.Hour)
		s.Start(c)
		for range 100 {
			s.put(alice, "k", strings.Repeat("v", 10<<10))
			s.Wait(second / 10)
		}
		if s.Wait(10 * second); s.isSeated(c) {
			s.Fatal("it has taken a seat")
		}
		if own, members := s.Node(c).Status().LogBytes, s.Node(b).Status().LogBytes; own > members+100<<10 {
			s.Errorf("ten times the retention after the last write it keeps %d bytes of ledger, and a member %d", own, members)
		}
	})
}

// C2045
func TestAServerWithNoRoomBeginsNoCopy(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		s.Kill(c)
		s.await("it is replaced", 5*second, func() bool { return !s.isSeated(c) })
		s.FillDisk(c, 20*second)
		s.wipe(c)
		if s.Wait(15 * second); s.storedBytes(c, 'v', 'w') > 0 {
			s.Error("it has fetched values")
		}
		s.expectVersions("k", 1, c)
	})
}

// H2050: the copy has a write that a `recover` has lost. It is shown as frozen, and waits to be salvaged.
func TestACopyThatAwaitsDiscardingDoesNotGrow(t *testing.T) { returnALostWrite(t, true) }

// H2050, with no frame lost.
func TestACopyThatIsSalvagedDoesNotGrow(t *testing.T) { returnALostWrite(t, false) }

func returnALostWrite(t *testing.T, staysFrozen bool) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		image := s.loseAWriteOf(c)
		if s.Wait(10 * second); staysFrozen {
			s.keepCopiesFrozen()
		}
		s.StartOn(c, image)
		s.Wait(30 * second)
		state, all := s.storedBytes(c, 's', 't'), s.storedBytes(c, 'b', 'z')
		s.Wait(120 * second)
		if now := s.storedBytes(c, 's', 't'); now > 2*state {
			s.Errorf("in two idle minutes the copy's one row of state has grown from %d to %d bytes, and all its rows from %d to %d", state, now, all, s.storedBytes(c, 'b', 'z'))
		}
		if files := len(s.listedFiles(c)); slices.Contains(s.status().Shards[0].Frozen, c) != staysFrozen || !staysFrozen && files != 1 {
			s.Errorf("it has %d salvage files, and the shard is %+v", files, s.status().Shards[0])
		}
	})
}

// H2048
func TestADrainingServerStandsInIfNoOtherCan(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.drain(x)
		s.Kill(servers[4:]...)
		s.Kill(c)
		s.put(alice, "k", "new")
		s.Start(c)
		s.await("the draining server has left again", 60*second, func() bool { return !s.isSeated(x) })
	})
}

// L2240
func TestTheLastFullMemberIsNotEvicted(t *testing.T) {
	play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
		s.Kill(c)
		s.put(alice, "k", "beside a stand-in")
		s.Kill(b)
		if next := chartertest.Amended(s.Charter(), evict(a)); new(s.status()).CheckEvictions(next) == nil {
			s.Error("the eviction is allowed")
		}
	})
}

// L2244
func TestAStandInThatReturnsLateKeepsTheLedgerOfLostWrites(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true
		backup := s.backUp(b)
		s.Kill(c)
		s.overwrite("lost", 3)
		s.Kill(x)
		s.put(alice, "lost", "beside another stand-in")
		s.wipe(a, b, c, y)
		s.StartOn(b, backup)
		s.recoverAsAdvised(x)
		s.overwrite("later", 30)
		s.Kill(a)
		s.Start(a) // so that the next base is beyond the stand-in's end
		s.put(alice, "later", "kept")
		s.Start(x)
		if s.Wait(20 * second); !s.hasSalvaged(x) {
			s.Error("its ledger is in no salvage file")
		}
	})
}

// W2035
func TestAFillEndsAtVersionsThatWereLostBeforeARecover(t *testing.T) {
	play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
		s.isBeyondPromise = true
		s.overwrite("k", 5)
		s.Tamper(loseWantsOfVersions)
		s.wipe(a)
		s.Wait(3 * second)
		s.awaitHome()
		s.put(alice, "other", "kept")
		s.wipe(b, c)
		s.Tamper(nil)
		s.recoverAsAdvised()
		s.expectVersions("k", 1, a, b, c)
	})
}

// W2250
func TestADrainedServerIsNeededUntilTwoMembersAreWhole(t *testing.T) {
	play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
		isNeeded := func() bool {
			return new(s.status()).MayNeed(chartertest.Amended(s.Charter(), setTerm("rules", fmt.Sprint(reference.NewestRules+1))), a)
		}
		s.overwrite("k", 5)
		s.Tamper(loseWantsOfVersions)
		s.drain(a, b)
		for _, id := range (ids{a, b}) {
			s.Wait(5 * second)
			s.Kill(id)
			s.await("it is replaced", 10*second, func() bool { return !s.isSeated(id) })
		}
		if !isNeeded() {
			s.Error("a switch of rules would shut it out")
		}
		s.Tamper(nil)
		home := s.Charter().Home(0)
		if s.awaitWhole(home[:]...); isNeeded() {
			s.Error("it still holds a switch up")
		}
	})
}

// W2208 and W2225
func TestAClientsClockHasNoSayInWhatIsCompacted(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		then := session.Range{Span: everything, Revision: s.expectListing(0, "k=old")}
		s.SetClock(bob, 3*time.Hour)
		for _, liar := range (ids{a, b, c}) {
			s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
				if claims, ok := f.(*frame.Claims); ok && from == liar {
					return &frame.Claims{ID: claims.ID, Query: claims.Query, Declines: []frame.Decline{{Why: frame.Compacted, Revision: then.Revision + 1}}}
				}
				return f
			})
			if _, err := outcomeOf(s, s.Session(bob).Range, then); errors.Is(err, session.ErrCompacted) {
				s.Errorf("the word of server %d alone gives %v", liar, err)
			} else if err != nil {
				s.Fatal(err)
			}
		}
	})
}
