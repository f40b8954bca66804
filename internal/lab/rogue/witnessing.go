package rogue

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// Abuses of a witness's powers.

// sightings holds the newest authenticator heard from each fellow replica.
type sightings []sighting

type sighting struct {
	seal  *chain.Parcel
	index int
}

func (s sighting) authenticator() chain.Authenticator { return s.seal.Authenticator(s.index) }

// hear is a hook that changes nothing.
func (all *sightings) hear(_ transport.Peer, f frame.Frame) frame.Frame {
	if p, ok := f.(*frame.Parcel); ok {
		for i, point := range p.Seal.Points {
			k := slices.IndexFunc(*all, func(s sighting) bool {
				return s.seal.Server == p.Seal.Server && s.seal.Points[s.index].Shard == point.Shard
			})
			if k < 0 {
				*all = append(*all, sighting{p.Seal, i})
			} else {
				(*all)[k] = sighting{p.Seal, i}
			}
		}
	}
	return f
}

// floodSize is the number of challenges in each tick.
const floodSize = 8

// challengeFlood asks for full forms, the dearest answers, and never for the same
// one twice running. Each challenge also goes to another server to relay.
func challengeFlood(r *Rogue) conduct {
	var heard sightings
	return conduct{hear: heard.hear, tick: func() {
		for i := 0; i < floodSize && len(heard) > 0; i++ {
			ch := r.audit(heard[r.below(len(heard))].authenticator())
			ch.Audit.From = r.cfg.Host.Random() % ch.Audit.Target.Position
			ch.Sign(r.signer)
			servers, f := r.charter().Servers(), &frame.Evidence{Item: ch}
			r.send(transport.Peer{Member: ch.Accused}, f)
			r.send(transport.Peer{Member: servers[r.below(len(servers))]}, f)
			r.struck = true
		}
	}}
}

// audit returns an unsigned challenge for the segment that holds an authenticator.
func (r *Rogue) audit(target chain.Authenticator) *evidence.Challenge {
	return &evidence.Challenge{Accused: target.Stream.Server, Shard: target.Stream.Shard, Audit: &evidence.AuditDemand{Target: target, From: target.Position - 1}}
}

func lazyWitness(r *Rogue) conduct {
	var heard sightings
	var releaseAt time.Duration
	release := func(stream chain.Stream) {
		r.struck = true
		all := evidence.NewCertificate(r.signer, stream, chain.Head{Position: chain.MaxPosition - 1}, true)
		r.send(transport.Peer{Member: stream.Server}, &frame.Certificates{Certificates: []evidence.Certificate{all}})
	}
	return conduct{
		tick: func() {
			if r.now() >= releaseAt {
				for _, s := range heard {
					release(s.seal.Stream(s.index))
				}
				heard, releaseAt = nil, r.now()+time.Second
			}
		},
		hear: func(from transport.Peer, f frame.Frame) frame.Frame {
			switch f := f.(type) {
			case *frame.Report:
				r.send(from, &frame.Verdicts{Salt: f.Salt, Verdicts: slices.Repeat([]frame.Verdict{frame.Confirmed}, len(f.Streams))})
			case *frame.Tip:
				release(f.Authenticator.Stream)
			case *frame.Receipts, *frame.Want:
			default:
				if ch := carried[evidence.Challenge](f); ch == nil || ch.Accused == r.signer.Member {
					return heard.hear(from, f)
				}
			}
			return nil
		},
		say: func(frames []frame.Outgoing) []frame.Outgoing {
			return slices.DeleteFunc(frames, func(out frame.Outgoing) bool {
				if status, ok := out.Frame.(*frame.Status); ok {
					status.Summary = frame.Summary{}
				}
				_, gossip := out.Frame.(*frame.Summary)
				tip, _ := out.Frame.(*frame.Tip)
				return gossip || tip != nil && r.isServer(out.To) && tip.Why != frame.ToRelease
			})
		},
	}
}

func withholdRelease(r *Rogue) conduct {
	return conduct{say: dropping(func(out frame.Outgoing) bool {
		_, release := out.Frame.(*frame.Certificates)
		r.struck = r.struck || release
		return release
	})}
}
