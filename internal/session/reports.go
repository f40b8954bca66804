package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A client tells each witness the positions that it was shown, with a digest of their
// hashes, and shows the receipts themselves only if that is not confirmed.

const (
	reportEvery = 1500 * time.Millisecond
	// reportAfter gives the witness time to see a seal beyond the receipt.
	reportAfter = 900 * time.Millisecond
	// freshFor is how long a witness is likely to have a receipt's hash in memory.
	freshFor = 4 * time.Second
	// A receipt is handed over after so many rounds with no verdict on it, and then
	// again every so many; but only maxShown in a round.
	showAfter, showEvery = 4, 16
	maxShown             = 1 << 14
	// reportsAtOnce is how many receipts are reported in one tick, or rather after which
	// no other witness's are. Replies wait meanwhile, and again for the verdicts.
	reportsAtOnce = 1 << 10
	// reportPositions bounds one frame of a report.
	reportPositions = 1 << 15
)

// reports is a client's dealings with one witness.
type reports struct {
	queues   []*queue
	reportAt time.Duration
	sent     []sentReport // those of the last round that have no verdicts yet
	judgedAt time.Duration
}

type sentReport struct {
	salt      uint64
	sightings []sentSighting
}

type sentSighting struct {
	queue *queue
	held  []*held
}

func (s *Session) report(now time.Duration) {
	for looked, receipts := 0, 0; looked < len(s.servers) && receipts < reportsAtOnce; looked++ {
		v := s.servers[s.ledger.reportTurn]
		if s.ledger.reportTurn = (s.ledger.reportTurn + 1) % len(s.servers); len(v.queues) > 0 && now >= v.reportAt {
			v.reportAt = now + reportEvery
			for _, q := range v.queues {
				receipts += len(q.held)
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
	var report *frame.Report
	var positions int
	for _, q := range v.queues {
		due := slices.DeleteFunc(slices.Clone(q.held), func(h *held) bool { return now-h.at < reportAfter })
		for _, chunk := range q.sightings(due, now) {
			if report == nil || len(report.Streams) == frame.MaxSightings || positions > reportPositions {
				if report != nil && probing {
					return
				}
				report, positions = &frame.Report{Salt: s.Host.Random()}, 0
				v.sent = append(v.sent, sentReport{salt: report.Salt})
				s.send(v.id, report)
			}
			sighting := frame.Sighting{Stream: q.sighted.stream, Positions: make([]uint64, len(chunk))}
			hashes := make([]wire.Hash, len(chunk))
			for i, h := range chunk {
				sighting.Positions[i], hashes[i] = h.position, h.hash
			}
			sighting.Digest = frame.DigestOf(report.Salt, hashes)
			report.Streams, positions = append(report.Streams, sighting), positions+len(chunk)
			sent := &v.sent[len(v.sent)-1]
			sent.sightings = append(sent.sightings, sentSighting{q, chunk})
		}
	}
}

// sightings divides the receipts that are due. A sighting is confirmed whole or not
// at all, so one that has failed takes in no newer receipts: under steady load, a
// witness that is always a little behind would otherwise never confirm any.
func (q *queue) sightings(due []*held, now time.Duration) [][]*held {
	old := 0
	for old < len(due) && due[old].position <= q.cohort {
		old++
	}
	if old == 0 && len(due) > 0 {
		q.cohort = due[len(due)-1].position
	}
	var list [][]*held
	for _, part := range [...][]*held{due[:old], due[old:]} {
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
	sightings, gone := v.sent[i].sightings, f.Gone
	v.sent, v.judgedAt = slices.Delete(v.sent, i, i+1), s.Host.Now()
	var show []*held
	settled := map[*queue]bool{}
	for i, sent := range sightings {
		var span frame.Span
		if f.Verdicts[i] == frame.Gone {
			span, gone = gone[0], gone[1:]
		}
		if sent.queue.witness != v {
			continue
		}
		switch f.Verdicts[i] {
		case frame.Confirmed, frame.Found:
			for _, h := range sent.held {
				if f.Verdicts[i] == frame.Confirmed || !h.accepted {
					h.compared[sent.queue.which], settled[sent.queue] = true, true
				}
			}
		case frame.Ahead:
			s.inquire(v) // it may have left the shard
			show = sent.appendOverdue(append(show, sent.held[len(sent.held)-1]))
		case frame.Differs:
			show = append(show, sent.held...)
		case frame.Gone:
			show = sent.appendOverdue(append(show, s.giveUpSpan(sent.queue, span)...))
		case frame.Exposed:
			claim := frame.Line{Server: sent.queue.sighted.stream.Server, Exposed: true}
			s.disputes.Consider(transport.Peer{Member: v.id}, &frame.Summary{Servers: []frame.Line{claim}})
		}
	}
	for _, sent := range sightings {
		if q := sent.queue; settled[q] {
			settled[q] = false
			s.strikeCompared(q)
		}
	}
	s.handOver(v, show)
}

// appendOverdue appends the results that have long gone without a verdict. A server can spoil
// a sighting with one position that is always too new or too old, so those are handed over themselves.
func (sent *sentSighting) appendOverdue(show []*held) []*held {
	for _, h := range sent.held {
		count := &h.unconfirmed[sent.queue.which]
		if !h.accepted { // or junk could crowd out what matters
			continue
		}
		if *count%showEvery != showAfter {
			*count++
		} else if len(show) < maxShown {
			*count++
			show = append(show, h)
		}
	}
	return show
}

// strikeCompared takes out of a queue what its witness has confirmed.
func (s *Session) strikeCompared(q *queue) {
	s.strike(q, func(h *held) bool {
		compared := h.compared[q.which]
		if compared {
			h.confirmedBy, h.compared[q.which] = q.witness.id, false
		}
		return compared
	})
}

// giveUpSpan gives up the receipts that a witness says it will never confirm. It returns the last of
// them, with which that witness can make the server show its log, or admit that it has lost it. It also returns
// every acknowledgement that was accepted, as any one may prove that its term had gone back.
func (s *Session) giveUpSpan(q *queue, span frame.Span) (last []*held) {
	missed := s.miss(q, func(h *held) bool {
		if span.Holds(h.position) {
			if len(last) > 0 && !last[len(last)-1].acceptedMessage() {
				last = last[:len(last)-1]
			}
			last = append(last, h)
		}
		return span.Holds(h.position)
	})
	s.mourn(q, missed, "a witness says that receipts are for history which is released or lost; read those keys again", "witness", s.name(q.witness))
	return last
}

func (h *held) acceptedMessage() bool {
	return h.accepted && replica.KindOf(h.entry) == replica.KindMessage
}

func (s *Session) handOver(v *server, show []*held) {
	for chunk := range slices.Chunk(show, frame.MaxPositions) {
		receipts := make([]evidence.Receipt, len(chunk))
		for i, h := range chunk {
			receipts[i] = evidence.Receipt{Authenticator: h.parcel.seal.Authenticator(h.point), Entry: h.entry}
		}
		s.send(v.id, &frame.Receipts{Receipts: receipts})
	}
}
