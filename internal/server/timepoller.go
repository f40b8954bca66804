package server

import (
	"encoding/binary"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/sealing"
)

// A timePoller keeps the server's interval of the union's time, and steps the shards that wait for that to reach a number.
// Its polls wait for no batch, since their delay widens the interval, and so delays writes.
type timePoller struct {
	n      *Node
	reader *clock.Reader
	relay  *timeRelay

	servedAt  map[charter.ID]time.Duration // when the newest poll was sent that each councillor has answered with a time
	hadTimeAt time.Duration
	warnAt    time.Duration

	waiting []*shard
	wakeAt  time.Duration // the earliest that anything has asked for, or 0
}

func newTimePoller(n *Node) *timePoller {
	var process [8]byte
	n.setup.Random(process[:])
	reader := clock.NewReader(n.charter(), clock.ServerPace, binary.BigEndian.Uint64(process[:]))
	return &timePoller{n: n, reader: reader, relay: newTimeRelay(n), servedAt: map[charter.ID]time.Duration{}, hadTimeAt: n.setup.Now()}
}

func (t *timePoller) tick(now time.Duration) {
	ask, isSent := frame.PollTime(t.reader, now, t.n.setup.Send)
	if isSent && t.n.shards.haveStarted() && t.hasLostCouncillors(now) {
		t.relay.poll(ask)
	}
	if t.n.shared.Latest() != 0 || t.n.charter().AwaitsUpgrade() {
		if t.warnAt != 0 {
			t.n.setup.Logger.Info("this server has the union's time again", "after", now-t.hadTimeAt)
		}
		t.hadTimeAt, t.warnAt = now, 0
	} else if lack := t.lack(now); lack != nil && now >= t.warnAt {
		var names []string
		for _, id := range lack.Unheard {
			names = append(names, t.n.charter().Member(id).Name)
		}
		t.warnAt = now + warnEvery
		t.n.setup.Logger.Warn("writes wait, since too few councillors tell this server the same time: start or reconnect those that are unheard", "unheard", names)
	}
}

// hasLostCouncillors reports whether enough have told it the time before, and too few have answered for about a second.
// That leaves relayed replies time to come before its leaders stop dating entries.
func (t *timePoller) hasLostCouncillors(now time.Duration) bool {
	quorum := charter.TimeQuorum(len(t.n.charter().Councillors()))
	return len(t.servedAt) >= quorum && countSince(t.servedAt, now-4*clock.ServerPace) < quorum
}

// lack returns since when and why the server has had no time, or nil if that is too short to speak of.
func (t *timePoller) lack(now time.Duration) *frame.NoTime {
	if now-t.hadTimeAt < timelessFor || t.n.shared.Latest() != 0 {
		return nil
	}
	lack := &frame.NoTime{For: now - t.hadTimeAt}
	for _, id := range t.n.charter().Councillors() {
		if at, hasServed := t.servedAt[id]; !hasServed || now-at > clock.Span {
			lack.Unheard = append(lack.Unheard, id)
		}
	}
	return lack
}

func (t *timePoller) hear(from charter.ID, f *frame.Time) {
	now := t.n.setup.Now()
	t.reader.Hear(now, from, f.Reply)
	if f.State == clock.Serving {
		t.servedAt[from] = min(f.Ask.Sent, now)
	}
}

// flushAt asks for a batch no later than some moment.
func (t *timePoller) flushAt(at time.Duration) {
	if t.wakeAt == 0 || at < t.wakeAt {
		t.wakeAt = at
	}
}

// wake has the waiting shards stepped, if any is due. The others then ask again.
func (t *timePoller) wake() {
	if t.wakeAt == 0 || t.n.setup.Now() < t.wakeAt {
		return
	}
	for _, sh := range t.waiting {
		sh.awaitsTime = false
		t.n.shards.mark(sh)
	}
	t.waiting, t.wakeAt = t.waiting[:0], 0
}

// setAlarm ends a batch.
func (t *timePoller) setAlarm() {
	if t.wakeAt != 0 && t.n.setup.Alarm != nil {
		t.n.setup.Alarm(max(0, t.wakeAt-t.n.setup.Now()))
	}
}

// moment returns what the next seal says of the time.
func (t *timePoller) moment() sealing.Moment {
	return sealing.Moment{Stamp: uint64(t.n.shared.Latest()), Timer: t.n.shared.Timer()}
}

func (h host) StepAt(s charter.Shard, at time.Duration) {
	t, sh := h.n.time, h.n.shards.byShard[s]
	t.flushAt(at)
	if !sh.awaitsTime {
		sh.awaitsTime, t.waiting = true, append(t.waiting, sh)
	}
}
