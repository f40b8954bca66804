package replicatest

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// Junk returns any entries as the signed beginning of a made-up stream.
func Junk(by chain.Signer, shard charter.Shard, entries ...[]byte) *evidence.Segment {
	var before, head chain.Head
	for _, entry := range entries {
		before, head = head, head.Next(wire.Sum(entry))
	}
	stream := chain.StreamOf(by.Member, shard, chain.StreamID{Number: 1, Incarnation: chain.Incarnation{0xee}})
	return &evidence.Segment{Entries: entries, End: by.Authenticate(stream, head.Position, before.Hash, wire.Sum(entries[len(entries)-1]))}
}

// PaddedProof returns a deviation whose encoding has exactly so many bytes, a megabyte or more. The padding follows
// the entry that convicts, so no replay looks at it. But it is signed, so nobody can cut it off.
func PaddedProof(by chain.Signer, shard charter.Shard, bytes int) *evidence.Segment {
	const piece = 1 << 19
	entries := [][]byte{{byte(replica.KindRefusal), byte(replica.Unsound)}}
	for range bytes/piece - 1 {
		entries = append(entries, make([]byte, piece))
	}
	last := &entries[len(entries)-1]
	*last = make([]byte, piece+bytes-len(Junk(by, shard, entries...).Append(nil)))
	return Junk(by, shard, entries...)
}

// ProofsAtTheBounds returns, for each bound on a proof's encoding, a function that makes a true one which is at it (0) or just beyond (1).
func ProofsAtTheBounds(by chain.Signer, shard charter.Shard) map[string]func(excess int) evidence.Proof {
	refusal, checkpoint, event := []byte{byte(replica.KindRefusal)}, []byte{byte(replica.KindCheckpoint)}, []byte{byte(replica.KindLocalEvent)}
	junk := func(entries ...[]byte) *evidence.Segment { return Junk(by, shard, entries...) }
	withNodes := func(n int) *evidence.Segment {
		s := junk(refusal)
		s.ProofNodes = slices.Repeat([][]byte{(&trie.Node{Records: []trie.Record{{Revision: 1}}}).Append(nil)}, n)
		return s
	}
	fork := func(digests int) *evidence.Fork {
		s := junk(slices.Repeat([][]byte{refusal}, digests+1)...)
		long := evidence.Trail{From: chain.Head{}.Next(wire.Sum(refusal)), Digests: slices.Repeat([]wire.Hash{wire.Sum(refusal)}, digests), To: s.End}
		return &evidence.Fork{A: long, B: evidence.TrailOf(junk(event).End)}
	}
	return map[string]func(excess int) evidence.Proof{
		"bytes":       func(n int) evidence.Proof { return PaddedProof(by, shard, evidence.MaxSegment+n) },
		"entries":     func(n int) evidence.Proof { return junk(slices.Repeat([][]byte{refusal}, evidence.MaxEntries+n)...) },
		"one entry":   func(n int) evidence.Proof { return junk(refusal, make([]byte, replica.MaxEntry+n)) },
		"proof nodes": func(n int) evidence.Proof { return withNodes(1<<16 + n) },
		"checkpoints": func(n int) evidence.Proof { return junk(refusal, refusal, checkpoint, [][]byte{refusal, event}[n]) },
		"a trail":     func(n int) evidence.Proof { return fork(evidence.MaxTrail + n) },
	}
}
