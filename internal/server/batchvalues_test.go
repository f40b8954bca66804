package server

import (
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// valueBytes returns the bytes of the values that a frame brings a client.
func valueBytes(f frame.Frame) (bytes int) {
	switch f := f.(type) {
	case *frame.Value:
		bytes = len(f.Value)
	case *frame.Parcel:
		for _, item := range f.Items {
			for _, value := range item.Values {
				bytes += len(value)
			}
		}
	}
	return bytes
}

// Every firm reads a large value many times at once, and asks for it as often.
func TestValuesOfABatchFitAShareOfMemory(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ memory, most int }{
		"a quarter":                       {384 << 20, 96 << 20},
		"at least a value for an account": {1 << 20, 8 * replica.MaxValue},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const reads = 20
			u, key, value := newUnion(t, longRetention), []byte("large"), make([]byte, replica.MaxValue)
			u.node(0).MemoryBytes = c.memory
			u.put(string(key), string(value))
			ask := &frame.ValueAsk{Key: key, Revision: u.do(session.Op{Kind: replica.Get, Key: key}).Revision, Digest: wire.Sum(value)}
			sent := map[charter.ID]int{}
			u.lose(func(from, to charter.ID, f frame.Frame) bool {
				large := from == u.seats[0] && valueBytes(f) >= len(value)
				if large {
					sent[to] += valueBytes(f)
				}
				return large
			})
			for _, client := range u.charter.Clients() {
				calls := new(frame.Requests)
				for nonce := range uint64(reads) {
					calls.Calls = append(calls.Calls, frame.Call{Request: replica.Request{Op: replica.Get, Client: client, Nonce: nonce, Key: key}})
					u.deliver(client, u.seats[0], ask)
				}
				u.deliver(client, u.seats[0], calls)
			}
			u.run(20 * moment)
			all := 0
			for _, client := range u.charter.Clients() {
				if all += sent[client]; sent[client] < 2*len(value) || sent[client] != sent[u.client] {
					t.Errorf("one firm got %d bytes, and another %d", sent[client], sent[u.client])
				}
			}
			if all > c.most {
				t.Errorf("with %d MiB of memory, one batch of reads and one of asks had %d MiB of values", c.memory>>20, all>>20)
			}
		})
	}
}

// A firm's share is less than one value, and its client reads several different ones at once.
func TestLargestValuesAreReadWithTheLeastShare(t *testing.T) {
	t.Parallel()
	const reads = 8
	u, done := newUnion(t, longRetention), 0
	for i := range byte(reads) {
		u.put(string('a'+i), string(append(make([]byte, replica.MaxValue-1), i)))
	}
	for _, n := range u.nodes {
		n.MemoryBytes = 1 << 20
	}
	for i := range byte(reads) {
		u.session.Start(session.Op{Kind: replica.Get, Key: []byte{'a' + i}}, promised, func(r *session.Result, err error) {
			if u.must(err); len(r.Value) == replica.MaxValue && r.Value[replica.MaxValue-1] == i {
				done++
			}
		})
	}
	u.await(promised, "all have their value", func() bool { return done == reads })
}

// Both followers relay as many reads of a large value as they may. They could do so in every shard.
func TestRelayedValuesFitAShareOfMemory(t *testing.T) {
	t.Parallel()
	const memory = 128 << 20
	u, bytes, most := newUnion(t, longRetention), 0, 0
	u.node(0).MemoryBytes = memory
	u.put("large", string(make([]byte, replica.MaxValue)))
	u.every(moment, func() { bytes = 0 })
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		if from == u.seats[0] {
			bytes += valueBytes(f)
			most = max(most, bytes)
		}
		return valueBytes(f) > 0
	})
	for nonce := range uint64(2 * maxRelays) {
		for _, seat := range []replica.Seat{1, 2} {
			read := replica.Request{Op: replica.Get, Client: u.clientOf(seat), Nonce: nonce, Key: []byte("large")}
			u.deliver(u.seats[seat], u.seats[0], &frame.Relay{Call: frame.Call{Request: read}})
		}
	}
	if u.run(20 * moment); most > memory/valuesPart {
		t.Errorf("one batch had %d MiB of values, over a quarter of the memory", most>>20)
	}
}

// The leader has room for one relayed value in a batch. A rogue client has a follower relay all the reads that it may, over
// and over, of a key that it keeps overwriting. It also writes enough else for overwritten values to be freed.
func TestClientCannotDeposeALeaderThatHasNoRoomForRelayedValues(t *testing.T) {
	t.Parallel()
	u, key := newUnion(t, longRetention), []byte("large")
	u.node(0).MemoryBytes = 1 << 20
	rogue, term, count := u.clientOf(2), u.view(0).Term, uint64(0)
	write := func(key []byte, size int) frame.Call {
		count++
		value := wire.AppendUint(make([]byte, size), count)
		q := replica.Request{Op: replica.Put, Client: rogue, Key: key, Session: 1, Seq: count, Done: count - min(count, replica.Window/2), Value: wire.Sum(value), Size: uint32(len(value))}
		return frame.Call{Request: q, Value: value}
	}
	u.every(4*TickEvery, func() {
		writes, requests := &frame.Requests{Calls: []frame.Call{write(key, 1<<10)}}, []*replica.Request(nil)
		for range replica.RootEvery / 2 {
			writes.Calls = append(writes.Calls, write([]byte("other"), 0))
		}
		for i := range writes.Calls {
			requests = append(requests, &writes.Calls[i].Request)
		}
		replica.SignWrites(chain.Signer{Member: rogue, Union: u.charter.Union(), Key: u.keys[rogue]}, requests)
		u.deliver(rogue, u.seats[0], writes)
		for i := range uint64(maxRelays) {
			u.deliver(rogue, u.seats[1], &frame.Relay{Call: frame.Call{Request: replica.Request{Op: replica.Get, Client: rogue, Nonce: count + i, Key: key}}})
		}
	})
	whole := 0
	u.observe(func(_, _ charter.ID, f frame.Frame) {
		if r, ok := f.(*frame.Relayed); ok && r.Parcel().Items[0].Whole && r.Parcel().Items[0].Reply.Found() {
			whole++
		}
	})
	u.keep(2*patience, "the leader leads", func() bool { return u.view(1).Term == term && u.view(1).Lead == 0 })
	if whole < 10*maxRelays {
		t.Errorf("only %d relayed reads had their value", whole)
	}
}

// The leader answers only its followers, and leaves out every value. Nobody answers a client's ask for one.
func TestFollowerFillsInAValueThatItsLeaderLeavesOut(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && from == u.seats[0] {
			for i := range p.Items {
				if p.Items[i].Reply != nil {
					p.Items[i].Values = nil
				}
			}
		}
		_, asks := f.(*frame.ValueAsk)
		return asks || from == u.seats[0] && to == u.client
	})
	began := u.now
	if got := string(u.get().Value); got != truth || u.now-began > patience {
		t.Errorf("after %v the client has read %q", u.now-began, got)
	}
}

// A batch takes thousands of frames, and each can ask for a value.
func TestSmallValuesOfABatchFitAShareOfMemory(t *testing.T) {
	t.Parallel()
	const memory = 48 << 20
	u, key, value, sent := newUnion(t, longRetention), []byte("small"), make([]byte, 4<<10), 0
	u.node(0).MemoryBytes = memory
	u.put(string(key), string(value))
	ask := &frame.ValueAsk{Key: key, Revision: u.do(session.Op{Kind: replica.Get, Key: key}).Revision, Digest: wire.Sum(value)}
	u.observe(func(_, _ charter.ID, f frame.Frame) { sent += valueBytes(f) })
	for range maxHandled {
		u.deliver(u.client, u.seats[0], ask)
	}
	if u.step(); sent == 0 || sent > memory/valuesPart {
		t.Errorf("one batch had %d KiB of values for one firm, with %d MiB of memory", sent>>10, memory>>20)
	}
}

// A rogue's server and client relay as many large writes as they may, in every shard, faster than any is committed.
func TestRelayedWritesOfAllShardsFitAShareOfMemory(t *testing.T) {
	t.Parallel()
	const shards, memory = 24, 384 << 20
	u := bootUnion(t, longRetention, firstSeeds, func(d *charter.Draft) { d.Shards = shards })
	victim, client, value := u.node(0), u.clientOf(1), make([]byte, replica.MaxValue)
	for i := range uint64(8 * shards) {
		q := replica.Request{Op: replica.Put, Client: client, Key: wire.AppendUint(nil, i), Session: 1, Seq: 1 + i, Done: 1, Value: wire.Sum(value), Size: replica.MaxValue}
		replica.SignWrites(chain.Signer{Member: client, Union: u.charter.Union(), Key: u.keys[client]}, []*replica.Request{&q})
		call := frame.Call{Request: q, Value: value, Shard: u.charter.ShardOf(wire.Sum(q.Key))}
		for _, from := range []charter.ID{client, u.seats[1]} {
			if victim.byShard[call.Shard] != nil {
				victim.Handle(transport.Peer{Member: from}, &frame.Relay{Call: call})
			}
		}
	}
	asFollower, asLeader := 0, 0
	for _, s := range victim.shards {
		asFollower, asLeader = asFollower+len(s.relays), asLeader+len(s.peers[0].awaits)+len(s.peers[1].awaits)
	}
	if min(asFollower, asLeader) == 0 || (asFollower+asLeader)*len(value) > memory/8 {
		t.Errorf("the victim holds %d MiB to pass on, and %d to log", asFollower, asLeader)
	}
}

// The replies come without their value, so one answer to an ask serves all the reads. Each caller changes its bytes in place.
func TestReadsThatShareAnAskShareNoBytes(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	asked, read := false, []string{}
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		if p, ok := f.(*frame.Parcel); ok && to == u.client {
			for i := range p.Items {
				p.Items[i].Values = nil
			}
		}
		asked = asked || is[*frame.ValueAsk](f)
		return is[*frame.Relayed](f)
	})
	for range 2 {
		u.session.Start(session.Op{Kind: replica.Get, Key: []byte(theKey)}, promised, func(r *session.Result, err error) {
			u.must(err)
			read = append(read, string(r.Value))
			clear(r.Value)
		})
	}
	u.await(promised, "both are answered", func() bool { return len(read) == 2 })
	if !asked || read[0] != truth || read[1] != truth {
		t.Fatalf("the callers have read %q; the value was asked for: %v", read, asked)
	}
}
