package docket

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
)

// A replay needs its inputs, so some evidence names keys. Every server gets it, and so every firm.
// A client gets it only if it may read those keys. Any other learns of the guilt from the servers' lists.

// A secret is what a file shows that access rules may hide.
type secret struct {
	hasLedger bool
	shard     charter.Shard
	key       []byte // of a challenge's read, or nil
}

func secretOf(item evidence.Item) secret {
	switch item := item.(type) {
	case *evidence.WrongResult:
		return secret{hasLedger: true, shard: item.Vouch.Shard}
	case *evidence.FalseClaim:
		return secret{hasLedger: true, shard: item.Claim.Shard}
	case *evidence.Challenge:
		if item.Get != nil {
			return secret{key: item.Get.Key}
		}
	}
	return secret{}
}

// mayShow reports whether a member may have a file.
func (d *Docket) mayShow(member charter.ID, s secret) bool {
	switch c := d.charter(); {
	case !c.Is(member, charter.Client):
		return true
	case s.hasLedger:
		return MaySee(c, member, s.shard)
	default:
		return s.key == nil || c.May(member, charter.Read, s.key)
	}
}

// noteNotices has a client that may be refused a proof remember which firms' servers say that they hold one.
func (d *Docket) noteNotices(from charter.ID, listed []frame.Topic) {
	c := d.charter()
	if d.mayShow(d.cfg.Signer.Member, secret{hasLedger: true}) || !c.Is(from, charter.Server) || c.Member(from).Standing == charter.Evicted {
		return
	}
	for _, t := range listed {
		if t.Charge != frame.Guilty || !c.Is(t.Server, charter.Server) {
			continue
		}
		if d.notices[t.Server] == nil {
			d.notices[t.Server] = map[charter.Firm]bool{}
		}
		d.notices[t.Server][c.Member(from).Firm] = true
	}
}

// isSaidGuilty reports whether so many firms say so that one of them is honest.
func (d *Docket) isSaidGuilty(server charter.ID) bool {
	firms := len(d.notices[server])
	return firms > 0 && firms > len(d.charter().Councillors())-d.charter().Quorum()
}
