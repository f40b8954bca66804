package feed

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/reference"
)

const (
	// What a change and a kept batch count for, beside their keys and values.
	changeBytes, batchBytes = 256, 4 << 10
	// pieceBytes is about the most that a watcher is given at once. gRPC's clients refuse a message of 4 MiB by default.
	pieceBytes = 1 << 20
)

// A batch is one that a subscription keeps. It never changes.
type batch struct {
	*client.Batch
	after       uint64
	spans       reference.Spans // of which it has every change
	hasPrevious bool
	byKey       func() []int // the places of its changes, so that a watcher of few keys need not look at all
	bytes       int
}

func newBatch(after uint64, of *client.Batch, spans reference.Spans, hasPrevious bool) *batch {
	byKey := sync.OnceValue(func() []int {
		places := make([]int, len(of.Changes))
		for i := range places {
			places[i] = i
		}
		slices.SortFunc(places, func(i, j int) int { return bytes.Compare(of.Changes[i].Key, of.Changes[j].Key) })
		return places
	})
	return &batch{of, after, spans, hasPrevious, byKey, batchBytes + sizeOf(of.Changes)}
}

// serves reports whether the batch has all that a feed asks for.
func (b *batch) serves(f client.Feed) bool {
	return b.spans.Covers(f.Span) && (b.hasPrevious || !f.Previous)
}

// only returns what a feed asks for of the batch.
func (b *batch) only(f client.Feed) *client.Batch {
	hasOtherKeys := slices.ContainsFunc(b.spans, func(s reference.Span) bool { return s.From < f.From || s.To > f.To })
	if !hasOtherKeys && f.After == b.after && f.Previous == b.hasPrevious {
		return b.Batch
	}
	byKey := b.byKey()
	below := func(key string) int {
		return sort.Search(len(byKey), func(i int) bool { return string(b.Changes[byKey[i]].Key) >= key })
	}
	part := &client.Batch{Through: b.Through}
	for _, i := range slices.Sorted(slices.Values(byKey[below(f.From):below(f.To)])) {
		change := b.Changes[i]
		if !f.Previous {
			change.Previous = nil
		}
		if change.Revision > f.After {
			part.Changes = append(part.Changes, change)
		}
	}
	return part
}

func sizeOf(changes []client.Change) (bytes int) {
	for i := range changes {
		c := &changes[i]
		if bytes += changeBytes + len(c.Key) + len(c.Value); c.Previous != nil {
			bytes += changeBytes + len(c.Key) + len(c.Previous.Value)
		}
	}
	return bytes
}

// pieces divides a batch between its revisions.
func pieces(b *client.Batch) (list []client.Batch) {
	begin, size := 0, 0
	for i := range b.Changes {
		if size >= pieceBytes && b.Changes[i].Revision != b.Changes[i-1].Revision {
			list = append(list, client.Batch{Through: b.Changes[i-1].Revision, Changes: b.Changes[begin:i]})
			begin, size = i, 0
		}
		size += sizeOf(b.Changes[i : i+1])
	}
	return append(list, client.Batch{Through: b.Through, Changes: b.Changes[begin:]})
}
