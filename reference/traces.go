package reference

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A delete that finds nothing leaves no version. If a recovery has lost the key, that key then looks untouched, and salvage would bring it back.
// So from the sixth rules on, a shard that has been recovered keeps a trace of such a delete: the number of its entry.
// A fence leaves one too, for the prefix that all keys of its span share. Only the condition [Untouched] reads them.
//
// Attack: a client fills the disk with traces. Defence: there are only 65,536 for keys, and as many for prefixes.
// Limit: keys share those, so the condition can fail for a key that nobody has deleted. It never holds for one that somebody has.

// Untouched plus the number of an entry is a condition: the key is absent, and no later entry has written it or tried to delete it.
// It holds only under the sixth rules, and knows only of the deletes since the shard's first recovery under those.
const Untouched = 2 * EndOfTime

// IsUntouched reports whether a condition is of the kind that [Untouched] makes.
func IsUntouched(expect uint64) bool { return expect/EndOfTime == Untouched/EndOfTime }

const ofKey, ofPrefix = 'K', 'P'

// longestTraced bounds the prefixes, and so the items that the condition reads. A longer prefix is cut.
const longestTraced = 64

// traceKey begins with a number that no firm, consent or mark has.
func traceKey(of byte, name []byte) wire.Hash {
	sum := wire.Sum(name)
	return kindMemo.mark(wire.Sum(append(wire.AppendCount(nil, noFirm-2), of, sum[0], sum[1])))
}

func (m *Machine) leaveTrace(of byte, name []byte) {
	if m.terms.Rules() >= charter.SixthRules && m.header.era != 0 {
		m.state.set(traceKey(of, name), wire.AppendUint(nil, m.header.point.Index))
	}
}

// isUntouched reports whether a write has that condition, and it holds.
func (m *Machine) isUntouched(w write, old *Record) bool {
	if !IsUntouched(w.Expect) || old.Exists() || m.terms.Rules() < charter.SixthRules {
		return false
	}
	last := max(old.Index, wire.NewReader(m.state.get(traceKey(ofKey, w.Key))).Uint())
	for n := range min(len(w.Key), longestTraced) + 1 {
		last = max(last, wire.NewReader(m.state.get(traceKey(ofPrefix, w.Key[:n]))).Uint())
	}
	return last <= w.Expect-Untouched
}
