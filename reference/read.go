package reference

import "quayside.example/ledgerwatch/charter"

// Lookup returns a key's record after the last entry, whoever may read it. It changes nothing.
func (m *Machine) Lookup(key []byte) (Record, error) {
	if m.state.err != nil {
		return Record{}, m.state.err
	}
	value, err := m.state.peek(RecordKey(key))
	if err != nil {
		return Record{}, err
	}
	return ParseRecord(value)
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
	record, err := m.Lookup(q.Key)
	m.state.fail(err)
	p.Status = OK
	if q.Op == GetHeads {
		p.Heads = Heads{OfKey: record.Link(), OfShard: m.header.newest}
	} else {
		p.Record = record
	}
}
