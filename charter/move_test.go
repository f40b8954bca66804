package charter_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

type seats = [charter.Seats]charter.ID

// oneShard is held by servers 1, 2 and 3. Servers n and n+5 are of one firm.
func oneShard(t testing.TB) *charter.Charter {
	c, _ := chartertest.New(5, 10, 1, 1)
	if c.Seats(0) != (seats{1, 2, 3}) {
		t.Fatal(c.Seats(0))
	}
	return c
}

func TestMovesFormALine(t *testing.T) {
	c0 := oneShard(t)
	c1 := chartertest.Moved(c0, 0, 0, 4)
	c2 := chartertest.Moved(c1, 0, 2, 1)
	moves := c2.Moves(0)
	if c0.Seats(0) != (seats{1, 2, 3}) || c2.Roster(0) != (charter.Roster{Number: 2, Seats: seats{4, 2, 1}}) || c2.Home(0) != c0.Home(0) {
		t.Errorf("from %v to %v", c0.Roster(0), c2.Roster(0))
	}
	if c1.Residents(0, 1) != [2]charter.ID{2, 3} || c2.Residents(0, 1) != [2]charter.ID{4, 2} || c2.Residents(0, 3) != [2]charter.ID{4, 2} || c2.Residents(0, 5) != [2]charter.ID{} {
		t.Error("wrong residents")
	}
	if !c2.Knows(0, c1.Roster(0)) || c1.Knows(0, c2.Roster(0)) || c2.Knows(0, charter.Roster{Number: 1, Seats: seats{5, 2, 3}}) || c2.Knows(1, charter.Roster{}) {
		t.Error("wrong about what it knows")
	}
	if !slices.Equal(c2.Outside(0), []charter.ID{3, 5}) || c2.MayRelease(0, 9) || !slices.Equal(c2.MovedShards(), []charter.Shard{0}) {
		t.Errorf("outside %v", c2.Outside(0))
	}

	got, err := c0.Moved(moves[1], moves[0])
	if !errors.Is(err, charter.ErrUnknownRoster) || got.Digest() != c1.Digest() || got.Digest() == c0.Digest() {
		t.Errorf("out of order: %v, %v", got.Roster(0), err)
	}
	if got, err := c2.Moved(moves[0], moves[1], chartertest.Move(c0, 0, 1, 5)); got != c2 || err != nil {
		t.Errorf("known and conflicting moves: %v", err)
	}
}

func TestWaiverSupersedesALineInEitherOrder(t *testing.T) {
	c0 := oneShard(t)
	old, waiver := chartertest.Move(c0, 0, 0, 6), chartertest.Amend(c0, c0.Waiver(0, seats{1, 4, 5}))
	waived, _ := c0.Amend(waiver)
	if waived.Roster(0) != (charter.Roster{Number: 1 << 32, Seats: seats{1, 4, 5}}) || waived.Home(0) != waived.Seats(0) || waived.MovedShards() != nil {
		t.Fatalf("the waiver gives %v", waived.Roster(0))
	}
	after := chartertest.Move(waived, 0, 1, 9)
	a, _ := waived.Moved(after, old)
	b, err := c0.Moved(old, after)
	if !errors.Is(err, charter.ErrUnknownRoster) {
		t.Errorf("a move before its waiver: %v", err)
	}
	b, _ = b.Amend(waiver)
	b, _ = b.Moved(after)
	for _, c := range []*charter.Charter{a, b} {
		if _, held := c.Held(0, 6); !held || c.Roster(0) != after.Next() || len(c.ShardsOf(6)) != 0 || len(c.EverHeld(6)) != 1 || len(c.ShardsOf(1)) != 1 {
			t.Errorf("the roster is %v", c.Roster(0))
		}
	}
	if a.Digest() != b.Digest() || !bytes.Equal(a.File(), b.File()) {
		t.Error("the order of learning shows")
	}
}

func TestWaiverMayKeepADrainingServer(t *testing.T) {
	founded := oneShard(t)
	for _, leave := range []charter.Change{drain("s1"), chartertest.RotateKey(founded, "s1")} {
		c := chartertest.Amended(founded, leave)
		c = chartertest.Amended(c, c.Waiver(0, seats{1, 4, 5}))
		if wellPlaced(t, c); c.Seats(0) != (seats{1, 4, 5}) || c.Home(0) != (seats{6, 4, 5}) {
			t.Errorf("after %s: seats %v, home %v", leave.Kind, c.Seats(0), c.Home(0))
		}
	}
}

// consented returns a move as the log holds it, before it is certified.
func consented(c *charter.Charter, m charter.Move) charter.Move {
	for i, id := range m.Stayers() {
		m.Signatures[i] = chartertest.KeyOf(c, id).Sign(keys.ForConsent, c.Union(), m.Digest())
	}
	m.Approver = 0
	return m
}

func TestInvalidMoves(t *testing.T) {
	c := oneShard(t)
	bent := func(edit func(*charter.Move)) charter.Move {
		m := chartertest.Move(c, 0, 0, 4)
		edit(&m)
		return m
	}
	signed := func(i int, id charter.ID, purpose keys.Purpose) charter.Move {
		return bent(func(m *charter.Move) { m.Signatures[i] = chartertest.KeyOf(c, id).Sign(purpose, c.Union(), m.Digest()) })
	}
	approved := func(id charter.ID, purpose keys.Purpose) charter.Move {
		return bent(func(m *charter.Move) {
			m.Approver, m.Approval = id, chartertest.KeyOf(c, id).Sign(purpose, c.Union(), m.Digest())
		})
	}
	for i, m := range []charter.Move{
		bent(func(m *charter.Move) { m.Approver = 0 }), approved(1, keys.ForConsent),
		approved(2, keys.ForMoved), approved(3, keys.ForMoved), approved(5, keys.ForMoved), approved(11, keys.ForMoved),
		chartertest.Move(c, 0, 0, 0), chartertest.Move(c, 0, 0, 1), chartertest.Move(c, 0, 0, 2), chartertest.Move(c, 0, 0, 8),
		chartertest.Move(c, 0, 0, 11), chartertest.Move(c, 0, 0, 12),
		signed(0, 1, keys.ForMoved), signed(0, 4, keys.ForMoved), signed(0, 3, keys.ForMoved), signed(0, 2, keys.ForConsent),
		signed(1, 1, keys.ForMoved), signed(1, 4, keys.ForMoved), signed(1, 3, keys.ForConsent), consented(c, chartertest.Move(c, 0, 0, 4)),
		bent(func(m *charter.Move) { m.Signatures[1] = m.Signatures[0] }),
		bent(func(m *charter.Move) { m.Seat = -1 }),
		bent(func(m *charter.Move) { m.From.Number = math.MaxUint64 }),
	} {
		if got, err := c.Moved(m); err == nil || got != c {
			t.Errorf("move %d is accepted", i)
		}
	}
	good := chartertest.Move(c, 0, 0, 4)
	encoded := good.Append(nil)
	for i := range encoded {
		b := slices.Clone(encoded)
		b[i] ^= 1
		var m charter.Move
		m.Read(wire.NewReader(b))
		if got, _ := c.Moved(m); got != c {
			t.Errorf("accepted with byte %d changed", i)
		}
	}
}

// Two servers that each took themselves for the arbiter could approve rival moves.
func TestArbiterChangesOnlyWhenItLeavesService(t *testing.T) {
	c, _ := chartertest.New(8, 16, 1, 16)
	grown := c
	for f := range c.Firms() {
		grown = chartertest.Amended(grown, chartertest.AddServer(fmt.Sprint("added", f), c.FirmName(charter.Firm(f))))
	}
	for shard := range charter.Shard(c.Shards()) {
		roster := c.Roster(shard)
		arbiter := c.Member(c.Arbiter(shard, roster))
		if grown.Arbiter(shard, roster) != arbiter.ID {
			t.Errorf("adding servers has changed the arbiter of shard %d", shard)
		}
		drained := chartertest.Amended(grown, charter.Change{Kind: charter.DrainServer, Name: arbiter.Name})
		next := drained.Member(drained.Arbiter(shard, roster))
		if next.ID == arbiter.ID || slices.ContainsFunc(roster.Seats[:], func(id charter.ID) bool { return c.Member(id).Firm == next.Firm }) {
			t.Errorf("the arbiter of shard %d is %s, after %s was drained", shard, next.Name, arbiter.Name)
		}
		move := chartertest.Move(c, shard, 0, c.Successors(shard, 0)[1])
		move.Approver, move.Approval = arbiter.ID, chartertest.KeyOf(c, arbiter.ID).Sign(keys.ForMoved, c.Union(), move.Digest())
		if err := drained.CheckApproved(&move); err != nil {
			t.Errorf("an earlier approval no longer counts: %v", err)
		}
	}
}

func FuzzMove(f *testing.F) {
	c := oneShard(f)
	good := chartertest.Move(c, 0, 0, 4)
	f.Add(good.Append(nil))
	f.Add(new(consented(c, good)).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		var m charter.Move
		r := wire.NewReader(b)
		if m.Read(r); r.Done() != nil {
			return
		}
		next, _ := c.Moved(m)
		if !bytes.Equal(m.Append(nil), b) || (next != c || c.CheckProposed(&m, keys.ForConsent) == nil) && m.Digest() != good.Digest() {
			t.Error("accepted what nobody signed, or another spelling")
		}
	})
}
