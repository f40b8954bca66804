package epoch_test

import (
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/epoch/epochtest"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

var (
	union, _ = chartertest.New(4, 8, 1, 2)
	present  = func() epoch.Epoch {
		e := epochtest.AtHome(union, 0, 3)
		e.Base = point(10, 'a')
		return e
	}()
	spare = epochtest.Process(union.Candidates(0)[3], 0)
	now   = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
)

func point(index uint64, branch byte) reference.Point {
	return reference.Point{Index: index, Hash: wire.Hash{branch, byte(index)}}
}

func TestWhichVouchesMakeAReceipt(t *testing.T) {
	standIn := func(v *epoch.SignedVouch) { v.Results, v.Checkpoint = wire.Hash{}, reference.Checkpoint{} }
	for name, tc := range map[string]struct {
		edit     func(v *epoch.Vouches, by *epoch.Seats, synced *[3]bool)
		accepted bool
	}{
		"all three":             {func(*epoch.Vouches, *epoch.Seats, *[3]bool) {}, true},
		"one stand-in":          {func(v *epoch.Vouches, _ *epoch.Seats, _ *[3]bool) { standIn(&v[1]) }, true},
		"no nonce needed":       {func(v *epoch.Vouches, _ *epoch.Seats, s *[3]bool) { v[2].NeedsNonce, s[2] = false, false }, true},
		"two stand-ins":         {func(v *epoch.Vouches, _ *epoch.Seats, _ *[3]bool) { standIn(&v[1]); standIn(&v[2]) }, false},
		"other results":         {func(v *epoch.Vouches, _ *epoch.Seats, _ *[3]bool) { v[2].Results[1]++ }, false},
		"another root":          {func(v *epoch.Vouches, _ *epoch.Seats, _ *[3]bool) { v[2].Checkpoint.Root[1]++ }, false},
		"a stand-in on a fork":  {func(v *epoch.Vouches, _ *epoch.Seats, _ *[3]bool) { standIn(&v[2]); v[2].Point = point(11, 'b') }, false},
		"another epoch":         {func(v *epoch.Vouches, _ *epoch.Seats, _ *[3]bool) { v[1].Epoch++ }, false},
		"a leader not synced":   {func(_ *epoch.Vouches, _ *epoch.Seats, s *[3]bool) { s[0] = false }, false},
		"a follower not synced": {func(_ *epoch.Vouches, _ *epoch.Seats, s *[3]bool) { s[2] = false }, false},
		"a restarted member":    {func(_ *epoch.Vouches, by *epoch.Seats, _ *[3]bool) { by[1] = epochtest.Process(by[1].Server, 1) }, false},
		"an outsider":           {func(_ *epoch.Vouches, by *epoch.Seats, _ *[3]bool) { by[2] = spare }, false},
		"one member twice":      {func(_ *epoch.Vouches, by *epoch.Seats, _ *[3]bool) { by[2] = by[1] }, false},
	} {
		v := epochtest.Vouches(union, &present, epoch.Vouch{Point: point(11, 'a'), Results: wire.Hash{1}, NeedsNonce: true})
		by, synced := present.Seats, [3]bool{true, true, true}
		tc.edit(v, &by, &synced)
		for i := range v {
			v[i].By = epochtest.Sign(union, by[i], &v[i].Vouch, synced[i])
		}
		decoded, r := new(epoch.Vouches), wire.NewReader(v.Append(nil, nil))
		decoded.Read(r, nil)
		for _, v := range []*epoch.Vouches{v, decoded} {
			if got := v.Check(charter.NewChecker(union)) == nil && v.Of(&present); got != tc.accepted {
				t.Errorf("%s: accepted is %v", name, got)
			}
		}
	}
}

// propose has the servers in the given seats sign the next epoch, and the others consent.
func propose(c *charter.Charter, next epoch.Epoch, closers ...int) *closing.Proposal {
	p := &closing.Proposal{Next: next}
	for seat := range p.Backers {
		p.Backers[seat].Closes = slices.Contains(closers, seat)
		p.Backers[seat].By = epochtest.Sign(c, next.Seats[seat], p.Statement(seat), true)
	}
	decoded := new(closing.Proposal)
	decoded.Read(wire.NewReader(p.Append(nil, new(chain.Table))), new(chain.Table))
	return decoded
}

func successor(edit func(*epoch.Epoch)) epoch.Epoch {
	next := epoch.Epoch{Number: 4, Base: point(12, 'a'), Seats: epoch.Seats{present.Seats[1], present.Seats[0], spare}}
	edit(&next)
	return next
}

func TestWhichProposalsTheCouncilTakes(t *testing.T) {
	plain := successor(func(*epoch.Epoch) {})
	colleague := epochtest.Process((present.Leader()+3)%8+1, 0)
	edited := func(edit func(*closing.Proposal)) *closing.Proposal {
		p := propose(union, plain, 0, 1)
		edit(p)
		return p
	}
	for name, tc := range map[string]struct {
		p     *closing.Proposal
		taken bool
	}{
		"two closers":               {propose(union, plain, 0, 1), true},
		"a closer that restarted":   {propose(union, successor(func(e *epoch.Epoch) { e.Seats[0] = epochtest.Process(e.Leader(), 1) }), 0, 1), true},
		"one closer":                {propose(union, plain, 0), false},
		"an outsider as the second": {propose(union, plain, 0, 2), false},
		"an epoch that is skipped":  {propose(union, successor(func(e *epoch.Epoch) { e.Number++ }), 0, 1), false},
		"an epoch that has ended":   {propose(union, successor(func(e *epoch.Epoch) { e.Number-- }), 0, 1), false},
		"a base that goes back":     {propose(union, successor(func(e *epoch.Epoch) { e.Base = point(9, 'a') }), 0, 1), false},
		"a rival of the base":       {propose(union, successor(func(e *epoch.Epoch) { e.Base = point(10, 'b') }), 0, 1), false},
		"two seats for a firm":      {propose(union, successor(func(e *epoch.Epoch) { e.Seats[2] = colleague }), 0, 1), false},
		"an era with no amendment":  {propose(union, successor(func(e *epoch.Epoch) { e.Era = 1 }), 0, 1), false},
		"a base changed afterwards": {edited(func(p *closing.Proposal) { p.Next.Base = point(11, 'a') }), false},
		"a closer that is not synced": {edited(func(p *closing.Proposal) {
			p.Backers[1].By = epochtest.Sign(union, p.Next.Seats[1], p.Statement(1), false)
		}), false},
		"another incarnation's consent": {edited(func(p *closing.Proposal) {
			p.Backers[2].By = epochtest.Sign(union, epochtest.Process(spare.Server, 1), p.Statement(2), true)
		}), false},
		"a consent to an earlier epoch": {edited(func(p *closing.Proposal) {
			p.Backers[2].By = epochtest.Sign(union, spare, &closing.Consent{Number: 3}, true)
		}), false},
	} {
		if err := tc.p.Check(charter.NewChecker(union), &present, now); (err == nil) != tc.taken {
			t.Errorf("%s: %v", name, err)
		}
	}
	evicted := chartertest.Amended(union, charter.Change{Kind: charter.EvictServer, Name: union.Member(spare.Server).Name})
	if propose(union, plain, 0, 1).Check(charter.NewChecker(evicted), &present, now) == nil {
		t.Error("an evicted server is seated")
	}
}

func TestOnlyTheSurvivorClosesAloneAndOnlyInTime(t *testing.T) {
	recovering := func(number uint64) *charter.Checker {
		survivor := union.Member(present.Seats[1].Server).Name
		return charter.NewChecker(chartertest.Amended(union, charter.Change{Kind: charter.Recover, Name: survivor, Epoch: number, Term: now.Format(time.RFC3339)}))
	}
	next := successor(func(e *epoch.Epoch) { e.Era = 1 })
	if err := propose(union, next, 0).Check(recovering(3), &present, now); err != nil {
		t.Errorf("the survivor cannot close: %v", err)
	}
	another := successor(func(e *epoch.Epoch) { e.Era, e.Seats[0], e.Seats[1] = 1, e.Seats[1], e.Seats[0] })
	for name, err := range map[string]error{
		"after an hour":       propose(union, next, 0).Check(recovering(3), &present, now.Add(closing.RecoveryLapse+time.Second)),
		"in another epoch":    propose(union, next, 0).Check(recovering(2), &present, now),
		"before its time":     propose(union, next, 0).Check(recovering(3), &present, now.AddDate(-1, 0, 0)),
		"by another member":   propose(union, another, 0).Check(recovering(3), &present, now),
		"with a mere consent": propose(union, next, 1).Check(recovering(3), &present, now),
		"in the old era":      propose(union, successor(func(*epoch.Epoch) {}), 0).Check(recovering(3), &present, now),
	} {
		if err == nil {
			t.Errorf("an epoch is closed alone %s", name)
		}
	}
}

type line []reference.Point

func (l line) Has(p reference.Point) bool { return slices.Contains(l, p) }

func TestTheRuleForSigningABase(t *testing.T) {
	own := line{point(9, 'a'), point(10, 'a'), point(11, 'a'), point(12, 'a')}
	for _, tc := range []struct {
		ledger        line
		vouched, base reference.Point
		may           bool
	}{
		{own, point(11, 'a'), point(11, 'a'), true},
		{own, point(11, 'a'), point(12, 'a'), true},
		{own, point(11, 'a'), point(10, 'a'), false}, // it takes back a vouch
		{own, point(11, 'a'), point(13, 'a'), false}, // it does not hold the base
		{own, point(11, 'b'), point(12, 'a'), false},
		{own, point(9, 'a'), point(9, 'a'), false},
		{line{point(10, 'b'), point(11, 'b')}, point(11, 'b'), point(11, 'b'), false},
	} {
		if closing.MaySign(&present, tc.ledger, tc.vouched, tc.base) != tc.may {
			t.Errorf("having vouched for %v, signing %v is not %v", tc.vouched, tc.base, tc.may)
		}
	}
}

func TestOnlyAForkExcusesAFollower(t *testing.T) {
	vouches := func(e epoch.Epoch, p reference.Point) *epoch.Vouches {
		return epochtest.Vouches(union, &e, epoch.Vouch{Point: p})
	}
	rival, own, earlier := vouches(present, point(11, 'b')), vouches(present, point(11, 'a')), vouches(epochtest.AtHome(union, 0, 2), point(11, 'b'))
	for name, tc := range map[string]struct {
		seat int
		x    epoch.Excuse
		may  bool
	}{
		"both others":          {1, epoch.Excuse{rival[0], rival[2]}, true},
		"the leader twice":     {1, epoch.Excuse{rival[0], rival[0]}, false},
		"only the follower":    {1, epoch.Excuse{own[0], rival[2]}, false},
		"only the leader":      {1, epoch.Excuse{rival[0], own[2]}, false},
		"the same entry":       {1, epoch.Excuse{own[0], own[2]}, false},
		"an earlier epoch's":   {1, epoch.Excuse{earlier[0], earlier[2]}, false},
		"for the leader":       {0, epoch.Excuse{rival[1], rival[2]}, false},
		"with its own in both": {2, epoch.Excuse{rival[0], rival[2]}, false},
	} {
		if closing.MayLeaveOut(&present, present.Seats[tc.seat].Server, point(11, 'a'), &tc.x) != tc.may {
			t.Errorf("%s: the excuse is not %v", name, tc.may)
		}
	}
}

func FuzzStatementsHaveOneEncoding(f *testing.F) {
	v := epochtest.Vouches(union, &present, epoch.Vouch{Point: point(11, 'a'), Results: wire.Hash{1}, NeedsNonce: true})
	for _, s := range []epoch.Statement{
		&v[0].Vouch, &epoch.Vouch{Epoch: 1}, &closing.Consent{Number: 1}, &epoch.Successor{Next: present, Excuse: &epoch.Excuse{v[0], v[1]}},
		&closing.Report{Flags: closing.Full | closing.HasEnd, End: present.Base, Complains: []charter.ID{1}, Asks: []charter.ID{2}, Marks: []closing.Mark{{Server: 1, Epoch: 2}}, Wishes: []epoch.Seats{present.Seats}, Kept: closing.Kept{Era: 1, Index: 2}},
	} {
		if parsed, err := closing.ParseStatement(s.Append(nil)); err != nil || !reflect.DeepEqual(parsed, s) {
			f.Errorf("%+v is decoded as %+v, %v", s, parsed, err)
		}
		f.Add(s.Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := closing.ParseStatement(b); err == nil && !slices.Equal(s.Append(nil), b) {
			t.Errorf("%x is another spelling of %x", b, s.Append(nil))
		}
	})
}

func TestRetiredCouncillorsBeginNoEpoch(t *testing.T) {
	e := epochtest.Certify(union, present)
	signer := union.Member(e.Decision.Certificate.Signatures[0].Councillor).Name
	amended := chartertest.Amended(union, chartertest.RotateKey(union, signer))
	checker := charter.NewChecker(amended)
	if e.Check(checker) != nil || e.CheckNew(checker) == nil {
		t.Error("an old decision must still stand in a receipt, and must begin no epoch")
	}
	if err := epochtest.Certify(amended, present).CheckNew(checker); err != nil {
		t.Errorf("the new councillors' decision: %v", err)
	}
}

// H2062. Of ten councillors three may be rogues, and those may be the three that have signed.
func TestACertificateOutlastsTheGrowthOfItsCouncilWhileOneSignerMustBeHonest(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	e := epochtest.Certify(c, epochtest.AtHome(c, 0, 1))
	for _, rules := range []int{charter.FourthRules - 1, charter.FourthRules} {
		grown := chartertest.Amended(c, charter.Change{Kind: charter.SetTerm, Name: "rules", Term: strconv.Itoa(rules)})
		for firms := 5; firms <= 10; firms++ {
			firm := "f" + strconv.Itoa(firms)
			grown = chartertest.Amended(grown, chartertest.AddFirm(firm), chartertest.AddCouncillor(firm))
			if want := rules < charter.FourthRules || firms == 10; e.IsRetired(grown) != want {
				t.Errorf("with %d firms under rules %d, retired is not %v", firms, rules, want)
			}
		}
		grown = grown.At(2)
		if !e.IsRetired(chartertest.Amended(grown, chartertest.RotateKey(grown, "council-f1"))) {
			t.Errorf("under rules %d it outlasts one of its signers", rules)
		}
	}
}
