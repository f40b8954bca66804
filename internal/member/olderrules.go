package member

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// The results of rules 1 to 3 never change. This file keeps from the ledger, and from readers, what those would get wrong.

func (m *Member) hasOlderRules() bool { return m.srv.Checker.Charter().Rules() < charter.FourthRules }

// mayMistakeVersion reports whether a step would compare a version for a client that has not heard of the shard's last recovery.
// Versions can repeat after one, and only a client that knows of it guards against that.
func (m *Member) mayMistakeVersion(q *reference.Request) bool {
	return q.Era < m.epoch.Era && q.Step != nil && q.Step.Prepare && q.Step.Txn != nil && slices.ContainsFunc(q.Step.Txn.If, func(c reference.Comparison) bool {
		return c.Field == reference.FieldVersion && int64(c.Number) > 0 && m.srv.Checker.Charter().ShardOf(c.Key) == m.shard
	})
}

// mayTear reports whether a step must be left to this shard's own members, who hold an inquest first.
func (m *Member) mayTear(q *reference.Request) bool {
	return q.Step != nil && q.Step.Txn != nil && !m.epoch.Seats.Has(q.Client) && m.concernLostVote(q.Step.Txn, q.Step.Receipts)
}

// concernLostVote reports whether some receipts have a vote that a restore may have lost, or the word that one is.
// One shard would commit by the first, and another abort by the second.
func (m *Member) concernLostVote(t *reference.Txn, receipts []reference.Receipt) bool {
	union := m.srv.Checker.Charter()
	if !m.hasOlderRules() || len(receipts) == 0 || !slices.ContainsFunc(t.Shards(union), func(s charter.Shard) bool { return union.NewestRecovery(s) != nil }) {
		return false
	}
	return slices.ContainsFunc(receipts, func(r reference.Receipt) bool {
		said, err := reference.ParseResult(r.Result) // a false one would do nothing, so no signature need be checked
		if err != nil || said.Vote == nil {
			return false
		}
		var in epoch.Epoch
		in.Read(wire.NewReader(r.Proof))
		recovery := union.NewestRecovery(in.Shard)
		isLost := recovery != nil && recovery.Era > said.Era && recovery.Epoch >= in.Number && t.Deadline <= reference.TimeOf(recovery.Time)
		return isLost || said.Vote.MayBeLost(said.Era)
	})
}

// mostBlindSum is what one server lets a firm add to the keys of one shard that it may not read, until that server restarts.
const mostBlindSum = 1 << 57

// chargeBlindAdds counts a step's adds to such keys, unless they are too much.
//
// Attack: a client adds until the sum would overflow, and so finds out the amount. Defence: it takes 64 members or restarts to get there.
func (m *Member) chargeBlindAdds(q *reference.Request) (fits bool) {
	union, s := m.srv.Checker.Charter(), q.Step
	if !m.hasOlderRules() || s == nil || s.Txn == nil || !s.Prepare || union.Member(s.Txn.Client) == nil || union.Member(q.Client) == nil {
		return true
	}
	firm := union.Member(q.Client).Firm // who brings it, since the body's signature is not checked yet
	sum := m.blindSums[firm]
	for i := range s.Txn.Actions {
		if a := &s.Txn.Actions[i]; a.BlindAmount() != 0 && union.ShardOf(a.Key) == m.shard && !union.May(s.Txn.Client, charter.Read, a.Key) {
			sum += max(a.BlindAmount(), -a.BlindAmount())
		}
	}
	if fits = sum <= mostBlindSum; fits && sum > 0 {
		m.blindSums[firm] = sum
	}
	return fits
}

// noteEraTime keeps the first time that it sees the members of its era give an entry.
func (m *Member) noteEraTime(o *reference.Outcome) {
	if m.epoch.Era == 0 || m.loadEraTime() != 0 {
		return
	}
	if e := m.copy.Entry(o.Point.Index); e != nil && e.Time > 1 && e.Era == m.epoch.Era {
		m.eraSeenAt = e.Time
		m.srv.KeepNote(m.shard, []byte{noteEra}, wire.AppendUint(wire.AppendCount(nil, e.Era), e.Time))
	}
}

func (m *Member) loadEraTime() reference.Time {
	if m.eraSeenAt == 0 {
		if r := wire.NewReader(m.srv.Note(m.shard, []byte{noteEra})); int(r.Uint32()) == m.epoch.Era {
			m.eraSeenAt = reference.Time(r.Uint())
		}
	}
	return m.eraSeenAt
}

// ReadableFrom is [Member.Recovered] for readers. If the state does not say when a restore took effect, and its own time may be backdated,
// it is the earliest at which this server knows that it had: by an entry, or because it would have lapsed.
func (m *Member) ReadableFrom() uint64 {
	union := m.srv.Checker.Charter()
	r := union.Recovery(m.shard, m.epoch.Era)
	if r == nil || r.Survivor != 0 || union.At(r.Era).Rules() >= charter.FourthRules {
		return m.Recovered()
	}
	ahead := max(0, m.copy.Clock().Sub(m.clock())) // it lapses by wall clocks
	latest := min(m.copy.Clock(), reference.TimeOf(r.Time.Add(closing.RecoveryLapse+ahead)))
	if m.loadEraTime() != 0 {
		latest = min(latest, m.eraSeenAt)
	}
	return max(m.Recovered(), uint64(latest))
}
