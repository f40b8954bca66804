package server

import (
	"errors"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// restoreAfter takes a backup, lets something happen, and starts the union again from the backup.
// It then confirms a write of "restored" to theKey.
func (u *union) restoreAfter(meanwhile func()) {
	u.t.Helper()
	disks := [...]*storage.Memory{u.backup(0), u.backup(1), u.backup(2)}
	meanwhile()
	u.charter = chartertest.Amended(u.charter, charter.Change{Kind: charter.Restore, Term: time.Unix(1e9, 0).UTC().Format(time.RFC3339)})
	for seat, id := range u.seats {
		u.start(id, disks[seat], 9)
	}
	u.startClient(9)
	u.expectHealth()
	u.put(theKey, "restored")
	u.confirm()
}

// A restore rolls back every disk, so the rogue holds signatures of each honest server that its disk knows nothing
// of. Long afterwards it shows both at once. If both gave up their logs, the rogue would have the only copy.
func TestSignaturesFromBeforeARestoreCannotEmptyTheShard(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	var kept []chain.Authenticator
	u.restoreAfter(func() {
		for seed := range uint64(3) {
			u.readOften(5)
			kept = append(kept, u.head(1), u.head(2))
			u.losePower(1, 2+seed)
			u.losePower(2, 2+seed)
		}
	})
	u.rogue(0)
	for _, signed := range kept {
		u.deliver(u.seats[0], signed.Stream.Server, &frame.Reminder{Roster: u.shard(0).roster.Number, Authenticator: signed})
		for _, to := range u.seats[1:] {
			u.deliver(u.seats[0], to, &frame.Tip{Authenticator: signed})
			u.challenge(0, to, &evidence.Challenge{Accused: signed.Stream.Server, Audit: &evidence.AuditDemand{Target: signed}})
		}
	}
	u.switchOff(0)
	if u.run(promised); u.view(1).Last == 0 && u.view(2).Last == 0 {
		t.Fatalf("both honest replicas have given up a write that was confirmed after the restore\n%s", u)
	}
	if u.expectValue("restored"); u.distrusted(1) || u.distrusted(2) {
		t.Fatalf("an honest server is suspected\n%s", u)
	}
}

func TestDiskThatGoesBackAfterARestoreIsRefilled(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	before := u.backup(2)
	u.restoreAfter(func() {})
	after := u.backup(2)
	for i, disk := range []*storage.Memory{after, before} {
		u.put(theKey, truth)
		u.readOften(5)
		u.start(u.seats[2], disk, uint64(20+i))
		u.run(patience)
		u.expectHealth()
	}
}

// A restore also rolls back the table of sessions. The rogue has kept a signed write that was applied and
// confirmed after the backup, and applies it again, over one that was confirmed after the restore.
func TestWriteFromBeforeARestoreCannotApplyAgain(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	var signed *frame.Requests
	u.restoreAfter(func() {
		u.observe(func(_, _ charter.ID, f frame.Frame) {
			if requests, ok := f.(*frame.Requests); ok && requests.Calls[0].Request.Op == replica.Put {
				signed = requests
			}
		})
		u.put(theKey, "from before")
		u.confirm()
		u.intercept = nil
	})
	u.rogue(0)
	u.deliver(u.client, u.seats[0], signed)
	u.run(patience)
	u.expectValue("restored")
}

// restoreUnknownToClient restores the union, and starts the client from the charter as it was before.
func (u *union) restoreUnknownToClient() {
	founding := u.charter
	u.restoreAfter(func() {})
	restored := u.charter
	u.charter = founding
	u.startClient(10)
	u.charter = restored
}

// A client that starts from a charter without the waiver numbers its first write too low.
func TestClientThatHasNotHeardOfARestoreWritesAtOnce(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.restoreUnknownToClient()
	u.put(theKey, "first")
	u.expectValue("first")
}

// The client hears of the restore while its first write, which it has numbered too low, is held up. A later
// write must not tell the shard that the client is done with that one, or nobody could say that it was never applied.
func TestWriteNumberedBeforeARestoreIsNotOvertaken(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.restoreUnknownToClient()
	u.lose(func(_, _ charter.ID, f frame.Frame) bool {
		requests, ok := f.(*frame.Requests)
		return ok && requests.Calls[0].Request.Seq == 0
	})
	var outcomes []error
	for _, key := range []string{theKey, "later"} {
		u.session.Start(session.Op{Kind: replica.Put, Key: []byte(key), Value: []byte("first")}, promised, func(_ *session.Result, err error) { outcomes = append(outcomes, err) })
		u.run(100 * time.Millisecond)
		u.must(u.session.Learn(u.charter))
	}
	u.intercept = nil
	u.await(2*promised, "both writes have ended", func() bool { return len(outcomes) == 2 })
	u.must(errors.Join(outcomes...))
	u.expectValue("first")
}
