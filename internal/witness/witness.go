package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// Config is what a Witness shares with the rest of its server.
type Config struct {
	World    dispute.World
	Checker  *chain.Checker
	Signer   chain.Signer
	Disk     storage.Disk
	Store    *storage.Store
	Disputes *dispute.Tracker
	// Own returns this server's own replica of a shard in which it has a seat.
	Own func(charter.Shard) *replica.Replica
	// Reachable reports whether a server that shares a shard is answering pings.
	Reachable func(charter.ID) bool
	// Deliver is given each verified message, in the order of its stream. What was verified
	// reaches the disk in the same batch as whatever the server does about it.
	Deliver func(charter.Shard, *Message)
	// Fail is told of a disk error, after which the server must stop.
	Fail func(error)
	// Load, if set, returns how full the machine's processors are, from 0 to 1.
	Load func() float64
	// PeerFull, if set, reports whether a server that shares a shard says that its machine is full.
	PeerFull func(charter.ID) bool
	// InDoubt, if set, reports whether a shard may have moved on from the roster by which a server's replies would be confirmed.
	InDoubt func(charter.ID, charter.Shard) bool
	// AwaitsPrints, if set, reports whether this server's replica lacks prints that a peer may still supply.
	AwaitsPrints func(charter.Shard) bool
	// LostVersions, if set, reports whether the versions that a shard's replica is missing are not to be had from its peers.
	LostVersions func(charter.Shard) bool
	// QueueBytes bounds the feeds and messages that wait, of all firms together. With 0 each firm has the most that it can use.
	QueueBytes int
}

// A Message is one from another replica, as it arrived.
type Message struct {
	Input  *replica.Input
	Values [][]byte
	// Its signature is that of point Index of Seal.
	Seal  *chain.Parcel
	Index int

	third *chain.Authenticator // with a join grant
}

func (m *Message) joins() bool { return m.Input != nil && m.Input.Message.Type.Joins() }

// A Witness audits the logs of other servers.
type Witness struct {
	Config
	shards    map[charter.Shard]*shard
	audits    []*audit // in order of creation, so that a simulation repeats
	firms     charter.PerFirm[quota]
	lastFirm  int // whose ready audits were replayed last
	journal   journal
	intake    intake
	rows      rowCache
	oldHashes oldHashes
	nextRun   uint32
	parcels   uint64 // heard so far

	putOutAllowance allowance // of all the members that are revoked or evicted

	challenges challenges
	turns      turns
	backfills  backfills
	swaps      swaps
	presence   presence
	spot       spotChecks

	versionsRead map[replica.Link]*replica.Version // for the report that is being answered
	walks        map[walkKey]*walk                 // likewise
	shortcuts    shortcuts

	steps replica.Scratch
	entry []byte // the input being replayed
	row   []byte // the one being written
}

// A shard is what a witness has of one shard.
type shard struct {
	id         charter.Shard
	audits     []*audit
	hastened   uint64 // for which parcel, last
	executions replica.Executions
	// When its turn to catch up ends, and until when it needs none.
	turnEnds, urgentUntil time.Duration
	// lineage is that of the roster which the witness follows, and beforeWaiver that of the one which the last waiver ended.
	lineage, beforeWaiver charter.Lineage
	// The rest is set only while this server has a seat.
	seated    bool
	seat      replica.Seat
	state     *storage.State
	own       outputs               // the messages of this server's replica
	ownStream chain.StreamID        // that those are on
	peers     [charter.Seats]*audit // of the other two holders
}

// waits reports whether a message from either peer waits to be verified.
func (s *shard) waits() bool {
	return slices.ContainsFunc(s.peers[:], func(a *audit) bool { return a != nil && a.inbox.messages > 0 })
}

// A quota is what one firm's servers take up at this witness. Replay is on the way of every
// commit, so each firm has as much time and memory for it as any other, and no more.
type quota struct {
	bytes    int // of feeds and messages that wait
	maxBytes int
	ready    []*audit // that may be able to replay further
	segments int      // asked for, or being checked
	hastened int      // of its hearBudget
	spare    spareItems
	// allowance is its clients' too.
	allowance allowance
	// senders pays for others' signatures in its servers' logs. Anyone can have those logged, so they must not use up the firm's own.
	senders allowance
	// lookups pays for the replies that its clients bring. They come by the thousand, and need leave nothing for anything else.
	lookups allowance
	// trails pays for inheriting. A rogue can keep the firm's clients reporting its old signatures, which must not hold that up.
	trails allowance
}

// Bounds on a firm's quota. The least has room for a few of the largest parcels.
const (
	minQuotaBytes, maxQuotaBytes = 16 << 20, 96 << 20
	maxQuotaSegments             = 4
)

// quotaOf returns the quota of a member's firm.
func (w *Witness) quotaOf(member charter.ID) *quota {
	if firms := w.charter().Firms(); len(w.firms) < firms {
		w.firms.Of(charter.Firm(firms - 1))
		for _, s := range w.firms {
			if s.maxBytes = maxQuotaBytes; w.QueueBytes != 0 {
				s.maxBytes = min(max(minQuotaBytes, w.QueueBytes/(firms-1)), maxQuotaBytes) // a server audits none of its own firm
			}
		}
	}
	return w.firms[w.charter().Member(member).Firm]
}

// New returns a server's witness, as far along as its disk says. Call Reseat for each shard next.
func New(cfg Config) (*Witness, error) {
	w := &Witness{
		Config: cfg, shards: map[charter.Shard]*shard{}, versionsRead: map[replica.Link]*replica.Version{},
		walks: map[walkKey]*walk{}, shortcuts: shortcuts{},
		swaps: swaps{sent: map[charter.ID][2]*sentSwap{}},
		spot:  spotChecks{busy: map[charter.ID]bool{}, next: map[charter.ID]time.Duration{}},
	}
	if err := storage.Each(w.Disk, storage.RowAudit, w.loadAudit); err != nil {
		return nil, err
	}
	if err := w.loadRuns(storage.RowInherited, "inherited log", func(a *audit) *verifiedLog { return &a.inherited.verifiedLog }); err != nil {
		return nil, err
	}
	if err := w.loadRuns(storage.RowOverflow, "overflow", func(a *audit) *verifiedLog { return &a.overflow }); err != nil {
		return nil, err
	}
	if err := storage.Each(w.Disk, storage.RowStray, w.loadStray); err != nil {
		return nil, err
	}
	return w, w.loadJournal()
}

func (w *Witness) charter() *charter.Charter { return w.Checker.Charter() }

func (w *Witness) send(to charter.ID, f frame.Frame) { w.World.Send(transport.Peer{Member: to}, f) }

func (w *Witness) isServer(member charter.ID) bool { return w.charter().Member(member).Server }

func (w *Witness) seatedIn(id charter.Shard) bool { return w.shards[id] != nil && w.shards[id].seated }

// inBackground reads the disk as it is now, on another goroutine. What the work returns, if anything, runs on this one.
func (w *Witness) inBackground(payer loop.Payer, work func(storage.Reader) func()) {
	view := w.Disk.View()
	w.World.Go(payer, func() func() {
		defer view.Close()
		return work(view)
	})
}

// payer returns who pays for the jobs that replay an audited server's log.
func (a *audit) payer() loop.Payer { return loop.ForFirm(a.w.charter().Member(a.server).Firm) }

func (w *Witness) allowanceOf(member charter.ID) *allowance {
	if frame.PutOut(w.charter(), member) {
		return &w.putOutAllowance
	}
	return &w.quotaOf(member).allowance
}

func (w *Witness) shard(id charter.Shard) *shard {
	if w.shards[id] == nil {
		w.shards[id] = &shard{id: id}
	}
	return w.shards[id]
}

// Reseat follows a change in who holds a shard.
func (w *Witness) Reseat(id charter.Shard) (err error) {
	s, roster := w.shard(id), w.charter().Roster(id)
	seat := slices.Index(roster.Seats[:], w.Signer.Member)
	w.noteWaiver(s, roster)
	for _, a := range s.peers {
		if a != nil && !slices.Contains(roster.Seats[:], a.server) {
			a.leftAt = w.World.Now()
		}
	}
	s.seated, s.seat, s.peers = seat >= 0, replica.Seat(max(seat, 0)), [charter.Seats]*audit{}
	if s.state, err = w.Store.State(id); err != nil {
		return err
	}
	for _, a := range s.audits {
		a.reseat()
	}
	for other, server := range roster.Seats {
		if s.seated && other != seat {
			s.peers[other] = w.auditOf(server, id)
		}
	}
	return nil
}

// AcceptAnyDisk lets a shard's peers join from any disk, as a waiver does, and as they could if this server's disk were empty.
// It is for a disk that is known to be from before the present roster. All that such a disk has verified is older than what
// the peers must hold. And if the shard has since lost every copy and started again, it would make their good disks seem old.
func (w *Witness) AcceptAnyDisk(id charter.Shard) {
	for _, a := range w.shard(id).peers {
		if a != nil {
			a.stop()
			a.waiver, a.target, a.commits, a.verified.changed = noWaiver, signature{}, commits{}, true
			a.save()
		}
	}
}

// find returns the audit of a server's log of a shard, or nil.
func (w *Witness) find(server charter.ID, id charter.Shard) *audit {
	if s := w.shards[id]; s != nil {
		for _, a := range s.audits {
			if a.server == server {
				return a
			}
		}
	}
	return nil
}

// auditOf is find that begins an audit if there is none, unless there is nothing to audit.
func (w *Witness) auditOf(server charter.ID, id charter.Shard) *audit {
	if a := w.find(server, id); a != nil {
		return a
	}
	gate, err := replica.NewGate(w.Checker, id, server)
	if err != nil || server == w.Signer.Member || !chain.Accountable {
		return nil
	}
	a := newAudit(w, gate)
	a.shard.audits, w.audits = append(a.shard.audits, a), append(w.audits, a)
	return a
}

// residentAudit is auditOf for a stream of which this server is a resident witness.
func (w *Witness) residentAudit(stream chain.Stream) *audit {
	if s := w.shards[stream.Shard]; s == nil || !s.seated {
		return nil
	}
	if a := w.auditOf(stream.Server, stream.Shard); a != nil && a.resident() && !a.over() {
		return a
	}
	return nil
}

// hearBudget bounds how much of one firm's streams is replayed out of turn, for the sake of messages that wait,
// between two batches or two ticks. The rest waits for that firm's turn.
const hearBudget = 2048

// Hear takes in a parcel from another server, and delivers the messages that it can verify now.
func (w *Witness) Hear(p *frame.Parcel) {
	now, pin := w.World.Now(), &pin{bytes: frame.Size(p) + pointBytes*len(p.Items)}
	for i := range p.Items {
		item := &p.Items[i]
		var m *Message
		if item.Input != nil {
			m = &Message{Input: item.Input, Values: item.Values, Seal: p.Seal, Index: i, third: item.Third}
		}
		if !chain.Accountable && m != nil {
			w.Deliver(p.Seal.Points[i].Shard, m)
		} else if a := w.residentAudit(p.Seal.Stream(i)); a != nil {
			a.hear(pendingAuth{signature: signatureIn(p.Seal, i), at: now, entry: item.Entry, message: m, payer: &a.quota.allowance, pin: pin})
		}
	}
	for _, feed := range p.Feeds {
		a := w.residentAudit(chain.Stream{Server: p.Seal.Server, Shard: feed.Shard})
		if a == nil || a.catching.queued {
			continue
		}
		if followed := a.target.stream; feed.Number == followed.Number && p.FeedsAreOf(followed.Incarnation) && a.follows(followed) {
			a.hearFeed(feed.Run, p.Salt, now)
		}
	}
	w.parcels++
	for _, feed := range p.Feeds {
		w.hasten(feed.Shard)
	}
	for i := range p.Items {
		w.hasten(p.Seal.Points[i].Shard)
	}
}

// hasten replays what a shard's messages wait for. The two peers'
// feeds point into each other, so both may have to take several turns.
func (w *Witness) hasten(id charter.Shard) {
	s := w.shards[id]
	if s == nil || s.hastened == w.parcels { // once will do, however often a parcel names the shard
		return
	}
	s.hastened = w.parcels
	for more := true; more && s.waits(); {
		more = false
		for _, a := range s.peers {
			if a != nil && a.ready && a.quota.hastened < hearBudget {
				a.quota.hastened += a.advance(hearBudget - a.quota.hastened)
				more = true
			}
		}
	}
	for _, a := range s.peers {
		if a != nil && s.waits() && !a.over() {
			a.catchUp(w.World.Now())
		}
	}
}

func (w *Witness) renewHearBudgets() {
	for _, firm := range w.firms {
		firm.hastened = 0
	}
}

// Replay audits what has arrived, up to about budget inputs of the firm whose turn it is, and
// returns how many firms have more waiting.
func (w *Witness) Replay(budget int) (waiting int) {
	for i := 0; i < len(w.firms) && budget > 0; i++ {
		w.lastFirm = (w.lastFirm + 1) % len(w.firms)
		firm, done := w.firms[w.lastFirm], 0
		for ; done < len(firm.ready) && budget > 0; done++ {
			a := firm.ready[done]
			if a.listed = false; a.ready {
				budget -= a.advance(budget)
			}
		}
		firm.ready = slices.Delete(firm.ready, 0, done)
	}
	for _, firm := range w.firms {
		waiting += min(len(firm.ready), 1)
	}
	return waiting
}

// Sent tells the witness of a message that this server's own replica has logged, which the
// receiver's feed will point to.
func (w *Witness) Sent(point *chain.Point, m *replica.Message) {
	if s := w.shards[point.Shard]; s != nil && chain.Accountable {
		if stream := w.Own(point.Shard).Stream(); stream != s.ownStream {
			s.own, s.ownStream = outputs{}, stream
		}
		s.own.add(output{position: point.Position, prev: point.Prev, message: m, at: w.World.Now()})
	}
}

// Stepped tells the witness that this server's own replica has taken a step.
func (w *Witness) Stepped(id charter.Shard) {
	if s := w.shards[id]; s != nil && s.seated {
		for _, a := range s.audits {
			a.noteOwnProgress()
		}
	}
}

// Compare checks a genuine authenticator against its stream, if this server is a witness of it.
func (w *Witness) Compare(signed *chain.Authenticator) { w.compare(signed, nil, 0) }

// Receipts compares the signed replies that a client hands over. For those that are too old it returns its
// releases, as the client may know that they were signed only just now.
func (w *Witness) Receipts(from charter.ID, receipts []evidence.Receipt) (releases []evidence.Certificate) {
	for i := range receipts {
		signed := &receipts[i].Authenticator
		w.compare(new(*signed), slices.Clone(receipts[i].Entry), from)
		if a := w.residentAudit(signed.Stream); a != nil {
			releases = a.appendRelease(releases, signed)
		}
	}
	return releases
}

func (w *Witness) compare(signed *chain.Authenticator, entry []byte, bringer charter.ID) {
	a := w.residentAudit(signed.Stream)
	if a == nil {
		a = w.find(signed.Stream.Server, signed.Stream.Shard)
	}
	if a == nil || a.over() {
		return
	}
	c := pendingAuth{signature: signatureOf(signed), at: w.World.Now(), entry: entry, bringer: bringer}
	if bringer != 0 {
		c.payer = w.allowanceOf(bringer)
	} else if !a.reads() {
		return
	}
	a.compare(c)
}

// Tip acts on an authenticator that a member passed on.
func (w *Witness) Tip(from charter.ID, tip *frame.Tip) {
	switch a := &tip.Authenticator; {
	case tip.Why == frame.ToRelease && from == a.Stream.Server:
		w.askedToRelease(a)
	case tip.Why == frame.ToSpot:
		w.spotCheck(from, a)
	default:
		w.compare(a, nil, from)
	}
}

// Latest returns the last authenticator that this witness has verified of a server's log of a shard, or nil.
func (w *Witness) Latest(server charter.ID, id charter.Shard) *chain.Authenticator {
	if a := w.find(server, id); a != nil && a.verified.tip() != nil {
		return new(a.verified.tip().last.authenticator())
	}
	return nil
}

// LatestIn returns the last signature of a stream that is verified, or nil.
func (w *Witness) LatestIn(stream chain.Stream) *chain.Authenticator {
	if a := w.find(stream.Server, stream.Shard); a != nil {
		for _, r := range slices.Backward(a.verified.runs) {
			if r.last.stream == stream {
				return new(r.last.authenticator())
			}
		}
	}
	return nil
}

// HoldsGrant reports whether a server's join grant is verified, and waits for the third replica's stream.
func (w *Witness) HoldsGrant(server charter.ID, id charter.Shard) bool {
	a := w.find(server, id)
	return a != nil && a.grant != nil
}

// HoldsOutdatedGrant reports whether that grant names a stream of the third replica's which a later one has followed.
func (w *Witness) HoldsOutdatedGrant(server charter.ID, id charter.Shard) bool {
	a := w.find(server, id)
	return w.HoldsGrant(server, id) && a.present() && a.grant.Input.Message.Third.Number < a.third().target.stream.Number
}

// Replica returns a server's replica of a shard as last replayed, or nil. It must not be changed. It is a correct
// run, but may be ahead of all that the server has signed, so it must excuse the server nothing.
func (w *Witness) Replica(server charter.ID, id charter.Shard) *replica.Replica {
	if a := w.find(server, id); a != nil && a.replay.state != contradicted && a.replay.admissible() {
		return a.replay.replica
	}
	return nil
}

// SignedCommit returns a point that the replica which [Witness.Replica] returns has committed by its server's own signature.
func (w *Witness) SignedCommit(server charter.ID, id charter.Shard) replica.Point {
	return w.find(server, id).replay.signed
}

// WentBack reports whether a waiver has let a server go back to an older disk than this witness had seen, and the shard has yet to go on with it.
func (w *Witness) WentBack(server charter.ID, id charter.Shard) bool {
	a := w.find(server, id)
	return a != nil && a.wentBack
}

// Outdated reports whether a server's stream of a shard, as far as it is verified, goes by a charter that is too old.
func (w *Witness) Outdated(server charter.ID, id charter.Shard) bool {
	a := w.find(server, id)
	return a != nil && w.Disputes.Outdated(a.version)
}

// Behind reports whether a server has signed more of a shard's stream than this witness has replayed.
func (w *Witness) Behind(server charter.ID, id charter.Shard) bool {
	a := w.find(server, id)
	return a == nil || a.inbox.first() != nil
}

// FarBehind reports whether this witness is to skip much of a server's stream, and the messages in it.
func (w *Witness) FarBehind(server charter.ID, id charter.Shard) bool {
	a := w.find(server, id)
	return a != nil && a.farBehind(w.World.Now())
}

// Verifies reports whether this witness is fetching what it takes to deliver a server's join grant or request.
func (w *Witness) Verifies(server charter.ID, id charter.Shard) bool {
	a := w.find(server, id)
	return a != nil && (a.grant != nil || a.inbox.joins > 0 && a.needsSegment())
}

// CatchingUp reports whether the feed of some peer that is in reach cannot take its replay to what waits.
func (w *Witness) CatchingUp() bool {
	return slices.ContainsFunc(w.audits, func(a *audit) bool { return a.needsSegment() && a.present() && w.Reachable(a.server) })
}

// Tick does whatever has become due. Call it every few tens of milliseconds.
func (w *Witness) Tick() {
	now := w.World.Now()
	w.presence.tick(now, w.inTouch())
	w.renewHearBudgets()
	w.giveTurns(now)
	var certificates certificateBatch
	for _, a := range w.audits {
		a.tick(now, &certificates)
	}
	certificates.send(w)
	w.backfill(now)
	w.challengeAll(now)
	w.swap(now)
	w.keepArrivals()
	w.trimJournal(now)
	w.oldHashes.forget(now)
}

// Lag returns the age of the oldest thing that this server has yet to check as a resident
// witness, in the logs of the servers that counts accepts.
func (w *Witness) Lag(counts func(charter.ID) bool) (lag time.Duration) {
	now := w.World.Now()
	for _, a := range w.audits {
		if a.resident() && !a.over() && counts(a.server) {
			lag = max(lag, now-a.uncheckedSince(now))
		}
	}
	return lag
}

// HearProcess notes that an earlier process of a server's is pinging again. Unless its stream of a shard is the one
// followed, it is shown that stream's signature. A displaced process that is idle would not find out otherwise.
func (w *Witness) HearProcess(server charter.ID, id charter.Shard, incarnation chain.Incarnation) {
	if a := w.find(server, id); a != nil && a.target.stream.Number != 0 && a.target.stream.Incarnation != incarnation {
		a.remind(&a.target, w.World.Now())
	}
}
