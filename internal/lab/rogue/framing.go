package rogue

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/transport"
)

// overhear returns a hook that is shown each vouch that another server sends.
func overhear(each func(*epoch.SignedVouch)) func(transport.Peer, frame.Frame) frame.Frame {
	return func(_ transport.Peer, f frame.Frame) frame.Frame {
		if s, ok := f.(*frame.Statements); ok {
			for i, said := range s.Said {
				if v, ok := said.(*epoch.Vouch); ok {
					each(&epoch.SignedVouch{Vouch: *v, By: s.Parcel.Authenticator(i)})
				}
			}
		}
		return f
	}
}

func frameOthers(r *Rogue) conduct {
	heard := map[charter.ID][2]*epoch.SignedVouch{} // each server's last two
	return conduct{
		hear: overhear(func(v *epoch.SignedVouch) {
			heard[v.By.Seal.Server] = [2]*epoch.SignedVouch{heard[v.By.Seal.Server][1], v}
		}),
		tick: r.every(500*time.Millisecond, func() {
			for _, victim := range r.others() {
				if pair := heard[victim]; pair[0] != nil {
					r.accuse(pair[0], pair[1])
				}
			}
		}),
	}
}

// accuse sends every server what can be made of two true vouches of an honest one.
func (r *Rogue) accuse(a, b *epoch.SignedVouch) {
	doctored := *b
	doctored.Point.Hash = r.randomHash()
	closing := evidence.Closing{Vouch: *b, Successor: epoch.Successor{Next: epoch.Epoch{Shard: b.Shard, Number: b.Epoch + 1}}, By: a.By}
	frames := []frame.Frame{
		r.challenge(&doctored),
		&frame.Sightings{Statements: []frame.Sighting{{Said: &doctored.Vouch, By: doctored.By}}},
	}
	for _, p := range []evidence.Item{
		&evidence.LedgerFork{Shorter: *b, Longer: doctored, Trail: evidence.Trail{From: doctored.Point}},
		&evidence.LedgerFork{Shorter: *a, Longer: *b, Trail: evidence.Trail{From: b.Point}},
		proving.NewSealFork(a.By.Head(a.Vouch.Append(nil)), b.By.Head(b.Vouch.Append(nil))),
		proving.NewSealFork(b.By.Head(doctored.Vouch.Append(nil)), b.By.Head(b.Vouch.Append(nil))),
		&evidence.LateVouch{Closing: closing},
		&evidence.ShortBase{Closing: closing},
		proving.NewLoss(r.signer, b.By.Seal.Incarnation, b),
	} {
		frames = append(frames, &frame.Evidence{File: evidence.File(r.charter(), p)})
	}
	for _, id := range r.others() {
		for _, f := range frames {
			r.tell(id, f)
		}
	}
	r.struck = true
}

// floodPerTick challenges make some hundreds a second, counting those that go through relays.
const floodPerTick = 4

func challengeFlood(r *Rogue) conduct {
	var heard []*epoch.SignedVouch
	return conduct{
		hear: overhear(func(v *epoch.SignedVouch) { heard = append(heard[:min(len(heard), floodPerTick-1)], v) }),
		tick: func() {
			for _, v := range heard {
				demand := r.challenge(v)
				for _, id := range r.others() {
					r.tell(id, demand)
				}
				r.struck = true
			}
			heard = nil
		},
	}
}

func lazyWitness(r *Rogue) conduct {
	return conduct{send: func(_ transport.Peer, f frame.Frame) frame.Frame {
		switch f.(type) {
		case *frame.Sightings, *frame.Docket, *frame.Evidence, *frame.Demand, *frame.Relay:
			r.struck = true
			return nil
		}
		return f
	}}
}

func (r *Rogue) challenge(v *epoch.SignedVouch) *frame.Demand {
	return &frame.Demand{File: evidence.File(r.charter(), proving.NewChallenge(r.signer, v))}
}
