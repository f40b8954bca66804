package server

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/replica"
)

var createTheKey = session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte("mine"), If: true}

func (u *union) replyTo(op session.Op) *replica.Reply {
	reply, err := replica.ParseReply(u.do(op).Signed().Entry)
	u.must(err)
	return reply
}

// lookUpAt2 brings seat 2 one report, with a reply so many times, and returns the verdicts.
func (u *union) lookUpAt2(reply *replica.Reply, after replica.ShortPoint, times int) []frame.Verdict {
	sighting := frame.Sighting{Stream: u.head(0).Stream, Reply: reply.Append(nil), After: after}
	return u.node(2).witness.Report(u.client, &frame.Report{Streams: slices.Repeat([]frame.Sighting{sighting}, times)}).Verdicts
}

// unionWithExpiredVersions has written the key several times, so long ago that only its newest version is left.
func unionWithExpiredVersions(t *testing.T) (u *union, first *replica.Reply) {
	u = waryUnion(t)
	first = u.replyTo(session.Op{Kind: replica.Put, Key: []byte(theKey)})
	u.writeOften(theKey, 3)
	u.writeMuch()
	u.confirm()
	for seat := range replica.NoSeat {
		u.node(seat).store.Age(2 * u.charter.Limits().History)
	}
	u.await(promised, "the old versions have expired", func() bool { return u.lookUpAt2(first, replica.ShortPoint{}, 1)[0] == frame.Gone })
	return u, first
}

// Seat 2's verdicts are replaced by the one that it gives when it doubts a reply, until the client brings the replies themselves.
func TestConflictsOnAKeyWithExpiredVersionsAreConfirmed(t *testing.T) {
	u, first := unionWithExpiredVersions(t)
	lookups := 0
	u.observe(func(from, to charter.ID, f frame.Frame) {
		switch f := f.(type) {
		case *frame.Report:
			if from == u.client && len(f.Streams[0].Reply) > 0 {
				lookups++
			}
		case *frame.Verdicts:
			if from == u.seats[2] && to == u.client && lookups == 0 && len(f.Verdicts) == 1 {
				f.Verdicts[0], f.Spans = frame.Gone, []frame.Span{{Through: chain.MaxPosition, Roster: frame.AnyRoster}}
			}
		}
	})
	oldSwap := createTheKey
	oldSwap.Expect = first.Index
	u.do(createTheKey)
	u.do(oldSwap)
	u.writeMuch()
	if u.confirm(); lookups == 0 {
		t.Fatal("nothing was looked up")
	}
}

// A new client has no point to bring. The shard remembers its last write, both before the next root and after.
func TestOnlyConflictOfANewClientIsConfirmed(t *testing.T) {
	u, _ := unionWithExpiredVersions(t)
	conflict := u.replyTo(createTheKey)
	for range 2 {
		if u.run(patience); u.lookUpAt2(conflict, replica.ShortPoint{}, 1)[0] != frame.Confirmed {
			t.Fatal("a true conflict is not confirmed")
		}
		u.asAnotherClient(u.writeMuch)
	}
}

func TestFirstConflictOfANewClientThatWritesOnIsConfirmed(t *testing.T) {
	knownbug.Open(t, "H223", "a true conflict is given up")
	u, _ := unionWithExpiredVersions(t)
	conflict := u.replyTo(createTheKey)
	u.writeMuch()
	if u.confirm(); u.lookUpAt2(conflict, replica.ShortPoint{}, 1)[0] == frame.Gone {
		t.Fatal("a true conflict is given up")
	}
}

// Nothing bounds these lookups, so they go through the key's whole history. All but the first go by shortcuts.
func TestConflictsOnAKeyWithThousandsOfVersionsAreLookedUpInTime(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	for range 5 {
		for range 900 {
			u.session.Start(session.Op{Kind: replica.Put, Key: []byte(theKey)}, promised, func(_ *session.Result, err error) { u.must(err) })
		}
		u.await(promised, "the writes are done", func() bool { return u.session.UnderWay() == 0 })
	}
	conflict := u.replyTo(createTheKey)
	u.writeMuch()
	u.confirm()
	for range 3 {
		u.lookUpAt2(conflict, replica.ShortPoint{}, 1)
		u.run(patience)
	}
	if verdicts := u.lookUpAt2(conflict, replica.ShortPoint{}, 100); slices.Max(verdicts) != frame.Confirmed {
		t.Fatalf("the verdicts are %v", verdicts)
	}
}

// A create has applied. Two firms say that it failed much later, at a true point, where the key's history agrees with that.
// They may also have shown the client any point beforehand, but none of this log that is as late as the create.
func TestConflictIsNotConfirmedIfItsWriteWasAppliedEarlier(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.writeOften(theKey, 40)
	before := u.replyTo(session.Op{Kind: replica.Delete, Key: []byte(theKey)}).Point()
	lie := u.replyTo(createTheKey)
	u.asAnotherClient(func() { u.writeOften(theKey, 100) })
	var honest *replica.Reply
	u.asAnotherClient(func() { honest = u.replyTo(createTheKey) })
	lie.Status, lie.Index, lie.Print, lie.Record = honest.Status, honest.Index, honest.Print, honest.Record
	for range 2 { // while the shard remembers the result, and once it has forgotten
		u.run(patience)
		for _, after := range []replica.ShortPoint{{}, before, {Index: honest.Index - 1}, {Index: 1 << 60}} {
			if ofHonest, ofLie := u.lookUpAt2(honest, after, 1)[0], u.lookUpAt2(lie, after, 2); ofHonest != frame.Confirmed || slices.Min(ofLie) != frame.Gone {
				t.Fatalf("after %d the verdict on the true conflict is %d, and on the false one %d", after.Index, ofHonest, ofLie)
			}
		}
		u.writeMuch()
	}
}
