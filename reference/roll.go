package reference

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// From the sixth rules on, the entry that opens an epoch has its roll: a name for each of the three processes, which package epoch derives.
// The state keeps the newest. Only a process on that roll may claim beyond the ledger's clock, on the strength of a watermark.
//
// Attack: a member hides a write behind a watermark, in the name of another incarnation or on the ledger of an earlier epoch. No vouch is
// at hand to contradict that, and a proof may not rest on the council's word about the seats. Defence: the claim's own ledger names them.

// rollSize is the bytes in a roll.
const rollSize = charter.Seats * len(wire.Hash{})

// hasRoll is added to the era in the encoding of an entry, so that those with none keep theirs.
const hasRoll = maxCharter

var rollKey = kindHeader.mark(wire.Hash{7})

// HasRolls reports whether ledgers keep a roll under a charter.
func HasRolls(c *charter.Charter) bool { return c.Rules() >= charter.SixthRules }

// Roll returns the newest roll, if any, and the index of its entry. An invented root could have any bytes there, so none are malformed.
func (m *Machine) Roll() (names []byte, index uint64, err error) {
	item, err := m.state.peek(rollKey)
	r := wire.NewReader(item)
	index = r.Uint()
	return r.Rest(), index, err
}

func (m *Machine) takeRoll(e *Entry) {
	if e.Roll != nil && HasRolls(m.terms) {
		m.state.set(rollKey, append(wire.AppendUint(nil, e.Index), e.Roll...))
	}
}
