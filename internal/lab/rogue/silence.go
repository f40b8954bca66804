package rogue

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// Ways of not answering.

func silent(r *Rogue) conduct {
	return conduct{
		hear: func(transport.Peer, frame.Frame) frame.Frame { return nil },
		say:  dropping(func(frame.Outgoing) bool { r.struck = true; return true }),
	}
}

// lieThen is wrong-value with a sequel. It sends what last makes of the lie's
// batch, and is then cut off for as long as *gone is left true.
func lieThen(r *Rogue, gone *bool, last func([]frame.Outgoing) []frame.Outgoing) conduct {
	c, told := wrongValue(r), false
	lie := c.say
	c.hear = func(_ transport.Peer, f frame.Frame) frame.Frame {
		if *gone {
			return nil
		}
		return f
	}
	c.say = func(frames []frame.Outgoing) []frame.Outgoing {
		switch {
		case *gone:
			return nil
		case r.struck && !told:
			told, *gone = true, true
			return last(lie(frames))
		}
		return frames
	}
	return c
}

func lieThenSilent(r *Rogue) conduct {
	return lieThen(r, new(false), func(frames []frame.Outgoing) []frame.Outgoing { return frames })
}

func lieThenWipe(r *Rogue) conduct {
	var gone bool
	c := lieThen(r, &gone, dropping(func(out frame.Outgoing) bool { return r.isServer(out.To) }))
	c.tick = func() {
		if gone {
			r.cfg.Disk.DeleteRange(firstRow, beyondRows)
			gone, r.err = false, r.start()
		}
	}
	return c
}

// IgnoredFirm returns the firm that a server ignores under ignore-firm.
func IgnoredFirm(c *charter.Charter, server charter.ID) charter.Firm {
	return (c.Member(server).Firm + 1) % charter.Firm(c.Firms())
}

func ignoreFirm(r *Rogue) conduct {
	firm := IgnoredFirm(r.charter(), r.signer.Member)
	ignored := func(id charter.ID) bool { return r.charter().Member(id).Firm == firm }
	return conduct{
		hear: func(from transport.Peer, f frame.Frame) frame.Frame {
			if ch := carried[evidence.Challenge](f); ignored(from.Member) || ch != nil && ignored(ch.Origin) {
				r.struck = true
				return nil
			}
			return f
		},
		say: dropping(func(out frame.Outgoing) bool { return ignored(out.To.Member) }),
	}
}

const (
	slowBy     = 12 // times the patience
	maxDelayed = 1 << 16
)

func slowFeed(r *Rogue) conduct {
	type delayed struct {
		frame.Outgoing
		until time.Duration
	}
	var queue []delayed
	delay := func(to transport.Peer, f frame.Frame) {
		if r.struck = true; len(queue) < maxDelayed {
			queue = append(queue, delayed{frame.Outgoing{To: to, Frame: f}, r.now() + slowBy*r.charter().Limits().Patience})
		}
	}
	var answered []frame.Outgoing // lately, since a challenge is delivered again and again
	return conduct{
		tick: func() {
			for ; len(queue) > 0 && queue[0].until <= r.now(); queue = queue[1:] {
				r.send(queue[0].To, queue[0].Frame)
			}
		},
		say: func(frames []frame.Outgoing) (atOnce []frame.Outgoing) {
			for _, out := range frames {
				if a := carried[evidence.Answer](out.Frame); a != nil {
					if !slices.ContainsFunc(answered, func(o frame.Outgoing) bool {
						return o.To == out.To && carried[evidence.Answer](o.Frame).Challenge == a.Challenge
					}) {
						answered = append(answered[max(0, len(answered)-255):], out)
						delay(out.To, out.Frame)
					}
					continue
				}
				if _, ok := out.Frame.(*frame.Segment); ok {
					delay(out.To, out.Frame)
					continue
				}
				if p, ok := out.Frame.(*frame.Parcel); ok && len(p.Feeds) > 0 {
					delay(out.To, &frame.Parcel{Feeds: p.Feeds, Salt: p.Salt, Seal: &chain.Parcel{Server: p.Seal.Server, Incarnation: p.Seal.Incarnation}})
					out.Frame = &frame.Parcel{Seal: p.Seal, Items: p.Items}
				}
				atOnce = append(atOnce, out)
			}
			return atOnce
		},
	}
}
