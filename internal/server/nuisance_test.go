package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Correct runs that would keep a shard from serving.

func TestFollowerCannotKeepEndingTerms(t *testing.T) {
	t.Parallel()
	for name, withheld := range map[string][]replica.Type{
		"through the term in its acknowledgements": {replica.Vote, replica.PreVote},
		"by winning elections and not serving":     {replica.Append, replica.Round},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const rogue, tries = replica.Seat(2), 200
			u := newUnion(t, longRetention)
			u.lose(func(from, to charter.ID, f frame.Frame) bool {
				return from == u.seats[rogue] && slices.ContainsFunc(withheld, func(kind replica.Type) bool { return carries(f, kind) })
			})
			u.every(time.Second, func() { u.shard(rogue).logEvent(replica.Depose, 0) })
			terms, served := map[uint64]bool{}, 0
			for range tries {
				u.session.Start(session.Op{Kind: replica.Put, Key: []byte(theKey)}, time.Second, func(_ *session.Result, err error) {
					if err == nil {
						served++
					}
				})
				u.run(time.Second)
				terms[u.view(0).Term] = true
			}
			if len(terms) < 2 || len(terms) > tries/10 || served < tries*3/4 {
				t.Fatalf("in %d tries it ended %d terms, and %d writes were served in time", tries, len(terms)-1, served)
			}
		})
	}
}

func TestLeaderThatCensorsAClientIsReplaced(t *testing.T) {
	t.Parallel()
	for name, censors := range map[string]func(u *union, from, to charter.ID, f frame.Frame) bool{
		"by not logging its requests": func(u *union, _, to charter.ID, f frame.Frame) bool {
			return to == u.seats[0] && (is[*frame.Requests](f) || is[*frame.Relay](f))
		},
		"by keeping its receipts": func(u *union, from, _ charter.ID, f frame.Frame) bool {
			p, ok := f.(*frame.Parcel)
			for i := 0; ok && from == u.seats[0] && i < len(p.Items); i++ {
				if p.Items[i].Reply != nil {
					p.Items[i] = frame.Item{}
				}
			}
			return false
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			u.lose(func(from, to charter.ID, f frame.Frame) bool { return censors(u, from, to, f) })
			u.campaignEagerly()
			began, slow := u.now, time.Duration(0)
			if u.put(theKey, "paid"); u.now-began > 3*patience || u.view(1).Lead == 0 {
				t.Fatalf("the write took %v\n%s", u.now-began, u)
			}
			for u.now < began+10*time.Minute {
				asked := u.now
				u.expectValue("paid")
				slow += u.now - asked
				u.run(2 * time.Second)
			}
			if slow > 2*time.Minute {
				t.Fatalf("it kept the client waiting for %v of ten minutes", slow)
			}
		})
	}
}

func TestHonestLeaderThatAClientCannotReachKeepsItsPlace(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return from == u.client && to == u.seats[0] || from == u.seats[0] && to == u.client
	})
	term := u.view(0).Term
	for i := range 5 {
		u.put(theKey, fmt.Sprint(i))
		u.expectValue(fmt.Sprint(i))
	}
	if u.view(0).Term != term {
		t.Fatalf("the leader was replaced\n%s", u)
	}
}

// A rogue client relays calls that an honest leader cannot give a result for.
func TestClientCannotDeposeAnHonestLeaderByRelays(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(q *replica.Request, i uint64){
		"one write, over and over":          func(*replica.Request, uint64) {},
		"writes that it has said are done":  func(q *replica.Request, i uint64) { q.Seq, q.Done = 1000-i%1000, 1000-i%1000 },
		"ever more writes in one session":   func(q *replica.Request, i uint64) { q.Seq = i % (replica.Window - 1) },
		"a new session each time":           func(q *replica.Request, i uint64) { q.Session = 1<<30 - i },
		"different writes under one number": func(q *replica.Request, i uint64) { q.Key = fmt.Append(nil, i) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			rogue, term := u.charter.Clients()[1], u.view(0).Term
			u.every(2*TickEvery, func() {
				q := replica.Request{Op: replica.Put, Client: rogue, Key: []byte("junk"), Session: 1, Seq: 1, Value: wire.Sum(nil)}
				spoil(&q, uint64(u.now/(2*TickEvery)))
				replica.SignWrites(chain.Signer{Member: rogue, Union: u.charter.Union(), Key: u.keys[rogue]}, []*replica.Request{&q})
				for _, id := range u.seats {
					u.deliver(rogue, id, &frame.Relay{Call: frame.Call{Request: q}})
				}
			})
			u.keep(4*patience, "the leader leads", func() bool { return u.view(1).Term == term && u.view(1).Lead == 0 })
		})
	}
}

// A rogue client relays a read. Whenever the follower passes it on, the client has just filled the leader's
// room for results that await an acknowledgement. That takes half a MiB of keys, twice a second.
// It then sends the leader that same read, to have it refused.
func TestClientCannotDeposeAnHonestLeaderByFillingItsResults(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.delay(2*moment, func(from, to charter.ID, _ frame.Frame) bool { return from != u.client && to != u.client })
	rogue, term, nonce := u.charter.Clients()[1], u.view(0).Term, uint64(0)
	read := func() frame.Call {
		nonce++
		return frame.Call{Request: replica.Request{Op: replica.Get, Client: rogue, Nonce: nonce, Key: make([]byte, replica.MaxKey)}}
	}
	relayed := read()
	u.every(relayEvery, func() {
		for range 4 {
			f := new(frame.Requests)
			for range replica.MaxRequests {
				f.Calls = append(f.Calls, read())
			}
			u.deliver(rogue, u.seats[0], f)
		}
		if len(u.shard(1).relays) == 0 {
			relayed = read()
			u.deliver(rogue, u.seats[1], &frame.Relay{Call: relayed})
		}
	})
	u.every(moment, func() {
		if u.shard(0).replica.ResultRoom() < replica.ResultSize(&relayed.Request) {
			u.deliver(rogue, u.seats[0], &frame.Requests{Calls: []frame.Call{relayed}})
		}
	})
	u.keep(2*patience, "the leader leads", func() bool { return u.view(1).Term == term && u.view(1).Lead == 0 })
}

// On a hot shard, a result is still pending when the second checkpoint after it is logged.
func TestPendingResultsOutlastCheckpoints(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.delay(2*moment, func(from, to charter.ID, _ frame.Frame) bool { return from != u.client && to != u.client }) // a round trip of 40 to 50 ms
	refused, started, done := 0, 0, 0
	u.observe(func(_, to charter.ID, f frame.Frame) {
		for i := 0; to == u.client && is[*frame.Parcel](f) && i < len(f.(*frame.Parcel).Items); i++ {
			if !f.(*frame.Parcel).Items[i].Reply.Status.Succeeded() {
				refused++
			}
		}
	})
	for range 100 {
		for i := range 60 {
			op := readOfTheKey
			if started++; i%2 == 0 {
				op = session.Op{Kind: replica.Put, Key: fmt.Append(nil, "hot ", i), Value: []byte("v")}
			}
			u.session.Start(op, promised, func(_ *session.Result, err error) { u.must(err); done++ })
		}
		u.shard(0).logEvent(replica.Checkpoint, 0)
		u.step()
	}
	if u.await(time.Second, "all are answered", func() bool { return done == started }); refused > 0 {
		t.Fatalf("%d of %d requests were refused", refused, started)
	}
}

// A follower is cut off just after it has taken a call to relay. The time that it was away is no fault of the leader's,
// so on its return it must not shut the leader out, which leaves the shard on two copies and confirms nothing.
func TestBugFollowerBlamesItsLeaderForItsOwnAbsence(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.deliver(u.client, u.seats[1], &frame.Relay{Call: frame.Call{Request: replica.Request{Op: replica.Get, Client: u.client, Key: []byte(theKey), Nonce: 1}}})
	u.cutOff(1)
	u.run(2 * patience)
	u.intercept = nil
	u.run(time.Second)
	u.put(theKey, "paid")
	written := u.now
	if u.await(promised, "the write is confirmed", func() bool { return !u.session.Awaits(written) }); u.now-written > patience {
		t.Fatalf("all three replicas are honest and in touch, and a write took %v to be confirmed\n%s", u.now-written, u)
	}
}

// The same, if the follower's process is held up while the leader is replaced.
func TestFollowerDoesNotBlameItsLeaderForItsOwnPause(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.deliver(u.client, u.seats[1], &frame.Relay{Call: frame.Call{Request: replica.Request{Op: replica.Get, Client: u.client, Key: []byte(theKey), Nonce: 1}}})
	paused := u.node(1)
	u.switchOff(1)
	u.run(2 * patience)
	standAgain(u.shard(0))
	u.run(patience)
	u.nodes[u.seats[1]] = paused
	u.keep(2*patience, "the leader is not ignored", func() bool { return u.shard(1).peerAt(0).nuisance.until == 0 })
}

// Calls do not reach the leader for a while, so its followers replace it and ignore it. It then
// follows correctly. It must be sent the log, or the shard has two copies and confirms nothing.
func TestBugIgnoredReplicaIsSentNoWrites(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		return to == u.seats[0] && (is[*frame.Requests](f) || is[*frame.Relay](f))
	})
	u.put(theKey, "late")
	u.intercept = nil
	u.put(theKey, "paid")
	written, index := u.now, max(u.view(1).Last, u.view(2).Last)
	if u.await(promised, "seat 0 has the write", func() bool { return u.view(0).Last >= index }); u.now-written > patience {
		t.Fatalf("all three replicas are honest and in touch, and one was without a write for %v\n%s", u.now-written, u)
	}
}

// Both others ignore seat 2 for a long time, and it has stood in vain. It must follow again although the calls never cease.
func TestIgnoredReplicaThatHasStoodInVainFollowsAgainUnderLoad(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	for _, seat := range replica.Seat(2).Others() {
		for range 6 {
			u.shard(seat).ignore(u.shard(seat).peerAt(2), u.now, "the test says so")
		}
	}
	u.keepTheLead()
	u.shard(2).logEvent(replica.Depose, 0)
	u.put(theKey, "paid")
	written := u.now
	u.every(time.Second, func() { u.session.Start(readOfTheKey, promised, func(_ *session.Result, err error) { u.must(err) }) })
	u.await(promised, "the write is confirmed", func() bool { return !u.session.Awaits(written) })
}

// This is blackbox's `censor`. It gives no receipts as leader, and keeps standing for election, but would follow, commit
// and confirm if it were let. Once no caller is left for it to hinder, ignoring it must not hold up confirmation.
func TestBugIgnoringACensorHoldsUpReceiptsOnAnIdleShard(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.observe(func(from, _ charter.ID, f frame.Frame) {
		p, ok := f.(*frame.Parcel)
		for i := 0; ok && from == u.seats[0] && i < len(p.Items); i++ {
			if p.Items[i].Ack != nil {
				p.Items[i] = frame.Item{}
			}
		}
	})
	u.every(2*time.Second, func() { u.rogue(0).byShard[0].logEvent(replica.Depose, 0) })
	for began := u.now; u.now < began+4*time.Minute; u.run(time.Second) {
		u.put(theKey, truth)
	}
	last := u.now
	if u.await(time.Hour, "every receipt is settled", func() bool { return !u.session.Awaits(last) }); u.now-last > 40*time.Second {
		t.Fatalf("receipts waited for %v after the last call\n%s", u.now-last, u)
	}
}
