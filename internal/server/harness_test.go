package server

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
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

	// intercept, if set, sees each frame that a member sends, and swallows it by
	// returning true. everyMoment, if set, is called as time passes.
	intercept   func(from, to charter.ID, f frame.Frame) bool
	everyMoment func()
}

type host struct {
	u      *union
	random *rand.Rand
}

func (h host) Now() time.Duration   { return h.u.now }
func (h host) Random() uint64       { return h.random.Uint64() }
func (h host) Go(job func() func()) { h.u.jobs = append(h.u.jobs, job) }

// firstBoot is the seed with which the servers of a union start.
const firstBoot = 1

// newUnion returns a union in which theKey holds the truth, and all is audited.
func newUnion(t *testing.T, retention time.Duration) *union {
	u := bootUnion(t, retention, [...]uint64{firstBoot, firstBoot, firstBoot})
	u.put(theKey, truth)
	u.readOften(40)
	return u
}

// bootUnion starts each seat from a seed. All unions have the same charter and keys.
func bootUnion(t *testing.T, retention time.Duration, seeds [charter.Seats]uint64, edits ...func(*charter.Draft)) *union {
	u := &union{t: t, now: time.Second, nodes: map[charter.ID]*Node{}}
	u.charter, u.keys = chartertest.New(4, 4, 4, 1, func(d *charter.Draft) {
		d.Limits = charter.DraftLimits{Retention: charter.Duration(retention), Grace: charter.Duration(3 * retention), Patience: charter.Duration(patience)}
		for _, edit := range edits {
			edit(d)
		}
	})
	u.checkers, u.seats, u.client = map[charter.ID]*chain.Checker{}, u.charter.Seats(0), u.charter.Clients()[0]
	for seat, id := range u.seats {
		u.start(id, storage.NewMemory(), seeds[seat])
	}
	u.start(u.charter.Outside(0)[0], storage.NewMemory(), firstBoot)
	u.startClient(seeds[1])
	u.run(5 * time.Second)
	return u
}

func (u *union) host(id charter.ID, seed uint64) host {
	return host{u, rand.New(rand.NewPCG(seed, uint64(id)))}
}

// start runs a server, in place of any that was running. The seed decides its incarnation.
func (u *union) start(id charter.ID, disk storage.Disk, seed uint64) {
	u.checkers[id] = chain.NewChecker(u.charter)
	n, err := NewNode(NodeConfig{
		Checker: u.checkers[id], Key: u.keys[id], Disk: disk, CacheBytes: 1 << 20, Host: u.host(id, seed), Logger: slog.New(slog.DiscardHandler),
		Usage: func() (time.Duration, transport.Tally) { return 0, u.sent[id] },
	})
	u.must(err)
	u.nodes[id] = n
}

func (u *union) startClient(seed uint64) {
	var err error
	u.checkers[u.client] = chain.NewChecker(u.charter)
	u.session, err = session.New(session.Config{
		Checker: u.checkers[u.client], Key: u.keys[u.client], Host: u.host(u.client, seed), Logger: slog.New(slog.DiscardHandler), Started: time.Unix(1e9+int64(seed), 0),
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
	} else if n := u.nodes[to]; n != nil {
		n.Handle(peer, decoded)
	}
}

func (u *union) send(from charter.ID, frames []frame.Outgoing) {
	for _, out := range frames {
		if u.intercept == nil || !u.intercept(from, out.To.Member, out.Frame) {
			u.deliver(from, out.To.Member, out.Frame)
		}
	}
}

func (u *union) step() {
	if u.now += moment; u.everyMoment != nil {
		u.everyMoment()
	}
	for _, id := range u.charter.Servers() {
		n := u.nodes[id]
		if n == nil {
			continue
		}
		if u.now%TickEvery == 0 {
			n.Tick()
		}
		for n.Audit() {
		}
		if !n.Idle() {
			batch, err := n.Seal()
			u.must(err)
			u.must(batch.Synced())
			u.send(id, batch.Frames)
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

// String describes the replicas, and what each makes of the others.
func (u *union) String() (s string) {
	for seat := range replica.NoSeat {
		if u.node(seat) == nil {
			continue
		}
		v, docket := u.view(seat), u.node(seat).disputes
		s += fmt.Sprintf("seat %d: term %d, leader %d, commit %d, waiting %v; it holds the seats %v, %v and %v\n",
			seat, v.Term, v.Lead, v.Commit, v.Waiting, docket.State(u.seats[0]), docket.State(u.seats[1]), docket.State(u.seats[2]))
	}
	unconfirmed, _ := u.session.Unconfirmed()
	return s + fmt.Sprintf("client: %d receipts unconfirmed, %d missed", unconfirmed, u.session.Missed())
}

func (u *union) do(op session.Op) (result *session.Result) {
	u.t.Helper()
	var err error
	u.session.Start(op, 30*time.Second, func(r *session.Result, e error) { result, err = r, e })
	for result == nil && err == nil {
		u.step()
	}
	if err != nil {
		u.t.Fatalf("%v\n%s", err, u)
	}
	return result
}

func (u *union) put(key, value string) {
	u.t.Helper()
	u.do(session.Op{Kind: replica.Put, Key: []byte(key), Value: []byte(value)})
}

func (u *union) get() *session.Result {
	u.t.Helper()
	return u.do(session.Op{Kind: replica.Get, Key: []byte(theKey)})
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
	u.shard(0).prompt(replica.Checkpoint, 0)
}

// forge returns a parcel that a seat has signed at any position of any stream.
func (u *union) forge(seat replica.Seat, stream chain.StreamID, position uint64, item frame.Item) *frame.Parcel {
	seal := &chain.Parcel{Points: []chain.Point{{Number: stream.Number, Position: position, Digest: wire.Sum(item.Entry)}}}
	u.node(seat).signer.Seal(stream.Incarnation, []*chain.Parcel{seal})
	return &frame.Parcel{Seal: seal, Items: []frame.Item{item}}
}

// lieAt has seat 0 answer one read with the falsehood, signed at a position of its
// choice. It returns the value with which the client's read ends.
func (u *union) lieAt(position uint64) string {
	u.t.Helper()
	return u.lieAs(u.shard(0).replica.Stream(), position)
}

// lieAs is lieAt in any stream.
func (u *union) lieAs(stream chain.StreamID, position uint64) string {
	u.t.Helper()
	before, told := u.intercept, false
	defer func() { u.intercept = before }()
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		requests, ok := f.(*frame.Requests)
		if !ok || told {
			return before != nil && before(from, to, f)
		}
		reply := replica.Reply{Request: requests.Calls[0].Request, Status: replica.OK, Index: 9, Record: trie.Record{Revision: 9, Value: wire.Sum([]byte(falsehood))}}
		u.deliver(u.seats[0], u.client, u.forge(0, stream, position, frame.Item{Entry: reply.Append(nil), Values: [][]byte{[]byte(falsehood)}}))
		told = true
		return true
	}
	return string(u.get().Value)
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

// expectProof waits for both residents to hold a proof against seat 0, which
// convicts it from the charter alone.
func (u *union) expectProof() {
	u.t.Helper()
	u.await(promised, "the rogue is exposed", func() bool { return u.heldAs(0, dispute.Exposed) })
	item, c, err := evidence.Open(u.charter, evidence.File(u.node(1).charter(), u.node(1).disputes.Proof(u.seats[0])))
	u.must(err)
	guilt, err := item.(evidence.Proof).Convict(chain.NewChecker(c))
	if u.must(err); guilt.Stream.Server != u.seats[0] {
		u.t.Fatalf("the proof convicts member %d, not the rogue", guilt.Stream.Server)
	}
}

// expectSuspicion waits for both residents to suspect seat 0 and depose it, and
// checks that this lasts, and that the client's receipt is never confirmed.
func (u *union) expectSuspicion() {
	u.t.Helper()
	lied := u.now
	u.await(promised, "the rogue is suspected and deposed", func() bool { return u.heldAs(0, dispute.Suspected) && u.view(1).Lead != 0 })
	for end := u.now + promised; u.now < end; u.step() {
		if !u.heldAs(0, dispute.Suspected) || !u.session.Awaits(lied) {
			u.t.Fatalf("the rogue has cleared itself, or its lie is confirmed\n%s", u)
		}
	}
}

// expectTruth checks that a read gives the true value.
func (u *union) expectTruth() {
	if u.t.Helper(); string(u.get().Value) != truth {
		u.t.Fatalf("the client does not read the true value\n%s", u)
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
	missed := u.session.Missed()
	u.expectTruth()
	u.await(promised, "every receipt is confirmed", func() bool { return !u.session.Awaits(u.now) })
	if u.run(promised / 2); u.session.Missed() > missed || !u.allTrusted() || u.view(1).Lead != 0 {
		u.t.Fatalf("the union did not stay healthy\n%s", u)
	}
}
