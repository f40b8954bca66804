package server

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// loseCountersigner has seat 1 countersign a read, and die. The key is changed. The client then reaches seat 2 only for
// so long. If that is no time at all, it has not even noticed the death.
func loseCountersigner(t *testing.T, inReachFor time.Duration) *union {
	u := paidUnion(t, 5, noMoves)
	u.cutOff(2)
	u.get()
	u.intercept = nil
	u.switchOff(1)
	if inReachFor > 0 {
		u.session.Closed(u.seats[1])
	}
	u.asAnotherClient(func() { u.put(theKey, newer) })
	u.run(inReachFor)
	u.lose(func(from, to charter.ID, _ frame.Frame) bool { return from == u.client && to == u.seats[2] })
	return u
}

func (u *union) waiveCountersigner() {
	u.seats[1] = u.outside()
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot) // the next arbiter
	u.amend(u.newest().Waiver(0, u.seats))
}

// readUnseenByThird has seat 2 countersign a read, and miss the reply in the leader's log.
func (u *union) readUnseenByThird() *session.Result {
	read := u.get()
	u.part(0, 2)
	return read
}

// confirmAll mends the network, and demands that no result has been given up so far.
func (u *union) confirmAll() {
	u.intercept = nil
	if u.awaitVerdicts(); u.missed() > 0 {
		u.t.Fatalf("receipts were given up\n%s", u)
	}
}

func TestReadThatADeadServerSignedIsConfirmedAtOnce(t *testing.T) {
	t.Parallel()
	u := loseCountersigner(t, 400*time.Millisecond)
	u.waiveCountersigner()
	u.restartProcess(2, 9) // so that it confirms nothing more under the old roster
	u.confirmAll()
}

func TestReadThatADeadServerSignedIsConfirmedAfterItsWaiver(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, after func(*union) }{
		"and nothing else":         {},
		"and a crash of the third": {before: func(u *union) { u.get(); u.restartProcess(2, 9) }},
		"and the successor's word": {after: func(u *union) { u.run(patience) }},
		"and a later result":       {before: func(u *union) { u.readUnseenByThird() }},
	} {
		t.Run(name, func(t *testing.T) {
			u := loseCountersigner(t, 0)
			if c.before != nil {
				c.before(u)
			}
			if u.waiveCountersigner(); c.after != nil {
				c.after(u)
			}
			u.confirmAll()
		})
	}
}

func TestReadThatADeadServerSignedIsConfirmedThoughTheThirdRestartsAfterItsWaiver(t *testing.T) {
	knownbug.Open(t, "H270", "receipts were given up")
	u := loseCountersigner(t, 0)
	u.waiveCountersigner()
	u.run(patience)
	u.restartProcess(2, 9)
	u.confirmAll()
}

// A waiver has replaced the honest leader, which goes on with a rogue.
// The third replica finds their stale reads in the run that it has noted, and has committed all that they rest on.
func TestThirdReplicaConfirmsNoLaterReadUnderTheRosterBeforeAWaiver(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("it restarts: ", restarts), func(t *testing.T) {
			u := newStaleSide(t, 0, func(near *union) {
				near.amend(near.newest().Waiver(0, [...]charter.ID{near.outside(), near.seats[1], near.seats[2]}))
			})
			if restarts {
				u.near.restartProcess(1, 9)
			}
			read, heads := u.get(), u.do(session.Op{Kind: replica.Get, Key: []byte(theKey), Heads: true})
			confirmations := 0
			u.observe(func(from, to charter.ID, f frame.Frame) {
				if f, ok := f.(*frame.Verdicts); ok && from == u.seats[1] && to == u.client && f.Verdicts[0] == frame.Confirmed {
					if confirmations++; f.Roster(0).Number == 0 {
						t.Error("it confirms under the old roster")
					}
				}
			})
			u.run(patience)
			u.heal()
			if u.expectGivenUp(read, heads); confirmations == 0 {
				t.Fatal("the test needs the third replica's confirmation")
			}
		})
	}
}

func TestOneLaterResultKeepsASightingFromTheRosterBeforeAWaiver(t *testing.T) {
	t.Parallel()
	u := loseCountersigner(t, 0)
	before := u.get()
	u.run(patience)
	after := u.readUnseenByThird()
	u.waiveCountersigner()
	u.confirmAll()
	confirmedUnder := func(results ...*session.Result) uint64 {
		sighting, hashes := frame.Sighting{}, []wire.Hash{}
		for _, r := range results {
			signed := r.Signed().Authenticator
			sighting.Stream, sighting.Positions, hashes = signed.Stream, append(sighting.Positions, signed.Position), append(hashes, signed.Hash())
		}
		sighting.Digest = frame.DigestOf(0, hashes)
		f := u.node(2).witness.Report(u.client, &frame.Report{Streams: []frame.Sighting{sighting}})
		if f.Verdicts[0] != frame.Confirmed {
			t.Fatalf("the verdict is %v", f.Verdicts[0])
		}
		return f.Roster(0).Number
	}
	waived := u.newest().Roster(0).Number
	if got := [...]uint64{confirmedUnder(before), confirmedUnder(before, after), confirmedUnder(after)}; got != [...]uint64{0, waived, waived} {
		t.Fatalf("they are confirmed under the rosters %v", got)
	}
}
