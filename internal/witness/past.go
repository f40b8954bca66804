package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A pastState says what the replay of skipped history needs next.
//
//	needsFeed ──▶ awaitsFeed ──▶ hasFeed ──▶ filled, or failed
//	    ▲                        │  │  ▲
//	    └────────────────────────┘  ▼  │
//	                            awaitsThird
type pastState byte

const (
	needsFeed   pastState = iota
	awaitsFeed            // it has asked for that
	hasFeed               // it can be stepped
	awaitsThird           // its feed points to a message that the other peer's replay has yet to reach
	filled                // nothing that was skipped is left
	failed                // the server did not oblige, or its feed is not that of a correct run
)

// A pastReplay replays what a witness has skipped of one stream. It starts before the gap, from
// records that this server still keeps, and carries those forward in memory. It shares nothing with
// the rest of the witness, so a worker can step it.
type pastReplay struct {
	state   pastState
	stream  chain.Stream
	gate    replica.Gate
	seat    replica.Seat
	witness replica.Seat
	gapEnd  uint64 // where the gap ends that it was started for

	from    uint64 // where the feed was last asked for
	inline  bool   // with the third replica's messages
	askedAt time.Duration
	asks    int // for that part, with no answer

	answer    *frame.Backfill // until it is loaded
	feed      runParser
	parsed    []fed // the next few of the feed
	items     []fed // those that are left
	feedBytes int
	end       *chain.Authenticator // that those lead up to

	replica     *replica.Replica // nil until the first answer
	records     trie.Scratch
	keys        RecentKeys
	outputs     outputs // for the other peer's feed to point to
	head        chain.Head
	checkpoints int             // that it has passed, the first included
	links       []evidence.Link // up to head, from the last signature that agreed
	// verified is what has met a signature, until the verified log takes it.
	verified *stretch
}

// maxPastOutputs bounds the messages that wait for the other peer's replay. One that is so
// far behind has them inlined.
const maxPastOutputs = 1 << 13

// parsedBytes is how much of a feed is parsed at a time.
const parsedBytes = 48 << 10

func (p *pastReplay) active() bool { return p != nil && p.state != filled && p.state != failed }

// askedFor reports whether an answer is to the last request, and no longer than one segment can be.
func (p *pastReplay) askedFor(f *frame.Backfill) bool {
	return f.From == p.from && f.End.Stream == p.stream && f.End.Position >= p.from && f.End.Position-p.from < evidence.MaxEntries
}

// bytes is about the memory that the replay holds.
func (p *pastReplay) bytes() int {
	const replicaBytes, outputBytes = 256 << 10, 256
	return replicaBytes + p.records.Bytes() + p.feedBytes + outputBytes*len(p.outputs[p.seat.Third(p.witness)])
}

// finish frees all but the outputs, which the other peer's replay may yet need.
func (p *pastReplay) finish(state pastState) {
	*p = pastReplay{state: state, stream: p.stream, seat: p.seat, witness: p.witness, outputs: p.outputs, end: p.end}
}

// A pastJob is one turn of a shard's two replays on a worker.
type pastJob struct {
	checker *chain.Checker // a batch's
	budget  int            // inputs that are left
	steps   replica.Scratch
	entry   []byte
}

// replayPast steps a shard's replays, either of which may be nil, for about budget inputs.
func replayPast(replays [2]*pastReplay, checker *chain.Checker, stored trie.Source, budget int) {
	batch := checker.NewBatch()
	job := &pastJob{checker: batch.Checker(), budget: budget}
	for before := 0; job.budget > 0 && job.budget != before; {
		before = job.budget
		for i, p := range replays {
			if p != nil && (p.state == hasFeed || p.state == awaitsThird) {
				p.records.Stored = stored
				p.run(job, replays[1-i])
			}
		}
	}
	if batch.Verify() {
		return
	}
	for _, p := range replays {
		if p.active() {
			p.state, p.verified = failed, nil
		}
	}
}

func (p *pastReplay) run(job *pastJob, third *pastReplay) {
	p.state = hasFeed
	if p.answer != nil && !p.load(job) {
		p.state = failed
	}
	for p.state == hasFeed && job.budget > 0 {
		switch {
		case p.head.Position >= p.end.Position:
			p.state = p.meetEnd()
		case len(p.items) == 0:
			p.parsed, _ = p.feed.parse(p.parsed[:0], parsedBytes)
			if p.items = p.parsed; len(p.items) == 0 {
				p.state = failed
			}
		case p.items[0].position != p.head.Position+1:
			p.state = failed
		default:
			p.state = p.stepItem(job, &p.items[0], third)
		}
	}
}

// load takes in an answer. The inputs that come with the first are not checked: they precede an
// entry that this witness has verified, and nothing counts unless the replay passes through that.
// They are stepped in one go, so they must be of one segment, which bounds the work.
func (p *pastReplay) load(job *pastJob) (ok bool) {
	f := p.answer
	p.answer, p.end = nil, &f.End
	p.feed, p.feedBytes = newRunParser(f.Run, p.witness, f.Salt), len(f.Run)+parsedBytes
	if p.replica != nil {
		return true
	}
	if len(f.Start) == 0 || f.Before.Position >= p.from {
		return false
	}
	r, outputs, err := replica.Restore(&p.records, p.gate, f.Before.Position+1, f.Start[0])
	if err != nil {
		return false
	}
	p.replica, p.head = r, f.Before
	p.push(f.Start[0], outputs)
	for _, entry := range f.Start[1:] {
		in, err := replica.ParseInput(entry)
		tooMany := p.head.Position+1 >= p.from || p.checkpoints > 1
		if err != nil || tooMany || !p.step(job, in) {
			return false
		}
	}
	return true
}

// meetEnd compares the replay with the signature that came with its feed.
func (p *pastReplay) meetEnd() pastState {
	first := p.head.Position + 1 - uint64(len(p.links))
	if p.end.Position < first || p.links[p.end.Position-first].Hash != p.end.Hash() {
		return failed
	}
	n := p.end.Position - first
	p.verified = &stretch{first: first, links: p.links[:n+1], end: p.end}
	p.links, p.inline = slices.Clone(p.links[n:]), false
	p.dropFeed()
	return needsFeed
}

func (p *pastReplay) stepItem(job *pastJob, item *fed, third *pastReplay) pastState {
	in, gate := &item.input, p.replica.Gate()
	gate.Checker = job.checker
	admitted := false
	switch {
	case in.Kind == replica.KindRequests:
		if len(item.writes) > 0 || !item.resolveKeys(p.keys) {
			return failed
		}
	case in.Kind == replica.KindReceive && item.form == formLiteral:
		if _, err := gate.Sender(in, item.sender.Path, item.sender.Signature); err != nil {
			return failed
		}
	case in.Kind == replica.KindReceive:
		if state := p.resolveMessage(item, third); state != hasFeed {
			return state
		}
		// What a message carries passed the gate when its sender logged it.
		admitted = third.replica != nil && p.replica.Edition().Version >= third.replica.Edition().Version
	}
	if !admitted && gate.Input(in) != nil || !p.step(job, in) {
		return failed
	}
	p.items = p.items[1:]
	return hasFeed
}

// resolveMessage finds what a pointer names in the other peer's replay, or says what it takes.
func (p *pastReplay) resolveMessage(item *fed, third *pastReplay) pastState {
	in := &item.input
	if in.From = p.replica.Edition().Roster.Seats[in.Seat]; item.form == formPointer {
		in.Stream = p.replica.Hears(in.Seat)
	}
	if p.inline {
		return failed
	}
	if third == nil || third.seat != in.Seat || third.stream != chain.StreamOf(in.From, p.stream.Shard, in.Stream) {
		return p.wantInline()
	}
	if third.active() && in.Position > third.head.Position {
		return awaitsThird
	}
	out, ok := third.outputs.take(p.seat, in.Position)
	if !ok || item.check != checkOf(item.salt, out.hash) {
		return p.wantInline()
	}
	in.Prev, in.Message = out.prev, out.message
	return hasFeed
}

// wantInline gives up the rest of the feed, to have it again with the messages inlined.
func (p *pastReplay) wantInline() pastState {
	p.inline = true
	p.dropFeed()
	return needsFeed
}

func (p *pastReplay) dropFeed() { p.feed, p.parsed, p.items, p.feedBytes = runParser{}, nil, nil, 0 }

func (p *pastReplay) step(job *pastJob, in *replica.Input) (ok bool) {
	if in.Kind == replica.KindOpen {
		return false
	}
	job.entry = in.Append(job.entry[:0])
	p.replica.Share(&job.steps)
	outputs, err := p.replica.Step(&p.records, in)
	if err != nil {
		return false
	}
	p.keys.Note(in)
	job.budget -= 1 + p.push(job.entry, outputs)>>10
	job.steps.Reuse()
	return len(p.links) <= evidence.MaxTrail // or they could be neither read from the disk again nor put in a proof
}

// push extends the chain by an entry and the outputs that follow it, and returns their size.
func (p *pastReplay) push(entry []byte, outputs []replica.Output) (size int) {
	p.link(entry)
	size = len(entry)
	for _, out := range outputs {
		prev := p.head.Hash
		p.link(out.Entry)
		if size += len(out.Entry); out.Message == nil || out.Message.Seat == p.witness {
			continue
		}
		if list := &p.outputs[out.Message.Seat]; len(*list) == maxPastOutputs {
			*list = dropFirst(*list, maxPastOutputs/2)
		}
		p.outputs.add(output{position: p.head.Position, prev: prev, hash: p.head.Hash, message: out.Message})
	}
	return size
}

func (p *pastReplay) link(entry []byte) {
	digest := wire.Sum(entry)
	p.head = p.head.Next(digest)
	p.links = append(p.links, evidence.Link{Digest: digest, Hash: p.head.Hash})
	if replica.KindOf(entry) == replica.KindCheckpoint {
		p.keys.Forget()
		p.checkpoints++
	}
}
