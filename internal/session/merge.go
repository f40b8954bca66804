package session

import (
	"math"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// A merge gives rows of at most about mergeBytes, and asks for no more in one round. A watch of many shards may have more, up to
// watchBytes, since with under shardLines and shardBytes for each it could not keep up with their writes.
const mergeBytes, watchBytes, shardLines, shardBytes = 8 << 20, 48 << 20, 12, 256 << 10

// After watchRounds a batch of changes ends where it has got to, so a watcher that passes over many others' changes keeps its progress.
const watchRounds = 16

// A merge finds the first rows that a query picks in several shards, in order. Once it has more than it may give, the first of the
// others is its stop. It ends when every shard has been read up to there. So its cost follows the result, and not the store.
type merge struct {
	*reading
	shards       []charter.Shard
	detail       reference.Detail
	limit, bytes int
	hasReserved  bool                  // it gives even the records that imports write for themselves
	stirred      func(revision uint64) // if set, its first round is quiet
	retreat      func()                // that of its first round
	lastSpan     uint64                // how far the last batch of changes went, or 0

	query  reference.Query
	unread []unread
	rows   []placedRow // in order
	stop   string
	width  int // how many shards a round may ask
	rounds int
	passed int // the rows that it has left out
	guess  int // see likelyStop
	done   func()

	lastPassed []byte // a key of a range up to which every shard has been read, once some have been left out
}

// An unread is the position from which a shard has not been read. It is that of the shard's next version, if the members have said where that is.
type unread struct {
	shard charter.Shard
	from  string
}

type placedRow struct {
	*reference.Row
	position string
}

func newMerge(r *reading, span reference.Span, d reference.Detail, limit int) *merge {
	return &merge{reading: r, shards: span.Shards(r.s.charter()), detail: d, limit: limit, bytes: mergeBytes, hasReserved: span.IsOneKey()}
}

// begin asks each shard for a little more than its even share, so that there is a stop to bound the next round.
// With more shards than rows that is none, and the round only finds each shard's first key.
func (m *merge) begin(q reference.Query, done func()) {
	m.query, m.stop, m.width, m.done = q, reference.EndOfKeys, len(m.shards), done
	lines := (m.limit + 1) / len(m.shards)
	lines = min(lines+int(math.Sqrt(float64(lines))), m.limit+1)
	if q.Changes {
		m.limit, m.bytes = max(2*MaxLimit, 2*shardLines*len(m.shards)), min(max(mergeBytes, shardBytes*len(m.shards)), watchBytes)
		lines = max(MaxLimit/len(m.shards), shardLines)
	}
	parts, growth := make([]*part, len(m.shards)), 1.0
	if m.lastSpan != 0 {
		growth = min(float64(q.Through-q.After)/float64(m.lastSpan), evidence.MaxLines)
	}
	for i, shard := range m.shards {
		parts[i] = &part{Part: frame.Part{Shard: shard, Lines: min(lines, evidence.MaxLines)}}
		if h := &m.s.shards[shard]; q.Changes { // a hot shard would otherwise cost every batch a second round
			parts[i].Lines, h.changes = min(max(lines, shardLines+int(2*growth*float64(h.changes))), evidence.MaxLines), 0
		}
	}
	first := m.newRound(parts, m.stop)
	first.Quiet, first.stirred, first.retreat = m.stirred != nil, m.stirred, m.retreat
	first.begin()
}

// newRound shares a round's bytes out by the lines that its parts want.
func (m *merge) newRound(parts []*part, stop string) *round {
	lines := 1
	for _, p := range parts {
		lines += p.Lines
	}
	for _, p := range parts {
		p.Detail, p.Bytes = m.detail, min(m.bytes/lines*p.Lines, frame.MaxPartBytes)
	}
	return &round{reading: m.reading, ClaimsAsk: frame.ClaimsAsk{Query: m.query, Stop: stop}, parts: parts, done: func() { m.take(parts) }}
}

// gives reports whether a row belongs in the result.
func (m *merge) gives(row *reference.Row) bool {
	if !row.Record.Exists() {
		return m.query.Changes
	}
	return m.hasReserved || !export.IsBookkeeping(row.Key, row.Record.Size)
}

func (m *merge) take(parts []*part) {
	stuck, rows := 0, 0
	for _, p := range parts {
		rows += len(p.rows)
	}
	m.rows = slices.Grow(m.rows, rows)
	for _, p := range parts {
		if m.query.Changes {
			m.s.shards[p.Shard].changes += len(p.rows)
		}
		for i := range p.rows {
			if row := &p.rows[i]; m.gives(row) {
				m.rows = append(m.rows, placedRow{row, m.query.Position(row.Key, row.Record.Revision)})
			} else {
				m.passed++
			}
		}
		if p.end() < m.stop {
			m.unread = append(m.unread, unread{p.Shard, p.end()})
		}
		if p.end() == p.Start {
			stuck++
		}
	}
	if stuck > len(parts)/2 { // the values are too large for so many shares
		m.width = max(len(parts)/8, mergeBytes/frame.MaxPartBytes)
	}
	slices.SortFunc(m.rows, func(a, b placedRow) int { return strings.Compare(a.position, b.position) })
	m.trim()
	slices.SortStableFunc(m.unread, func(a, b unread) int { return strings.Compare(a.from, b.from) })
	if m.rounds == 0 && m.query.Changes {
		m.stopIfBehind(parts)
	}
	if m.rounds++; m.rounds >= watchRounds && m.query.Changes && len(m.unread) > 0 {
		m.stopAt(m.unread[0].from)
	}
	if m.unread = slices.DeleteFunc(m.unread, func(u unread) bool { return u.from >= m.stop }); len(m.unread) == 0 {
		m.done()
		return
	}
	if !m.query.Changes {
		m.notePassed(parts)
	}
	m.readOn()
}

func (m *merge) notePassed(parts []*part) {
	hasPassed := func(p *part) bool { return p.Lines > 0 && len(p.rows) == 0 && p.end() > p.Start }
	if len(m.query.Spans) == 0 || m.passed == 0 && !slices.ContainsFunc(parts, hasPassed) {
		return
	}
	if key := keyBelow(m.unread[0].from); string(key) >= m.query.Spans[0].From && string(key) > string(m.lastPassed) {
		m.lastPassed = key
	}
}

// keyBelow returns a key just below a position. That is the very last if the position ends in a zero byte, as where a member's time ran out among deleted keys.
func keyBelow(position string) []byte {
	key, last := []byte(position), len(position)-1
	if last < 0 || key[last] == 0 {
		return key[:min(max(last, 0), reference.MaxKey)]
	}
	key[last]--
	return append(key, 0xff)[:min(last+2, reference.MaxKey)]
}

// unfinished returns how far a range has got among deleted keys, or nil if it has passed none.
func (m *merge) unfinished(of Range) error {
	if m.lastPassed == nil {
		return nil
	}
	m.stop = reference.Only(m.lastPassed).To
	m.trim()
	return &UnfinishedError{Listing: *m.listing(of), Passed: slices.Clone(m.lastPassed)}
}

// stopIfBehind ends a batch where a quarter of the shards have filled their shares, so that only the busiest need be asked again.
// A claim with few changes does not count, or a rogue that is asked in many shards could make every batch short.
func (m *merge) stopIfBehind(parts []*part) {
	var ends []string
	for _, p := range parts {
		if len(p.rows) >= shardLines && p.end() < m.stop {
			ends = append(ends, p.end())
		}
	}
	if quarter := len(parts) / 4; quarter > 0 && quarter < len(ends) {
		slices.Sort(ends)
		m.stopAt(ends[quarter])
	}
}

// stopAt ends a batch of changes early, if it has then made some progress.
func (m *merge) stopAt(position string) {
	if m.query.Completed(position) > m.query.After {
		m.stop = min(m.stop, position)
	}
}

// trim drops the rows that are beyond the limits, and sets the stop at the first. It never splits a revision's changes.
func (m *merge) trim() {
	bytes := 0
	for i, row := range m.rows {
		isFull := i >= m.limit || bytes >= m.bytes
		if row.position >= m.stop || isFull && (!m.query.Changes || row.Record.Revision != m.rows[i-1].Record.Revision) {
			m.rows, m.stop = slices.Delete(m.rows, i, len(m.rows)), min(m.stop, row.position)
			return
		}
		bytes += row.Size()
	}
}

// readOn asks the shards that are furthest behind. Keys with one tag lie together, so the further behind a shard is, the more it may give.
// Where rows have been left out, more probably will be, so rounds then double.
func (m *merge) readOn() {
	stop, asked := m.likelyStop()
	complete, _ := slices.BinarySearchFunc(m.rows, m.unread[0].from, func(row placedRow, from string) int { return strings.Compare(row.position, from) })
	parts, missing := make([]*part, min(asked, m.width)), max(m.limit+1-complete, m.limit/4, 16)+m.passed
	for i := range parts {
		lines := min(max(missing/(i+1), 2*missing/len(parts))+3, evidence.MaxLines)
		parts[i] = &part{Part: frame.Part{Shard: m.unread[i].shard, Start: m.unread[i].from, Lines: lines, Advances: i == 0}}
	}
	m.unread = m.unread[len(parts):]
	m.newRound(parts, stop).begin()
}

// likelyStop returns a position below which there are enough rows if each shard has one where it is unread, and how many shards are unread below that.
// They may have only deleted keys there, so the guess is twice as generous in each round.
func (m *merge) likelyStop() (stop string, shards int) {
	m.guess = min(max(2*m.guess, m.limit+1), len(m.shards)+2*m.limit)
	rows := 0
	for i, u := range m.unread {
		for rows < len(m.rows) && m.rows[rows].position < u.from {
			rows++
		}
		if i > 0 && rows+i >= m.guess && u.from > m.unread[0].from {
			return u.from, i
		}
	}
	return m.stop, len(m.unread)
}

func recordOf(row *reference.Row) Record {
	c := &row.Record
	return Record{
		Key: slices.Clip(row.Key), Value: slices.Clip(row.Value.Data()), Salt: row.Value.Salt(),
		Revision: c.Revision, Created: c.Created, Version: c.Version, Writer: c.Writer,
	}
}

func (m *merge) listing(of Range) *Listing {
	l := &Listing{Revision: of.Revision, Records: make([]Record, len(m.rows)), More: m.stop != reference.EndOfKeys}
	for i, row := range m.rows {
		l.Records[i] = recordOf(row.Row)
	}
	if l.More {
		l.Next = of
		l.Next.From = m.stop
	}
	return l
}

func (m *merge) batch() *Batch {
	b := &Batch{Through: m.query.Completed(m.stop), Changes: make([]Change, 0, len(m.rows)), reached: m.reached}
	bytes := 0
	for _, row := range m.rows {
		if row.Record.Revision > b.Through { // another shard has brought a lower key of the stop's revision
			break
		}
		change := Change{Record: recordOf(row.Row), Replaces: row.Replaces.Revision}
		if row.Previous != nil && row.Previous.Record.Exists() {
			change.Previous = new(recordOf(row.Previous))
		}
		b.Changes, bytes = append(b.Changes, change), bytes+row.Size()
	}
	if bytes > 0 {
		b.room = max(fewestInStride, min(shardLines*len(m.shards), m.bytes*2/3*len(b.Changes)/bytes))
	}
	return b
}
