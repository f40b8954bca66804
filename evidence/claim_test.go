package evidence_test

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

type changes = []reference.Change

// versions returns those of one key: a put at the first checkpoint, another put, and a delete at the second checkpoint.
func (s *scene) versions() (first, second, deleted reference.Change) {
	return s.line[1].Changes[17], s.line[2].Changes[0], s.line[4].Changes[0]
}

func asOf(c reference.Change) reference.Query {
	return reference.Query{Spans: reference.Spans{reference.Only(c.Key)}, Through: c.Record.Revision}
}

func liveAsOf(c reference.Change) reference.Query {
	q := asOf(c)
	q.Live = true
	return q
}

func between(after, through reference.Change) reference.Query {
	q := asOf(through)
	q.After, q.Changes = after.Record.Revision, true
	return q
}

func (s *scene) dispute(m *evidence.Claim, at reference.Change, since *epoch.SignedVouch) (*evidence.FalseClaim, error) {
	return proving.NewFalseClaim(s.Checker, m, evidence.Line{Key: at.Key, Revision: at.Record.Revision}, since, s)
}

func TestOnlyAFalseClaimConvicts(t *testing.T) {
	s := newScene()
	first, second, deleted := s.versions()
	rival, invented, unchanged := s.rival[2].Changes[0], second, asOf(second)
	atCheckpoint := reference.Query{Spans: unchanged.Spans, Through: uint64(s.line[1].Clock)}
	invented.Record.Revision++
	unchanged.After, unchanged.Through = second.Record.Revision, invented.Record.Revision
	for name, c := range map[string]struct {
		query      reference.Query
		truth, lie changes
		at         reference.Change
	}{
		"a key left out":          {asOf(second), changes{second}, nil, second},
		"a delete left out":       {asOf(deleted), changes{deleted}, changes{second}, second},
		"a live key left out":     {liveAsOf(second), changes{second}, nil, second},
		"a deleted key as live":   {liveAsOf(deleted), nil, changes{second}, second},
		"a delete among the live": {liveAsOf(deleted), nil, changes{deleted}, deleted},
		"a stale version":         {asOf(second), changes{second}, changes{first}, first},
		"an old key left out":     {atCheckpoint, changes{first}, nil, first},
		"an altered version":      {asOf(second), changes{second}, changes{rival}, rival},
		"an unchanged key":        {unchanged, nil, changes{invented}, invented},
		"a change left out":       {between(first, deleted), changes{second, deleted}, changes{deleted}, second},
		"a change added":          {between(first, deleted), changes{second, deleted}, changes{second, invented, deleted}, invented},
		"a change that differs":   {between(first, deleted), changes{second, deleted}, changes{rival, deleted}, rival},
	} {
		t.Run(name, func(t *testing.T) {
			p := must(s.dispute(s.Claim(s.accused, s.line[4], c.query, c.lie...), c.at, s.vouch(s.line[1])))
			if v := wantText(t, "GUILTY", p); v.Server != s.accused.Server {
				t.Error("it convicts server", v.Server)
			}
			p.Claim = *s.Claim(s.accused, s.line[4], c.query, c.truth...)
			wantText(t, "INVALID: the server signed just what", p)
		})
	}
}

func TestAClaimBeyondWhatIsSettledConvicts(t *testing.T) {
	s := newScene()
	_, second, deleted := s.versions()
	wantText(t, "through which that ledger is settled", must(s.dispute(s.Claim(s.accused, s.line[3], asOf(deleted), second), deleted, nil)))
}

// H2015. The transaction is prepared in the claim's own segment, or in an earlier one.
func TestAClaimPastAnUnfinishedTransactionConvictsOnlyIfThatMayWriteItsKeys(t *testing.T) {
	for _, rules := range []uint16{charter.FourthRules - 1, charter.FourthRules} {
		c, _ := chartertest.New(4, 4, 1, 2, func(d *charter.Draft) { d.Rules = rules })
		u, own := evidencetest.NewUnion(c), c.ShardOf([]byte("{a}"))
		s, elsewhere := u.Shards[own], referencetest.Key(c, 1-own, "other")
		u.Run(own)
		u.Prepare(u.Sign("c1", reference.Txn{Actions: []reference.Action{u.Put("{a}/put", "1"), {Op: reference.Get, Key: []byte("{a}/got")}, u.Put(elsewhere, "1")}}), own)
		for _, wait := range []time.Duration{time.Millisecond, time.Minute} {
			u.Now += reference.Time(wait)
			o := u.Run(own)
			for _, claim := range []struct {
				prefix  string
				ahead   uint64
				isFalse bool
			}{{"{a}/free", 0, false}, {"{a}/got", 0, false}, {"{a}/put", 0, true}, {"{a}", 0, true}, {"untagged", 0, true}, {"{a}/free", 1, true}} {
				q := reference.Query{Spans: reference.Spans{reference.Prefix([]byte(claim.prefix))}, Through: uint64(o.Clock) + claim.ahead}
				p, err := proving.NewFalseClaim(s.Checker, s.Claim(s.Members[0], o, q), evidence.Line{Key: []byte(claim.prefix), Revision: 1}, nil, s)
				if err == nil {
					_, err = must(evidence.Decode(c.Union(), evidence.File(c, p))).(evidence.Proof).Convict(s.Checker)
				}
				if isGuilty := err == nil; isGuilty != (claim.isFalse || rules < charter.FourthRules) {
					t.Errorf("under rules %d, after %v, the proof against %+v gives: %v", rules, wait, claim, err)
				}
			}
		}
	}
}

// H3343. A committed payment's adds wait behind two others, of which one then ends. Each claim is tried before and after a checkpoint.
func TestAClaimMayPassTheKeysThatAWaitingPaymentHasFreed(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 2, func(d *charter.Draft) { d.Rules = charter.FourthRules })
	u, own := evidencetest.NewUnion(c), c.ShardOf([]byte("{a}"))
	s, keys := u.Shards[own], []string{"{a}/busy", "{a}/put", "{a}/quiet", "{a}/stalled"}
	sign := func(actions ...reference.Action) *reference.Txn { return u.Sign("c1", reference.Txn{Actions: actions}) }
	add := func(key string) reference.Action { return evidencetest.Add(key, 1, reference.NoFloor) }
	expectToConvictOf := func(waiting ...string) {
		t.Helper()
		for _, wait := range []time.Duration{time.Millisecond, time.Minute} {
			u.Wait(wait)
			o := u.Run(own)
			for _, key := range keys {
				q := reference.Query{Spans: reference.Spans{reference.Only([]byte(key))}, After: uint64(o.Clock) - 1, Through: uint64(o.Clock), Changes: true}
				p, err := proving.NewFalseClaim(s.Checker, s.Claim(s.Members[0], o, q), evidence.Line{Key: []byte(key), Revision: q.Through}, nil, s)
				if err == nil {
					_, err = must(evidence.Decode(c.Union(), evidence.File(c, p))).(evidence.Proof).Convict(s.Checker)
				}
				if isGuilty := err == nil; isGuilty != slices.Contains(waiting, key) {
					t.Errorf("after %v, the proof against a claim on %q gives: %v", wait, key, err)
				}
			}
		}
	}
	u.Wait(time.Second)
	for _, key := range keys {
		u.Commit(sign(u.Put(key, "0")))
	}
	elsewhere := reference.Action{Op: reference.Get, Key: []byte(referencetest.Key(c, 1-own, "other"))}
	slow := sign(add("{a}/busy"), elsewhere)
	u.Prepare(slow, own)
	u.Prepare(sign(add("{a}/stalled"), elsewhere), own)
	payment := []reference.Action{add("{a}/stalled"), add("{a}/busy"), add("{a}/quiet"), u.Put("{a}/put", "1")}
	for i := range reference.MaxTxnKeys - len(keys) { // so that its writes are the first key and the last three
		payment = append(payment, reference.Action{Op: reference.Get, Key: append([]byte("{a}/got"), byte(i))})
	}
	u.Commit(sign(payment...))
	expectToConvictOf("{a}/busy", "{a}/stalled")
	u.Ask(slow, own, u.Ask(slow, 1-own).Receipt())
	expectToConvictOf("{a}/stalled")
}

func TestADoctoredProofOfAFalseClaimIsInvalid(t *testing.T) {
	s := newScene()
	first, second, _ := s.versions()
	type proof = evidence.FalseClaim
	for want, edits := range map[string][]func(*proof){
		"signature is wrong": {
			func(p *proof) { p.Claim.Lines = nil }, func(p *proof) { p.Claim.Query.Through++ },
			func(p *proof) { p.Claim.Checkpoint = s.invented() }, func(p *proof) { p.Since.Checkpoint = reference.Checkpoint{} },
		},
		"says nothing of": {func(p *proof) { p.Disputed.Key = []byte("trade/3") }},
		"from others":     {func(p *proof) { p.Since = nil }, func(p *proof) { p.Since = s.vouch(s.line[4]) }},
		"not one that this process": {
			func(p *proof) { p.Since = s.Members[0].Sign(p.Since.Vouch) }, func(p *proof) { p.Since = s.vouch(s.line[1], asStandIn) },
			func(p *proof) { p.Since = evidencetest.NewProcess(union, s.accused.Server, 9).Sign(p.Since.Vouch) },
			func(p *proof) { p.Since = s.vouch(s.line[1], func(v *epoch.Vouch) { v.Epoch++ }) },
		},
		"is not here":   {func(p *proof) { p.Versions = p.Versions[:1] }, func(p *proof) { p.Versions[1] = s.rival[2].Changes[0].Version }},
		"does not need": {func(p *proof) { p.Versions = append(p.Versions, first.Version) }, func(p *proof) { p.Nodes = slices.Repeat(p.Nodes, 2) }},
		"do not lead":   {func(p *proof) { p.Entries = append(p.Entries, s.Find(s.rival[4].Point)) }},
	} {
		for _, edit := range edits {
			p := must(s.dispute(s.Claim(s.accused, s.line[4], asOf(second), first), first, s.vouch(s.line[1])))
			edit(p)
			wantText(t, want, p)
		}
	}
}

func TestAReplayThatStopsShortConvictsNobody(t *testing.T) {
	s := newScene()
	_, second, _ := s.versions()
	p := must(s.dispute(s.Claim(s.accused, s.line[1], asOf(second), second), second, nil))
	p.Claim = *s.Claim(s.accused, s.line[3], asOf(second), second)
	wantText(t, "INVALID: the replay does not reach", p)
}

func TestAClaimBeyondItsClockConvictsOnlyWithAVouchForAWriteThatItRulesOut(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1, func(d *charter.Draft) { d.Rules = charter.FifthRules })
	s, client := evidencetest.NewShard(c, 0), referencetest.NewClient(c, "c1", 0)
	named := s.Run(reference.Point{}, hour, client.Put("k", "old", referencetest.Alone))
	read := s.Run(named.Point, 0, client.Get("k"))
	write := s.Run(read.Point, hour+hour/3600, client.Put("k", "new", referencetest.Alone))
	last := s.Run(write.Point, 0, client.Get("k"))
	accused, at := s.Members[0], uint64(s.Find(write.Point).Time)
	accuse := func(through uint64, from *reference.Outcome, by int, to *reference.Outcome) (*evidence.FalseClaim, error) {
		claim := s.Claim(accused, named, reference.Query{Spans: reference.Spans{reference.Only([]byte("k"))}, Through: through}, named.Changes[0])
		p, err := proving.NewBrokenWatermark(s.Checker, claim, evidence.Line{Key: []byte("k"), Revision: through}, from.Point.Index, s.Members[by].Sign(s.Vouch(to)), s)
		if err == nil {
			_, err = p.Convict(s.Checker)
		}
		return p, err
	}
	p, err := accuse(at+1, write, 0, last)
	if err != nil {
		t.Fatal("the liar goes free:", err)
	}
	for name, since := range map[string]*epoch.SignedVouch{"no vouch": nil, "a vouch from before the write": accused.Sign(s.Vouch(read))} {
		p.Since = since
		if _, err := p.Convict(s.Checker); err == nil {
			t.Error("it is convicted with", name)
		}
	}
	if _, err := accuse(at, write, 0, last); err == nil {
		t.Error("a write that the claim allows convicts")
	}
	if _, err := accuse(at+1, write, 1, last); err == nil {
		t.Error("another's vouch convicts")
	}
	if _, err := accuse(at+1, read, 0, read); err == nil {
		t.Error("a read convicts")
	}
}

// Each claim is tried before and after a checkpoint.
func TestUnderRules6OnlyAProcessOnTheRollMayClaimBeyondTheClock(t *testing.T) {
	for _, rules := range []uint16{charter.FifthRules, charter.SixthRules} {
		c, _ := chartertest.New(4, 4, 1, 1, func(d *charter.Draft) { d.Rules = rules })
		s, client := evidencetest.NewShard(c, 0), referencetest.NewClient(c, "c1", 0)
		written := s.Run(reference.Point{}, hour, client.Put("k", "old", referencetest.Alone))
		named := s.Add(&reference.Entry{Index: 2, Prev: written.Point.Hash, Time: hour + 1, CharterHash: c.Hash(), Roll: s.Epoch.Roll()})
		seated, ghost := s.Members[0], evidencetest.NewProcess(c, s.Members[0].Server, 9)
		dispute := func(by *evidencetest.Process, o *reference.Outcome, ahead uint64) (*evidence.FalseClaim, error) {
			q := reference.Query{Spans: reference.Spans{reference.Only([]byte("k"))}, Through: uint64(o.Clock) + ahead}
			return proving.NewFalseClaim(s.Checker, s.Claim(by, o, q, written.Changes[0]), evidence.Line{Key: []byte("k"), Revision: 1}, nil, s)
		}
		expect := func(what string, isFalse bool, by *evidencetest.Process, o *reference.Outcome, ahead uint64) {
			p, err := dispute(by, o, ahead)
			if err == nil {
				_, err = must(evidence.Decode(c.Union(), evidence.File(c, p))).(evidence.Proof).Convict(s.Checker)
			}
			if isGuilty := err == nil; isGuilty != (isFalse && rules == charter.SixthRules) {
				t.Errorf("under rules %d, the proof against %s at entry %d gives: %v", rules, what, o.Point.Index, err)
			}
		}
		expect("a claim before the roll", true, seated, written, 1)
		for _, o := range []*reference.Outcome{named, s.Run(named.Point, 2*hour)} {
			expect("the process in the seat", false, seated, o, 1)
			expect("another incarnation", true, ghost, o, 1)
			expect("another incarnation, within the clock", false, ghost, o, 0)
			s.Epoch.Number++
			expect("a claim in a later epoch", true, seated, o, 1)
			s.Epoch.Number--
		}
	}
}

func TestAProofThatHidesTheRollConvictsNobody(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1, func(d *charter.Draft) { d.Rules = charter.SixthRules })
	s := evidencetest.NewShard(c, 0)
	named := s.Add(&reference.Entry{Index: 1, Time: hour, CharterHash: c.Hash(), Roll: s.Epoch.Roll()})
	o := s.Run(named.Point, 2*hour)
	q := reference.Query{Spans: reference.Spans{reference.Only([]byte("k"))}, Through: uint64(o.Clock) + 1}
	ghost := evidencetest.NewProcess(c, s.Members[0].Server, 9)
	p := must(proving.NewFalseClaim(s.Checker, s.Claim(ghost, o, q), evidence.Line{Key: []byte("k"), Revision: 1}, nil, s))
	p.Claim = *s.Claim(s.Members[0], o, q)
	for all := p.Nodes; len(all) > 0; all = all[:len(all)-1] {
		p.Nodes = all
		if _, err := p.Convict(s.Checker); err == nil {
			t.Errorf("the process in the seat is convicted with %d nodes", len(all))
		}
	}
}
