package storage

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/trie"
)

// BenchmarkShape gives the figures of journal/trie-shape.md for the shape that
// package trie has, at several distances between roots. The time is that of one
// write's share of a root: computing, storing and later deleting its nodes.
func BenchmarkShape(b *testing.B) {
	// A trie's bottom level fills and splits in turn, so sizes a factor of 4 apart differ.
	for _, keys := range []int{2_000, 8_000, 500_000, 2_000_000} {
		b.Run(fmt.Sprint(keys, "keys"), func(b *testing.B) {
			d := got(OpenDisk(b.TempDir(), Options{}))
			defer func() { orPanic(d.Close()) }()
			l := newLoad(got(NewStore(d, 4<<30)), 1, keys, nil)
			random := func(int) int { return l.rng.IntN(keys) }
			for _, every := range []int{32, 128, 512} {
				b.Run(fmt.Sprint("every", every), func(b *testing.B) {
					size := 0
					for b.Loop() {
						l.write(every, random)
						orPanic(l.DropRoots(l.latest.index - uint64(every)))
						b.StopTimer()
						size += d.Pending()
						flush(d)
						b.StartTimer()
					}
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*every), "µs/write")
					b.ReportMetric(float64(size)/float64(b.N*every), "disk-B/write")
				})
			}
			b.Run("proof nodes", func(b *testing.B) {
				const segmentKeys = 768
				var size, depth int
				for b.Loop() {
					recorder := Recorder(d, 1)
					for range segmentKeys {
						key := benchKey(random(0))
						got(recorder.Get(l.latest.Hash, key))
						_, _, at, _ := trie.Descend(source{l.State}, l.latest.Ref, trie.Path{Prefix: key, Depth: trie.MaxDepth})
						depth += at + 1
					}
					for _, proofNode := range recorder.ProofNodes() {
						size += len(proofNode)
					}
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(size)/float64(b.N)/1024, "KiB/segment")
				b.ReportMetric(float64(depth)/float64(b.N)/segmentKeys, "nodes/lookup")
			})
		})
	}
}
