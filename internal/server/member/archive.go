package member

import (
	"time"

	"quayside.example/ledgerwatch/reference"
)

// archiveTrails is how far the revision through which an idle shard is settled may lie behind, on a server with an archive.
const archiveTrails = 2 * time.Second

// KeepSettled returns a revision through which the ledger of the newest receipt is settled, for the archive. An idle shard has an entry
// only once a minute, and no later revision could be exported until then. So its leader asks for a watermark.
func (m *Member) KeepSettled() uint64 {
	_, settled := m.Settled(reference.Spans{reference.Prefix(nil)})
	settled = max(settled, m.copy.Settled())
	earliest := m.srv.Clock.Earliest(m.srv.Now())
	if m.leader != nil && m.state == Open && earliest.Sub(reference.Time(settled)) > archiveTrails && m.hasNoFinalLock() {
		m.crew.want(earliest)
	}
	return settled
}
