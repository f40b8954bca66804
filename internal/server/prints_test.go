package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// refillBothFollowers replaces the disks of seats 1 and 2, one after the other.
func (u *union) refillBothFollowers() {
	for _, seat := range []replica.Seat{1, 2} {
		u.loseDisk(seat, storage.NewMemory(), 9)
		u.await(promised, "it is refilled", func() bool { return u.view(seat).CaughtUp && u.node(seat).Status(0).Recovering == 0 })
	}
}

// Each honest replica has its prints from the other. The client was away all that time, and for longer than history.
func TestARogueCannotKeepARefilledReplicaFromKnowingAPoint(t *testing.T) {
	for name, spoil := range map[string]func(*frame.Prints) (lost bool){
		"it withholds prints": func(*frame.Prints) bool { return true },
		"it has none":         func(f *frame.Prints) bool { f.Rows = nil; return false },
		"it alters them": func(f *frame.Prints) bool {
			for i := range f.Rows {
				f.Rows[i] = append(f.Rows[i][:32:32], make([]byte, replica.PrintRowSize-32)...)
			}
			return false
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := waryUnion(t)
			u.put(theKey, truth)
			u.lose(func(from, _ charter.ID, f frame.Frame) bool {
				prints, ok := f.(*frame.Prints)
				return ok && from == u.seats[0] && spoil(prints)
			})
			u.asAnotherClient(func() { u.writeMuch(); u.writeMuch(); u.refillBothFollowers() })
			for seat := range replica.NoSeat {
				u.node(seat).store.Age(charter.DefaultHistory)
			}
			u.restartAllSeats()
			u.sayOfPoints(frame.Misses, u.seats[0])
			u.expectTruth()
		})
	}
}

// reachOnly cuts the client off from all servers but one.
func (u *union) reachOnly(seat replica.Seat) {
	u.lose(func(from, to charter.ID, _ frame.Frame) bool {
		return from == u.client && to != u.seats[seat] || to == u.client && from != u.seats[seat]
	})
}

func TestARogueThatAloneIsReachedCannotSpeakForTheOthers(t *testing.T) {
	for name, lost := range map[string]bool{"it withholds their word": true, "it alters their word": false} {
		t.Run(name, func(t *testing.T) {
			u, statements := goBackWithARogue(t), 0
			u.reachOnly(0)
			u.sayOfPoints(frame.Passes, u.seats[0])
			u.lose(func(_, to charter.ID, f frame.Frame) bool {
				statement, ok := f.(*frame.PointStatement)
				if ok = ok && to == u.client; ok {
					statement.Finding, statements = frame.Passes, statements+1
				}
				return ok && lost
			})
			if r, err := u.try(readOfTheKey); err == nil || statements == 0 {
				t.Fatalf("the client reads %+v, after %d statements", r, statements)
			}
			u.intercept = nil
			u.expectGoneBack()
		})
	}
}

func TestAClientThatReachesOneHolderIsServedAfterRestarts(t *testing.T) {
	for seat := range replica.NoSeat {
		t.Run("", func(t *testing.T) {
			u := waryUnion(t)
			u.restartAllSeats()
			u.reachOnly(seat)
			u.expectTruth()
		})
	}
}

// Every result comes with an acknowledgement in a stream that the client has never seen.
func TestEverNewStreamsStopNoCall(t *testing.T) {
	u, invented := waryUnion(t), uint64(0)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		relayed, ok := f.(*frame.Relayed)
		if !ok {
			return to == u.client && is[*frame.Parcel](f)
		} else if relayed.Receipt.Ack.Authenticator.Stream.Server != from {
			return true
		}
		invented++
		ack := *relayed.Receipt.Ack
		ack.Authenticator.Stream.Number += invented
		relayed.Receipt.Ack = u.signAnew(&ack, func(*replica.Message) {})
		return false
	})
	began := u.now
	if u.expectTruth(); invented == 0 || u.now-began > 5*time.Second {
		t.Fatalf("the read took %v, and %d streams", u.now-began, invented)
	}
}

// A proof excuses the client's last write, but not the confirmed one before it.
func TestAnUnconfirmedResultHidesNoLossOfAConfirmedOne(t *testing.T) {
	u := inboxUnion(t)
	u.goBackAfterAProof(func() {
		u.put("inbox/first", "v")
		u.confirm()
		u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.client && is[*frame.Report](f) })
		u.put("inbox/unconfirmed", "v")
		u.restartWaryClient(10)
	})
	u.asAnotherClient(func() { u.writeOften("other", 20) })
	u.expectInboxRefused()
}

// The key's history may be the same on both branches of a fork. A client would hold the shard to the lost one for ever.
func TestAReplyOfAnotherLogIsNotConfirmedByItsKeysHistory(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	reply, err := replica.ParseReply(u.get().Signed().Entry)
	u.must(err)
	u.confirm()
	for _, want := range []frame.Verdict{frame.Confirmed, frame.Gone} {
		report := &frame.Report{Streams: []frame.Sighting{{Stream: u.head(0).Stream, Reply: reply.Append(nil)}}}
		if have := u.node(2).witness.Report(u.client, report).Verdicts[0]; have != want {
			t.Fatalf("the verdict is %d, and not %d", have, want)
		}
		reply.Print[0]++
	}
}

func TestAReplyIsNotConfirmedByItsKeysHistoryUntilItsPrintIsFetched(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	report := &frame.Report{Streams: []frame.Sighting{{Stream: u.head(0).Stream, Reply: u.get().Signed().Entry}}}
	verdict := func() frame.Verdict { return u.node(2).witness.Report(u.client, report).Verdicts[0] }
	u.writeMuch()
	u.writeMuch()
	loseAll[*frame.Prints](u)
	u.loseDisk(2, storage.NewMemory(), 9)
	u.put("later", "v")
	for waited := patience; waited <= 2*promised; waited += patience {
		if u.run(patience); verdict() != frame.Ahead {
			t.Fatalf("after %v without the print, the verdict on a true reply is %d", waited, verdict())
		}
	}
	u.intercept = nil
	u.await(promised, "it is confirmed", func() bool { u.run(time.Second); return verdict() == frame.Confirmed })
}
