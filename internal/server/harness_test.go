package server

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
)

const (
	moment   = 10 * time.Millisecond // one step of virtual time
	patience = 5 * time.Second
	// promised is the time within which P3 promises a proof or suspicion.
	promised = time.Minute

	// forgotten is when a witness has dropped an audited segment from memory.
	forgotten = 70 * time.Second

	longRetention  = time.Hour // nothing is released within a test
	shortRetention = 20 * time.Second

	// The key that the tests are about, its true value, and the rogues' value for it.
	theKey, truth, falsehood = "k", "true", "false"
)

// A union is four real Nodes and a real Session on one goroutine, in virtual time.
// It has one shard, whose seat 0 leads; the fourth server is its outside witness.
// Every frame is encoded and decoded. Seeds are fixed, so every run is the same.
//
// A test plays a rogue by signing with a Node's key and by intercepting its frames.
type union struct {
	t        *testing.T
	charter  *charter.Charter
	keys     []*keys.Private
	checkers map[charter.ID]*chain.Checker // each member learns of moves for itself
	seats    [charter.Seats]charter.ID
	nodes    map[charter.ID]*Node
	client   charter.ID
	session  *session.Session

	now  time.Duration
	jobs []func() func()
	sent map[charter.ID]transport.Tally // what each server is told that it has sent

	// tokens, if set, has each machine's token of a planned stop. Otherwise every farewell counts, as it does
	// for a rogue, and for a machine that goes back with its memory.
	tokens map[charter.ID]chain.Incarnation

	// stamps are in each machine's memory, until it is switched off or loses power.
	stamps map[charter.ID]string
	// synced, if set, has the last batch that each machine has noted. Otherwise that note goes back with any disk, as in a snapshot of memory.
	synced map[charter.ID]uint64

	slowDisks map[*Node]*slowDisk

	twins  []*twin
	rogues map[charter.ID]bool // a proof against any other server fails the test

	// intercept, if set, sees each frame that a member sends, and swallows it by
	// returning true. everyMoment, if set, is called as time passes.
	intercept   func(from, to charter.ID, f frame.Frame) bool
	everyMoment func()
}

type host struct {
	u      *union
	random *rand.Rand
}

func (h host) Now() time.Duration                 { return h.u.now }
func (h host) Random() uint64                     { return h.random.Uint64() }
func (h host) Go(_ loop.Payer, job func() func()) { h.u.jobs = append(h.u.jobs, job) }

// firstBoot is the seed with which the servers of a union start.
const firstBoot = 1

var firstSeeds = [...]uint64{firstBoot, firstBoot, firstBoot}

// newUnion returns a union in which theKey holds the truth, and all is audited.
func newUnion(t *testing.T, retention time.Duration) *union {
	u := bootUnion(t, retention, firstSeeds)
	u.put(theKey, truth)
	u.readOften(40)
	return u
}

// bootUnion starts each seat from a seed. All unions have the same charter and keys.
func bootUnion(t *testing.T, retention time.Duration, seeds [charter.Seats]uint64, edits ...func(*charter.Draft)) *union {
	return bootUnionOf(t, 4, retention, seeds, edits...)
}

// bootUnionOf is bootUnion with so many firms, each with a server. Only the first outside witness is started.
func bootUnionOf(t *testing.T, firms int, retention time.Duration, seeds [charter.Seats]uint64, edits ...func(*charter.Draft)) *union {
	u := &union{t: t, now: time.Second, nodes: map[charter.ID]*Node{}, rogues: map[charter.ID]bool{}}
	t.Cleanup(u.expectNobodyFramed)
	u.charter, u.keys = chartertest.New(firms, firms, 4, 1, func(d *charter.Draft) {
		d.Limits = charter.DraftLimits{Retention: charter.Duration(retention), Grace: charter.Duration(3 * retention), Patience: charter.Duration(patience)}
		for _, edit := range edits {
			edit(d)
		}
	})
	u.checkers, u.seats, u.client = map[charter.ID]*chain.Checker{}, u.charter.Seats(0), u.charter.Clients()[0]
	for seat, id := range u.seats {
		u.start(id, u.founderDisk(id), seeds[seat])
	}
	u.start(u.charter.Outside(0)[0], storage.NewMemory(), firstBoot)
	u.startClient(seeds[1])
	u.run(5 * time.Second)
	return u
}

// founderDisk returns an empty disk on which `ledgerwatch init` has been run.
func (u *union) founderDisk(id charter.ID) *storage.Memory {
	disk := storage.NewMemory()
	u.must(MarkFounder(disk, u.charter, id))
	return disk
}

func (u *union) host(id charter.ID, seed uint64) host {
	return host{u, rand.New(rand.NewPCG(seed, uint64(id)))}
}

// start runs a server, in place of any that was running. The seed decides its incarnation.
func (u *union) start(id charter.ID, disk storage.Disk, seed uint64) {
	u.checkers[id] = chain.NewChecker(u.charter)
	u.nodes[id] = u.newNode(id, disk, seed)
}

func (u *union) newNode(id charter.ID, disk storage.Disk, seed uint64) *Node {
	if u.stamps == nil {
		u.stamps = map[charter.ID]string{}
	}
	token := u.tokens[id]
	delete(u.tokens, id)
	n, err := NewNode(NodeConfig{
		StoppedHere: func(last chain.Incarnation) bool { return u.tokens == nil || last == token },
		NoteStop: func(this chain.Incarnation) {
			if u.tokens != nil {
				u.tokens[id] = this
			}
		},
		SyncedPast: func(batch uint64) bool { return !u.rogues[id] && u.synced[id] > batch },
		NoteSynced: func(batch uint64) error {
			if u.synced != nil {
				u.synced[id] = batch
			}
			return nil
		},
		HasStamp:  func(stamp []byte) bool { return u.rogues[id] || u.stamps[id] == string(stamp) },
		NoteStamp: func(stamp []byte) error { u.stamps[id] = string(stamp); return nil },
		Checker:   u.checkers[id], Key: u.keys[id], Disk: disk, CacheBytes: 1 << 20, Host: u.host(id, seed), Logger: slog.New(slog.DiscardHandler),
		Usage: func() (time.Duration, transport.Tally) { return 0, u.sent[id] },
	})
	u.must(err)
	return n
}

func (u *union) startClient(seed uint64) {
	var err error
	u.checkers[u.client] = chain.NewChecker(u.charter)
	u.session, err = session.New(session.Config{
		Checker: u.checkers[u.client], Key: u.keys[u.client], Host: u.host(u.client, seed), Logger: slog.New(slog.DiscardHandler), Clock: func() time.Time { return time.Unix(1e9+int64(seed), 0) },
		Credulous: true,
	})
	u.must(err)
}

func (u *union) must(err error) {
	if u.t.Helper(); err != nil {
		u.t.Fatal(err)
	}
}

func (u *union) node(seat replica.Seat) *Node        { return u.nodes[u.seats[seat]] }
func (u *union) shard(seat replica.Seat) *shard      { return u.node(seat).byShard[0] }
func (u *union) view(seat replica.Seat) replica.View { return u.shard(seat).replica.View() }

func (u *union) stream(seat replica.Seat) chain.StreamID { return u.shard(seat).replica.Stream() }
func (u *union) outside() charter.ID                     { return u.charter.Outside(0)[0] }

// losePower restarts a seat from what it has synced.
func (u *union) losePower(seat replica.Seat, seed uint64) {
	delete(u.stamps, u.seats[seat])
	u.restartProcess(seat, seed)
}

// restartProcess is losePower on a machine that stays up.
func (u *union) restartProcess(seat replica.Seat, seed uint64) {
	u.start(u.seats[seat], u.node(seat).Disk.(*storage.Memory).Crash(), seed)
}

// loseDisk starts a seat on a disk, and returns as soon as it says that it has recovered.
func (u *union) loseDisk(seat replica.Seat, disk storage.Disk, seed uint64) {
	u.t.Helper()
	u.start(u.seats[seat], disk, seed)
	u.await(promised, "it has recovered", func() bool { return u.node(seat).Status(0).Recovering == 0 })
	u.step() // a status leaves with the next batch
}

// backup returns a copy of a seat's disk as it is now.
func (u *union) backup(seat replica.Seat) *storage.Memory {
	return u.node(seat).Disk.(*storage.Memory).Clone()
}

// head returns a seat's authenticator for the end of its stream.
func (u *union) head(seat replica.Seat) chain.Authenticator {
	s := u.shard(seat)
	return s.authenticate(s.log.Last)
}

// deliver hands a member a frame, past any interception.
func (u *union) deliver(from, to charter.ID, f frame.Frame) {
	if u.checkers[to] == nil {
		return
	}
	encoded, _ := frame.Encode(u.checkers[to], f)
	decoded, err := frame.Decode(u.checkers[to], from, to, encoded)
	if sender := u.checkers[from]; err != nil && sender != nil && sender.Charter().Digest() != u.checkers[to].Charter().Digest() {
		_, err = frame.Decode(sender, from, to, encoded)
		u.must(err)
		return // the receiver has yet to hear some news
	}
	u.must(err)
	peer := transport.Peer{Member: from}
	if from == u.client {
		peer.Conn = 1
	}
	if to == u.client {
		u.session.Handle(peer, decoded)
	} else if n := u.nodes[to]; n != nil && u.twinFacing(to, from) == nil {
		n.Handle(peer, decoded)
	}
	for _, twin := range u.twins {
		if twin.signer.Member == to && (twin.mirrors || twin.faces[from]) {
			decoded, _ = frame.Decode(u.checkers[to], from, to, encoded)
			twin.Handle(peer, decoded)
		}
	}
}

func (u *union) send(from charter.ID, frames []frame.Outgoing) {
	for _, out := range frames {
		if u.intercept == nil || !u.intercept(from, out.To.Member, out.Frame) {
			u.deliver(from, out.To.Member, out.Frame)
		}
	}
}

// drive gives a process its turn, and returns what it sends.
func (u *union) drive(n *Node) []frame.Outgoing {
	if u.now%TickEvery == 0 {
		n.Tick()
	}
	for n.Audit() {
	}
	if disk := u.slowDisks[n]; disk != nil {
		return disk.drive(u, n)
	}
	if n.Idle() {
		return nil
	}
	batch, err := n.Seal()
	if err != nil {
		u.t.Fatalf("server %d (a rogue: %t) has stopped: %v\n%s", n.signer.Member, u.rogues[n.signer.Member], err, u)
	}
	u.must(batch.Synced())
	return batch.Frames
}

func (u *union) step() {
	if u.now += moment; u.everyMoment != nil {
		u.everyMoment()
	}
	for _, id := range u.charter.Servers() {
		if n := u.nodes[id]; n != nil {
			u.send(id, slices.DeleteFunc(u.drive(n), func(out frame.Outgoing) bool { return u.twinFacing(id, out.To.Member) != nil }))
		}
		for _, twin := range u.twins {
			if twin.signer.Member == id {
				u.send(id, slices.DeleteFunc(u.drive(twin.Node), func(out frame.Outgoing) bool { return !twin.faces[out.To.Member] }))
			}
		}
	}
	u.session.Tick()
	u.send(u.client, u.session.Flush())
	jobs := u.jobs
	u.jobs = nil
	for _, job := range jobs {
		if then := job(); then != nil {
			then()
		}
	}
}

func (u *union) run(d time.Duration) {
	for end := u.now + d; u.now < end; {
		u.step()
	}
}

// await runs until a condition holds, for no longer than a limit in virtual time.
func (u *union) await(limit time.Duration, what string, holds func() bool) {
	u.t.Helper()
	for end := u.now + limit; !holds(); u.step() {
		if u.now >= end {
			u.t.Fatalf("waited %v in vain until %s\n%s", limit, what, u)
		}
	}
}

// keep runs for a time, and fails as soon as a condition does not hold.
func (u *union) keep(d time.Duration, what string, holds func() bool) {
	u.t.Helper()
	for end := u.now + d; u.now < end; u.step() {
		if !holds() {
			u.t.Fatalf("it is no longer true that %s\n%s", what, u)
		}
	}
}

// String describes the replicas, and what each makes of the others.
func (u *union) String() (s string) {
	for seat := range replica.NoSeat {
		if u.node(seat) == nil || u.shard(seat) == nil {
			continue
		}
		v, disputes := u.view(seat), u.node(seat).disputes
		s += fmt.Sprintf("seat %d: stream %d, term %d, leader %d, commit %d, waiting %v; it holds the seats %v, %v and %v\n",
			seat, u.stream(seat).Number, v.Term, v.Lead, v.Commit, v.Waiting, disputes.State(u.seats[0]), disputes.State(u.seats[1]), disputes.State(u.seats[2]))
	}
	unconfirmed, _ := u.session.Unconfirmed()
	return s + fmt.Sprintf("client: %d receipts unconfirmed, %d missed", unconfirmed, u.session.Missed())
}

func (u *union) try(op session.Op) (result *session.Result, err error) {
	u.session.Start(op, 30*time.Second, func(r *session.Result, e error) { result, err = r, e })
	for result == nil && err == nil {
		u.step()
	}
	return result, err
}

func (u *union) do(op session.Op) *session.Result {
	u.t.Helper()
	result, err := u.try(op)
	if err != nil {
		u.t.Fatalf("%v\n%s", err, u)
	}
	return result
}

var readOfTheKey = session.Op{Kind: replica.Get, Key: []byte(theKey)}

// awaitVerdicts waits until every receipt so far is confirmed, or given up.
func (u *union) awaitVerdicts() {
	u.t.Helper()
	began := u.now
	u.await(promised, "every receipt is settled", func() bool { return !u.session.Awaits(began) })
}

// missed counts the results that were given up, and those that would have been if their keys had changed.
func (u *union) missed() int { return u.session.Missed() + u.session.Unreplayed() }

// confirm is the client's Confirm.
func (u *union) confirm() {
	u.t.Helper()
	missed := u.missed()
	if u.awaitVerdicts(); u.missed() > missed {
		u.t.Fatalf("receipts were given up\n%s", u)
	}
}

func (u *union) put(key, value string) {
	u.t.Helper()
	u.do(session.Op{Kind: replica.Put, Key: []byte(key), Value: []byte(value)})
}

func (u *union) get() *session.Result {
	u.t.Helper()
	return u.do(readOfTheKey)
}

// receipt reads, and returns the reply's receipt.
func (u *union) receipt() *evidence.Receipt {
	u.t.Helper()
	item, err := evidence.Decode(u.charter.Union(), u.get().Receipt())
	u.must(err)
	return item.(*evidence.Receipt)
}

// lengthen has the leader run a round for each of many reads that no client awaits.
func (u *union) lengthen(until func() bool) {
	read := &frame.Requests{Calls: []frame.Call{{Request: replica.Request{Op: replica.Get, Client: u.client, Key: []byte(theKey)}}}}
	for !until() {
		for range 50 {
			u.node(0).request(transport.Peer{Member: u.client, Conn: 1}, read)
			u.node(0).serve()
			clear(u.shard(0).n.routes)
		}
		u.step()
	}
}

// readOften lengthens the streams, and lets the witnesses audit them.
func (u *union) readOften(times int) {
	for range times {
		u.get()
	}
	u.run(4 * time.Second)
}

// writeMuch writes past several roots, and has the leader drop its Raft log up to the last.
func (u *union) writeMuch() {
	u.t.Helper()
	const writes = 3 * replica.RootEvery
	done := 0
	for i := range writes {
		op := session.Op{Kind: replica.Put, Key: fmt.Append(nil, "other ", i), Value: []byte("v")}
		u.session.Start(op, promised, func(_ *session.Result, err error) { u.must(err); done++ })
	}
	u.await(promised, "the writes are done", func() bool { return done == writes })
	u.run(time.Second)
	u.shard(0).logEvent(replica.Checkpoint, 0)
}

// closeSegments ends some of seat 0's segments, and returns where the open one begins.
func (u *union) closeSegments(n int) uint64 {
	for range n {
		u.readOften(5)
		u.shard(0).logEvent(replica.Checkpoint, 0)
	}
	u.readOften(5)
	checkpoints := u.shard(0).log.Checkpoints
	return checkpoints[len(checkpoints)-1].Position
}

// awaitDropped waits until a seat has dropped all of its log so far.
func (u *union) awaitDropped(seat replica.Seat) {
	u.t.Helper()
	end := u.head(seat).Position
	u.shard(seat).logEvent(replica.Checkpoint, 0)
	u.await(20*shortRetention, "its log is dropped", func() bool { return u.shard(seat).log.Checkpoints[0].Position > end })
}

// challenge has a seat sign a challenge and hand it to a member.
func (u *union) challenge(origin replica.Seat, to charter.ID, ch *evidence.Challenge) {
	ch.Sign(u.node(origin).signer)
	u.deliver(u.seats[origin], to, &frame.Evidence{Item: ch})
}

// heldAs reports whether both of a seat's resident witnesses hold it in a state.
func (u *union) heldAs(seat replica.Seat, state dispute.State) bool {
	others := seat.Others()
	return u.node(others[0]).disputes.State(u.seats[seat]) == state && u.node(others[1]).disputes.State(u.seats[seat]) == state
}

// distrusted reports whether any member, the client too, suspects a seat or holds a proof against it.
func (u *union) distrusted(seat replica.Seat) bool {
	for _, n := range u.nodes {
		if n.disputes.State(u.seats[seat]) != dispute.Trusted {
			return true
		}
	}
	return u.session.Disputes().State(u.seats[seat]) != dispute.Trusted
}

func (u *union) allTrusted() bool { return !u.distrusted(0) && !u.distrusted(1) && !u.distrusted(2) }

// expectProof waits for both residents to hold a proof against seat 0.
func (u *union) expectProof() {
	u.t.Helper()
	u.awaitProof(0, 1)
	u.awaitProof(0, 2)
}

// awaitProof waits for a seat to hold a proof against another, which convicts it from the charter alone.
func (u *union) awaitProof(rogue, at replica.Seat) {
	u.t.Helper()
	u.await(promised, "the rogue is exposed", func() bool { return u.exposed(rogue, at) })
	item, c, err := evidence.Open(u.charter, evidence.File(u.node(at).charter(), u.node(at).disputes.Proof(u.seats[rogue])))
	u.must(err)
	guilt, err := item.(evidence.Proof).Convict(chain.NewChecker(c))
	if u.must(err); guilt.Stream.Server != u.seats[rogue] {
		u.t.Fatalf("the proof convicts member %d, not the rogue", guilt.Stream.Server)
	}
}

func (u *union) exposed(rogue, at replica.Seat) bool {
	return u.node(at).disputes.State(u.seats[rogue]) == dispute.Exposed
}

// admitsLoss reports whether a seat holds another's admission of loss.
func (u *union) admitsLoss(loser, at replica.Seat) bool {
	return slices.ContainsFunc(u.node(at).disputes.Files(), func(f dispute.File) bool {
		return f.Server == u.seats[loser] && f.Kind == evidence.KindLoss
	})
}

// expectNobodyFramed ends every test.
func (u *union) expectNobodyFramed() {
	for holder, n := range u.nodes {
		for _, id := range u.charter.Servers() {
			if n.disputes.State(id) == dispute.Exposed && !u.rogues[id] {
				u.t.Errorf("server %d holds a proof against the honest server %d", holder, id)
			}
		}
	}
}

// expectTruth checks that a read gives the true value.
func (u *union) expectTruth() {
	u.t.Helper()
	u.expectValue(truth)
}

func (u *union) expectValue(want string) {
	u.t.Helper()
	if got := string(u.get().Value); got != want {
		u.t.Fatalf("the client reads %q, not %q\n%s", got, want, u)
	}
}

// expectNoRead checks that the shard gives no result at all.
func (u *union) expectNoRead() {
	u.t.Helper()
	if result, err := u.try(readOfTheKey); err == nil {
		u.t.Fatalf("the client reads %q (found: %t)\n%s", result.Value, result.Found, u)
	}
}

// expectHealth waits until nothing is left of an honest fault: all are trusted, caught
// up and audited, seat 0 leads, and a fresh read of the truth is confirmed.
func (u *union) expectHealth() {
	u.t.Helper()
	u.await(promised, "all are trusted, caught up and audited, and seat 0 leads", func() bool {
		for seat := range replica.NoSeat {
			if v := u.view(seat); v.Lead != 0 || v.Commit != u.view(0).Commit || u.node(seat).Status(0).AuditLag > 2*time.Second {
				return false
			}
		}
		return u.allTrusted()
	})
	missed := u.missed()
	u.expectTruth()
	u.await(promised, "every receipt is confirmed", func() bool { return !u.session.Awaits(u.now) })
	if u.run(promised / 2); u.missed() > missed || !u.allTrusted() || u.view(1).Lead != 0 {
		u.t.Fatalf("the union did not stay healthy\n%s", u)
	}
}
