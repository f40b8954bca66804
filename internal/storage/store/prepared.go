package store

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A transaction may stay unfinished for longer than the entry that prepared it is kept, and a copy that has filled never had that entry.
// So the copy keeps its body, with which a leader can ask for the outcome, and its values, which become those of versions. Nearly all
// finish in the segment in which they were prepared, and so never reach the disk.

// A prepared is a step that has made a proposal, with what lay beside it.
type prepared struct {
	*reference.Step
	beside      reference.Value
	hasFinished bool // after its segment ended. That stores it all the same, since later entries may be undone
}

func (c *Copy) notePrepared(row *entryRow, list []reference.Preparation) {
	if len(list) == 0 {
		return
	}
	if c.open.prepared == nil {
		c.open.prepared = map[uint64]prepared{}
	}
	if e := c.whole(row); e != nil {
		for _, p := range list {
			c.open.prepared[p.Proposal] = prepared{Step: e.Requests[p.Position].Step, beside: e.Values[p.Position]}
		}
	}
}

func (c *Copy) noteFinished(proposals []uint64) {
	for _, proposal := range proposals {
		if _, isNew := c.open.prepared[proposal]; isNew {
			delete(c.open.prepared, proposal)
		} else {
			c.releasePrepared(proposal)
			c.open.garbage.keys = append(c.open.garbage.keys, bytes.Clone(c.key(rowHeld, proposal)))
		}
	}
}

// releasePrepared lets a finished transaction of an earlier segment leave memory: now, or when that segment is stored.
func (c *Copy) releasePrepared(proposal uint64) {
	delete(c.stillPrepared, proposal)
	for _, s := range c.closed {
		if p, ok := s.prepared[proposal]; ok {
			p.hasFinished = true
			s.prepared[proposal] = p
		}
	}
}

// storePrepared also keeps them in memory until they finish, or well after their deadlines. The busier a shard is, the more of its transactions outlast
// their segments. To read each again for each of its values would make it busier still.
func (c *Copy) storePrepared(s *segment) {
	if c.stillPrepared == nil && len(s.prepared) > 0 {
		c.stillPrepared = map[uint64]prepared{}
	}
	maps.Copy(c.stillPrepared, s.prepared)
	maps.DeleteFunc(c.stillPrepared, func(_ uint64, p prepared) bool {
		return p.hasFinished || s.root.clock.Sub(p.Txn.Deadline) > reference.MaxLife
	})
	for _, proposal := range slices.Sorted(maps.Keys(s.prepared)) {
		p := s.prepared[proposal]
		c.set(rowHeld, proposal, append(p.Txn.Append(nil), p.beside...))
	}
}

// prepared returns the zero value if the copy lacks that transaction.
func (c *Copy) prepared(proposal uint64) prepared {
	if p, ok := c.open.prepared[proposal]; ok {
		return p
	}
	for _, s := range c.closed {
		if p, ok := s.prepared[proposal]; ok {
			return p
		}
	}
	if p, ok := c.stillPrepared[proposal]; ok {
		return p
	}
	return c.parsePrepared(c.get(rowHeld, proposal))
}

func (c *Copy) parsePrepared(row []byte) prepared {
	t, r := new(reference.Txn), wire.NewReader(row)
	if t.Read(r); r.Err() != nil {
		return prepared{}
	}
	return prepared{Step: &reference.Step{Txn: t, Puts: t.Puts(c.store.checker.Charter(), c.shard)}, beside: r.Rest()}
}

// Txn returns a transaction that is unfinished after [Copy.Ran]. It is nil only if the Store has failed, or the copy diverged.
func (c *Copy) Txn(proposal uint64) *reference.Txn {
	t := c.Prepared(proposal)
	if t == nil {
		c.miss("an unfinished transaction")
	}
	return t
}

// Prepared returns the transaction for which the shard has made a proposal, or nil if the copy does not keep it.
func (c *Copy) Prepared(proposal uint64) *reference.Txn {
	if p := c.prepared(proposal); p.Step != nil {
		return p.Txn
	}
	return nil
}

// notePart takes a version that a transaction has left.
func (c *Copy) notePart(change *reference.Change) {
	value := change.Sum
	if value == nil && change.Record.Exists() {
		value = c.preparedValue(change.Proposal, &change.Record)
	}
	if c.newValues == nil {
		c.newValues = map[uint64]reference.Value{}
	}
	c.lastSlot++
	c.touch()
	salt := value.Salt()
	c.newValues[c.lastSlot] = value
	c.noteVersion(change, c.lastSlot, salt[:], 0)
}

func (c *Copy) preparedValue(proposal uint64, r *reference.Record) reference.Value {
	if p := c.prepared(proposal); p.Step != nil {
		for action, value := range p.Values(p.beside) {
			if action.Value == r.Value {
				return bytes.Clone(value) // or it would keep its whole frame in memory
			}
		}
	}
	c.miss("a transaction's value")
	return nil
}

// valueAt returns the value in a slot, whether or not that has been stored.
func (c *Copy) valueAt(slot uint64, hint disk.Hint) reference.Value {
	if value := c.newValues[slot]; value != nil {
		return value
	}
	return c.getAt(rowValue, slot, hint)
}

// lacking returns those of some transactions that are not on the disk.
func (c *Copy) lacking(list []reference.Unfinished) (lacking []reference.Unfinished) {
	for _, u := range list {
		if p := c.parsePrepared(c.get(rowHeld, u.Proposal)); p.Step == nil || !u.Is(p.Txn) {
			lacking = append(lacking, u)
		}
	}
	return lacking
}

func preparedWant(lacking []reference.Unfinished) []byte {
	return wire.AppendList([]byte{wantPrepared}, lacking[:min(len(lacking), maxWanted)], func(u *reference.Unfinished, b []byte) []byte {
		return wire.AppendUint(b, u.Proposal)
	})
}

// supplyPrepared gives each body and each value as a piece. It stops after maxWanted pieces, and one transaction has hardly more.
func (c *Copy) supplyPrepared(out *reply, want *wire.Reader) {
	pieces := 0
	for range want.Count(maxWanted) {
		p := c.prepared(want.Uint())
		c.store.hasMissed = c.store.hasMissed || p.Step == nil
		if p.Step == nil || out.isFull() || pieces >= maxWanted {
			return
		}
		out.add(false, p.Txn.Append(nil))
		for _, value := range p.Values(p.beside) {
			out.add(false, value)
		}
		pieces += 1 + len(p.Puts)
	}
}

// takePrepared stores the transactions that have come, and reports whether they are as many as an honest supplier gives.
func (c *Copy) takePrepared(p *pieces) (complete bool) {
	for f, pieces := c.fill, 0; len(f.lacking) > 0 && pieces < maxWanted; f.lacking = f.lacking[1:] {
		row := slices.Clip(p.other(f.lacking[0].Body))
		t := c.parsePrepared(row)
		if t.Step == nil {
			return false
		}
		for _, i := range t.Puts {
			value := p.other(t.Txn.Actions[i].Value)
			if value == nil {
				return false
			}
			row = append(row, value...)
		}
		c.set(rowHeld, f.lacking[0].Proposal, row)
		pieces += 1 + len(t.Puts)
	}
	return true
}

// discardFinished lists as garbage the transactions that finished in the entries which a fill has passed over.
func (c *Copy) discardFinished(at *reference.Summary) {
	g, rest := garbage{index: at.Point.Index}, at.Unfinished
	c.store.scan(c.prefix(rowHeld), c.end(rowHeld), func(key, _ []byte) bool {
		if len(rest) > 0 && rest[0].Proposal == binary.BigEndian.Uint64(key[len(key)-8:]) {
			rest = rest[1:]
		} else {
			g.keys = append(g.keys, bytes.Clone(key))
		}
		return true
	})
	if len(g.keys) > 0 {
		c.discard(ofLedger, &g)
	}
}
