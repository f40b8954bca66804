package server

import (
	"cmp"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A snapshot brings only each record's newest version. The replica fetches the older ones afterwards,
// while it serves, by following the shard's chain of versions back from the snapshot.
//
// Hashes keep a peer from changing a version or skipping one. It could still say that the rest have
// expired, or be slow. So the two peers get equal shares of the time, and one that has nothing is
// asked less often, but is never believed.

// A historyFetch is a replica's fetching of the versions that its snapshots have skipped.
type historyFetch struct {
	from     replica.Link // what was missing when it last looked; zero if nothing
	beganAt  time.Duration
	asked    *peerReplica // nil unless an answer is awaited
	askedAt  time.Duration
	askedFor replica.Link
	id       uint64 // of the last ask
	// sought is what was last looked for in this server's own spares, and seeking says that they are still being read.
	sought  replica.Link
	seeking bool
	// salvages has one for each server that has been asked for what lies behind the missing versions.
	salvages map[charter.ID]*salvage
}

// A supplier is what a historyFetch knows of a peer.
type supplier struct {
	spent     time.Duration // on waiting for it
	fruitless int           // asks in a row that brought nothing
	askAt     time.Duration
	// lacks is the last version of which it has answered that it cannot supply it, and lacksSince is when it first did.
	lacks      replica.Link
	lacksSince time.Duration
}

// exhaustedAfter is how many fruitless asks it takes before nothing waits for a peer's versions.
const exhaustedAfter = 3

// fetchHistory asks for the next versions, if any are missing and it is time to.
func (s *shard) fetchHistory(now time.Duration) {
	n, b := s.n, &s.historyFetch
	from, above := s.state.Missing()
	if from != b.from { // by a snapshot, or a blank opening
		*b = historyFetch{from: from, beganAt: now, id: b.id}
		s.peers[0].supplier, s.peers[1].supplier = supplier{}, supplier{}
	}
	if b.asked != nil && now-b.askedAt >= askAgainAfter {
		s.endAsk(0, now)
	}
	if from.Revision == 0 || b.asked != nil || b.seeking || now < n.history.fetchAt {
		return
	}
	if now-b.beganAt < historyYieldsFor && n.witness.TakesTurns() {
		return
	}
	if s.state.HasSpares() && b.sought != from {
		s.seekInSpares(from, above)
		return
	}
	for i := range s.peers {
		peer := &s.peers[i]
		if hasHadLeast := b.asked == nil || peer.supplier.spent < b.asked.supplier.spent; hasHadLeast && peer.server.usable() && now >= peer.supplier.askAt {
			b.asked = peer
		}
	}
	if b.asked != nil {
		b.askedAt, b.askedFor, b.id = now, from, b.id+1
		n.send(b.asked.server.address(), &frame.VersionsAsk{
			ID: b.id, Shard: s.id, From: from, Along: replica.AlongShard, Above: above, Limit: frame.MaxVersions, Replaced: true,
		})
	}
}

// seekInSpares takes what it can of the missing versions from those that this server had before it was refilled.
func (s *shard) seekInSpares(from replica.Link, above uint64) {
	s.historyFetch.sought, s.historyFetch.seeking = from, true
	s.n.inBackground(loop.Own, func(view storage.Reader) func() {
		versions, err := storage.Versions(view, s.id, from, replica.AlongShard, above, frame.MaxVersions, true)
		byHash := frame.ByHash(versions)
		return func() {
			s.historyFetch.seeking = false
			if s.n.fail(err); err == nil && s.seated {
				s.fillGap(byHash)
				s.fetchHistory(s.n.Host.Now())
			}
		}
	})
}

// endAsk notes how many versions the peer that was asked has brought.
func (s *shard) endAsk(taken int, now time.Duration) {
	b := &s.historyFetch
	p := &b.asked.supplier
	p.spent, b.asked = p.spent+now-b.askedAt+time.Millisecond, nil
	if taken > 0 {
		p.fruitless = 0
		return
	}
	p.askAt = now + min(minVersionsPause<<min(p.fruitless, 16), maxVersionsPause)
	p.fruitless++
}

// fetchedHistory takes in versions from a peer or a former holder, even late ones, and asks for the next.
func (n *Node) fetchedHistory(from charter.ID, f *frame.Versions) {
	s, now := n.byShard[f.Shard], n.Host.Now()
	if s == nil || !s.seated || !s.everHeldBy(from) {
		return
	}
	if s.salvaged(from, f) {
		return
	}
	s.walkVersions(f)
	b, taken := &s.historyFetch, s.fillGap(f.ByHash)
	if b.asked != nil && b.asked.server.id == from && f.ID == b.id {
		if p := &b.asked.supplier; taken == 0 && p.lacks != b.askedFor {
			p.lacks, p.lacksSince = b.askedFor, now
		}
		s.endAsk(taken, now)
	}
	if taken > 0 {
		s.fetchHistory(now)
	}
}

// fillGap stores the missing versions that are among some, and returns how many those are.
func (s *shard) fillGap(byHash map[wire.Hash][]byte) int {
	return s.tookVersions(s.state.FillGap(byHash))
}

func (s *shard) tookVersions(taken int, err error) int {
	n := s.n
	if n.fail(err); taken == 0 {
		return 0
	}
	const versionBytes = 512
	n.chargeHistory(taken*versionBytes, n.Host.Now())
	s.historyFetch.from, _ = s.state.Missing()
	return taken
}

// dropOwnSpares frees the versions and prints from before a refill that the replica has fetched again.
func (s *shard) dropOwnSpares(now time.Duration) {
	settled := s.seated && s.replica.View().CaughtUp && !s.replica.AwaitsEnactment()
	if settled && s.copyState(now) == frame.CopySound && !s.lacksPrints() {
		s.dropSpares(1, s.state.Lack())
	}
}

func (s *shard) dropSpares(enough int, lacks ...storage.Lack) {
	dropped, err := s.state.DropSpares(enough, lacks...)
	s.n.fail(err)
	s.n.wrote = s.n.wrote || dropped
}

// chargeHistory counts bytes that were fetched and stored. History gets half as much as snapshots may. Only what is taken counts, or a rogue could use it all up.
func (n *Node) chargeHistory(bytes int, now time.Duration) {
	cost := time.Duration(2*bytes) * time.Second / time.Duration(cmp.Or(n.RefillBytes, defaultRefillBytes))
	n.history.fetchAt, n.wrote = max(n.history.fetchAt, now-refillBurst)+cost, true
}

// awaitsHistory reports whether versions or prints are missing that a peer may still supply.
func (s *shard) awaitsHistory(now time.Duration) bool {
	return s.awaitsVersions(now) || s.seated && s.awaitsPrints(now)
}

// awaitsVersions reports whether versions are missing that a peer may still supply. A rogue
// could hand over one at a time, so that holds for no longer than grace.
func (s *shard) awaitsVersions(now time.Duration) bool {
	from, _ := s.state.Missing()
	if from.Revision == 0 || from != s.historyFetch.from {
		return from.Revision != 0
	}
	mayHaveMore := func(peer *peerReplica) bool {
		return peer.supplier.fruitless < exhaustedAfter && !peer.server.shunned() && !peer.server.absent(now)
	}
	return now-s.historyFetch.beganAt < s.n.charter().Limits().Grace && (mayHaveMore(&s.peers[0]) || mayHaveMore(&s.peers[1]))
}

// lostVersions reports whether both peers have answered that they lack the next version that a replica is missing, and no
// server that has left has handed it over since. Silence does not count, or a short partition would cost true receipts.
func (n *Node) lostVersions(id charter.Shard) bool {
	s, now := n.byShard[id], n.Host.Now()
	from, _ := s.state.Missing()
	lacks := func(peer *peerReplica) bool {
		return peer.server.shunned() || peer.supplier.lacks == from && now-peer.supplier.lacksSince >= versionsLostAfter
	}
	return lacks(&s.peers[0]) && lacks(&s.peers[1])
}

// setAside keeps the last versions of a log that is about to be given up, as they may be those of a
// fork's losing branch. Such a replica is usually not told so: it only finds that its seat has moved.
// But a fork lasts only while the honest replicas are apart, so one that leaves in calm keeps few.
func (s *shard) setAside() {
	if s.empty() || s.state.HasLeft() {
		return
	}
	revisions, since := uint64(storage.MaxDiscarded), s.n.Host.Now()-s.n.charter().Limits().Absence
	steady := func(peer *peerReplica) bool { return peer.server.usable() && peer.server.upSince < since }
	if !s.seated && steady(&s.peers[0]) && steady(&s.peers[1]) {
		revisions = frame.MaxVersions
	}
	if err := s.state.SetAsideVersions(revisions); err != nil {
		s.n.fail(err)
	}
}

// listWhileKept sets aside the last writes of a copy that its holders are slow to release, as by a blank opening. Their
// writers would otherwise not learn until then that a fork has undone them.
func (s *shard) listWhileKept(now time.Duration) {
	if since := s.inquiry.heldSince; since != 0 && now-since > answerLasts && !s.state.HasLeft() {
		s.setAside()
		s.replica.ListTail(&s.state)
		s.state.Leave()
		s.n.wrote = true
	}
}

// history is a server's share in all its shards' histories.
type history struct {
	fetchAt time.Duration // when versions may next be asked for
	agedAt  time.Duration
	// readings holds each firm's asks, of which only the first is being read. So a firm
	// can take no more than one goroutine, and holds up no other.
	readings charter.PerFirm[[]reading]
}

// maxReadings bounds a firm's asks that wait. More are dropped, and their askers try elsewhere.
const maxReadings = 256

// A reading is the work of answering one ask.
type reading struct {
	to     transport.Peer
	answer func(storage.Reader) (frame.Frame, error)
}

// age has the store count the time that has passed.
func (n *Node) age(now time.Duration) {
	n.store.Age(now - n.history.agedAt)
	n.history.agedAt = now
}

func (n *Node) showVersions(to transport.Peer, ask *frame.VersionsAsk) {
	n.queueReading(reading{to, func(r storage.Reader) (frame.Frame, error) { return readVersions(r, ask) }})
}

func readVersions(r storage.Reader, ask *frame.VersionsAsk) (f *frame.Versions, err error) {
	read, from := storage.Versions, ask.From
	if ask.OwnBranch {
		read = storage.OwnVersions
	}
	if ask.OrEarlier {
		if from, err = storage.StoredFrom(r, ask.Shard, from); err != nil {
			return nil, err
		}
	}
	versions, err := read(r, ask.Shard, from, ask.Along, ask.Above, int(ask.Limit), ask.Replaced)
	return &frame.Versions{ID: ask.ID, Shard: ask.Shard, Versions: versions}, err
}

func (n *Node) showDiscarded(to transport.Peer, ask *frame.DiscardedAsk) {
	n.queueReading(reading{to, func(r storage.Reader) (frame.Frame, error) {
		versions, err := storage.Discarded(r, ask.Shard, int(ask.Skip), frame.MaxVersions)
		return &frame.Versions{ID: ask.ID, Shard: ask.Shard, Versions: versions}, err
	}})
}

func (n *Node) queueReading(r reading) {
	asker := n.charter().Member(r.to.Member)
	if asker == nil || n.disputes.Ended(asker.ID) || len(*n.history.readings.Of(asker.Firm)) == maxReadings {
		return
	}
	queue := n.history.readings.Of(asker.Firm)
	if *queue = append(*queue, r); len(*queue) == 1 {
		n.readNext(queue)
	}
}

// readNext answers the first ask of a queue on another goroutine, and then goes on to the next.
func (n *Node) readNext(queue *[]reading) {
	r := (*queue)[0]
	n.inBackground(n.payerOf(r.to.Member), func(view storage.Reader) func() {
		answer, err := r.answer(view)
		return func() {
			if err != nil {
				n.fail(err)
				return
			}
			n.send(r.to, answer)
			if *queue = (*queue)[1:]; len(*queue) > 0 {
				n.readNext(queue)
			}
		}
	})
}
