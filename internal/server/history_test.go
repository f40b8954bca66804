package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// disputedUnion is a union in which a key has been put twice and deleted, long before its last root.
func disputedUnion(t *testing.T, edits ...func(*charter.Draft)) *union {
	t.Parallel()
	u := bootUnion(t, shortRetention, firstSeeds, edits...)
	u.put(theKey, truth)
	u.put("disputed", "first")
	u.put("disputed", "second")
	u.do(session.Op{Kind: replica.Delete, Key: []byte("disputed")})
	u.writeMuch()
	return u
}

func (u *union) ask(server charter.ID, ask func(id uint64) frame.Frame) (answer *frame.Versions) {
	u.t.Helper()
	u.session.AskVersions(server, ask, func(f *frame.Versions) { answer = f })
	u.await(time.Second, "it answers", func() bool { return answer != nil })
	return answer
}

// versionsAt returns how many of the disputed key's three versions a seat's server supplies.
func (u *union) versionsAt(seat replica.Seat) int {
	u.t.Helper()
	return u.versionsOf(u.seats[seat])
}

func (u *union) expectVersions(want int, seats ...replica.Seat) {
	u.t.Helper()
	for _, seat := range seats {
		if have := u.versionsAt(seat); have != want {
			u.t.Fatalf("seat %d has %d versions, not %d", seat, have, want)
		}
	}
}

func TestHistoryOutlivesTheLogsAndEveryDisk(t *testing.T) {
	u := disputedUnion(t)
	u.awaitDropped(0)
	for seat := range replica.Seat(charter.Seats) {
		u.loseDisk(seat, storage.NewMemory(), 10+uint64(seat))
		u.run(patience)
	}
	u.expectVersions(3, 0, 1, 2)
	if u.do(session.Op{Kind: replica.Get, Key: []byte("disputed")}).Found {
		t.Fatal("a deleted key is found")
	}
	u.expectHealth()
}

func TestARogueCannotThinOutARefilledHistory(t *testing.T) {
	for name, spoil := range map[string]func(*frame.Versions) (drop bool){
		"it is silent":               func(*frame.Versions) bool { return true },
		"it says that none are left": func(f *frame.Versions) bool { f.Versions = nil; return false },
		"it sends one at a time":     func(f *frame.Versions) bool { f.Versions = f.Versions[:min(1, len(f.Versions))]; return false },
		"it changes the oldest":      func(f *frame.Versions) bool { f.Versions[len(f.Versions)-1][9]++; return false },
	} {
		t.Run(name, func(t *testing.T) {
			u := disputedUnion(t)
			u.lose(func(from, _ charter.ID, f frame.Frame) bool {
				versions, ok := f.(*frame.Versions)
				return ok && from == u.seats[0] && spoil(versions)
			})
			u.loseDisk(2, storage.NewMemory(), 7)
			u.expectVersions(3, 2)
			u.keep(2*patience, "everyone is trusted", u.allTrusted)
		})
	}
}

func TestVersionsExpireAndRootsStayEqual(t *testing.T) {
	u := disputedUnion(t)
	u.losePower(1, 2) // so that the replicas' ages differ
	u.run(30 * time.Second)
	u.expectVersions(3, 0, 1, 2)
	u.amend(charter.Change{Kind: charter.SetTerm, Name: "history", Term: "40s"})
	u.run(40 * time.Second)
	u.expectVersions(1, 0, 1, 2) // the delete stays for ever
	u.loseDisk(2, storage.NewMemory(), 7)
	u.writeMuch()
	if u.expectVersions(1, 2); u.view(0).Root != u.view(1).Root || u.view(0).Root != u.view(2).Root {
		t.Fatalf("the roots differ\n%s", u)
	}
	u.expectHealth()
}

func TestAHealthySeatDoesNotMoveWhileAStayerFetchesHistory(t *testing.T) {
	u := disputedUnion(t, func(d *charter.Draft) { d.Limits.Grace = charter.Duration(time.Hour) })
	spare := u.outside()
	var shown int
	u.delay(askAgainAfter-moment*10, func(_, to charter.ID, f frame.Frame) bool { // as if there were very many
		versions, ok := f.(*frame.Versions)
		if ok = ok && to == u.seats[2]; ok {
			versions.Versions, shown = versions.Versions[:min(20, len(versions.Versions))], shown+1
		}
		return ok
	})
	u.start(u.seats[2], storage.NewMemory(), 7)
	u.await(promised, "it fetches history", func() bool { return shown > 0 })
	u.amend(chartertest.AddServer("fifth", u.charter.FirmName(u.charter.Member(u.seats[1]).Firm)))
	u.retire(charter.DrainServer, 1)
	u.await(promised, "it has its history", func() bool {
		if u.node(2).charter().Roster(0).Number > 0 {
			t.Fatal("the seat has moved")
		}
		return !u.shard(2).awaitsHistory(u.now)
	})
	u.expectSeat(1, spare)
	u.await(promised, "the successor has it too", func() bool { return u.node(1).Status(0).Recovering == 0 })
	u.expectVersions(3, 0, 1, 2)
}

func TestAFirmsAsksForVersionsHoldUpNoOthers(t *testing.T) {
	u := disputedUnion(t)
	n, flooder := u.node(0), u.charter.Clients()[1]
	if u.charter.Member(flooder).Firm == u.charter.Member(u.client).Firm {
		t.Fatal("the test needs two firms")
	}
	newest := u.do(session.Op{Kind: replica.Get, Key: []byte(theKey), Heads: true}).Heads.OfShard
	for range 10 * maxReadings {
		n.Handle(transport.Peer{Member: flooder, Conn: 2}, &frame.VersionsAsk{From: newest, Along: replica.AlongShard, Limit: frame.MaxVersions})
	}
	if waiting := len(*n.history.readings.Of(u.charter.Member(flooder).Firm)); len(u.jobs) != 1 || waiting > maxReadings {
		t.Fatalf("%d asks are being read at once, and %d wait", len(u.jobs), waiting)
	}
	u.expectVersions(3, 0)
}

// discardedBy returns the digests of the values that a seat's server lists as discarded.
func (u *union) discardedBy(seat replica.Seat) (values []wire.Hash) {
	for _, b := range u.ask(u.seats[seat], func(id uint64) frame.Frame { return &frame.DiscardedAsk{ID: id} }).Versions {
		v, err := replica.ParseVersion(b)
		if u.must(err); !v.Write.Signed(u.checkers[u.client]) {
			u.t.Fatal("a discarded write has lost its signature")
		}
		values = append(values, v.Write.Value)
	}
	return values
}

func TestTheWritesOfADiscardedBranchAreListed(t *testing.T) {
	t.Parallel()
	u := leadTwice(t)
	u.expectOneLogGivenUp()
	undone := map[string]string{"one": "two", "two": "one"}[string(u.do(session.Op{Kind: replica.Get, Key: []byte("split")}).Value)]
	if listed := append(u.discardedBy(1), u.discardedBy(2)...); !slices.Equal(listed, []wire.Hash{wire.Sum([]byte(undone))}) {
		t.Fatalf("the put of %q was undone, and these are listed: %v", undone, listed)
	}
}
