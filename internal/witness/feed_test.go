package witness

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

func TestAFeedNamesARecentKeyByItsSlot(t *testing.T) {
	var server, witness RecentKeys
	named := 0
	for i := range uint64(1000) {
		if i%300 == 0 {
			server.Forget()
			witness.Forget()
		}
		in := &replica.Input{Kind: replica.KindRequests}
		for k := range 1 + i%5 { // more keys than slots, and some too long for one
			in.Requests = append(in.Requests, replica.Request{Op: replica.Get, Client: 300, Key: fmt.Appendf(nil, "%0*d", (i*7+k)%90, 1), Nonce: i})
		}
		var feed Feed
		feed.Add(1, i+1, in, Source{Keys: server}, nil)
		server.Note(in)
		items, _ := parseRun(nil, feed.Take(), 1, 0, maxQueuedBytes)
		item, a := &items[0], &audit{replay: replay{keys: witness}}
		if !a.resolve(item) {
			t.Fatalf("input %d names a key that the witness lacks", i)
		}
		if witness.Note(&item.input); !bytes.Equal(item.input.Append(nil), in.Append(nil)) {
			t.Fatalf("input %d came out as %v, not %v", i, item.input.Requests, in.Requests)
		}
		named += len(item.reads)
	}
	if named == 0 {
		t.Error("every key was inlined")
	}
}

// everyForm returns a run for seat 1 with items of every form, and their inputs by position.
func everyForm() (run []byte, inputs map[uint64]*replica.Input) {
	stream, put := chain.StreamID{Number: 3, Incarnation: chain.Incarnation{9}}, replica.Request{Op: replica.Put, Client: 7, Key: []byte("k"), Session: 1, Seq: 1, Signature: []byte("signed")}
	message := func(seat replica.Seat, position uint64) *replica.Input {
		return &replica.Input{Kind: replica.KindReceive, Seat: seat, Stream: stream, Position: position, Verified: true, Message: &replica.Message{Type: replica.RoundAck}}
	}
	requests := &replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{put}}
	appended := []replica.Output{{}, {Message: &replica.Message{Type: replica.Append, Seat: 1, Entries: []replica.LogEntry{{}, {Write: put.Append(nil)}}}}}
	feed, inputs := Feed{Salt: 5}, map[uint64]*replica.Input{}
	add := func(position uint64, in *replica.Input, from Source, outputs ...replica.Output) {
		inputs[position] = in
		feed.Add(1, position, in, from, outputs)
	}
	add(100, message(1, 40), Source{Current: true})
	add(101, message(2, 900), Source{Current: true, Hash: wire.Hash{1}})
	add(116, message(2, 950), Source{Current: true, Hash: wire.Hash{1}})
	add(132, message(2, 800), Source{Current: true, Hash: wire.Hash{1}}) // it goes back
	add(133, message(2, 7), Source{Sender: &evidence.Sender{Signature: keys.Signature{4}}})
	add(5000, requests, Source{}, appended...)
	add(5003, &replica.Input{Kind: replica.KindRequests, Requests: slices.Repeat(requests.Requests, replica.MaxRequests)}, Source{})
	add(5004, tick, Source{})
	return feed.Take(), inputs
}

var tick = &replica.Input{Kind: replica.KindLocalEvent, Event: replica.Tick}

func TestEveryFormOfAFeedArrives(t *testing.T) {
	run, inputs := everyForm()
	items, _ := parseRun(nil, run, 1, 5, maxQueuedBytes)
	if len(items) != len(inputs) {
		t.Fatalf("%d items of %d arrive", len(items), len(inputs))
	}
	for _, item := range items {
		want, got := inputs[item.position], &item.input
		var same bool
		switch {
		case item.form == formPointer || item.form == formFarPointer:
			same = got.Seat == want.Seat && got.Position == want.Position && (item.form == formPointer || got.Stream == want.Stream)
			same = same && (got.Seat == 1 || item.check == checkOf(5, wire.Hash{1}) && item.check != checkOf(6, wire.Hash{1}))
		case len(item.writes) > 0:
			same = item.writes[0] == writePointer{request: 0, entry: 1, position: item.position + 2}
		default:
			same = bytes.Equal(got.Append(nil), want.Append(nil)) && (item.sender != nil) == (want.Kind == replica.KindReceive)
		}
		if !same {
			t.Errorf("%+v arrives as %+v", want, item)
		}
	}
}

func TestARunThatIsCutShortKeepsItsWholeItems(t *testing.T) {
	run, _ := everyForm()
	whole, _ := parseRun(nil, run, 1, 5, maxQueuedBytes)
	for n := range run {
		items, _ := parseRun(nil, run[:n], 1, 5, maxQueuedBytes)
		if len(items) == len(whole) || len(items) > 0 && !reflect.DeepEqual(items, whole[:len(items)]) {
			t.Fatalf("%d bytes of %d give other items", n, len(run))
		}
	}
}

func FuzzParseRun(f *testing.F) {
	run, _ := everyForm()
	f.Add(run)
	f.Add([]byte{0, formRequests<<6 | 1<<4 | 1, recentRead + 5, 9, 1, 2, 3, 4, 5, 6, 7, 8})
	f.Fuzz(func(t *testing.T, run []byte) {
		const room = 64 << 10
		items, size := parseRun(nil, run, 1, 0, room)
		if size > max(len(run), 2*room) {
			t.Errorf("the items take %d bytes", size)
		}
		for i := range items {
			item := &items[i]
			if i > 0 && item.position <= items[i-1].position {
				t.Error("positions do not ascend")
			}
			if len(item.reads)+len(item.writes) > 0 && new(audit).resolve(item) {
				t.Error("a request was found in an empty slot or inbox")
			}
		}
	})
}
