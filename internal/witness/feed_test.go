package witness

import (
	"bytes"
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/replica"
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
		items, _ := parseRun(nil, feed.Take(), 0, maxBacklog)
		item, track := &items[0], &track{keys: witness}
		if !track.resolve(item) {
			t.Fatalf("input %d names a key that the witness lacks", i)
		}
		if witness.Note(&item.input); !bytes.Equal(item.input.Append(nil), in.Append(nil)) {
			t.Fatalf("input %d came out as %v, not %v", i, item.input.Requests, in.Requests)
		}
		named += len(item.reads)
	}
	if named == 0 {
		t.Error("every key was spelt out")
	}
}

func FuzzParseRun(f *testing.F) {
	f.Add([]byte{0, formRequests<<6 | 1<<4 | 1, recentRead + 5, 9, 1, 2, 3, 4, 5, 6, 7, 8})
	f.Fuzz(func(t *testing.T, run []byte) {
		items, _ := parseRun(nil, run, 0, maxBacklog)
		for i := range items {
			if item := &items[i]; len(item.reads) > 0 && new(track).resolve(item) {
				t.Error("a key was found in an empty slot")
			}
		}
	})
}
