package rogue

import (
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// A reading is the answer to a direct read, on its way to a caller.
type reading struct {
	epoch.Vouch
	to    transport.Peer
	shown *frame.Shown // nil unless the rogue leads
}

// Direct declines the read if the rogue has a lie that it can tell only on the ordered path.
func (o outbox) Direct(to transport.Peer, v epoch.Vouch, shown *frame.Shown) {
	v.Answer = new(*v.Answer)
	switch c := &o.r.conduct; {
	case c.direct == nil && c.answer != nil:
		o.Shed(to, v.Answer.Request, frame.NotDirectly)
	case c.direct == nil || !c.direct(reading{v, to, shown}):
		o.Outbox.Direct(to, v, shown)
	}
}

// give has an answer of the rogue's choice sealed and sent.
func (r *Rogue) give(a reading) {
	r.struck = true
	r.out.Direct(a.to, a.Vouch, a.shown)
}

// misreadOnce returns a hook that gives a client the first answer that alter changes, in place of the true one.
func (r *Rogue) misreadOnce(alter func(*reading) bool, sent func()) func(reading) bool {
	return func(a reading) bool {
		if r.struck || alter == nil || !a.Answer.HasRecord() || !alter(&a) {
			return false
		}
		if r.give(a); sent != nil {
			r.answered = sent
		}
		return true
	}
}

// replace makes the answer one for another record, if the key has ever been written.
func (a *reading) replace(record reference.Record, value reference.Value) bool {
	if a.Answer.Record == epoch.RecordHash(new(reference.Record)) {
		return false
	}
	if a.Answer.Record = epoch.RecordHash(&record); a.shown != nil {
		a.shown = &frame.Shown{Record: record, Value: value}
	}
	return true
}

func (a *reading) invent() bool {
	value := wrongData()
	return a.replace(reference.Record{Revision: 1, Index: 1, Version: 1, Created: 1, Value: value.Digest(), Size: uint32(len(WrongValue))}, value)
}

func (a *reading) erase() bool { return a.replace(reference.Record{}, nil) }

// rewind returns a change that gives a key the record of its first answer again.
func (r *Rogue) rewind() func(*reading) bool {
	first := map[string]reading{}
	return func(a *reading) bool {
		call := r.requests[a.Answer.Request]
		if call == nil {
			return false
		}
		old, isKnown := first[string(call.Request.Key)]
		if !isKnown && len(first) < keptRequests {
			first[string(call.Request.Key)] = *a
		}
		if !isKnown || old.Answer.Record == a.Answer.Record {
			return false
		}
		a.Answer.Record, a.shown = old.Answer.Record, old.shown
		return true
	}
}
