package reference

import (
	"cmp"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// Once the charter has had a quota, a shard counts the bytes that each firm's writes keep on its disks. A firm that has reached it
// may still read and delete, but its puts and adds are denied.
//
// Attack: a client fills the disks with records, with old versions of one record, or with the sessions of writes that are denied.
// Defence: the first two count, and so do other sessions until they are forgotten. The third is bounded for each client, quota or not: see [Machine.admitSession].
// Limit: what a firm kept before there was a quota does not count, and nor do memos and ledgers, which pass within a day and `retention`.

// About the most that a version takes beside its key and value, and that a session takes with all its decisions.
const versionBytes, sessionBytes = 1 << 10, Window << 7

// A usage is what one firm keeps on a shard.
type usage struct {
	key              wire.Hash
	lasting          uint64 // its records, tombstones and sessions
	values, versions replaced
	since            uint64 // the first entry that has counted
}

// replaced counts bytes that expire after some term, in two heaps.
// From the sixth rules on, a heap counts until the horizon has passed the last revision that added to it, and so until it is off the disks.
// Before, it counts until the period of the shard's clock after its own has ended, and a leap of that clock frees it.
type replaced struct {
	period, latest, earlier uint64
	latestAt, earlierAt     uint64 // 0 before the sixth rules
}

// date gives the heaps of earlier rules the revision of the newest version. That is stored only at the firm's next charge,
// which a firm at its quota may never have. So until then they go by their periods too.
func (p *replaced) date(h *header, term time.Duration) {
	if p.latestAt == 0 {
		p.age(h.clock, term)
		p.latestAt, p.earlierAt = h.newest.Revision, h.newest.Revision
	}
}

// release frees what a horizon has passed.
func (p *replaced) release(horizon uint64) {
	if p.earlierAt <= horizon {
		p.earlier = 0
	}
	if p.latestAt <= horizon {
		p.latest = 0
	}
	if p.earlier == 0 {
		p.earlier, p.earlierAt, p.latest = p.latest, p.latestAt, 0
	}
}

func (p *replaced) add(bytes, revision uint64) {
	p.latest, p.latestAt = p.latest+bytes, max(p.latestAt, revision)
}

func (p *replaced) age(now Time, term time.Duration) {
	switch period := uint64(now) / uint64(term); period - p.period {
	case 0:
	case 1:
		*p = replaced{period: period, earlier: p.latest}
	default:
		*p = replaced{period: period}
	}
}

func (u *usage) numbers(rules int) []*uint64 {
	all := []*uint64{&u.lasting, &u.values.period, &u.values.latest, &u.values.earlier, &u.versions.period, &u.versions.latest, &u.versions.earlier, &u.since}
	if rules < charter.SixthRules {
		return all
	}
	return append(all, &u.values.latestAt, &u.values.earlierAt, &u.versions.latestAt, &u.versions.earlierAt)
}

func (m *Machine) usageOf(client charter.ID) *usage {
	u, limits := &usage{key: kindUsage.numbered(uint64(m.terms.Member(client).Firm))}, m.terms.Limits()
	r := wire.NewReader(m.state.get(u.key)) // an invented root could have any numbers, so none is malformed
	for _, n := range u.numbers(m.terms.Rules()) {
		*n = r.Uint()
	}
	if m.terms.Rules() < charter.SixthRules {
		u.values.age(m.header.clock, limits.ValuesTerm())
		u.versions.age(m.header.clock, limits.History)
		return u
	}
	u.values.date(&m.header, limits.ValuesTerm())
	u.versions.date(&m.header, limits.History)
	expired := parseExpiry(m.state.get(expiryKey), &m.header, m.began)
	u.values.release(expired.Values)
	u.versions.release(expired.Versions)
	return u
}

func hasHadQuota(c *charter.Charter) bool {
	for version := c.Version(); version >= 0; version-- {
		if c.At(version).Limits().Quota != 0 {
			return true
		}
	}
	return false
}

// isAtQuota reports whether a client's firm has reached its quota.
func (m *Machine) isAtQuota(client charter.ID) bool {
	quota := m.terms.Limits().Quota
	if quota == 0 {
		return false
	}
	u := m.usageOf(client)
	return u.lasting+u.values.latest+u.values.earlier+u.versions.latest+u.versions.earlier >= quota
}

func (m *Machine) charge(client charter.ID, change func(*usage)) {
	if !m.hasHadQuota || m.terms.Member(client) == nil {
		return
	}
	u := m.usageOf(client)
	u.since = cmp.Or(u.since, m.header.point.Index)
	change(u)
	var item []byte
	for _, n := range u.numbers(m.terms.Rules()) {
		item = wire.AppendUint(item, *n)
	}
	m.state.set(u.key, item)
}

// maxFutile bounds the sessions that one client begins on a shard with futile writes.
const maxFutile = 256

// admitSession counts the session that a write would begin, unless there is no room for it. A denial is final only if it is remembered.
// So beyond the bound a futile write is left undecided, and the client's other writes go on.
func (m *Machine) admitSession(w write) (isAdmitted bool) {
	if m.terms.Rules() < charter.FourthRules {
		return true
	}
	isFutile, key := m.isFutile(w), kindFutile.numbered(uint64(w.Client))
	if !isFutile {
		m.charge(w.Client, func(u *usage) { u.lasting += sessionBytes })
	} else if begun := wire.NewReader(m.state.get(key)).Uint(); begun < maxFutile {
		m.state.set(key, wire.AppendUint(nil, begun+1))
	} else {
		return false
	}
	v := visit{session: sessionOf(w.Request).key, client: w.Client, next: w.Seq + 1}
	if isFutile {
		v.counts = asFutile
	} else if m.hasHadQuota {
		v.counts = againstQuota
	}
	m.queueVisit(v)
	return true
}

// How a session counts, if at all.
const againstQuota, asFutile = 1, 2

// releaseSession undoes [Machine.admitSession].
func (m *Machine) releaseSession(v *visit) {
	switch key := kindFutile.numbered(uint64(v.client)); v.counts {
	case againstQuota:
		m.charge(v.client, func(u *usage) { u.lasting -= min(u.lasting, sessionBytes) })
	case asFutile:
		if begun := wire.NewReader(m.state.get(key)).Uint(); begun > 1 {
			m.state.set(key, wire.AppendUint(nil, begun-1))
		} else {
			m.state.remove(key)
		}
	}
}

// isFutile reports whether a write lacks its right, or is beyond the quota and deletes nothing.
func (m *Machine) isFutile(w write) bool {
	old, err := ParseKeyState(m.state.get(RecordKey(w.Key)))
	m.state.fail(err)
	right := charter.Write
	if w.Op == Put && old.Revision == 0 {
		right = charter.Create
	}
	deletes := w.Op == Delete && old.Exists() && w.MayFollow(old.Revision, true)
	isRewrite := w.rewritesBooks(m.terms, old.Exists())
	return !m.terms.May(w.Client, right, w.Key) || isRewrite || !deletes && m.isAtQuota(w.Client)
}

// chargeRecord counts a key's new record for its writer. The old one counts for its own until it has expired.
func (m *Machine) chargeRecord(key []byte, old, record *Record) {
	version := uint64(versionBytes + len(key))
	if old.Revision != 0 {
		m.charge(old.Writer, func(u *usage) {
			if old.Index < u.since { // it has never counted
				return
			}
			u.lasting -= min(u.lasting, version+uint64(old.Size))
			u.values.add(uint64(old.Size), record.Revision)
			u.versions.add(version, record.Revision)
		})
	}
	m.charge(record.Writer, func(u *usage) { u.lasting += version + uint64(record.Size) })
}
