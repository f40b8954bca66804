package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A client tells each witness the positions that it was shown, with a digest of their
// hashes, and shows the receipts themselves only if that is not confirmed.

const (
	reportEvery = 1500 * time.Millisecond
	// reportAfter gives the witness time to see a seal beyond the receipt.
	reportAfter = 900 * time.Millisecond
	// When a connection closes, the witnesses of that server's shards get a report in every hurriedEvery, for hurriedFor.
	// A rogue can close one at will, so that happens only once in hurriedOnceIn.
	hurriedEvery, hurriedFor, hurriedOnceIn = 100 * time.Millisecond, time.Second, 10 * time.Second
	// freshFor is how long a witness is likely to have a receipt's hash in memory.
	freshFor = 4 * time.Second
	// A receipt is handed over after so many rounds with no verdict on it, and then
	// again every so many; but only maxShown in a round.
	showAfter, showEvery = 4, 16
	maxShown             = 1 << 14
	maxShownUnaccepted   = 1 << 8
	// reportsAtOnce is how many receipts are reported in one tick, or rather after which
	// no other witness's are. Replies wait meanwhile, and again for the verdicts.
	reportsAtOnce = 1 << 10
	// reportPositions bounds one frame of a report.
	reportPositions = 1 << 15
)

// reports is a client's dealings with one witness.
type reports struct {
	queues   []*queue
	bundles  []*bundle // its line on the shelf
	reportAt time.Duration
	sent     []sentReport // those of the last round that have no verdicts yet
	judgedAt time.Duration
	// hurriedAt is when the connection to one of its peers last closed, or 0. Its own may hurry others again from hurriesAt.
	hurriedAt, hurriesAt time.Duration
}

// hurryReports is called when a server may have died. If a waiver replaces it, the reads that it has signed count only
// by the word that the third replica gave before that (recent.go). So the client asks while that one is still there.
func (s *Session) hurryReports(closed *server) {
	now := s.Host.Now()
	if now < closed.hurriesAt {
		return
	}
	closed.hurriesAt = now + hurriedOnceIn
	shared := func(q *queue) bool {
		_, seated := s.charter().SeatOf(q.sighted.stream.Shard, closed.id)
		return seated && len(q.held) > 0
	}
	for _, v := range s.servers {
		if v != closed && slices.ContainsFunc(v.queues, shared) {
			v.hurriedAt = now
		}
	}
}

// reportIsDue reports whether to begin a round. A hurried one waits for the verdicts on the last.
func (v *reports) reportIsDue(now time.Duration) bool {
	hurried := v.hurriedAt != 0 && now < v.hurriedAt+hurriedFor && len(v.sent) == 0
	return now >= v.reportAt || hurried && now >= v.reportAt-reportEvery+hurriedEvery
}

type sentReport struct {
	salt      uint64
	sightings []sentSighting
}

type sentSighting struct {
	queue *queue
	held  []*heldReceipt
	reply bool // it brought the reply itself
	alone bool
	// lastWord says that it had only results for which the witness is asked once more.
	lastWord bool
}

func (s *Session) report(now time.Duration) {
	for looked, receipts := 0, 0; looked < len(s.servers) && receipts < reportsAtOnce; looked++ {
		v := s.servers[s.ledger.reportTurn]
		if s.ledger.reportTurn = (s.ledger.reportTurn + 1) % len(s.servers); len(v.queues)+len(v.bundles) > 0 && v.reportIsDue(now) {
			v.reportAt = now + reportEvery
			s.tendShelf(v, now)
			s.pruneUnsure()
			for _, q := range v.queues {
				receipts += len(q.held)
				s.tendUnreplayed(q)
			}
			if s.prune(v, now); !s.shunned(v.id) {
				s.reportTo(v, now)
			}
		}
	}
}

// reportTo sends a witness the positions of all receipts that it has had time to audit.
func (s *Session) reportTo(v *server, now time.Duration) {
	// A witness that left the last round unanswered is only probed.
	probing := len(v.sent) > 0 && len(v.queues) > 0
	if v.sent = nil; probing {
		s.inquire(s.server(v.queues[0].sighted.stream.Server))
	}
	// A witness that has lost its seat may be gone. Or it may be a rogue, which goes on answering and keeps that news back.
	patience := s.charter().Limits().Patience
	if probing && now-v.judgedAt > patience || slices.ContainsFunc(v.queues, func(q *queue) bool { return now-q.oldest > patience }) {
		s.inquireAnywhere()
	}
	var report *frame.Report
	var positions int
	sizes := v.sliceSizes(now)
	for i, q := range v.queues {
		for _, chunk := range q.takeSightings(now, sizes[i]) {
			if report == nil || len(report.Streams) == frame.MaxSightings || positions > reportPositions {
				if report != nil && probing {
					return
				}
				report, positions = &frame.Report{Salt: s.Host.Random()}, 0
				v.sent = append(v.sent, sentReport{salt: report.Salt})
				s.send(v.id, report)
			}
			sighting := q.sightingOf(chunk, report.Salt)
			report.Streams, positions = append(report.Streams, sighting), positions+sighting.Weight()
			sent := &v.sent[len(v.sent)-1]
			sent.sightings = append(sent.sightings, sentSighting{q, chunk, sighting.Reply != nil, sighting.Alone, chunk[0].by[q.which].lastWord})
		}
	}
}

func (q *queue) sightingOf(chunk []*heldReceipt, salt uint64) frame.Sighting {
	if chunk[0].by[q.which].rechecked {
		return frame.Sighting{Stream: q.sighted.stream, Reply: chunk[0].entry, After: chunk[0].after}
	}
	positions, hashes := make([]uint64, len(chunk)), make([]wire.Hash, len(chunk))
	for i, h := range chunk {
		positions[i], hashes[i] = h.position, h.hash
	}
	return frame.Sighting{Stream: q.sighted.stream, Positions: positions, Digest: frame.DigestOf(salt, hashes), Alone: chunk[0].by[q.which].alone}
}

// sightings divides the receipts that are due. A sighting is confirmed whole or not
// at all, so one that has failed takes in no newer receipts: under steady load, a
// witness that is always a little behind would otherwise never confirm any.
func (q *queue) sightings(due []*heldReceipt, now time.Duration) [][]*heldReceipt {
	var list [][]*heldReceipt
	old := 0
	for old < len(due) && due[old].position <= q.cohort {
		old++
	}
	if old == 0 && len(due) > 0 {
		q.cohort = due[len(due)-1].position
	}
	for _, part := range [...][]*heldReceipt{due[:old], due[old:]} {
		for len(part) > 0 {
			n := min(len(part), frame.MaxPositions)
			if now-part[0].at > freshFor {
				n = min(n, frame.MaxOldPositions)
			}
			list, part = append(list, part[:n]), part[n:]
		}
	}
	return list
}

// judged acts on a witness's verdicts.
func (s *Session) judged(v *server, f *frame.Verdicts) {
	i := slices.IndexFunc(v.sent, func(r sentReport) bool { return r.salt == f.Salt && len(r.sightings) == len(f.Verdicts) })
	if i < 0 || s.shunned(v.id) {
		return
	}
	sightings, spans := v.sent[i].sightings, f.Spans
	v.sent, v.judgedAt = slices.Delete(v.sent, i, i+1), s.Host.Now()
	if v.status != nil && v.status.AuditLag > freshFor {
		s.inquire(v) // or that figure would outlast the lag
	}
	var unsigned, show, unaccepted []*heldReceipt
	settled, refuted, searched := map[*queue]bool{}, map[*queue]bool{}, map[*queue]bool{}
	for i, sent := range sightings {
		var span frame.Span
		if f.Verdicts[i].HasSpan() {
			span, spans = spans[0], spans[1:]
		}
		if sent.queue.witness != v {
			continue
		}
		sent.noteLastWord()
		if sent.held[0] == sent.queue.later.probe && f.Verdicts[i] != frame.Later {
			sent.queue.later.Span = frame.Span{}
		}
		if verdict := f.Verdicts[i]; (verdict == frame.Ahead || verdict == frame.Gone) && !searched[sent.queue] {
			unsigned, searched[sent.queue] = appendUnsigned(unsigned, sent.queue.held), true
		}
		switch f.Verdicts[i] {
		case frame.Later:
			s.inquire(v) // it may have left the shard
			sent.queue.later.Span, sent.queue.later.draining = span, true
		case frame.Confirmed, frame.Found:
			under := f.Roster(i)
			samePast := under == s.charter().Lineage(sent.queue.sighted.stream.Shard, under.Number)
			for _, h := range sent.held {
				c := &h.by[sent.queue.which]
				if readBack := h.parcel.bundle != nil; readBack && c.state == unchecked {
					h.shelveAt = v.judgedAt // if it is not confirmed now it will not be for a while, so its turn is over
				}
				c.state = max(c.state, found)
				if !h.accepted {
					c.state = compared
				} else if f.Verdicts[i] == frame.Confirmed {
					c.state = s.confirmedUnder(sent.queue, h, under.Number, samePast)
				}
				settled[sent.queue] = settled[sent.queue] || c.state == compared || h.stale
			}
		case frame.Ahead:
			s.inquire(v) // it may have left the shard
			if sent.alone && len(unaccepted) < maxShownUnaccepted {
				unaccepted = append(unaccepted, sent.held[0])
			} else if !sent.reply && !sent.alone {
				show = sent.appendOverdue(append(show, sent.held[len(sent.held)-1]))
				unaccepted = sent.appendUnaccepted(unaccepted)
			}
		case frame.Differs:
			show = append(show, sent.held...)
		case frame.Gone:
			if span.Roster < s.charter().Roster(sent.queue.sighted.stream.Shard).Number {
				s.inquire(v) // it may be on an old disk, and know nothing of the stream yet
				continue
			}
			if sent.reply {
				sent.held[0].refuted, refuted[sent.queue] = true, true
			} else if sent.alone {
				sent.held[0].by[sent.queue.which].state, settled[sent.queue] = compared, true
			} else {
				show = sent.appendOverdue(append(show, s.giveUpSpan(&sent, span)...))
			}
		case frame.Exposed:
			if s.revoked() { // it may never be shown the proof, and one witness's word is enough to give receipts up
				s.mourn(sent.queue, s.miss(sent.queue, func(*heldReceipt) bool { return true }), "giving up the unconfirmed receipts of a server that a witness says is exposed")
			}
			exposed := frame.Standing{Server: sent.queue.sighted.stream.Server, Exposed: true}
			s.disputes.Consider(transport.Peer{Member: v.id}, &frame.Summary{Servers: []frame.Standing{exposed}})
		}
	}
	for _, sent := range sightings {
		if q := sent.queue; settled[q] {
			settled[q] = false
			s.strikeCompared(q)
			s.giveUpStale(q)
		}
		if q := sent.queue; refuted[q] {
			refuted[q] = false
			s.mournLost(q, s.miss(q, func(h *heldReceipt) bool { return h.refuted && h.isUnreplayed() }))
			missed := s.miss(q, func(h *heldReceipt) bool { return h.refuted })
			s.mourn(q, missed, "a witness does not find receipts in its history of their keys; read those keys again", "witness", s.name(q.witness))
		}
	}
	s.handOver(v, slices.Concat(unsigned, show, unaccepted))
	s.readBack(v, v.judgedAt)
}

// noteLastWord takes any verdict for the one that was awaited, so that no witness can draw out the wait by its answers.
func (sent *sentSighting) noteLastWord() {
	if sent.lastWord {
		for _, h := range sent.held {
			h.by[sent.queue.which].lastWord = false
		}
	}
}

// appendUnsigned appends the results that lack a second signature, which no honest server gives. They are handed over first, and
// before a span is given up. The last reply of a span may be true, and its server could then show a correct run that only such a lie contradicts.
func appendUnsigned(show, held []*heldReceipt) []*heldReceipt {
	for _, h := range held {
		if h.unsigned && !h.accepted && len(show) < maxShownUnaccepted {
			show = append(show, h)
		}
	}
	return show
}

// appendOverdue appends the results that have long gone without a verdict. A server can spoil
// a sighting with one position that is always too new or too old, so those are handed over themselves.
func (sent *sentSighting) appendOverdue(show []*heldReceipt) []*heldReceipt {
	return sent.appendDue(show, true, maxShown)
}

// appendUnaccepted does the same for the replies that the client did not act on, as when it had stopped waiting. One may
// be a lie, and if its server then falls silent a witness can prove it only from that very reply. They have a
// bound of their own, or junk could crowd out what matters.
func (sent *sentSighting) appendUnaccepted(show []*heldReceipt) []*heldReceipt {
	return sent.appendDue(show, false, maxShownUnaccepted)
}

func (sent *sentSighting) appendDue(show []*heldReceipt, accepted bool, most int) []*heldReceipt {
	for _, h := range sent.held {
		count := &h.by[sent.queue.which].unconfirmed
		if h.accepted != accepted {
			continue
		}
		if *count%showEvery != showAfter {
			*count++
		} else if len(show) < most {
			*count++
			show = append(show, h)
		}
	}
	return show
}

// strikeCompared takes out of a queue what its witness has confirmed.
func (s *Session) strikeCompared(q *queue) {
	s.strike(q, func(h *heldReceipt) bool {
		c := &h.by[q.which]
		if c.state != compared {
			return false
		}
		h.confirmedBy, c.state = q.witness.id, found
		return true
	})
}

// giveUpSpan gives up the receipts that a witness says it will never find on their stream, but for those that it
// can look up in its history of their keys, now or after a sequel. It returns the last of them, with which that witness can make
// the server show its log, or admit that it has lost it.
//
// Attack: the last reply is true, and the server shows a correct run that only an earlier one contradicts. So what the client
// did not accept is reported again, each by itself, until the witness has that signature or needs none.
//
// Attack: two firms sign a stale read among true ones, which the witness has found on the stream and will look up. So that
// verdict counts only for the receipts that it has compared.
func (s *Session) giveUpSpan(sent *sentSighting, span frame.Span) (last []*heldReceipt) {
	q := sent.queue
	room, added := maxUnreplayed-q.countUnreplayed(), 0
	missed := s.miss(q, func(h *heldReceipt) bool {
		c := &h.by[q.which]
		meant := span.Holds(h.position) && (span.Roster != frame.AnyRoster || sent.has(h))
		if !meant || c.rechecked || c.alone || c.unreplayed {
			return false
		}
		last = append(last[:0], h)
		c.rechecked, c.alone = h.mayBeLookedUp(span.Roster), !h.accepted
		if c.unreplayed = !c.rechecked && added < room && s.mayHaveSequel(h); c.unreplayed {
			h.sequel = nil // any that it has need not repeat it
			added++
		}
		return !c.rechecked && !c.alone && !c.unreplayed
	})
	s.mournLost(q, missed)
	if s.ledger.unreplayed += added; added > 0 {
		s.tendUnreplayed(q)
	}
	return last
}

func (sent *sentSighting) has(h *heldReceipt) bool {
	i, _ := slices.BinarySearchFunc(sent.held, h, byPosition)
	for i < len(sent.held) && sent.held[i] != h && sent.held[i].position == h.position {
		i++
	}
	return i < len(sent.held) && sent.held[i] == h
}

func (s *Session) handOver(v *server, show []*heldReceipt) {
	for chunk := range slices.Chunk(show, frame.MaxPositions) {
		receipts := make([]evidence.Receipt, len(chunk))
		for i, h := range chunk {
			receipts[i] = evidence.Receipt{Authenticator: h.parcel.seal.Authenticator(h.point), Entry: h.entry}
		}
		s.send(v.id, &frame.Receipts{Receipts: receipts})
	}
}
