package sim

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
)

// checkReceipts demands that every receipt that an honest server gave an honest
// client is confirmed from both other seats, by whoever held them since.
func (r *reckoning) checkReceipts(owed []int) {
	for _, p := range r.seen.receipts {
		server := r.member(p.stream.Server)
		if server.rogue || len(p.confirmed) >= 2 {
			continue
		}
		released := p.position <= r.seen.toldReleased[clientOf{p.client, p.stream}]
		overdue := r.now-p.at > r.limits.Grace || released && r.now-p.at > r.limits.Retention
		residents := r.charter.Residents(p.stream.Shard, server.ID)
		for _, id := range residents {
			m := r.member(id)
			holders, shuffled := r.holdersSince(p, m)
			switch {
			case m.rogue || slices.Contains(p.confirmed, m):
			case slices.ContainsFunc(holders, func(o *member) bool { return slices.Contains(p.confirmed, o) && (!shuffled || o.rogue) }):
			case len(p.confirmed) == 1 && slices.ContainsFunc(holders, func(o *member) bool { return o != p.confirmed[0] && p.forsaken(o) }):
				r.exceptions["receipt confirmed from one seat: the client knew the other's holder as exposed or evicted"] = true
			case p.forsaken(r.member(residents[0])) && p.forsaken(r.member(residents[1])) && p.awaited():
				r.exceptions["receipt unconfirmed: both witnesses are exposed or evicted, and its client waits for their successors"] = true
			case overdue && r.forsakenSince(p, residents[0]) && r.forsakenSince(p, residents[1]):
				r.exceptions["receipt unconfirmed: both witnesses were exposed or evicted, and their successors came too late"] = true
			case server.standing() == charter.Evicted:
				r.exceptions["receipt unconfirmed: its server was evicted first, which ends its audit"] = true
			case owed[p.stream.Shard] > 0 && p.at > r.healedAt+stillFor: // a waiting shard refuses without end
			case owed[p.stream.Shard] > 0 && r.now-p.at > r.limits.Retention && r.mustWait(p.stream.Shard) != "":
				r.exceptions["receipt unconfirmed: its retention ended while its shard waits"] = true
			case r.standing[seat{server.ID, p.stream.Shard}]:
				r.exceptions["receipt unconfirmed: a challenge stands over a lost disk"] = true
			case overdue && (r.seen.calmSince == 0 || p.at < r.seen.calmSince) && r.troubledAfter(min(p.at, r.healedAt)):
				r.exceptions["receipt unconfirmed: it was released, or its grace ended, before the union had recovered"] = true
			case overdue && len(p.confirmed) == 1 && r.heldUp(p, m):
				r.exceptions["receipt confirmed from one seat: a rogue held the other until it was too late"] = true
			default:
				r.lacks(compared, "%s has not confirmed position %d of %v, which %s was sent at %v", m, p.position, p.stream, p.client, p.at)
			}
		}
	}
}

// heldUp reports whether the seat that a witness has now was one rogue's from the time
// of a receipt to the end of its retention, and that rogue did not confirm it.
func (w *world) heldUp(p *receipt, witness *member) bool {
	seat, _ := w.charter.SeatOf(p.stream.Shard, witness.ID)
	for _, t := range w.seen.tenures[shardIndex{p.stream.Shard, uint64(seat)}] {
		if t.until > p.at {
			return t.holder.rogue && t.until > p.at+w.limits.Retention && !slices.Contains(p.confirmed, t.holder)
		}
	}
	return false
}

// forsaken reports whether the receipt's client knows a server as exposed or evicted.
func (p *receipt) forsaken(witness *member) bool {
	return p.client.process.shuns(witness)
}

// forsakenSince is forsaken for anyone who has had a witness's seat since the receipt.
func (w *world) forsakenSince(p *receipt, witness charter.ID) bool {
	holders, _ := w.holdersSince(p, w.member(witness))
	return slices.ContainsFunc(holders, p.forsaken)
}

func (p *process) shuns(m *member) bool {
	return p != nil && p.checker.Charter().Member(m.ID) != nil && p.docket().Shunned(m.ID)
}

// awaited reports whether the receipt's client still holds any.
func (p *receipt) awaited() bool {
	count, _ := p.client.session.Unconfirmed()
	return count > 0
}

// holdersSince returns who has had a witness's seat, from the roster that a client
// knew when it was given a receipt. If the witness or the receipt's server has had
// another seat meanwhile, it returns the holders of all three.
func (w *world) holdersSince(p *receipt, witness *member) (holders []*member, shuffled bool) {
	shard := p.stream.Shard
	seat, _ := w.charter.SeatOf(shard, witness.ID)
	var all []*member
	for version := p.roster.Waiver(); version <= uint64(w.charter.Version()); version++ {
		for number := max(version<<32, p.roster.Number); ; number++ {
			roster, known := w.charter.Numbered(shard, number)
			if !known {
				break
			}
			holders = append(holders, w.member(roster.Seats[seat]))
			for i, id := range roster.Seats {
				all = append(all, w.member(id))
				shuffled = shuffled || id == p.stream.Server && i != p.seat || id == witness.ID && i != seat
			}
		}
	}
	if shuffled {
		return all, true
	}
	return holders, false
}
