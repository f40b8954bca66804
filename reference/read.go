package reference

import "quayside.example/ledgerwatch/charter"

// Lookup returns a key's record after the last entry, whoever may read it. It changes nothing.
func (m *Machine) Lookup(key []byte) (Record, error) {
	k, err := m.KeyState(key)
	return k.Record, err
}

// KeyState is Lookup with the key's lock, at the same cost.
func (m *Machine) KeyState(key []byte) (KeyState, error) {
	if m.state.err != nil {
		return KeyState{}, m.state.err
	}
	value, err := m.state.peek(RecordKey(key))
	if err != nil {
		return KeyState{}, err
	}
	return ParseKeyState(value)
}

func (m *Machine) read(q *Request, p *Result) {
	switch {
	case m.terms.ShardOf(q.Key) != m.shard:
		p.Status = WrongShard
		return
	case q.Op == GetClock:
		p.Status, p.Settled = OK, m.Settled()
		return
	case !m.terms.May(q.Client, charter.Read, q.Key):
		p.Status = Denied
		return
	}
	k, err := m.KeyState(q.Key)
	m.state.fail(err)
	p.Status = OK
	if q.Op == GetHeads {
		p.Heads = Heads{OfKey: k.Link(), OfShard: m.header.newest}
	} else {
		p.Record = k.Record
	}
	if k.IsPending() {
		p.Clock, p.Ahead = k.Settled, m.header.clock
	}
}
