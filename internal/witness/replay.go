package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A replayState says whether a replay can follow the feed.
//
//	          a segment               this server gets its root
//	absent ──────────────▶ rootless ─────────────────────────▶ following
//	   ▲                                                         │   │
//	   └─────────────────── a step fails ────────────────────────┘   ▼
//	                      a segment starts it again ◀──────── contradicted
type replayState byte

const (
	absent       replayState = iota // there is no replica
	rootless                        // it came from a segment, and this server lacks the records that it reads
	following                       // it can be stepped on the feed
	contradicted                    // the server has signed something else: either the feed was false, or the log is
)

// A replay is a witness's copy of another server's replica. It runs ahead of the verified log on the
// feed's word alone, and nothing beyond the verified log is believed.
type replay struct {
	state   replayState
	replica *replica.Replica
	head    chain.Head
	feed    feedQueue
	outputs outputs // for the third replica's feed to point to
	keys    RecentKeys

	// While it is rootless: how its segment led from root to root, and one more than the index of
	// this server's root when they were last tried.
	advances []trie.Advance
	triedAt  uint64

	links      []evidence.Link // from the end of the verified log up to head
	aheadSince time.Duration   // since when there have been any
	// inputs are those of the open segment. closed are those of the segment before, until
	// the checkpoint between the two is verified.
	inputs       inputs
	closed       *inputs
	checkpoint   chain.Head // that one
	inadmissible uint64     // the position of an input that the gate refuses, or 0
	editionAt    uint64     // the position of the last edition that the feed has brought, or 0
	delivered    uint64     // the position of the last message that was

	// signed is a commit that the verified log has shown, and nextSigned is the replica's at position nextAt.
	signed, nextSigned replica.Point
	nextAt             uint64
}

// noteSigned is told how far the server has signed what the replay has.
func (p *replay) noteSigned(position uint64) {
	if position < p.nextAt {
		return
	}
	p.signed, p.nextSigned, p.nextAt = p.nextSigned, p.replica.Committed(), p.head.Position
	if position == p.head.Position {
		p.signed = p.nextSigned
	}
}

// inputs holds a segment's first entry and its inputs, each after its position. Outputs can be made again.
type inputs struct {
	before chain.Head
	full   [][]byte
	block  []byte // the one being filled
}

const inputBlock = 4 << 10

func (s *inputs) add(position uint64, entry []byte) {
	if len(s.block)+len(entry)+16 > cap(s.block) {
		s.full, s.block = append(s.full, s.block), make([]byte, 0, max(len(entry)+16, inputBlock))
	}
	s.block = wire.AppendBytes(wire.AppendUint(s.block, position-s.before.Position), entry)
}

func (p *replay) becomeAbsent() { *p = replay{feed: p.feed, delivered: p.delivered} }

func (p *replay) becomeContradicted() { p.state = contradicted }

// mayStep reports whether the replay may take another input. It passes no checkpoint that the
// server has not signed, so all that is unverified is in one segment, and fits in one proof.
func (p *replay) mayStep() bool { return p.state == following && p.closed == nil }

// mayStepOn is mayStep for a replay that is contradicted. It verifies no more, but may yet reach a signature
// that agrees with it, which makes a fork of the one that does not.
func (p *replay) mayStepOn() bool {
	return p.state == contradicted && p.closed == nil && p.inadmissible == 0
}

func (p *replay) reached(position uint64) bool {
	return (p.state == following || p.state == rootless) && position <= p.head.Position
}

// unverifiedThrough returns the links from the end of the verified log to a position that the replay has reached.
func (p *replay) unverifiedThrough(position uint64) []evidence.Link {
	return p.links[:uint64(len(p.links))-(p.head.Position-position)]
}

// agrees reports whether a signature beyond the verified log is on a correct run, as this replay has it.
func (p *replay) agrees(signed chain.Head) bool {
	links := p.unverifiedThrough(signed.Position)
	return links[len(links)-1].Hash == signed.Hash && p.admissibleThrough(signed.Position)
}

// admissibleThrough reports whether the gate admits every input up to a position.
func (p *replay) admissibleThrough(position uint64) bool {
	return p.inadmissible == 0 || position < p.inadmissible
}

// admissible reports whether there is a replica, and it has been stepped only on what the gate admits.
func (p *replay) admissible() bool { return p.replica != nil && p.inadmissible == 0 }

// verifiedThrough forgets the links up to a position, and returns the checkpoint among them if there is one.
func (p *replay) verifiedThrough(position uint64, now time.Duration) (checkpoint chain.Head, passed bool) {
	p.links, p.aheadSince = dropFirst(p.links, len(p.unverifiedThrough(position))), now
	if p.closed == nil || position < p.checkpoint.Position {
		return checkpoint, false
	}
	p.closed = nil
	return p.checkpoint, true
}

// push extends the replayed chain by an entry.
func (p *replay) push(entry []byte, digest wire.Hash) {
	before, kind := p.head, replica.KindOf(entry)
	p.head = before.Next(digest)
	p.links = append(p.links, evidence.Link{Digest: digest, Hash: p.head.Hash})
	if kind == replica.KindCheckpoint {
		p.closed, p.inputs, p.checkpoint = new(p.inputs), inputs{before: before}, p.head
		p.keys.Forget()
	}
	if kind == replica.KindCheckpoint || kind.IsInput() {
		p.inputs.add(p.head.Position, entry)
	}
}

func (a *audit) pushOutput(out *replica.Output, digest wire.Hash, now time.Duration) {
	p := &a.replay
	prev := p.head.Hash
	if p.push(out.Entry, digest); out.Message != nil && out.Message.Seat != a.shard.seat {
		p.outputs.add(output{position: p.head.Position, prev: prev, hash: p.head.Hash, message: out.Message, at: now})
	}
}

// hearFeed queues a run of the feed, for advance to replay.
func (a *audit) hearFeed(run []byte, salt uint32, now time.Duration) {
	a.heardAt = now
	items := a.replay.feed.add(run, a.shard.seat, salt, now)
	c := &a.catching
	if awaited := c.stalledAt != 0 && c.inlined && c.answeredAt == 0; awaited && len(items) > 0 && items[0].position <= a.replay.head.Position+1 {
		c.answeredAt = now
	}
	for _, item := range items {
		for i := range item.input.Requests {
			// No key is a pointer, to something that was expected before. The feed is unsigned, and may name any number.
			if key := item.input.Requests[i].Key; key != nil && a.shard.state.MayExpect() {
				a.shard.state.Expect(key, false)
			}
		}
	}
	a.wake()
}

// stepFeed replays the next input, if the feed has it and all that it points to is here. A large
// checkpoint costs as much as many inputs, and is charged so. So is each write that may have a signature of its own to check.
func (a *audit) stepFeed() (cost int, ok bool) {
	p, w := &a.replay, a.w
	item := p.feed.next(p.head.Position+1, a.resolve)
	if item == nil {
		return 0, false
	}
	in := &item.input
	if !item.admitted {
		cost = writesIn(in)
	}
	if !item.admitted && p.inadmissible == 0 && p.replica.Gate().Input(in) != nil {
		// The reference is sound only on what the gate admits. From here on the replay serves for a proof, and nothing else.
		p.inadmissible = p.head.Position + 1
		p.replica.ShareExecutions(nil)
	}
	if in.Kind == replica.KindEdition {
		p.editionAt = p.head.Position + 1
	}
	p.replica.Share(&w.steps)
	outputs, err := p.replica.Step(a.shard.state, in)
	if err != nil || in.Kind == replica.KindOpen { // as when it reads a root that this server never had
		a.leaveTip()
		p.becomeAbsent()
		a.catching.lacksRoot = true
		return 1, false
	}
	now := w.World.Now()
	if len(p.links) == 0 {
		p.aheadSince = now
	}
	w.entry = in.Append(w.entry[:0])
	p.keys.Note(in)
	p.push(w.entry, wire.Sum(w.entry))
	size := len(w.entry)
	for i := range outputs {
		size += len(outputs[i].Entry)
		a.pushOutput(&outputs[i], wire.Sum(outputs[i].Entry), now)
	}
	w.steps.Reuse()
	return cost + 1 + size>>12, true
}

func writesIn(in *replica.Input) (n int) {
	if in.Message != nil {
		return len(in.Message.Entries)
	}
	for i := range in.Requests {
		if in.Requests[i].Op != replica.Get {
			n++
		}
	}
	return n
}

// resolve completes an item's input, and reports whether all that it points to is here.
func (a *audit) resolve(item *fed) bool {
	switch in := &item.input; {
	case in.Kind == replica.KindRequests:
		return a.resolveRequests(item)
	case in.Kind == replica.KindEdition:
		_, err := in.Edition.Terms(a.w.charter(), a.shard.id)
		return err == nil
	case in.Kind != replica.KindReceive:
		return true
	case item.form == formLiteral:
		return a.checkSender(item)
	}
	return a.resolveMessage(item)
}

func (a *audit) resolveRequests(item *fed) bool {
	requests := item.input.Requests
	for _, p := range item.writes {
		i, found := a.inbox.search(p.position)
		if !found || a.inbox.pending[i].message == nil {
			return false
		}
		entries := a.inbox.pending[i].message.Input.Message.Entries
		if p.entry >= len(entries) || !entries[p.entry].IsWrite() {
			return false
		}
		requests[p.request], _ = replica.ParseWrite(entries[p.entry].Write) // it has been parsed before
	}
	return item.resolveKeys(a.replay.keys)
}

// resolveKeys fills in the keys that an item's reads point to, and reports whether all are there.
func (item *fed) resolveKeys(keys RecentKeys) bool {
	for _, p := range item.reads {
		key := slices.Clone(keys.at(p.slot))
		if item.input.Requests[p.request].Key = key; len(key) == 0 {
			return false
		}
	}
	return true
}

// checkSender checks the signature of a message that is inlined, once.
func (a *audit) checkSender(item *fed) bool {
	if item.sender == nil {
		return false
	}
	a.replay.feed.checkTogether(a.w.Checker, a.replay.replica.Gate())
	signed, err := a.gate.Sender(&item.input, item.sender.Path, item.sender.Signature)
	if item.sender = nil; err != nil {
		return false
	}
	a.compareSender(&signed)
	return true
}

// resolveMessage finds a message that a pointer names: this server's own, or one in the replay of the third.
func (a *audit) resolveMessage(item *fed) bool {
	in, r := &item.input, a.replay.replica
	if in.From = r.Edition().Roster.Seats[in.Seat]; item.form == formPointer {
		in.Stream = r.Hears(in.Seat)
	}
	sender, source, stream := a.own(), &a.shard.own, a.shard.ownStream
	if in.From != a.w.Signer.Member {
		third := a.shard.peers[in.Seat]
		if third == nil || third.server != in.From || !third.replay.admissible() {
			return false
		}
		sender, source, stream = third.replay.replica, &third.replay.outputs, third.replay.replica.Stream()
	}
	if stream != in.Stream {
		return false
	}
	out, ok := source.take(a.seat, in.Position)
	// The third's replay is on its own unsigned word. Without the check, a false feed from
	// it could make this replay produce messages that an honest server never sent.
	if !ok || in.From != a.w.Signer.Member && item.check != checkOf(item.salt, out.hash) {
		return false
	}
	in.Prev, in.Message = out.prev, out.message
	// What a message carries passed the gate when its sender logged it.
	item.admitted = in.From != a.server && r.Edition().Version >= sender.Edition().Version && in.Seat != out.message.Seat
	return true
}

// restart takes the replay from a segment that ends where the verified log now does.
func (a *audit) restart(from *evidence.Replay) {
	s, p, now := from.Segment, &a.replay, a.w.World.Now()
	p.becomeAbsent()
	p.head = chain.Head{Position: s.First() - 1, Hash: s.Prev}
	p.inputs = inputs{before: p.head}
	for i, entry := range s.Entries {
		out := replica.Output{Entry: entry}
		switch kind := replica.KindOf(entry); {
		case kind == replica.KindMessage && p.head.Position >= from.Opened:
			out.Message, _ = replica.ParseMessage(slices.Clone(entry)) // it has been replayed
		case kind == replica.KindRequests:
			in, _ := replica.ParseInput(entry)
			p.keys.Note(in)
		}
		a.pushOutput(&out, from.Links[i].Digest, now)
	}
	if p.checkpoint.Position > from.Opened {
		a.certifier.newest = checkpointOf{s.End.Stream, p.checkpoint}
	}
	p.links, p.closed, p.aheadSince = nil, nil, now
	for i := range from.Due {
		a.pushOutput(&from.Due[i], wire.Sum(from.Due[i].Entry), now)
	}
	p.state, p.replica, a.version = rootless, from.Replica, from.Replica.Edition().Version
	p.replica.ShareExecutions(&a.shard.executions)
	p.signed, p.nextSigned = p.replica.Committed(), p.replica.Committed()
	if a.resident() {
		p.advances = from.Advances
		a.findRoot()
	}
}

// findRoot lets a replay follow the feed once this server has the records that it reads. It can make
// those from any root that the segment passed through, such as the one that its own replica is offered.
func (a *audit) findRoot() {
	p := &a.replay
	if p.state != rootless || !a.resident() {
		return
	}
	state := a.shard.state
	if index, _ := state.Latest(); p.triedAt != index+1 {
		p.triedAt = index + 1
		for _, step := range p.advances {
			if !state.Has(p.replica.Root()) {
				_, _ = state.Advance(step.Root, step.Changes) // it fails for a root that is not here
			}
		}
	}
	if state.Has(p.replica.Root()) {
		p.state, p.advances = following, nil
		a.wake()
	}
}
