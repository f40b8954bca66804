package member

import (
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// Describe adds this shard to a server's status.
func (m *Member) Describe(status *frame.Status, withRemains bool) {
	now := m.srv.Now()
	if m.seat() < 0 && !m.IsHome() && m.state != Frozen && m.copy.IsEmpty() && m.standing.awaited() == nil {
		return
	}
	seat := frame.SeatStatus{Shard: m.shard, Epoch: m.epoch.Number, State: m.state.String(), Complains: slices.Clone(m.standing.complaints)}
	seat.Full = m.isFull() || m.filler.hasCaughtUp()
	seat.Filling = m.filler.wantsRecords() && (!seat.Full || !m.filler.hasVersions)
	if m.isOfNoUse() {
		seat.State = Frozen.String()
	}
	if status.Only != nil && m.holdsShard() {
		if status.Holds == nil {
			status.Holds = map[charter.Shard]int{}
		}
		status.Holds[m.shard] = m.epoch.Era
	}
	serves := m.servedAt > m.standing.began && now-m.workedAt() < receiptEvery+m.srv.Peers.Timeout() && m.state == Open
	if (m.isSeated() || m.state == Lost) && !serves {
		seat.Stalled = max(now-m.workedAt(), 1)
	}
	if seat.End = m.copy.Head().Index; !serves {
		// One that is still catching up shows none, so that nobody is advised to give up what it is about to have.
		// One that is joining will either open or stop.
		isBehind := m.lacksBase() || m.state != Frozen && seat.Filling && !seat.Full
		isAdvancing := isBehind && !m.filler.hasAskedAll() && !m.standing.hasSignedBase() || m.state == Joining && !m.standing.isHeldBack() || m.mayYetFreeze() || m.tracker.mayYetFind(now)
		seat.LacksBase = m.lacksBase() && !isAdvancing
		seat.SeeksBase = m.isSeated() && !m.hasBase() && !seat.LacksBase
		seat.Final, seat.HasEntries = m.copy.Final().Index, !m.copy.MayBeginAt(reference.Point{})
		seat.Stamp, seat.Exhausted, seat.AskedInVain = m.stamp(), maps.Clone(m.filler.exhausted()), m.filler.askedInVain()
		seat.AtEraBase, seat.GivesEraBase = m.copy.MayBeginAt(m.eraBase()), m.rewound().Index > 0
		seat.Awaits, seat.HoldsBack = m.standing.awaited(), m.standing.isHeldBack()
		if seat.AtEraBase && m.epoch.Base == m.eraBase() && m.copy.HeldIndex() > 0 {
			seat.HeldEra = new(eraOf(m.copy.Held()))
		}
		seat.HasReceipt = m.copy.HeldIndex() > 0 || len(held(m.copy, m.epoch)) > 0
		if withRemains && hasRoomForRemains(status) && !isAdvancing {
			seat.Receipt, seat.Tail, seat.Trail = held(m.copy, m.epoch), m.shownTail(), m.tracker.shown()
		}
	}
	if serves && m.leader != nil {
		status.Serving = append(status.Serving, m.shard)
	}
	if !serves || !seat.Full || seat.Filling {
		status.Seats = append(status.Seats, seat)
	}
	status.AuditLag = max(status.AuditLag, m.auditLag(now))
}

func hasRoomForRemains(status *frame.Status) bool {
	if len(status.Seats) >= mostReceipts {
		return false
	}
	bytes := 0
	for i := range status.Seats {
		bytes += len(status.Seats[i].Trail)
	}
	return bytes < mostTrailBytes
}

// isOfNoUse reports whether the copy is of no more use than a frozen one.
// Records of an earlier era are of use while the shard lacks its own, since they may be the last.
func (m *Member) isOfNoUse() bool {
	isStale := m.cannotProve() || m.filler.isUnproven() && !m.filler.wantsRecords() && m.copy.Ran().Index > 0
	isLastTrace := m.filler.isUnproven() && m.isFormerStandIn() && m.standing.areAllWhole() && !m.wasKept()
	isSpare := isStale && (m.isSeated() || !m.standing.lacksRecords() || m.fullPeers() > 0)
	return m.copy.Diverged() || isLastTrace || isSpare
}

// mayYetFreeze reports whether it is still trying to prove its records, beside a full member. A `recover` that seated it might be in vain.
func (m *Member) mayYetFreeze() bool {
	f := m.filler
	return m.state == Lost && m.copy.Ran().Index > 0 && f.isUnproven() && !f.isStuck && !m.copy.Diverged() && !m.standing.hasSignedBase() && m.fullPeers() > 0
}

// lacksBase reports whether it has stopped without the base, so that this epoch can never have a receipt.
func (m *Member) lacksBase() bool { return m.state == Stopped && !m.hasBase() }

// shownTail returns the encoding of its tail, if it has one and could begin an era there.
func (m *Member) shownTail() []byte {
	if t := m.tail(); t != nil && m.copy.MayBeginAt(t.Point()) {
		return t.Append(nil)
	}
	return nil
}

// auditLag returns the age of the oldest entry that a full follower has taken and not yet replayed.
func (m *Member) auditLag(now time.Duration) time.Duration {
	if m.follower != nil && m.isFull() {
		if v := m.follower.at(m.copy.Ran().Index + 1); v != nil {
			return now - v.at
		}
	}
	return 0
}

// HoldsUpLeaving reports whether this server has a seat that its peers could still take over from it.
func (m *Member) HoldsUpLeaving() bool {
	if !m.isSeated() || m.epoch.Number == 0 {
		return false
	}
	return !slices.ContainsFunc(m.standing.places, func(p *place) bool {
		return p.peer != nil && m.epoch.Seats.Has(p.id) && (p.peer.IsLeaving() || p.peer.IsSilent(m.srv.Now()))
	})
}

// hasRoomToSit reports whether the server may consent to a seat in the next epoch. One that it has already takes no more room.
func (m *Member) hasRoomToSit() bool { return m.isSeated() || m.srv.HasRoom(m.shard) }

// ClaimsSeat reports whether the server has a seat in this epoch, or has consented to one in the next.
func (m *Member) ClaimsSeat() bool { return m.seat() >= 0 || m.standing.consents }
