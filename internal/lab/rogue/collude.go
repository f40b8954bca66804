package rogue

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/merkle"
)

// Collude is an order for two members of one shard, and so is not among the [Behaviours]. Once the third member is a stand-in,
// they answer one read with [WrongValue], under a receipt that is valid. No honest server sees it.
const Collude = "collude"

// collude has the leader show its false vouch to the other as a sighting, and get that one's back in the same way.
func collude(r *Rogue) conduct {
	var lie answer
	var vouches epoch.Vouches
	endorse := func(v epoch.Vouch, to charter.ID) {
		r.struck = true
		r.sign(&v, func(by chain.Authenticator) {
			vouches[0] = epoch.SignedVouch{Vouch: v, By: by}
			r.tell(to, &frame.Sightings{Statements: []frame.Sighting{{Said: &v, By: by}}})
		})
	}
	return conduct{
		answer: func(a answer) bool {
			partner := fullFollower(a.vouches)
			hasStandIn := !a.vouches[3-partner].HasResults()
			if r.struck || a.call == nil || !hasStandIn || a.vouches[0].NeedsNonce || !changeValue(&a) {
				return false
			}
			a.Encoded = a.Result.Append(nil)
			lie, vouches = a, *a.vouches
			vouches[0].Results = a.Path.Root(merkle.Leaf(a.Encoded))
			endorse(vouches[0].Vouch, vouches[partner].By.Seal.Server)
			return true
		},
		hear: func(from transport.Peer, f frame.Frame) frame.Frame {
			s, ok := f.(*frame.Sightings)
			if !ok || len(s.Statements) != 1 || s.Statements[0].By.Seal.Server != from.Member {
				return f
			}
			switch v, ok := s.Statements[0].Said.(*epoch.Vouch); {
			case !ok:
				return f
			case !r.struck:
				endorse(*v, from.Member)
			case lie.call != nil:
				receipt := vouches
				receipt[fullFollower(&receipt)] = epoch.SignedVouch{Vouch: *v, By: s.Statements[0].By}
				r.setup.Send(lie.to, &frame.Replies{Replies: []frame.Reply{{Vouches: &receipt, Answers: []frame.Answer{lie.Answer}}}})
			}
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
