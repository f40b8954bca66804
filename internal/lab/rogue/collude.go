package rogue

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// These orders are for a leader and its first full follower together, and so are not among the [Behaviours].
// The two answer reads with [WrongValue], and tell no honest server. If the third member is a stand-in, the receipt is valid.
const (
	Collude         = "collude"          // once
	ColludeOften    = "collude-often"    // whenever the true value is small
	ColludeDirectly = "collude-directly" // in every direct read
)

var plots = map[string]func(*Rogue) conduct{
	ClaimFarLedger:    omitKeyAnd(func(m *frame.Claim) { m.Point.Index += 1 << 30 }),
	ClaimRivalLedger:  omitKeyAnd(func(m *frame.Claim) { m.Point.Hash[0]++ }),
	ClaimFalseRoot:    omitKeyAnd(func(m *frame.Claim) { m.Checkpoint.Root[0]++ }),
	ClaimOldLedger:    claimOldLedger,
	ClaimAsAnother:    func(r *Rogue) conduct { return r.asAnother(claimOldLedger(r)) },
	OmitKeyAsAnother:  func(r *Rogue) conduct { return r.asAnother(conduct{claim: omitKey}) },
	RewritePast:       lieInClaims(omitOldKey),
	Withhold:          withholdResults,
	Random:            func(r *Rogue) conduct { return r.atRandom(obstacles) },
	RandomAndBold:     func(r *Rogue) conduct { return r.atRandom(boldHabits) },
	LieInFlood:        lieInFlood,
	AnswerFarLedger:   answerFarLedger,
	AnswerDespiteLock: answerDespiteLock,
	LieInLag:          lieInLag,
	ColludeDirectly:   colludeDirectly,
	Collude:           func(r *Rogue) conduct { return r.collude(func(answer) bool { return !r.struck }) },
	ColludeOften:      func(r *Rogue) conduct { return r.collude(func(a answer) bool { return a.Result.Record.Size < 1<<10 }) },
}

// IsPlot reports whether a name is that of an order which is not among the behaviours.
func IsPlot(name string) bool { return plots[name] != nil }

// collude has the leader show its false vouch to the other as a sighting, and get that one's back in the same way.
func (r *Rogue) collude(suits func(answer) bool) conduct {
	lies := map[wire.Hash]answer{}   // that wait for the other, by the root of their results
	readyAt := r.now() + time.Second // by when the other has its order too
	endorse := func(v *epoch.SignedVouch, to charter.ID) {
		r.struck = true
		r.sign(&v.Vouch, func(by chain.Authenticator) {
			v.By = by
			r.tell(to, &frame.Sightings{Statements: []frame.Sighting{{Said: &v.Vouch, By: by}}})
		})
	}
	return conduct{
		answer: func(a answer) bool {
			leads := a.vouches[0].By.Seal.Server == r.self.Server // a follower passes replies back too
			if r.now() < readyAt || !leads || a.call == nil || !suits(a) || !changeValue(&a) {
				return false
			}
			vouches := *a.vouches
			a.Encoded, a.vouches = a.Result.Append(nil), &vouches
			vouches[0].Results = a.Path.Root(merkle.Leaf(a.Encoded))
			lies[vouches[0].Results] = a
			endorse(&vouches[0], vouches[fullFollower(&vouches)].By.Seal.Server)
			return true
		},
		hear: func(from transport.Peer, f frame.Frame) frame.Frame {
			s, ok := f.(*frame.Sightings)
			if !ok || len(s.Statements) != 1 || s.Statements[0].By.Seal.Server != from.Member || !is[*epoch.Vouch](s.Statements[0].Said) {
				return f
			}
			v := epoch.SignedVouch{Vouch: *s.Statements[0].Said.(*epoch.Vouch), By: s.Statements[0].By}
			lie, isOwn := lies[v.Results]
			if !isOwn {
				endorse(&v, from.Member)
				return nil
			}
			delete(lies, v.Results)
			lie.vouches[fullFollower(lie.vouches)] = v
			r.setup.Send(lie.to, &frame.Replies{Replies: []frame.Reply{{Vouches: lie.vouches, Answers: []frame.Answer{lie.Answer}}}})
			return nil
		},
	}
}

// fullFollower returns the seat of a follower that has given results.
func fullFollower(v *epoch.Vouches) int {
	if v[1].HasResults() {
		return 1
	}
	return 2
}

// colludeDirectly needs no word between the two, as both invent the same. Neither hears of the other's lies.
func colludeDirectly(r *Rogue) conduct {
	return conduct{hear: without[*frame.Sightings], direct: func(a reading) bool {
		lies := a.Answer.HasRecord() && a.invent()
		if lies {
			r.give(a)
		}
		return lies
	}}
}
