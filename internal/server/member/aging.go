package member

import (
	"encoding/binary"
	"time"

	"quayside.example/ledgerwatch/reference"
)

// An aging is a leader's part in its shard's age. While something awaits expiry, it gets one of the shard's receipts at each pace,
// and brings it back with the one before. The reference judges what lies between them, so nothing here bears on safety.
type aging struct {
	m *Member

	first   *reference.Receipt // from which the next step counts
	age     time.Duration      // that it shows
	firstAt time.Duration

	asked  [16]byte // the nonce of the last errand
	number uint64
	again  time.Duration // when to look again, which gives that errand up
}

func (a *aging) tick() {
	m, now := a.m, a.m.srv.Timer()
	if now < a.again || !m.isFull() || m.copy.Records() == nil {
		return
	}
	a.again = now + CalmTickEvery/2
	records := m.copy.Records()
	pace := records.Pace()
	if pace == 0 || records.Age() != a.age {
		a.first = nil
	}
	pace += pace / 64 * time.Duration(m.shard%8) // or all of a server's shards would step together
	if pace != 0 && (a.first == nil || now-a.firstAt >= pace) && m.srv.Latest() != 0 {
		a.send()
	}
}

func (a *aging) send(receipts ...reference.Receipt) {
	srv := a.m.srv
	q := (*reference.Txn)(nil).Ask(srv.Self.Server, a.m.shard, receipts...)
	a.number++
	q.Nonce[kindAt] = agingErrand
	binary.BigEndian.PutUint64(q.Nonce[kindAt+1:], a.number)
	a.asked, a.again = q.Nonce, srv.Timer()+repeatLast
	srv.sendErrand(srv.Self.Server, q)
}

// hear takes the receipt of an errand. That of a step is the first of the next.
func (a *aging) hear(q *reference.Request, result *reference.Result, receipt reference.Receipt) {
	if q.Nonce != a.asked {
		return
	}
	a.again = 0
	switch age := time.Duration(result.Age); {
	case result.Status != reference.OK:
	case a.first != nil && a.age == age && len(q.Step.Receipts) == 0:
		a.send(*a.first, receipt)
	default:
		a.first, a.age, a.firstAt = &receipt, age, a.m.srv.Timer()
	}
}

// An ageWatch is a follower's. It notes since when the shard has awaited a step of age.
//
// Attack: a leader takes none, so that nothing expires and the disks fill. Defence: that is a ground against it.
type ageWatch struct {
	age, pace time.Duration // the pace is 0 while no step can be expected
	since     time.Duration
	again     time.Duration // when to look
}

func (w *ageWatch) tick(m *Member) {
	now := m.srv.Now()
	if now < w.again {
		return
	}
	var age, pace time.Duration
	if m.isFull() && m.copy.Records() != nil && m.srv.Latest() != 0 {
		age, pace = m.copy.Records().Age(), m.copy.Records().Pace()
	}
	if age != w.age || pace != w.pace || now-w.again > ageWatchEvery+SleepBeats*beatEvery { // or it has been paused
		w.age, w.pace, w.since = age, pace, now
	}
	w.again = now + ageWatchEvery
}

// isOverdue goes by the last look.
func (w *ageWatch) isOverdue() bool { return w.pace != 0 && w.again-w.since > 3*w.pace+agePatience }
