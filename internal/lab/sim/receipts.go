package sim

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
)

// A client may give up a receipt only for one of the causes in [world.whyGivenUp], and waits for ever for none.

// checkGivenUp demands a cause for each receipt that a client has given up since the last call. It cannot see those
// that have been on the client's shelf, where they go after six seconds.
func (p *process) checkGivenUp() {
	if p.session.Missed() == p.givenUp || p.rogue {
		return
	}
	p.givenUp = p.session.Missed()
	for _, o := range p.unconfirmed {
		if o.result == nil {
			continue
		}
		if waits, confirmed := p.session.Confirmation(o.result); waits || confirmed {
			continue
		}
		why := p.whyGivenUp(o)
		if why == "" {
			p.w.breach(givenUp, "%s gives up %s", p, o.describe())
		}
		o.result = nil
		p.w.count("receipts given up: " + why)
	}
}

// whyGivenUp says why witnesses may be unable to confirm an operation by now, or returns "".
func (p *process) whyGivenUp(o *operation) string {
	w := p.w
	signer := p.signerOf(o)
	ofSameFirm := func(m *member) bool { return m != signer && m.Firm == signer.Firm }
	switch {
	case w.now-o.Call > w.limits.Retention*4/5: // by the fastest clock
		return "it is older than retention"
	case signer.rogue || signer.standing() == charter.Evicted:
		return "its signer is a rogue, or evicted"
	case o.Call < w.damage[o.shard].lossUntil:
		return "a lost disk or a waiver has overlapped it"
	case w.rogueHasHeld(o.shard):
		return "a witness may be a rogue"
	case slices.ContainsFunc(w.holders(o.shard), ofSameFirm):
		return "another server of its signer's firm has held the shard"
	}
	return ""
}

// signerOf returns the leader that answered an operation.
func (p *process) signerOf(o *operation) *member {
	return p.w.member(p.readReceipt(o.result.Receipt()).Authenticator.Stream.Server)
}

// readReceipt opens one of the client's own receipts.
func (p *process) readReceipt(file []byte) *evidence.Receipt {
	item, _, err := evidence.Open(p.checker.Charter(), file)
	if err != nil {
		panic(p.String() + " cannot read its own receipt: " + err.Error())
	}
	return item.(*evidence.Receipt)
}

// holders returns the servers that have or had a seat in a shard.
func (w *world) holders(shard charter.Shard) (holders []*member) {
	for _, id := range w.charter.Holders(shard) {
		holders = append(holders, w.member(id))
	}
	return holders
}

func (w *world) rogueHasHeld(shard charter.Shard) bool {
	return slices.ContainsFunc(w.holders(shard), func(m *member) bool { return m.rogue })
}

// checkConfirm demands that, where nobody cheats, the receipts of the storm are all confirmed or given up.
func (r *recovery) checkConfirm() {
	if r.rogueFirms == 0 {
		r.checkNoneWaits()
	}
}

// checkConfirmBesideRogues demands the same if every shard is in honest hands, and every rogue that has held one is
// proven guilty or evicted. Until then a rogue can hold Confirm up, with a receipt or by giving no verdict.
func (r *recovery) checkConfirmBesideRogues() {
	atLarge := func(m *member) bool { return m.rogue && !m.proven && m.standing() != charter.Evicted }
	for shard := range charter.Shard(r.shards) {
		if !r.inHonestHands(shard) || slices.ContainsFunc(r.holders(shard), atLarge) {
			return
		}
	}
	if r.rogueFirms > 0 {
		r.checkNoneWaits()
	}
}

func (r *recovery) checkNoneWaits() {
	for _, p := range r.running(r.clients) {
		if len(p.unconfirmed) > 0 && p.standing() == charter.Active {
			r.lacks(confirms, "%s still waits for %s", p, p.unconfirmed[0].describe())
		}
	}
}
