// Package checking is a client's one queue of signed statements that servers of other firms have yet to check.
//
// There are two ways to have one checked. A question is cheap: it carries no signature, and the server only looks in its own copy
// (questions.go). Answers that nothing has confirmed go that way first (doubts.go), and so do results from beside a stand-in
// (unconfirmed.go). Pages that only two members have claimed are asked of the third (pages.go).
// A hand-in is dear: it carries the signature, and the server may replay its ledger or challenge the signer.
// Contradictions go that way at once, and so does whatever a question has not borne out (handins.go).
// A hand-in is kept, on disk too (shelf.go), until a server of another firm than the signer's has judged it, or the signer is exposed.
//
// Lateness must not add work. Checks are late when servers are busy, and if each late check led to another, or to a dearer one,
// the servers would stay busy after the cause had gone. So a check is repeated only on a sign of loss, from a small budget,
// or after a long wait, which still lets a lie be proven within a minute. See journal/checks-under-load.md.
package checking

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// A Client is what a [Queue] needs of its owner.
type Client interface {
	Now() time.Duration
	Wall() time.Time
	Random() uint64
	Send(to charter.ID, f frame.Frame)
	// Witnesses returns a shard's members and its home, in a slice that the caller may change.
	Witnesses(charter.Shard) []charter.ID
	// Epoch returns a shard's, or nil if that is not known.
	Epoch(charter.Shard) *epoch.Certified
	// HeardAt returns when the last frame has come from a server.
	HeardAt(charter.ID) time.Duration
	IsExposed(charter.ID) bool
}

// A Vouch is a signed vouch, with the read that it answers, if any.
type Vouch struct {
	epoch.SignedVouch
	Read *reference.Request
}

func (v *Vouch) signer() charter.ID { return v.By.Seal.Server }

func (v *Vouch) sighting() frame.Sighting {
	return frame.Sighting{Said: &v.Vouch, By: v.By, Read: v.Read}
}

// A Queue belongs to its client's goroutine.
type Queue struct {
	client  Client
	checker *charter.Checker
	self    charter.ID
	shelf   docket.Shelf

	servers     map[charter.ID]*server
	questions   []*question // oldest first
	doubts      doubts
	unconfirmed unconfirmed
	pages       pages
	handIns     handIns
}

// A server is one server's part in the checks.
type server struct {
	closedAt    time.Duration     // when its connection was last known to be broken, or 0
	behindUntil time.Duration     // it has lately been slow to answer questions
	fullUntil   time.Duration     // it has too many of those
	samples     pace              // of its answers
	disputes    pace              // of its claims
	backlogs    [disputed]backlog // by ground
}

// Open returns the queue of the client self, with the hand-ins that an earlier run has left on the shelf.
func Open(client Client, checker *charter.Checker, self charter.ID, shelf docket.Shelf) *Queue {
	q := &Queue{client: client, checker: checker, self: self, shelf: shelf, servers: map[charter.ID]*server{}}
	q.doubts.unsent = map[charter.ID][]*doubt{}
	q.unconfirmed.byShard = map[charter.Shard]*shardResults{}
	q.handIns = newHandIns()
	q.restore()
	return q
}

// Tick does whatever is due.
func (q *Queue) Tick() {
	now := q.client.Now()
	if now >= q.doubts.roundAt {
		q.doubts.roundAt = now + doubtRound
		q.tickQuestions(now)
		q.askDoubts(now)
	}
	q.tickUnconfirmed(now)
	q.tickPages(now)
	q.tickHandIns(now)
}

// Closed says that the connection to a server has broken, or could not be made. What was sent to it may be lost.
func (q *Queue) Closed(id charter.ID) { q.server(id).closedAt = q.client.Now() }

// IsBehind reports whether a server has lately been slow to answer questions. The client should then cause fewer.
func (q *Queue) IsBehind(id charter.ID) bool { return q.client.Now() < q.server(id).behindUntil }

// HasRoom reports whether more answers of a server in a shard could be checked soon, and kept until then.
// If not, the client must ask it for none.
func (q *Queue) HasRoom(id charter.ID, shard charter.Shard, now time.Duration) bool {
	s, k := q.server(id), &q.handIns
	if now < s.fullUntil || len(s.backlogs[suspect].waiting)+len(s.backlogs[contradicted].waiting) >= waitingStrays/2 {
		return false
	}
	if k.inShard[shard] == 0 {
		return true
	}
	firm := q.firmOf(id)
	return max(k.counts[lane{firm, suspect}], k.counts[lane{firm, contradicted}]) < keptStrays
}

func (q *Queue) server(id charter.ID) *server {
	s := q.servers[id]
	if s == nil {
		s = new(server)
		q.servers[id] = s
	}
	return s
}

// hasClosedSince reports whether a server's connection has broken since some time.
func (s *server) hasClosedSince(at time.Duration) bool { return s.closedAt != 0 && s.closedAt >= at }

// era returns a shard's, or -1 if that is not known.
func (q *Queue) era(s charter.Shard) int {
	if e := q.client.Epoch(s); e != nil {
		return e.Era
	}
	return -1
}

func (q *Queue) firmOf(id charter.ID) charter.Firm { return q.checker.Charter().Member(id).Firm }

// A pace is the time by which a steady rate will have covered all that it has allowed.
type pace time.Duration

// take allows one thing in each every, after a burst of so many.
func (p *pace) take(every time.Duration, burst int, now time.Duration) (ok bool) {
	paidAt := max(time.Duration(*p), now)
	if paidAt >= now+time.Duration(burst)*every {
		return false
	}
	*p = pace(paidAt + every)
	return true
}
