package rogue

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// Abuses of a witness's powers.

// sightings holds the newest authenticator heard from each peer replica.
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

// challengeFlood asks for segments, the dearest answers, and never for the same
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

// lazyWitness signs whatever it is shown. A server follows each checkpoint with a mark, so the
// rogue needs no replay to certify and release the real ones.
func lazyWitness(r *Rogue) conduct {
	sign := func(stream chain.Stream, head chain.Head) {
		r.struck = true
		r.send(transport.Peer{Member: stream.Server}, &frame.Certificates{Certificates: []evidence.Certificate{
			evidence.NewCertificate(r.signer, stream, head, false), evidence.NewCertificate(r.signer, stream, head, true),
		}})
	}
	return conduct{
		hear: func(from transport.Peer, f frame.Frame) frame.Frame {
			switch f := f.(type) {
			case *frame.Parcel:
				for i, point := range f.Seal.Points {
					if f.Items[i].Entry == nil {
						sign(f.Seal.Stream(i), chain.Head{Position: point.Position, Hash: point.Hash()})
					}
				}
				return f
			case *frame.Report:
				confirmed := slices.Repeat([]frame.Verdict{frame.Confirmed}, len(f.Streams))
				r.send(from, &frame.Verdicts{Salt: f.Salt, Verdicts: confirmed, Version: uint64(r.charter().Version())})
			case *frame.Tip:
				if f.Why == frame.ToRelease {
					sign(f.Authenticator.Stream, f.Authenticator.Head())
				}
			case *frame.Receipts, *frame.Want:
			default:
				if ch := carried[evidence.Challenge](f); ch == nil || ch.Accused == r.signer.Member {
					return f
				}
			}
			return nil
		},
		say: dropping(func(out frame.Outgoing) bool {
			switch f := out.Frame.(type) {
			case *frame.Status:
				f.Summary = frame.Summary{}
			case *frame.Summary, *frame.Report:
				return true
			case *frame.Tip:
				return r.isServer(out.To) && f.Why != frame.ToRelease
			}
			return false
		}),
	}
}

func withholdRelease(r *Rogue) conduct      { return withholdSignatures(r, true) }
func withholdCertificates(r *Rogue) conduct { return withholdSignatures(r, false) }

// withholdSignatures keeps back a witness's releases, or else its other certificates.
func withholdSignatures(r *Rogue, releases bool) conduct {
	return conduct{say: dropping(func(out frame.Outgoing) bool {
		f, ok := out.Frame.(*frame.Certificates)
		if !ok {
			return false
		}
		signed := len(f.Certificates)
		f.Certificates = slices.DeleteFunc(f.Certificates, func(c evidence.Certificate) bool { return c.Release == releases })
		r.struck = r.struck || len(f.Certificates) < signed
		return len(f.Certificates) == 0
	})}
}
