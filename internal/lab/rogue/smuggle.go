package rogue

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// Smuggle gives up the present behaviour, and tries to get a call into its shard's ledger under the charter as it was founded.
// It offers that in place of its next entry as a leader, or else as the end of its ledger when the epoch closes.
func (r *Rogue) Smuggle(call *frame.Call, atClosing bool) {
	founding := r.charter().At(0)
	entry := func(in *epoch.Certified, after reference.Point) *reference.Entry {
		return &reference.Entry{
			Shard: in.Shard, Index: after.Index + 1, Prev: after.Hash, Time: 1, CharterHash: founding.Hash(), Era: in.Era,
			Requests: []reference.Request{call.Request}, Values: []reference.Value{call.Value},
		}
	}
	if r.struck = false; atClosing {
		r.conduct = r.lengthenLedgers(entry)
		// It signs for the end that it reports, so one member that takes the entry is enough to close on it.
		report, sign := r.conduct.say, rewrite(func(s *epoch.Successor) {
			if in := r.seats[s.Next.Shard].epoch; in != nil {
				s.Next.Base = entry(in, s.Next.Base).Point()
			}
		})
		r.conduct.say = func(to charter.ID, said epoch.Statement) epoch.Statement { return sign(to, report(to, said)) }
		r.reportAgain()
		return
	}
	var smuggled offer
	r.conduct = conduct{lead: func(o offer) bool {
		if !r.struck {
			smuggled, r.struck = o.bare(), true
			smuggled.entry = entry(r.seats[o.vouch.Shard].epoch, o.entry.Before())
			smuggled.vouch.Point, smuggled.vouch.NeedsNonce = smuggled.entry.Point(), true
		}
		r.out.Lead(smuggled.followers, smuggled.entry, smuggled.vouch)
		return true
	}}
}
