package session

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// A client tells each witness the positions that it was shown, with a digest of their
// hashes, and shows the receipts themselves only if that is not confirmed.

const (
	reportEvery = 1500 * time.Millisecond
	// reportAfter gives the witness time to see a seal beyond the receipt.
	reportAfter = 900 * time.Millisecond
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
	// silentSince is when the first report was sent since the last verdict, or 0.
	silentSince time.Duration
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
		for _, chunk := range q.sightings(due) {
			if report == nil || len(report.Streams) == frame.MaxSightings || positions > reportPositions {
				if report != nil && probing {
					return
				}
				report, positions = &frame.Report{Salt: s.Host.Random()}, 0
				v.sent = append(v.sent, sentReport{salt: report.Salt})
				v.silentSince = cmp.Or(v.silentSince, now)
				s.send(v.id, report)
			}
			sighting := frame.Sighting{Stream: q.sighted.stream, Positions: make([]uint64, len(chunk))}
			prints := make([]frame.Print, len(chunk))
			for i, h := range chunk {
				sighting.Positions[i], prints[i] = h.position, h.print
			}
			sighting.Digest = frame.DigestOf(report.Salt, prints)
			report.Streams, positions = append(report.Streams, sighting), positions+len(chunk)
			sent := &v.sent[len(v.sent)-1]
			sent.sightings = append(sent.sightings, sentSighting{q, chunk})
		}
	}
}

// sightings divides the receipts that are due. A sighting is confirmed whole or not
// at all, so one that has failed takes in no newer receipts: under steady load, a
// witness that is always a little behind would otherwise never confirm any.
func (q *queue) sightings(due []*held) [][]*held {
	old := 0
	for old < len(due) && due[old].position <= q.cohort {
		old++
	}
	if old == 0 && len(due) > 0 {
		q.cohort = due[len(due)-1].position
	}
	return slices.AppendSeq(slices.Collect(slices.Chunk(due[:old], frame.MaxPositions)), slices.Chunk(due[old:], frame.MaxPositions))
}

// judged acts on a witness's verdicts.
func (s *Session) judged(v *server, f *frame.Verdicts) {
	i := slices.IndexFunc(v.sent, func(r sentReport) bool { return r.salt == f.Salt && len(r.sightings) == len(f.Verdicts) })
	if i < 0 || s.shunned(v.id) {
		return
	}
	sightings := v.sent[i].sightings
	v.sent, v.judgedAt, v.silentSince = slices.Delete(v.sent, i, i+1), s.Host.Now(), 0
	var show []*held
	var overdue int
	for i, sent := range sightings {
		if sent.queue.witness != v {
			continue
		}
		// A server can spoil a sighting with one position that is always too old or too
		// new. So an accepted reply that stays unconfirmed is handed over whatever the verdict.
		if verdict := f.Verdicts[i]; verdict == frame.Ahead || verdict == frame.TooLate {
			for _, h := range sent.held {
				if !h.accepted {
					continue // or junk could crowd out what matters
				}
				if count := &h.unconfirmed[sent.queue.which]; *count%showEvery != showAfter {
					*count++
				} else if overdue++; overdue <= maxShown {
					*count++
					show = append(show, h)
				}
			}
		}
		switch f.Verdicts[i] {
		case frame.Confirmed:
			rest := sent.held
			s.strike(sent.queue, func(h *held) bool {
				for len(rest) > 0 && rest[0].position < h.position {
					rest = rest[1:]
				}
				confirmed := len(rest) > 0 && rest[0] == h
				if confirmed {
					rest, h.confirmedBy = rest[1:], v.id
					h.vouched = h.vouched || i >= len(f.Unvouched) || h.position > f.Unvouched[i]
				}
				return confirmed
			})
		case frame.Ahead:
			s.inquire(v) // it may have left the shard
			show = append(show, sent.held[len(sent.held)-1])
		case frame.Differs:
			show = append(show, sent.held...)
		case frame.TooLate:
			s.send(v.id, &frame.AgeAsk{Stream: sent.queue.sighted.stream})
		case frame.Exposed:
			claim := frame.Line{Server: sent.queue.sighted.stream.Server, Exposed: true}
			s.disputes.Consider(transport.Peer{Member: v.id}, &frame.Summary{Servers: []frame.Line{claim}})
		}
	}
	for chunk := range slices.Chunk(show, frame.MaxPositions) {
		receipts := make([]evidence.Receipt, len(chunk))
		for i, h := range chunk {
			receipts[i] = evidence.Receipt{Authenticator: h.parcel.seal.Authenticator(h.point), Entry: h.entry}
		}
		s.send(v.id, &frame.Receipts{Receipts: receipts})
	}
}
