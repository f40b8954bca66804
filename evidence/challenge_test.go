package evidence_test

import (
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
)

func (s *scene) replayed(v *epoch.SignedVouch, from reference.Checkpoint) *evidence.Answer {
	return &evidence.Answer{Final: s.Final(s.line[1]), Segment: must(proving.NewSegment(s.Checker, from, &v.Vouch, s, s.Nodes(from)))}
}

func (s *scene) loss(v *epoch.SignedVouch) *evidence.Loss {
	return proving.NewLoss(s.accused.Signer, chain.Incarnation{2}, v)
}

func TestAnswers(t *testing.T) {
	s := newScene()
	v, standIns := s.vouch(s.line[3]), s.vouch(s.line[3], asStandIn)
	false3, invented := s.vouch(s.line[3], falseResults), s.vouch(s.Replay(s.invented(), s.line[3].Point))
	truncated := func(o *reference.Outcome) *evidence.Answer {
		return must(proving.NewTruncatedAnswer(s.Checker, s.Final(o), s.Nodes(o.Checkpoint)))
	}
	selfMade := s.replayed(invented, s.invented())
	for i := range selfMade.Final.Vouches {
		selfMade.Final.Vouches[i].Checkpoint = s.invented()
	}
	s.NextEpoch(s.line[3].Point)
	stays := s.Final(s.line[4])
	s.Members[2] = evidencetest.NewProcess(union, (s.accused.Server+3)%8+1, 1)
	s.NextEpoch(s.line[3].Point)
	for _, c := range []struct {
		vouch  *epoch.SignedVouch
		answer *evidence.Answer
		want   string
	}{
		{v, s.replayed(v, s.line[1].Checkpoint), "with entries 2 to 3, which replay cleanly"},
		{standIns, &evidence.Answer{Entry: s.Find(v.Point)}, "with the entry"},
		{v, truncated(s.line[4]), "drop that ledger from 2026-01-01T03:00"},
		{v, &evidence.Answer{Final: s.Final(s.line[4])}, "in which it has no seat"},
		{v, &evidence.Answer{Loss: s.loss(v)}, "with an admission of loss"},

		{false3, s.replayed(false3, s.line[1].Checkpoint), "INVALID"},
		{invented, s.replayed(invented, s.invented()), "INVALID"},
		{invented, selfMade, "INVALID"},
		{v, &evidence.Answer{Entry: s.Find(v.Point)}, "INVALID"},
		{standIns, &evidence.Answer{Entry: s.Find(s.rival[3].Point)}, "INVALID"},
		{v, truncated(s.line[3]), "INVALID"},
		{v, &evidence.Answer{Final: stays}, "INVALID"},
		{v, &evidence.Answer{Loss: s.loss(standIns)}, "INVALID"},
		{v, &evidence.Answer{Loss: proving.NewLoss(s.Members[0].Signer, chain.Incarnation{}, v)}, "INVALID"},
		{v, &evidence.Answer{}, "INVALID"},
	} {
		if verdict := wantText(t, c.want, proving.NewChallenge(s.client.Signer, c.vouch), c.answer); verdict.Open || verdict.Guilt != nil {
			t.Errorf("%+v", verdict)
		}
	}
}

func TestAChallengeNeedsEverySignatureThatItShows(t *testing.T) {
	s := newScene()
	v := s.vouch(s.line[3])
	ch := proving.NewChallenge(s.client.Signer, v)
	ch.AddTried(s.Members[0].Signer, ch.ID())
	word := ch.Tried[0]
	if !wantText(t, "delivered it and waited", ch).Open {
		t.Error("it is not open")
	}
	wantText(t, "is repeated", &evidence.Challenge{Vouch: *v, Words: evidence.Words{Origin: ch.Origin, Tried: []evidence.Word{word, word}}})
	wantText(t, "not signed by", &evidence.Challenge{Vouch: *v, Words: evidence.Words{Origin: ch.Origin, Tried: []evidence.Word{ch.Origin}}})
	wantText(t, "not signed by", &evidence.Challenge{Vouch: *v, Words: evidence.Words{Origin: word}})
	v.Point.Index++
	wantText(t, "signature is wrong", proving.NewChallenge(s.client.Signer, v))
}

func TestOnlyACrashExcusesALossAndOnlyOfWhatWasNotSynced(t *testing.T) {
	s := newScene()
	unsynced := s.vouch(s.line[3], func(v *epoch.Vouch) { v.NeedsNonce = false })
	early := epoch.SignedVouch{Vouch: s.Vouch(s.line[2])}
	early.By = s.accused.Sealer.Seal(chain.Nonce{}, [][]byte{early.Vouch.Append(nil)}).Parcels[0].Authenticator(0)
	wantText(t, "is no fault", s.loss(unsynced))
	wantText(t, "is no fault", s.loss(&early))
	wantText(t, "is a fault", s.loss(s.vouch(s.line[2])))
	wantText(t, "is a fault", proving.NewLoss(s.accused.Signer, s.accused.Incarnation, unsynced))
}
