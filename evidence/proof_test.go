package evidence_test

import (
	"bytes"
	"errors"
	"testing"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
)

func (s *scene) closing(v *epoch.SignedVouch, base reference.Point, era int, x *epoch.Excuse) evidence.Closing {
	successor := s.Successor(base)
	successor.Next.Era, successor.Excuse = era, x
	return evidence.Closing{Vouch: *v, Successor: successor, By: s.accused.Say(&successor)}
}

func (s *scene) sealOfTwin(said, number uint64) (h chain.Head) {
	twin, consent := evidencetest.NewProcess(union, s.accused.Server, 1), &closing.Consent{Number: said}
	for range number {
		by := twin.Say(consent)
		h = by.Head(consent.Append(nil))
	}
	return h
}

// trueNodes are those of an honest member.
func (s *scene) trueNodes(at reference.Checkpoint) trie.Source {
	if at != s.line[1].Checkpoint {
		return nil
	}
	return s.Nodes(at)
}

// lies has the accused commit every offence, and returns the proofs.
func (s *scene) lies() map[string]evidence.Proof {
	line, rival := &s.line, &s.rival
	wrong := func(v, earlier *epoch.SignedVouch) evidence.Proof {
		return must(proving.NewWrongResult(s.Checker, v, earlier, s, s.trueNodes))
	}
	short := func(base reference.Point, era int, x *epoch.Excuse) evidence.Proof {
		return must(proving.NewShortBase(s.closing(s.vouch(line[3]), base, era, x), s))
	}
	excusedBy := func(second *epoch.SignedVouch) evidence.Proof {
		return short(rival[4].Point, 0, &epoch.Excuse{s.excuse(rival[2])[0], *second})
	}
	late := s.closing(s.vouch(line[2]), line[2].Point, 0, nil)
	late.Vouch = *s.vouch(line[3])
	colleague := evidencetest.NewProcess(union, (s.accused.Server+3)%8+1, 1)
	forged, elsewhere := s.excuse(line[2])[1], s.Vouch(rival[2])
	forged.Point, elsewhere.Epoch = rival[2].Point, 9
	return map[string]evidence.Proof{
		"two entries at one index":          must(proving.NewLedgerFork(s.vouch(line[2]), s.vouch(rival[2], asStandIn), nil)),
		"two ledgers of different lengths":  must(proving.NewLedgerFork(s.vouch(line[4]), s.vouch(rival[2]), s)),
		"two seals of one number":           proving.NewSealFork(s.sealOfTwin(1, 1), s.sealOfTwin(2, 1)),
		"a seal that follows another":       proving.NewSealFork(s.sealOfTwin(1, 3), s.sealOfTwin(2, 2)),
		"two first seals":                   proving.NewSealFork(s.sealOfTwin(1, 1), sealing.NewSealer(s.accused.Signer, s.accused.Incarnation, 9).Seal(chain.Nonce{}, [][]byte{{0}}).Parcels[0].Head()),
		"false results":                     wrong(s.vouch(line[3], falseResults), nil),
		"a false first checkpoint":          wrong(s.vouch(line[1], falseRoot), nil),
		"a false later checkpoint":          wrong(s.vouch(line[4], falseRoot), s.vouch(line[2])),
		"a turn to an invented state":       wrong(s.vouch(s.Replay(s.invented(), line[3].Point)), s.vouch(line[1])),
		"a vouch after closing":             &evidence.LateVouch{Closing: late},
		"a base that is too short":          short(line[2].Point, 0, nil),
		"a base on another branch":          short(rival[4].Point, 0, nil),
		"a base that no amendment names":    short(line[2].Point, 1, nil),
		"a survivor's empty base":           short(reference.Point{}, 2, nil),
		"an excuse for a later entry":       short(rival[4].Point, 0, s.excuse(rival[4])),
		"an excuse on its own ledger":       short(line[2].Point, 0, s.excuse(line[2])),
		"an excuse from its own firm":       excusedBy(colleague.Sign(s.Vouch(rival[2]))),
		"an excuse with one vouch twice":    excusedBy(&s.excuse(rival[2])[0]),
		"an excuse whose vouches disagree":  excusedBy(&s.excuse(line[2])[1]),
		"an excuse with a forged vouch":     excusedBy(&forged),
		"an excuse partly of another epoch": excusedBy(s.Members[1].Sign(elsewhere)),
	}
}

func TestEveryLieIsProven(t *testing.T) {
	s := newScene()
	for name, p := range s.lies() {
		if v, err := judge(p); err != nil || v.Guilt == nil || v.Guilt.Process != s.accused.Process || p.Accused() != v.Server {
			t.Errorf("%s: %+v, %v", name, v, err)
		}
	}
}

func TestAProofHasNoValueNoSaltAndNoEarlierRead(t *testing.T) {
	s := newScene()
	p := s.lies()["false results"]
	salt := s.Find(s.line[2].Point).Values[0].Salt()
	for _, secret := range []string{"SECRET", string(salt[:]), "earlier read"} {
		if bytes.Contains(evidence.File(union, p), []byte(secret)) {
			t.Errorf("it has %q", secret)
		}
	}
	wantText(t, `get "trade/17", from c1 of firm f1`, p)
}

func TestWhatTheBuilderLacksCallsForAChallenge(t *testing.T) {
	s := newScene()
	unknown := s.vouch(s.line[3], func(v *epoch.Vouch) { v.Point.Hash[0]++ })
	for _, v := range []*epoch.SignedVouch{unknown, s.vouch(s.line[3], falseRoot), s.vouch(s.line[4], falseResults)} {
		if _, err := proving.NewWrongResult(s.Checker, v, nil, s, s.Nodes); !errors.Is(err, evidence.ErrLacking) {
			t.Errorf("%+v: %v", v.Vouch, err)
		}
	}
	if _, err := proving.NewLedgerFork(unknown, s.vouch(s.line[2]), s); !errors.Is(err, evidence.ErrLacking) {
		t.Errorf("a fork: %v", err)
	}
}

// A career is all that an honest server signs over some epochs, among colleagues who fork and invent states.
type career struct {
	*scene
	vouches    []*epoch.SignedVouch
	successors []evidence.Closing
}

func (c *career) serve(t *rapid.T) {
	if rapid.Bool().Draw(t, "restarts") {
		c.accused = evidencetest.NewProcess(union, c.accused.Server, c.accused.Incarnation[0]+1)
	}
	own, other := &c.line, &c.rival
	if rapid.Bool().Draw(t, "is given the rival") {
		own, other = other, own
	}
	fills, last, misled := rapid.IntRange(0, 3).Draw(t, "fills"), rapid.IntRange(2, 4).Draw(t, "last"), rapid.Bool().Draw(t, "from an invented state")
	for i := 1; i <= last; i++ {
		switch {
		case i <= fills:
			c.vouches = append(c.vouches, c.vouch(own[i], asStandIn))
		case fills > 0 && misled:
			c.vouches = append(c.vouches, c.vouch(c.Replay(c.invented(), own[i].Point)))
		default:
			c.vouches = append(c.vouches, c.vouch(own[i]))
		}
	}
	sign := func(base reference.Point, era int, x *epoch.Excuse) {
		c.successors = append(c.successors, c.closing(c.vouches[0], base, era, x))
	}
	sign(own[rapid.IntRange(last, 4).Draw(t, "base")].Point, 0, nil)
	sign(other[rapid.IntRange(2, 4).Draw(t, "excused base")].Point, 0, c.excuse(other[2]))
	if c.Epoch.Number == 1 {
		sign(reference.Point{}, 1, nil)
	}
	if rapid.Bool().Draw(t, "closes from an old disk") {
		c.accused = evidencetest.NewProcess(union, c.accused.Server, c.accused.Incarnation[0]+1)
		sign(own[1].Point, 0, nil)
	}
	c.NextEpoch(reference.Point{})
}

// attempts returns every proof that can be put together against one vouch.
func (c *career) attempts(v *epoch.SignedVouch) (proofs []evidence.Proof) {
	for _, w := range c.vouches {
		proofs = append(proofs, must(proving.NewLedgerFork(v, w, c)), proving.NewSealFork(v.By.Head(v.Vouch.Append(nil)), w.By.Head(w.Vouch.Append(nil))),
			&evidence.Retreat{Earlier: *v, Later: *w},
			&evidence.LedgerFork{Shorter: *v, Longer: *w, Trail: evidence.Trail{From: w.Point}},
			&evidence.SealFork{First: v.By.Head(v.Vouch.Append(nil)), Second: w.By.Head(w.Vouch.Append(nil))})
	}
	for _, from := range []reference.Checkpoint{{}, c.line[1].Checkpoint, c.invented()} {
		if segment, err := proving.NewSegment(c.Checker, from, &v.Vouch, c, c.Nodes(from)); err == nil {
			proofs = append(proofs, &evidence.WrongResult{Vouch: *v, Segment: *segment})
			for _, start := range c.vouches {
				proofs = append(proofs, &evidence.WrongResult{Vouch: *v, Start: start, Segment: *segment})
			}
		}
	}
	for _, closing := range c.successors {
		closing.Vouch = *v
		p := must(proving.NewShortBase(closing, c))
		proofs = append(proofs, p, &evidence.LateVouch{Closing: closing}, &evidence.ShortBase{Closing: closing, Trail: evidence.Trail{From: closing.Successor.Next.Base}})
		for _, from := range []reference.Point{v.Point, c.line[2].Point, c.rival[2].Point} {
			proofs = append(proofs, &evidence.ShortBase{Closing: closing, Trail: p.Trail, Refutation: &evidence.Trail{From: from}})
		}
	}
	return proofs
}

func TestNothingThatAnHonestServerSignsConvictsIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := career{scene: newScene()}
		c.serve(t)
		c.serve(t)
		for _, v := range c.vouches {
			for _, p := range c.attempts(v) {
				if g, err := p.Convict(c.Checker); err == nil {
					t.Fatalf("framed by a %T: %+v", p, g)
				}
			}
		}
	})
}

func TestWhatIsCloseToALieIsNone(t *testing.T) {
	s := newScene()
	v, successor := s.Vouch(s.line[2]), s.Successor(s.line[2].Point)
	both := s.accused.Sealer.Seal(chain.Nonce{}, [][]byte{v.Append(nil), successor.Append(nil)}).Parcels[0]
	closing := evidence.Closing{Vouch: epoch.SignedVouch{Vouch: v, By: both.Authenticator(0)}, Successor: successor, By: both.Authenticator(1)}
	wantText(t, "not under a later seal", &evidence.LateVouch{Closing: closing})

	ofAnotherShard := s.vouch(s.rival[2], func(v *epoch.Vouch) { v.Shard++ })
	wantText(t, "not of one process, shard and epoch", must(proving.NewLedgerFork(&closing.Vouch, ofAnotherShard, s)))

	grown, x := chartertest.Amended(union, chartertest.AddServer("s9", "f4")), s.excuse(s.rival[2])
	x[1] = *evidencetest.NewProcess(grown, grown.Named("s9").ID, 1).Sign(x[1].Vouch)
	if _, err := judge(must(proving.NewShortBase(s.closing(&closing.Vouch, s.rival[2].Point, 0, x), s))); !evidence.IsUndecided(err) {
		t.Errorf("an excuse by a server that this charter lacks: %v", err)
	}
}

func TestARecoveryExcusesOnlyTheEpochThatItNames(t *testing.T) {
	s := newScene()
	s.NextEpoch(reference.Point{})
	wantText(t, "GUILTY", must(proving.NewShortBase(s.closing(s.vouch(s.line[1]), reference.Point{}, 1, nil), s)))
}

// The file's check is made anew each time, as a forger would.
func TestNoByteOfAProofCanChange(t *testing.T) {
	s := newScene()
	for name, p := range s.lies() {
		file := evidence.File(union, p)
		for i := itemStart; i < len(file)-checkSize; i += 1 + i/512 {
			file[i] ^= 1
			if item, err := evidence.Decode(union.Union(), rechecked(file)); err == nil {
				if _, err := item.(evidence.Proof).Convict(s.Checker); err == nil {
					t.Errorf("%s: byte %d of %d can change", name, i, len(file))
				}
			}
			file[i] ^= 1
		}
	}
}
