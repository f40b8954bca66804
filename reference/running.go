package reference

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// From the fifth rules on, a shard keeps a running hash of all the versions that it has left, and each outcome's summary ends in it.
// So any receipt proves every earlier version, by the hashes of those in between, and shows nothing of them. The links
// between versions could not do that, since only a whole version opens its link.

var runningKey = kindHeader.mark(wire.Hash{15})

// IsRunningKey reports whether a key in the trie is that of the running hash.
func IsRunningKey(key wire.Hash) bool { return key == runningKey }

// NextRunning returns the running hash after one more version, which has that [VersionHash].
func NextRunning(running, version wire.Hash) wire.Hash {
	b := [65]byte{'W'}
	copy(b[1:], running[:])
	copy(b[33:], version[:])
	return wire.Sum(b[:])
}

// SummaryLeaf returns the last leaf under an [Outcome.Root]. A running hash of zero is left out, as it is under earlier rules.
func SummaryLeaf(p Point, clock Time, at Checkpoint, running wire.Hash) wire.Hash {
	var buf [128]byte
	b := at.Append(wire.AppendUint(p.Append(append(buf[:0], 'S')), clock))
	if running != (wire.Hash{}) {
		b = append(b, running[:]...)
	}
	return merkle.Leaf(b)
}

// SummaryPath leads from the outcome's [SummaryLeaf] to Root.
func (o *Outcome) SummaryPath() merkle.Path { return o.tree.Path(len(o.Results) + len(o.Changes)) }

func (m *Machine) keepsRunning() bool { return m.terms.Rules() >= charter.FifthRules }

// loadRunning reads the item once in each segment. An invented root could have any bytes there, so none is malformed.
func (m *Machine) loadRunning() {
	if m.keepsRunning() && !m.hasRunning {
		copy(m.running[:], m.state.get(runningKey))
		m.hasRunning = true
	}
}

func (m *Machine) extendRunning(version wire.Hash) {
	if m.hasRunning {
		m.running = NextRunning(m.running, version)
	}
}

// saveRunning ends a segment.
func (m *Machine) saveRunning() {
	if m.running != (wire.Hash{}) {
		m.state.set(runningKey, m.running[:])
	}
}
