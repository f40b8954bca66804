package charter_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/drafting"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

const noon = "2027-01-31T12:00:00Z"

var atNoon = time.Date(2027, 1, 31, 12, 0, 0, 0, time.UTC)

func survive(s charter.Shard, epoch uint64, survivor string) change {
	return change{Kind: charter.Recover, Shard: s, Epoch: epoch, Term: noon, Name: survivor}
}

func reseat(s charter.Shard, seats, base string) change {
	return change{Kind: charter.Recover, Shard: s, Epoch: 1, Term: noon, Seats: strings.Fields(seats), Base: base}
}

func TestEachRecoveryIsFoundByItsEra(t *testing.T) {
	c, _ := chartertest.New(5, 5, 0, 4)
	c = chartertest.Amended(c, chartertest.RotateKey(c, "s1"))
	c = chartertest.Amended(c, survive(1, 7, c.Called(1)), survive(2, 3, "s2"))
	c = chartertest.Amended(c, setTerm("patience", "1s"))
	c = chartertest.Amended(c, reseat(1, "s4 s2 s3", charter.FormatBase(90, wire.Hash{9})))
	c, err := charter.Parse(c.File())
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []charter.Recovery{
		{Era: 2, Shard: 1, Epoch: 7, Time: atNoon, Survivor: 1},
		{Era: 2, Shard: 2, Epoch: 3, Time: atNoon, Survivor: 2},
		{Era: 4, Shard: 1, Epoch: 1, Time: atNoon, Seats: [3]charter.ID{4, 2, 3}, BaseIndex: 90, BaseHash: wire.Hash{9}},
	} {
		if got := c.Recovery(want.Shard, want.Era); got == nil || !reflect.DeepEqual(*got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	if c.NewestRecovery(1).Era != 4 || c.NewestRecovery(2).Era != 2 || c.At(3).NewestRecovery(1).Era != 2 {
		t.Error("the newest recovery is another")
	}
	if c.NewestRecovery(0) != nil || c.Recovery(1, 3) != nil || c.Recovery(2, 4) != nil || c.Recovery(1, 5) != nil || c.Recovery(1, 0) != nil {
		t.Error("found a recovery that nobody signed")
	}
}

func TestARestoreGoesOnWithoutOnlyServersThatItDoesNotSeat(t *testing.T) {
	c, _ := chartertest.New(5, 5, 0, 4, func(d *charter.Draft) { d.Rules = charter.FifthRules })
	without := func(ch change, names string) change {
		ch.Without = strings.Fields(names)
		return ch
	}
	restore := reseat(1, "s1 s2 s3", "empty")
	amended, err := charter.Parse(chartertest.Amended(c, without(restore, "s5 s4")).File())
	if err != nil || !slices.Equal(amended.NewestRecovery(1).Without, []charter.ID{5, 4}) || amended.Hash() == chartertest.Amended(c, restore).Hash() {
		t.Fatal("the servers are not a signed part of the recovery:", err)
	}
	for _, bad := range []change{without(restore, "s2"), without(restore, "nobody"), without(survive(1, 1, "s1"), "s4")} {
		if _, err := c.Preview(&charter.Amendment{Number: 1, Changes: []change{bad}}); err == nil {
			t.Errorf("%+v is taken", bad)
		}
	}
}

// succession returns an amendment that founds a successor of a union of four firms, signed by all of them.
func succession(t *testing.T, c *charter.Charter, edit ...func(*charter.Amendment)) *charter.Amendment {
	t.Helper()
	a := chartertest.Succession(c, atNoon, slices.Repeat([]string{charter.FormatBase(90, wire.Hash{9})}, c.Shards()))
	for _, e := range edit {
		e(a)
	}
	if err := drafting.SignAmendment(c, a, chartertest.Key("f1"), chartertest.Key("f2"), chartertest.Key("f3"), chartertest.Key("f4")); err != nil {
		t.Fatal(err)
	}
	return a
}

func succeeded(t *testing.T, c *charter.Charter) *charter.Charter {
	t.Helper()
	next, err := c.Succeed(succession(t, c))
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestASuccessorKeepsItsMembersAndHasANewIdentity(t *testing.T) {
	old, private := chartertest.New(4, 4, 1, 3)
	old = chartertest.Amended(old, survive(0, 4, "s1"))
	written := chartertest.Amended(succeeded(t, old), setTerm("patience", "1s"))
	c, err := charter.Parse(written.File())
	if err != nil || c.Hash() != written.Hash() || !bytes.Equal(c.File(), written.File()) {
		t.Fatalf("the file does not give the charter back: %v", err)
	}
	if c.Union() == old.Union() || c.Founding().Version() != 2 || c.Predecessor().Hash() != old.Hash() || c.Named("c1").ID != 5 || old.Predecessor() != nil {
		t.Errorf("union %s was founded at version %d", c.Union(), c.Founding().Version())
	}
	if third := succeeded(t, c); third.Of(old.Union()).Hash() != old.Hash() || third.Of(c.Union()) != c || c.Of(third.Union()) != nil {
		t.Error("a union is not found among its successors' versions, or is among its predecessors'")
	}
	for s := range charter.Shard(c.Shards()) {
		want := charter.Recovery{Era: 2, Shard: s, Time: atNoon, Seats: c.Home(s), BaseIndex: 90, BaseHash: wire.Hash{9}}
		if got := c.NewestRecovery(s); !reflect.DeepEqual(*got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	if caughtUp, err := c.Founding().Amend(c.Amendments(0)[0]); err != nil || caughtUp.Hash() != c.Hash() {
		t.Errorf("a member cannot learn the successor's amendment: %v", err)
	}

	checker := charter.NewChecker(c)
	before, after := charter.NewSigner(old, private[5]).Sign(keys.ForRequests, wire.Hash{1}), charter.NewSigner(c, private[5]).Sign(keys.ForRequests, wire.Hash{1})
	for version := range c.Version() + 1 {
		then, isOld := checker.At(version), version <= old.Version()
		if then.Signed(5, keys.ForRequests, wire.Hash{1}, before) != isOld || then.Signed(5, keys.ForRequests, wire.Hash{1}, after) == isOld {
			t.Errorf("under version %d, a signature counts in the wrong union", version)
		}
	}
	for _, union := range []*charter.Charter{old, c} {
		if err := endorsed(union, 1, old.Councillors()...).Check(checker); !errors.Is(err, charter.ErrUncertified) {
			t.Errorf("the predecessor's council certifies in the successor: %v", err)
		}
	}
}

func TestASuccessionAndItsPredecessorCannotTouchEachOther(t *testing.T) {
	old, _ := chartertest.New(4, 4, 1, 3)
	a := succession(t, old)
	_, adopted := old.Adopt(a)
	_, approved := old.Approved(a.Encode())
	_, amended := old.Amend(certified(old, a))
	if adopted == nil || approved == nil || amended == nil {
		t.Errorf("a running union takes a succession: %v, %v, %v", adopted, approved, amended)
	}
	goesOn := chartertest.Amended(chartertest.Amended(old, setTerm("patience", "1s")), setTerm("patience", "2s"))
	for _, amendment := range goesOn.Amendments(0) {
		if _, err := succeeded(t, old).Amend(amendment); err == nil || errors.Is(err, charter.ErrConflict) {
			t.Errorf("the successor, given a later amendment of its predecessor: %v", err)
		}
	}
}

func TestInvalidSuccessions(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 3)
	for want, edit := range map[string]func(*charter.Amendment){
		"but this is union":    func(a *charter.Amendment) { a.Succession.Predecessor = wire.Hash{1}.String() },
		"not a time":           func(a *charter.Amendment) { a.Succession.Time = "" },
		"each of the 3 shards": func(a *charter.Amendment) { a.Succession.Bases = a.Succession.Bases[1:] },
		"its origins":          func(a *charter.Amendment) { a.Succession.Origins = []string{"0/1", "0/1", "0/01"} },
		"for each base":        func(a *charter.Amendment) { a.Succession.Origins = []string{"0/1"} },
		"shard 2":              func(a *charter.Amendment) { a.Succession.Bases[2] = "" },
		"2 new councillors":    func(a *charter.Amendment) { a.Changes = a.Changes[:2] },
		"leave out":            func(a *charter.Amendment) { a.Changes = append(a.Changes, survive(0, 1, "s1")) },
	} {
		_, err := c.Succeed(succession(t, c, edit))
		refused(t, err, want)
		altered := succession(t, c)
		edit(altered)
		_, err = c.Succeed(altered)
		refused(t, err, "not on these terms")
	}
}

// L197: members that are evicted could not void the recovery.
func TestABaseDefersItsAmendmentsEvictions(t *testing.T) {
	evict := change{Kind: charter.EvictServer, Name: "s1"}
	older, _ := chartertest.New(5, 5, 0, 4)
	newer := chartertest.Amended(older, setTerm("rules", "4"))
	for name, test := range map[string]struct {
		after *charter.Charter
		want  charter.Standing
	}{
		"a base":              {chartertest.Amended(newer, evict, reseat(1, "s2 s3 s4", "empty")), charter.Draining},
		"a survivor":          {chartertest.Amended(newer, evict, survive(1, 1, "s2")), charter.Evicted},
		"the earlier rules":   {chartertest.Amended(older, evict, reseat(1, "s2 s3 s4", "empty")), charter.Evicted},
		"the amendment after": {chartertest.Amended(chartertest.Amended(newer, evict, reseat(1, "s2 s3 s4", "empty")), evict), charter.Evicted},
	} {
		if got := test.after.Member(1).Standing; got != test.want || test.after.DefersEviction(1) != (got == charter.Draining) {
			t.Errorf("with %s the server is %v", name, got)
		}
	}
}

func TestALeaseNeedsTheFourthRulesAndABoundedLength(t *testing.T) {
	older, _ := chartertest.New(5, 5, 0, 4)
	newer := chartertest.Amended(older, setTerm("rules", "4"))
	for _, test := range []struct {
		under   *charter.Charter
		length  string
		isValid bool
	}{{older, "1m", false}, {newer, "4s", false}, {newer, "25h", false}, {newer, "5s", true}, {newer, "1d", true}} {
		_, err := test.under.Preview(&charter.Amendment{Number: test.under.Version() + 1, Changes: []change{setTerm("lease", test.length)}})
		if (err == nil) != test.isValid {
			t.Errorf("under rules %d, %s gives: %v", test.under.Rules(), test.length, err)
		}
	}
}

func TestAFoundingLeaseIsPartOfWhatTheFirmsSign(t *testing.T) {
	union := func(lease time.Duration) wire.Hash {
		c, _ := chartertest.New(5, 5, 0, 4, func(d *charter.Draft) { d.Rules, d.Limits.Lease = charter.FourthRules, charter.Duration(lease) })
		return c.Union()
	}
	if union(0) != union(charter.DefaultLease) || union(0) == union(time.Minute) {
		t.Error("the union's hash does not go by the lease's length")
	}
}
