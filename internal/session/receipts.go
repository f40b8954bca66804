package session

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A client keeps the authenticators that it is shown until both resident witnesses have
// found it on the stream that they verified, or can compare it no more (R9). For a result that it
// accepted, they must also have committed the log that it rests on.
// A witness that was away has released nothing, so that may be long after retention.

// A Spool keeps parcels of receipts on disk.
type Spool interface {
	// Keep stores a copy of a record, and returns a ticket for it.
	Keep(record []byte) uint64
	// Done says that a ticket's record is needed no more.
	Done(ticket uint64)
	// Failing reports whether records now pile up in memory, as the disk takes none.
	Failing() bool
}

// The ledger is the receipts that are not confirmed twice.
type ledger struct {
	streams map[chain.Stream]*sighted
	count   int
	missed  toll
	// unreplayed counts the times that a result has needed a sequel in place of a replay.
	unreplayed int
	// unaccepted counts the authenticators of the parcels that hold anything but accepted results: see charge.
	unaccepted charter.PerFirm[int]

	unsure  map[string]*unsure // by key
	rereads int                // that are under way

	reportTurn int // the server whose reports are looked at next

	// Scratch space.
	bare    []frame.Item
	strayed []*queue
	record  []byte
}

type heldParcel struct {
	seal    *chain.Parcel
	charter *charter.Charter // as the client knew it when the parcel came, or nil if it was read from the disk
	ticket  uint64
	spooled bool    // the ticket is good
	bundle  *bundle // that it was read back from, or nil
	earlier bool    // from an earlier run
	left    int     // receipts that are not confirmed twice

	receipts  []heldReceipt // one for each of the seal's points, unless it is from the shelf
	spooledAt time.Duration
	charged   bool // to its firm, in ledger.unaccepted
}

// A heldReceipt is one that waits to be confirmed.
type heldReceipt struct {
	parcel        *heldParcel
	at            time.Duration // when it came
	calledAt      time.Duration // when its call began, or 0 if that is not known
	point         int
	roster        uint64 // the number of its shard's when it came, if it was read from the disk
	position      uint64
	hash          wire.Hash
	entry         []byte
	left          int           // witnesses
	confirmedBy   charter.ID    // the first of them
	countersigner charter.ID    // the witness whose acknowledgement came with it, or 0 if that is not known
	accepted      bool          // the client acted on it
	unsigned      bool          // it says that a call succeeded, and no second signature is known to have come with it
	missed        bool          // it has been counted as given up
	refuted       bool          // a witness that was shown the reply has not found it
	reread        bool          // the client made its call, to be a sequel
	stale         bool          // it may have missed a confirmed write, and nothing can show otherwise
	parsed        bool          // so shown is set
	shown         uint64        // the revision at which it leaves its key
	signers       signers       // until it is known that both had their seats
	sequel        *heldReceipt  // that shows it to have missed nothing, once that is confirmed
	by            [2]comparison // of each witness

	// after is, for a conflict, the highest point of its shard when its call began. A lookup need go back no further.
	after replica.ShortPoint

	shelveAt time.Duration // when it has had its time in memory
	shelved  bool          // it is in no queue, and a bundle stands for it
	awaits   [2]bool       // by witness, once it is shelved: it was in that queue
}

// A comparison is how far one witness has come with a receipt.
type comparison struct {
	state       comparisonState
	rechecked   bool  // the witness is shown the reply itself, as it cannot find it on the stream
	unreplayed  bool  // the witness will never replay it, so it needs a sequel before it is rechecked: see unreplayed.go
	alone       bool  // it was not accepted, and its span is gone, so it is reported by itself: see giveUpSpan
	lastWord    bool  // the witness may yet confirm it under the roster before a waiver, so it is reported apart: see awaitLastWord
	unconfirmed uint8 // verdicts so far
}

type comparisonState byte

const (
	unchecked comparisonState = iota
	found                     // on the verified stream
	compared                  // and needs no more, so it leaves the queue once all of the verdicts are taken in
)

// confirmsPoint reports whether both witnesses have committed the result's point. One that needed a sequel may be of a branch that is given up.
func (h *heldReceipt) confirmsPoint() bool { return h.left == 0 && !h.missed && h.sequel == nil }

func (h *heldReceipt) foundBy(which int) bool { return h.by[which].state != unchecked }

// mayBeLookedUp reports whether a witness's history of the key may stand in for the stream. That shows for certain
// whether a write changed the key. But it cannot show that any other result was recent, so two firms could
// have a stale read confirmed by it. That is allowed only across a move, by which they could do as much anyway.
// The answer to a request for a history also names a root, which only a replay checks. So it must have been found on the stream.
func (h *heldReceipt) mayBeLookedUp(roster uint64) bool {
	if !h.accepted || h.entry == nil {
		return false
	}
	reply, err := replica.ParseReply(h.entry)
	if err == nil && reply.Heads != nil {
		return roster == frame.AnyRoster
	}
	return err == nil && reply.Changed() || roster > h.cameUnder()
}

// cameUnder returns the number of a roster that the receipt's shard had reached when it came.
func (h *heldReceipt) cameUnder() uint64 {
	if p := h.parcel; p.charter != nil {
		return p.charter.Roster(p.seal.Points[h.point].Shard).Number
	}
	return h.roster
}

// sighted is a stream of which the client holds receipts.
type sighted struct {
	stream chain.Stream
	queues [2]queue
}

// listed reports whether either witness lists its queue. The ledger keeps the stream for as long.
func (t *sighted) listed() bool { return t.queues[0].listed || t.queues[1].listed }

func (t *sighted) isCurrent(stream chain.Stream) bool {
	return t != nil && t.stream == stream && t.listed()
}

// A queue is the receipts of one stream that wait for one of its witnesses.
type queue struct {
	sighted *sighted
	witness *server
	held    []*heldReceipt // by ascending position
	highest uint64         // no position in held is higher
	strays  int            // at the end of held, which are not in their places until sortIn
	oldest  time.Duration  // when the first of them came; a server chooses its positions
	tipped  time.Duration  // when a stand-in was last shown one of them
	listed  bool
	expired bool   // and that was logged
	which   int    // of the two
	cohort  uint64 // the last position of the oldest sighting that is not confirmed
	later   postponed
}

// spool writes a parcel's record, in place of any that it has: its server, a standing for each receipt,
// and the parcel without its values. Any server can sign a success that answers no call.
//
// While the disk fails, only new results are left to wait for it. They are few, as no call begins meanwhile.
func (s *Session) spool(p *heldParcel) {
	if s.Spool == nil || s.Spool.Failing() && (p.spooled || !p.hasResult()) {
		return
	}
	l := &s.ledger
	for i := range p.receipts {
		l.bare = append(l.bare, frame.Item{Entry: p.receipts[i].entry})
	}
	l.record = wire.AppendList(wire.AppendUint(l.record[:0], p.seal.Server), p.receipts, (*heldReceipt).appendStanding)
	l.record, _ = frame.Append(l.record, s.Checker, &frame.Parcel{Seal: p.seal, Items: l.bare})
	ticket := s.Spool.Keep(l.record)
	clear(l.bare)
	if l.bare = l.bare[:0]; p.spooled {
		s.Spool.Done(p.ticket)
	}
	p.ticket, p.spooled, p.spooledAt = ticket, true, s.Host.Now()
}

// withSigners stands in a record for the flag of an accepted result, if its roster's number and its signers follow.
// Without either the next run could have a stale read confirmed: see mayBeLookedUp, and recent.go.
const withSigners = 2

// appendStanding appends what the next run must know of a receipt: whether it was accepted, and any signers.
func (h *heldReceipt) appendStanding(b []byte) []byte {
	if b = h.appendAfter(b); h.signers == (signers{}) {
		return wire.AppendBool(b, h.accepted)
	}
	return h.signers.append(wire.AppendUint(append(b, withSigners), h.cameUnder()))
}

func (h *heldReceipt) readStanding(r *wire.Reader) {
	h.readAfter(r)
	flag := r.UintBelow(withSigners + 1)
	if h.accepted = flag != 0; flag == withSigners {
		h.roster = r.Uint()
		h.signers.read(r)
	}
}

// withAfter comes before a flag, in a record or a bundle, and is followed by the receipt's after. No flag is as high.
const withAfter = 3

func (h *heldReceipt) appendAfter(b []byte) []byte {
	if h.after.Index == 0 {
		return b
	}
	return h.after.Append(append(b, withAfter))
}

func (h *heldReceipt) readAfter(r *wire.Reader) {
	if rest := r.Rest(); len(rest) > 0 && rest[0] == withAfter {
		r.Byte()
		h.after.Read(r)
	}
}

func (p *heldParcel) hasResult() bool {
	return slices.ContainsFunc(p.receipts, func(h heldReceipt) bool { return h.accepted })
}

// charge counts a parcel against its server's firm, if it has anything but accepted results. It counts in full, and
// until the last of it is settled, since any one receipt keeps all the others in memory and on disk.
func (s *Session) charge(p *heldParcel) {
	for i := range p.receipts {
		p.charged = p.charged || !p.receipts[i].accepted
	}
	if p.charged {
		*s.unacceptedOf(p.seal.Server) += len(p.receipts)
	}
}

func (s *Session) discharge(p *heldParcel) {
	if p.charged {
		p.charged = false
		*s.unacceptedOf(p.seal.Server) -= len(p.receipts)
	}
}

// keptEntry returns an item's entry, or nil if that is too long for a reply. Its authenticator is then kept alone.
func keptEntry(item *frame.Item) []byte {
	if len(item.Entry) > evidence.MaxReply {
		return nil
	}
	return item.Entry
}

// Hold has a genuine receipt compared, whoever it was given to.
func (s *Session) Hold(receipt *evidence.Receipt) { s.holdAccepted(receipt, make([]heldReceipt, 1)) }

// holdAccepted holds a result in one, and keeps what is noted there about its call and its signers.
func (s *Session) holdAccepted(receipt *evidence.Receipt, one []heldReceipt) {
	h, noted := &one[0], one[0]
	parcel := s.holdInMemory(&frame.Parcel{Seal: receipt.Authenticator.Parcel(), Items: []frame.Item{{Entry: receipt.Entry}}}, one, false)
	h.accepted, h.countersigner, h.signers = true, noted.countersigner, noted.signers
	h.calledAt, h.reread, h.after = noted.calledAt, noted.reread, noted.after
	s.spool(parcel)
}

// Recover holds again the receipts in a record that an earlier run spooled.
func (s *Session) Recover(record []byte, ticket uint64) {
	r := wire.NewReader(record)
	from := charter.ID(r.Uint32())
	stored := wire.ReadList(r, frame.MaxItems, (*heldReceipt).readStanding)
	f, err := frame.Decode(s.Checker, from, s.signer.Member, r.Rest())
	if p, ok := f.(*frame.Parcel); err == nil && ok && len(p.Items) > 0 && len(p.Items) == len(stored) {
		parcel := s.holdInMemory(p, make([]heldReceipt, len(p.Items)), true)
		for i := range parcel.receipts {
			h := &parcel.receipts[i]
			h.accepted, h.roster, h.signers, h.after = h.accepted && stored[i].accepted, stored[i].roster, stored[i].signers, stored[i].after
		}
		parcel.ticket, parcel.spooled, parcel.spooledAt = ticket, true, s.Host.Now()
		s.charge(parcel)
	} else {
		s.ledger.missed.earlier++
		s.Logger.Warn("giving up receipts of an earlier run, as their record cannot be read", "error", err)
		s.Spool.Done(ticket)
	}
}

// holdInMemory keeps a parcel's receipts. It fills all, which has room for one each.
func (s *Session) holdInMemory(p *frame.Parcel, all []heldReceipt, earlier bool) *heldParcel {
	parcel := &heldParcel{earlier: earlier, seal: p.Seal, left: len(p.Items), receipts: all}
	if !earlier {
		parcel.charter = s.charter()
	}
	now := s.Host.Now()
	for i := range all {
		point, h := &p.Seal.Points[i], &all[i]
		*h = heldReceipt{parcel: parcel, at: now, shelveAt: now + shelveAfter, point: i, position: point.Position, hash: point.Hash(), left: 2}
		if reply := p.Items[i].Reply; reply != nil && reply.Status.Succeeded() {
			h.accepted, h.unsigned = earlier, p.Items[i].Ack == nil // accepted unless its record says otherwise
		}
		h.entry = keptEntry(&p.Items[i])
		s.ledger.count++
		sighted := s.sighted(p.Seal.Stream(i))
		s.await(&sighted.queues[0], h)
		s.await(&sighted.queues[1], h)
	}
	s.sortInStrays()
	return parcel
}

func (s *Session) sighted(stream chain.Stream) *sighted {
	h := s.shards[stream.Shard]
	if h != nil && h.sighted.isCurrent(stream) {
		return h.sighted
	}
	t := s.ledger.streams[stream]
	if t == nil {
		t = &sighted{stream: stream}
		for i, id := range s.charter().Residents(stream.Shard, stream.Server) {
			t.queues[i] = queue{sighted: t, witness: s.server(id), which: i}
		}
		s.ledger.streams[stream] = t
	}
	if h != nil {
		h.sighted = t
	}
	return t
}

// await adds a receipt to a queue. It may be out of order until sortInStrays, which the caller must call.
func (s *Session) await(q *queue, h *heldReceipt) {
	if q.strays > 0 || h.position <= q.highest {
		if q.strays++; q.strays == 1 {
			s.ledger.strayed = append(s.ledger.strayed, q)
		}
	}
	s.join(q, h)
}

// sortInStrays also proves a fork between two receipts. The witnesses may never be shown both.
func (s *Session) sortInStrays() {
	accused := false
	for _, q := range s.ledger.strayed {
		if a, b := q.sortIn(); a != nil && !accused && !s.shunned(q.sighted.stream.Server) {
			accused = true
			s.disputes.Accuse(&evidence.Fork{A: a.trail(), B: b.trail()})
		}
	}
	clear(s.ledger.strayed)
	s.ledger.strayed = s.ledger.strayed[:0]
}

// sortIn moves the strays to their places. It moves no other receipt twice, in whatever order a server has signed them.
// It returns two receipts that differ at one position, if a stray is one of such a pair.
func (q *queue) sortIn() (a, b *heldReceipt) {
	end := len(q.held) - q.strays
	strays := slices.Clone(q.held[end:])
	slices.SortStableFunc(strays, byPosition)
	for n, h := range slices.Backward(strays) {
		i := sort.Search(end, func(i int) bool { return q.held[i].position > h.position })
		if i > 0 && h.contradicts(q.held[i-1]) {
			a, b = h, q.held[i-1]
		} else if n > 0 && h.contradicts(strays[n-1]) {
			a, b = h, strays[n-1]
		}
		copy(q.held[i+n+1:], q.held[i:end])
		q.held[i+n], end = h, i
	}
	q.strays = 0
	return a, b
}

func (h *heldReceipt) contradicts(other *heldReceipt) bool {
	return h.position == other.position && h.hash != other.hash
}

func (h *heldReceipt) trail() evidence.Trail {
	return evidence.TrailOf(h.parcel.seal.Authenticator(h.point))
}

func byPosition(a, b *heldReceipt) int { return cmp.Compare(a.position, b.position) }

// join puts a receipt at the end of a queue.
func (s *Session) join(q *queue, h *heldReceipt) {
	if q.highest = max(q.highest, h.position); len(q.held) == 0 || h.at < q.oldest {
		q.oldest = h.at
	}
	if q.held = append(q.held, h); !q.listed {
		q.witness, q.later = s.witnessOf(q), postponed{}
		q.listed, q.witness.queues = true, append(q.witness.queues, q)
	}
}

func (q *queue) remove(gone func(*heldReceipt) bool) {
	q.oldest = math.MaxInt64
	q.held = slices.DeleteFunc(q.held, func(h *heldReceipt) bool {
		if gone(h) {
			return true
		}
		q.oldest = min(q.oldest, h.at)
		return false
	})
}

// strike removes from a queue the receipts that its witness need not compare.
func (s *Session) strike(q *queue, gone func(*heldReceipt) bool) {
	var confirmed *heldReceipt // the last
	q.remove(func(h *heldReceipt) bool {
		if !gone(h) {
			return false
		}
		h.by[q.which].lastWord = false
		if h.left--; h.left == 0 {
			s.ledger.count--
			s.release(h.parcel)
		}
		if h.accepted && h.confirmsPoint() {
			confirmed = h
		}
		return true
	})
	if confirmed != nil {
		s.noteConfirmed(q.sighted.stream, confirmed)
	}
}

// release says that one of a parcel's receipts no longer needs the copy on disk that the parcel stands for.
func (s *Session) release(p *heldParcel) {
	if p.left--; p.left == 0 {
		s.discharge(p)
	}
	switch {
	case p.left > 0:
	case p.spooled:
		p.spooled = false
		s.Spool.Done(p.ticket)
	case p.bundle != nil:
		if p.bundle.unsettled--; p.bundle.unsettled == 0 {
			s.deleteBundle(p.bundle)
		}
	}
}

// Unconfirmed returns how many receipts still wait for a witness, and the age of
// the oldest that has yet to be checked, if its server is trusted and its witness is answering.
func (s *Session) Unconfirmed() (count int, oldest time.Duration) {
	now := s.Host.Now()
	for _, v := range s.servers {
		for _, q := range v.queues {
			if len(q.held) > 0 && now-v.judgedAt < 2*reportEvery && s.disputes.State(q.sighted.stream.Server) == dispute.Trusted {
				oldest = max(oldest, now-q.uncheckedSince())
			}
		}
		for _, b := range v.bundles {
			if b.uncheckedSince != 0 && now-v.judgedAt < 2*reportEvery {
				oldest = max(oldest, now-b.uncheckedSince)
			}
		}
	}
	return s.ledger.count + s.shelved, oldest
}

// Awaits reports whether any receipt that had arrived by a time is unconfirmed.
func (s *Session) Awaits(by time.Duration) bool {
	return s.awaitsAny(by, func(*heldReceipt) bool { return true })
}

// AwaitsResult is Awaits for the receipts of results that were accepted. Any server can sign others that are never settled.
func (s *Session) AwaitsResult(by time.Duration) bool {
	return s.awaitsAny(by, func(h *heldReceipt) bool { return h.accepted && h.at <= by })
}

func (s *Session) awaitsAny(by time.Duration, counts func(*heldReceipt) bool) bool {
	for _, v := range s.servers {
		for _, q := range v.queues {
			if q.oldest <= by && slices.ContainsFunc(q.held, counts) {
				return true
			}
		}
		if slices.ContainsFunc(v.bundles, func(b *bundle) bool { return b.oldest <= by }) {
			return true
		}
	}
	return false
}

// Confirmation reports whether a result of this Session still waits for a witness, and if
// not, whether it was confirmed or given up. The caller must [Session.Follow] the result while it waits.
func (s *Session) Confirmation(r *Result) (waits, confirmed bool) {
	h := r.held
	return h.left > 0 && !h.missed, h.left == 0 && !h.missed
}

// witnessOf returns who is to compare a queue's receipts now.
func (s *Session) witnessOf(q *queue) *server {
	return s.server(s.charter().Residents(q.sighted.stream.Shard, q.sighted.stream.Server)[q.which])
}
