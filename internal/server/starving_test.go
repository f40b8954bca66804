package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// In these tests the rogue in seat 0 shows its stream to seat 1 alone, for longer than grace. Then it shows
// seat 2 another branch from where it was left. Seat 1 must still have the record to compare that with.

func noMoves(d *charter.Draft) { d.Limits.Absence = charter.Duration(time.Hour) }

// keepTheLead stops seat 1 from taking over for seat 2's sake. A rogue can win each election back before
// that does any good, so safety must not rest on it.
func (u *union) keepTheLead() { u.shard(1).takeOverAt = u.now + 24*time.Hour }

// withAndWithoutTakeOver runs a test twice: with seat 1 as it is released, and with the rogue keeping the lead.
func withAndWithoutTakeOver(t *testing.T, test func(t *testing.T, prepare func(*union))) {
	t.Parallel()
	t.Run("seat 1 may take over", func(t *testing.T) { test(t, func(*union) {}) })
	t.Run("the rogue keeps the lead", func(t *testing.T) { test(t, (*union).keepTheLead) })
}

// hideBehindAdmissions has the rogue show seat 2 nothing, and answer its challenges by admitting a loss.
func (u *union) hideBehindAdmissions() {
	u.keepTheLead()
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		hidden := from == u.seats[0] && to == u.seats[2] && !is[*frame.Ping](f) && !is[*frame.Evidence](f)
		return hidden || from == u.seats[2] && u.coverUp(from, to, f)
	}
}

// leaveEarlyTwin returns a copy of the rogue that stands still, while the first process goes on to a newer value.
func (u *union) leaveEarlyTwin(hide func()) *twin {
	early := u.mirror()
	hide()
	u.readOften(3) // so that the signatures which seat 2 is first shown are on both branches
	u.twins = nil
	u.pad(3000)
	u.put(theKey, newer)
	u.shard(0).logEvent(replica.Checkpoint, 0)
	return early
}

// expectProofFromTwin has seat 2 and a new client meet a twin. The rogue must then be proven guilty.
func (u *union) expectProofFromTwin(w *twin) {
	u.t.Helper()
	u.twins, u.everyMoment = []*twin{w}, nil
	u.face(w, u.seats[2], u.client)
	u.diverge(w, 0, 5)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		return from == u.seats[0] && challengeIn(f) != nil || to == u.seats[0] && (is[*frame.Evidence](f) || is[*frame.Reminder](f))
	}
	u.every(TickEvery, func() {
		if w.shard().replica.View().Lead == replica.NoSeat {
			w.shard().logEvent(replica.Campaign, 0)
		}
	})
	u.every(time.Second, func() { w.shard().logEvent(replica.Rejoin, 2) }) // even a suspect is answered that
	u.run(2 * patience)
	u.startClient(2)
	_, _ = u.try(readOfTheKey) // it may be stale, or fail
	u.switchOff(0)
	u.expectExposure()
}

func TestOldBranchShownToAStarvedWitnessIsProven(t *testing.T) {
	for name, then := range map[string]func(u *union){
		"the witnesses meet throughout": func(*union) {},
		"it has restarted": func(u *union) {
			u.part(1, 2)
			u.shard(2).logEvent(replica.Farewell, 0)
			u.start(u.seats[2], u.stop(2), 8)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withAndWithoutTakeOver(t, func(t *testing.T, prepare func(*union)) {
				u := bootUnion(t, shortRetention, firstSeeds, noMoves)
				u.put(theKey, truth)
				early := u.leaveEarlyTwin(func() { prepare(u); u.starve(true) })
				u.run(shortRetention + 2*u.charter.Limits().Grace + 20*time.Second)
				then(u)
				u.expectProofFromTwin(early)
			})
		})
	}
}

// The rogue's stream needed only seat 1's grant, and it answers seat 2's challenges by admitting a loss, so
// nobody suspects it. The old branch ends in a farewell to seat 2, and a higher-numbered stream continues it.
func TestSuccessorOfAnOldBranchShownToAStarvedWitnessIsProven(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, shortRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	u.cutOff(2)
	u.shard(0).logEvent(replica.Farewell, 1)
	u.run(2 * TickEvery)
	early := u.leaveEarlyTwin(u.hideBehindAdmissions)
	u.run(shortRetention + 2*u.charter.Limits().Grace + 20*time.Second)
	early.shard().logEvent(replica.Farewell, 2)
	_, err := early.Seal()
	u.must(err)
	u.expectProofFromTwin(u.clone(early.Node, 9))
}

// Seat 2 is then cut off for just long enough to lose its seat. It does not know that, and signs a read
// with the old branch. It has been away for far less than grace.
func TestForkIsProvenAlthoughAStarvedWitnessThenLosesItsSeat(t *testing.T) {
	t.Parallel()
	near, far := beforeTheFork(t, shortRetention, movesSoon), beforeTheFork(t, shortRetention, movesSoon)
	second := near.seats[2]
	far.switchOff(1)
	far.switchOff(2)
	delete(far.nodes, far.outside())
	far.shard(0).logEvent(replica.Farewell, 2)

	near.hideBehindAdmissions()
	near.lose(func(_, to charter.ID, f frame.Frame) bool { // the rogue asks no outside witness for a release
		return to == near.outside() && is[*frame.Tip](f)
	})
	near.pad(3000)
	near.put(theKey, newer)
	near.shard(0).logEvent(replica.Checkpoint, 0)
	near.run(shortRetention + near.charter.Limits().Grace + 20*time.Second)
	near.cutOff(2)
	near.lose(func(_, to charter.ID, f frame.Frame) bool { // the successor is shown no more history than it needs
		ch := challengeIn(f)
		return to == near.seats[0] && ch != nil && ch.Audit != nil
	})
	near.replaceSeat2()
	near.run(3 * patience)

	far.intercept = nil
	far.takeIn(near, second)
	far.start(far.seats[0], far.backup(0), 9)
	far.campaignEagerly()
	far.expectTruth() // which is stale

	near.intercept = nil
	near.switchOff(0)
	near.expectExposure()
}
