package server

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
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

// In these tests a rogue uses a queue that others wait in too, to keep them from their turn.

// A slowHost takes a while over each job.
type slowHost struct {
	host
	takes time.Duration
	due   map[time.Duration][]func() func()
}

func (h *slowHost) Go(_ loop.Payer, job func() func()) {
	h.due[h.u.now+h.takes] = append(h.due[h.u.now+h.takes], job)
}

func (u *union) slowJobs(seat replica.Seat, takes time.Duration) {
	h := &slowHost{host: u.node(seat).Host.(host), takes: takes, due: map[time.Duration][]func() func(){}}
	u.node(seat).Host = h
	u.every(moment, func() {
		u.jobs = append(u.jobs, h.due[u.now]...)
		delete(h.due, u.now)
	})
}

// crowd starts all the clients but the union's own. Any client takes up a challenge to any server.
func (u *union) crowd() map[charter.ID]*session.Session {
	crowd, ids := map[charter.ID]*session.Session{}, u.charter.Clients()[1:]
	for _, id := range ids {
		s, err := session.New(session.Config{
			Checker: u.checkers[u.client], Key: u.keys[id], Host: u.host(id, 1), Logger: slog.New(slog.DiscardHandler), Clock: func() time.Time { return time.Unix(1e9, 0) },
		})
		u.must(err)
		crowd[id] = s
	}
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if crowd[to] != nil {
			crowd[to].Handle(transport.Peer{Member: from}, f)
		}
	})
	u.every(5*moment, func() {
		for _, id := range ids {
			crowd[id].Tick()
			u.send(id, crowd[id].Flush())
		}
	})
	return crowd
}

// triedInVain returns a challenge with the word of two firms' servers that it has gone unanswered.
func (u *union) triedInVain(ch *evidence.Challenge) *frame.Evidence {
	for _, n := range []*Node{u.node(2), u.nodes[u.outside()]} {
		ch.Tried = append(ch.Tried, evidence.Say(n.signer, keys.ForTried, ch.ID()))
	}
	return &frame.Evidence{Item: ch}
}

// auditFlood starts so many clients. Seat 2 hands each a challenge to seat 0 for another segment, as often as they will take
// one, in the frame that wrap makes. So it does to the servers that are given.
func auditFlood(t *testing.T, clients int, wrap func(*union, *evidence.Challenge) *frame.Evidence, servers func(*union) []charter.ID) (*union, map[charter.ID]*session.Session) {
	const segments, toBuildOne = 100, 200 * time.Millisecond
	u := bootUnionOf(t, 4, longRetention, firstSeeds, func(d *charter.Draft) { d.Clients = chartertest.Draft(4, 4, clients, 1).Clients })
	u.put(theKey, truth)
	for range segments {
		u.get()
		u.shard(0).logEvent(replica.Checkpoint, 0)
	}
	u.run(patience)
	u.slowJobs(0, toBuildOne)
	crowd, checkpoints, signed := u.crowd(), slices.Clone(u.shard(0).log.Checkpoints), 0
	u.every(patience/2, func() {
		u.node(0).defence.built = builtSegments{} // real segments are too large for it to keep many
		target := u.head(0)
		next := func() frame.Frame {
			signed++
			ch := &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{Target: target, From: checkpoints[signed%segments].Position + uint64(signed/segments%2)}}
			ch.Sign(u.node(2).signer)
			return wrap(u, ch)
		}
		for _, id := range u.charter.Clients()[1:] {
			crowd[id].Handle(transport.Peer{Member: u.seats[2]}, next())
		}
		for _, id := range servers(u) {
			u.deliver(u.seats[2], id, next())
		}
	})
	return u, crowd
}

// suspecting counts the clients that do not trust seat 0.
func (u *union) suspecting(crowd map[charter.ID]*session.Session) (n int) {
	for _, s := range crowd {
		if s.Disputes().State(u.seats[0]) != dispute.Trusted {
			n++
		}
	}
	return n
}

func TestBugRelayedAuditsMakeAnHonestServerSuspected(t *testing.T) {
	t.Parallel()
	onItsOwnWord := func(u *union, ch *evidence.Challenge) *frame.Evidence {
		ch.Tried = []evidence.Word{evidence.Say(u.node(2).signer, keys.ForTried, ch.ID())}
		return &frame.Evidence{Item: ch}
	}
	witnesses := func(u *union) []charter.ID { return []charter.ID{u.seats[1], u.outside()} }
	for clients, lasts := range map[int]time.Duration{100: promised, 400: 5 * promised} {
		t.Run(fmt.Sprint(clients, " clients"), func(t *testing.T) {
			t.Parallel()
			u, crowd := auditFlood(t, clients, onItsOwnWord, witnesses)
			u.every(time.Second, func() {
				if n, byPeer, deposed := u.suspecting(crowd), !u.node(1).trusts(u.seats[0]), u.view(1).Lead != 0; n > 0 || byPeer || deposed {
					t.Fatalf("an honest server that answers every challenge is suspected by %d clients; by its honest peer: %t; it has lost the lead: %t", n, byPeer, deposed)
				}
			})
			u.run(lasts)
		})
	}
}

// Two firms say that they have tried each challenge, so every client takes one up. Each waits for its turn
// like any honest challenger, and together they all wait too long.
func TestChallengesThatHonestMembersRelayKeepNoServerSuspected(t *testing.T) {
	t.Parallel()
	u, crowd := auditFlood(t, 100, (*union).triedInVain, func(*union) []charter.ID { return nil })
	// An honest witness meanwhile has challenges of its own, of both kinds.
	u.every(patience, func() {
		audit := &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{Target: u.head(0)}}
		u.node(1).disputes.Ask(audit, func(*evidence.Answer, evidence.Outcome) {})
		u.session.Disputes().Ask(u.challengeToRead(u.client, uint64(u.now)), func(*evidence.Answer, evidence.Outcome) {})
	})
	u.keep(promised, "those with challenges of their own trust it", func() bool { return !u.distrusted(0) })
	u.keep(promised/2, "the others have stopped suspecting it", func() bool { return u.suspecting(crowd) == 0 && !u.distrusted(0) })
}

// challengeToRead returns a client's challenge to seat 0 to log a read.
func (u *union) challengeToRead(client charter.ID, nonce uint64) *evidence.Challenge {
	in := replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{{Op: replica.Get, Client: client, Key: []byte(theKey), Nonce: nonce}}}
	ch := &evidence.Challenge{Accused: u.seats[0], Send: &evidence.SendDemand{Entry: in.Append(nil), Values: [][]byte{nil}}}
	ch.Sign(chain.Signer{Member: client, Union: u.charter.Union(), Key: u.keys[client]})
	return ch
}

// Each flood is of one firm's calls with the longest key, as many in each moment as a server takes in.
func TestNoFloodOfOneFirmsCallsKeepsAnothersWaiting(t *testing.T) {
	t.Parallel()
	key := make([]byte, replica.MaxKey)
	for name, request := range map[string]func(n uint64) replica.Request{
		"reads": func(n uint64) replica.Request { return replica.Request{Op: replica.Get, Nonce: n} },
		"writes": func(n uint64) replica.Request {
			return replica.Request{Op: replica.Delete, Session: 1 + n/replica.Window, Seq: n % replica.Window}
		},
		"copies of a write": func(uint64) replica.Request { return replica.Request{Op: replica.Delete, Session: 1} },
		"writes that are done with": func(n uint64) replica.Request {
			if n == 1 {
				return replica.Request{Op: replica.Delete, Session: 1, Seq: 100, Done: 100}
			}
			return replica.Request{Op: replica.Delete, Session: 1}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			rogue, sent := u.charter.Clients()[1], uint64(0)
			u.delay(3*moment, func(from, to charter.ID, _ frame.Frame) bool { return to == u.seats[0] && from != u.client })
			u.every(moment, func() {
				for range 4 {
					calls, writes := make([]frame.Call, replica.MaxRequests), []*replica.Request(nil)
					for i := range calls {
						sent++
						q := &calls[i].Request
						*q = request(sent)
						if q.Client, q.Key = rogue, key; q.Op != replica.Get {
							writes = append(writes, q)
						}
					}
					if len(writes) > 0 {
						replica.SignWrites(chain.Signer{Member: rogue, Union: u.charter.Union(), Key: u.keys[rogue]}, writes)
					}
					u.node(0).Handle(transport.Peer{Member: rogue, Conn: 1}, &frame.Requests{Calls: calls})
					u.node(0).ServeFull()
				}
			})
			u.run(50 * moment)
			for _, op := range []session.Op{readOfTheKey, {Kind: replica.Put, Key: []byte("other")}} {
				done := 0
				for range 200 {
					u.session.Start(op, promised, func(_ *session.Result, err error) { u.must(err); done++ })
				}
				u.await(maxProposalWait/2, "the honest calls are answered", func() bool { return done == 200 })
			}
		})
	}
}

// A server has two workers, which take jobs in their order. The rogue has thirty servers, but the charter seats few of them beside any one.
func TestOneFirmsAsksForSnapshotsHoldUpFewJobs(t *testing.T) {
	t.Parallel()
	u := &union{t: t, now: time.Second, nodes: map[charter.ID]*Node{}, checkers: map[charter.ID]*chain.Checker{}}
	u.charter, u.keys = chartertest.New(8, 240, 1, 2000)
	victim, rogue := u.charter.Servers()[0], u.charter.Member(u.charter.Servers()[1]).Firm
	u.start(victim, storage.NewMemory(), firstBoot)
	u.jobs = nil
	asks := 0
	for _, shard := range u.charter.ShardsOf(victim) {
		for _, id := range u.charter.Seats(shard) {
			for range 4 {
				if u.charter.Member(id).Firm == rogue {
					asks++
					u.deliver(id, victim, &frame.SnapshotAsk{Shard: shard})
				}
			}
		}
	}
	if len(u.jobs) == 0 || len(u.jobs) > maxSupplying {
		t.Errorf("one firm's %d asks put %d jobs ahead of all others", asks, len(u.jobs))
	}
}

// A server takes in a batch of requests whole, and later seals make up for what that takes beyond the room. The rogue's
// server has said that it is behind, so there is little room, and its client's batch is large, and need not even be sound.
func TestOneFirmsLargeBatchShutsOutNoOtherFirm(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	server := transport.Peer{Member: u.seats[0]}
	open := u.loops(server.Member)
	d := newDriver(open(server.Member), nil)
	d.core, d.room = u.node(0), minRoom
	// sealsFor sends a batch, and counts the seals until it is taken in.
	sealsFor := func(client *loop.Loop, calls ...frame.Call) (seals int) {
		client.Send(server, &frame.Requests{Calls: calls})
		for !d.loop.Waiting() {
			time.Sleep(time.Millisecond)
		}
		for ; d.loop.Waiting(); seals++ {
			u.must(d.seal())
			u.must((<-d.batches).Synced())
			d.loop.SetInterval(0)
		}
		return seals
	}
	rogue, honest := open(u.clientOf(2)), open(u.clientOf(1))
	read := func(client charter.ID) frame.Call {
		return frame.Call{Request: replica.Request{Op: replica.Get, Client: client, Key: []byte(theKey)}}
	}
	sealsFor(rogue, slices.Repeat([]frame.Call{read(0)}, frame.MaxCalls)...)
	if seals := sealsFor(honest, read(u.clientOf(1))); seals > 3 {
		t.Errorf("another firm's read waited for %d seals", seals)
	}
	if seals, due := sealsFor(rogue, read(u.clientOf(2))), frame.MaxCalls/minRoom; seals < due*9/10 || seals > due*11/10 {
		t.Errorf("the rogue's next batch waited for %d seals, and not about %d", seals, due)
	}

	// The rogue's batch fits, and another firm's follows it. Then the room shrinks, before the seal.
	d.room = maxRoom
	admit := func(client *loop.Loop, calls int) {
		client.Send(server, &frame.Requests{Calls: slices.Repeat([]frame.Call{read(0)}, calls)})
		for !d.loop.Waiting() {
			time.Sleep(time.Millisecond)
		}
		d.admit()
	}
	admit(rogue, maxRoom*3/4)
	admit(honest, 1)
	d.room = minRoom
	u.must(d.seal())
	u.must((<-d.batches).Synced())
	if seals := sealsFor(honest, read(u.clientOf(1))); seals > 3 {
		t.Errorf("another firm's read waited for %d seals, as it was charged for the rogue's batch", seals)
	}
}

// loops returns a way to open members' real loops, of which only one server's listens.
func (u *union) loops(server charter.ID) (open func(charter.ID) *loop.Loop) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	u.must(err)
	u.must(free.Close())
	routes := filepath.Join(u.t.TempDir(), "routes")
	u.must(os.WriteFile(routes, fmt.Appendf(nil, "{%q: %q}", u.charter.Member(server).Name, free.Addr()), 0o600))
	return func(id charter.ID) *loop.Loop {
		cfg := loop.Config{Charter: u.charter, Key: u.keys[id], Listen: "127.0.0.1:0", Routes: routes, Logger: slog.New(slog.DiscardHandler)}
		if id == server {
			cfg.Listen = free.Addr().String()
		}
		l, err := loop.Open(cfg)
		u.must(err)
		u.t.Cleanup(func() { _ = l.Close() })
		return l
	}
}

// A floodedCore takes long over every frame, and always has an audit to do. It counts the frames that come between two turns of that.
type floodedCore struct {
	*Node
	left, inARow, most int
	done               func()
}

func (c *floodedCore) Handle(transport.Peer, frame.Frame) {
	time.Sleep(25 * time.Millisecond)
	c.inARow++
	if c.most, c.left = max(c.most, c.inARow), c.left-1; c.left == 0 {
		c.done()
	}
}

func (c *floodedCore) Audit() bool { c.inARow = 0; return true }
func (*floodedCore) Tick()         {}
func (*floodedCore) Idle() bool    { return true }
func (*floodedCore) Leave() bool   { return true }

// A server seals, pings and audits between the frames that it handles. One firm may have sixteen of those waiting.
func TestFloodOfAnotherServersFramesAddsFewToABatch(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	open := u.loops(u.seats[0])
	ctx, cancel := context.WithTimeout(t.Context(), 2*promised)
	defer cancel()
	d, rogue, core := newDriver(open(u.seats[0]), nil), open(u.seats[2]), &floodedCore{Node: u.node(0), left: 48, done: cancel}
	for range core.left {
		rogue.Send(transport.Peer{Member: u.seats[0]}, &frame.HeadAsk{Server: u.seats[0]})
	}
	d.core = core
	if u.must(d.drive(ctx)); core.left > 0 || core.most > 6 {
		t.Errorf("%d frames of one firm were handled in a row, and %d never", core.most, core.left)
	}
}
