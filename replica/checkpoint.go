package replica

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// checkpoint ends a segment. The replica then carries on from the checkpoint's
// bytes and from nothing else, exactly as a replay that starts there will: state
// that a checkpoint forgot could otherwise convict an honest server.
func (r *Replica) checkpoint() {
	r.compact(r.rootIndex)
	r.scratch.entry = r.kept.append(r.scratch.entry[:0])
	r.emit(Output{})
	r.restore(slices.Clone(r.scratch.entry))
}

// compact drops the log through an index at or before the root, but for what a
// lagging follower needs, within a bound.
func (r *Replica) compact(through uint64) {
	if through <= r.log.base.index {
		return
	}
	if r.leads() {
		needed := min(r.peers[r.others()[0]].match, r.peers[r.others()[1]].match)
		for through > max(needed, r.log.base.index) && r.rootIndex-through < maxTail && r.log.weightOf(through-1, r.rootIndex) <= maxKept {
			through--
		}
	}
	r.log.dropThrough(through)
}

// Restore returns the replica that carries on from a checkpoint at a position,
// and the outputs that follow the checkpoint before any input.
func Restore(state trie.State, gate Gate, position uint64, checkpoint []byte) (*Replica, []Output, error) {
	r := &Replica{gate: gate, position: position, scratch: new(Scratch)}
	out, err := r.run(state, func() { r.restore(checkpoint) })
	return r, out, err
}

// restore replaces all state by a checkpoint's, and applies again what was committed
// since its root.
func (r *Replica) restore(checkpoint []byte) {
	k, err := parseCheckpoint(checkpoint)
	var t table
	if err == nil {
		t, err = parseTable(k.rootTable)
	}
	if err != nil {
		r.fail(err)
		return
	}
	r.kept, r.ahead, r.segment = k, nil, segmentSize{start: len(checkpoint)}
	r.orders = t.obeyed
	// A leader that has looked beyond the next root keeps those effects. effectAt checks each against the log.
	if len(r.executions) < 2 || r.executions[0].from != r.origin() {
		r.startAtRoot(nil)
	}
	if r.goBy(k.edition); r.err != nil {
		return
	}
	for index := k.rootIndex + 1; index <= k.commit && r.err == nil; index++ {
		r.apply(index)
	}
	r.rebuild()
	if r.opened+1 == r.position && r.membership == joining {
		for _, seat := range r.others() {
			r.requestJoin(seat)
		}
	}
}

func (p *logPoint) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, p.term), p.index)
}

func (p *logPoint) read(r *wire.Reader) {
	p.term, p.index = r.UintBelow(maxNumber), r.UintBelow(maxNumber)
}

func (k *kept) append(b []byte) []byte {
	b = wire.AppendCount(append(b, byte(KindCheckpoint)), EntryRules)
	b = wire.AppendUint(wire.AppendUint(k.line.Append(k.stream.Append(b)), k.opened), k.installed)
	b = k.edition.append(wire.AppendBool(append(b, byte(k.membership), byte(k.farewell)), k.lost))
	for _, p := range k.peers {
		if b = wire.AppendBool(p.stream.Append(b), p.grant != nil); p.grant != nil {
			b = p.grant.Append(b)
		}
		b = wire.AppendUint(wire.AppendUint(p.acked.append(wire.AppendBool(b, p.condemned)), p.match), p.commit)
		b = p.anchor.append(wire.AppendBool(wire.AppendUint(b, p.sent), p.short))
	}
	b = wire.AppendUint(append(k.floor.append(b), k.fallback[:]...), k.fallbackWaiver)
	b = append(wire.AppendUint(b, k.term), byte(k.vote), byte(k.lead), byte(k.quick))
	b = wire.AppendUint(wire.AppendUint(append(b, byte(k.candidacy)), k.transfer.to), k.transfer.ticks)
	b = wire.AppendList(append(k.log.base.append(b), k.log.baseHash[:]...), k.log.entries, func(e *logged, b []byte) []byte {
		return (&LogEntry{Term: e.term, Write: e.data}).append(b)
	})
	b = append(wire.AppendUint(b, k.commit), k.root[:]...)
	b = wire.AppendBytes(b, k.rootTable)
	var offer []byte
	if k.offer != nil {
		offer = k.offer.Append(nil)
	}
	return k.pending.append(wire.AppendBytes(b, offer))
}

func parseCheckpoint(entry []byte) (k kept, err error) {
	if err := CheckRules(entry); err != nil {
		return k, err
	}
	r := wire.NewReader(entry)
	if Kind(r.Byte()) != KindCheckpoint || r.Uint() != EntryRules {
		r.Fail("not a checkpoint")
	}
	k.stream.Read(r)
	k.line.Read(r)
	k.opened, k.installed = chain.ReadPosition(r), r.UintBelow(chain.MaxPosition)
	k.membership = membership(r.UintBelow(uint64(retired) + 1))
	k.farewell, k.lost = Seat(r.UintBelow(uint64(NoSeat)+1)), r.Bool()
	k.edition.read(r)
	for seat := range k.peers {
		p := &k.peers[seat]
		if p.stream.Read(r); r.Bool() {
			p.grant = new(Message)
			if p.grant.read(r); p.grant.Type != JoinGrant {
				r.Fail("a malformed join grant")
			}
		}
		p.condemned = r.Bool()
		p.acked.read(r)
		p.progress = progress{match: r.Uint(), commit: r.Uint(), sent: r.Uint(), short: r.Bool()}
		p.anchor.read(r)
	}
	k.floor.read(r)
	k.fallback, k.fallbackWaiver = r.Hash(), r.UintBelow(maxNumber)
	k.term, k.vote, k.lead = r.UintBelow(maxNumber), Seat(r.UintBelow(uint64(NoSeat)+1)), Seat(r.UintBelow(uint64(NoSeat)+1))
	k.quick = Seat(r.UintBelow(uint64(NoSeat) + 1))
	k.candidacy = candidacy(r.UintBelow(uint64(askingForVotes) + 1))
	k.transfer = transfer{to: r.UintBelow(charter.Seats + 1), ticks: r.UintBelow(electionTicks)}
	k.log.base.read(r)
	k.log.baseHash = r.Hash()
	for _, e := range wire.ReadList(r, 4*maxTail, (*LogEntry).read) {
		k.log.put(k.log.lastIndex()+1, e)
	}
	k.commit, k.root = r.UintBelow(k.log.lastIndex()+1), r.Hash()
	k.rootIndex = k.commit - k.commit%RootEvery
	k.rootTable = r.Bytes(MaxEntry)
	if k.rootIndex < k.log.base.index || max(k.peers[0].match, k.peers[1].match, k.peers[2].match) > k.log.lastIndex() {
		r.Fail("indexes outside the log")
	}
	if offer := r.Bytes(MaxEntry); len(offer) > 0 {
		if k.offer, err = ParseInput(offer); err != nil || k.offer.Kind != KindReceive || k.offer.Message.Type != Offer {
			r.Fail("a malformed offer")
		}
	}
	k.pending.read(r, k.log.lastIndex())
	if err := r.Done(); err != nil {
		return k, fmt.Errorf("checkpoint: %w", err)
	}
	return k, nil
}

// segmentSize measures the entries since the last checkpoint.
type segmentSize struct {
	entries, bytes int
	start, senders int // the checkpoint's bytes, and the messages received
	// keys is at least the number of different keys read. It counts all but those
	// met lately, which is nearly as good as a set and touches less memory.
	keys   int
	lately [16]wire.Hash
}

func (s *segmentSize) add(bytes int) { s.entries++; s.bytes += bytes }

func (s *segmentSize) touch(key wire.Hash) {
	if slot := &s.lately[key[0]%16]; *slot != key {
		*slot = key
		s.keys++
	}
}

func (s *segmentSize) full() bool {
	// Every byte may appear again in the checkpoint that ends the segment.
	cost := 2*(s.start+s.bytes) + s.senders*senderCost + s.keys*proofNodeCost
	return s.entries >= segmentEntries || s.bytes >= segmentBytes || s.keys >= segmentKeys || cost >= segmentCost
}

// inputSize is the size of an input's parts that vary, without encoding it again.
func inputSize(in *Input) (size int) {
	size = len(in.Fallback)
	if in.Move != nil || in.Edition != nil {
		return 256
	}
	for i := range in.Requests {
		size += 64 + len(in.Requests[i].Key) + len(in.Requests[i].Signature)
	}
	if m := in.Message; m != nil {
		size += 160 + len(m.Table)
		for _, e := range m.Entries {
			size += 8 + len(e.Write)
		}
	}
	return size
}
