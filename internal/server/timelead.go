package server

import (
	"time"

	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// leadStep is the least change of the lead that is worth a write.
const leadStep = time.Second

// noteLead stores by how much the union's time is ahead of this server's wall clock, while the server knows that time.
// A successor must start that far ahead. The shards' clocks and the disk's date cannot tell it, as a server may run on after its union has stopped.
func (t *timePoller) noteLead() {
	now, wall, rows := t.n.setup.Now(), reference.TimeOf(t.n.setup.Wall()), t.n.rows
	latest, hasTime := t.reader.Latest(now)
	if !hasTime || t.n.charter().AwaitsUpgrade() || rows.lead == 0 && latest <= wall+reference.Time(leadStep) {
		return
	}
	lead := max(t.reader.Earliest(now), wall).Sub(wall)
	if (lead - rows.lead).Abs() > leadStep {
		rows.lead = lead
		rows.disk.Set([]byte{rowLead}, wire.AppendUint(nil, uint64(lead)))
	}
}

func (r *rows) loadLead() error {
	return r.each(rowLead, func(_, row []byte) error {
		r.lead = time.Duration(wire.NewReader(row).Uint())
		return nil
	})
}

// Lead returns by how much the union's time was ahead of the server's wall clock when it last knew both, to within a few seconds.
func (o *Offline) Lead() (time.Duration, error) {
	err := o.rows.loadLead()
	return o.rows.lead, err
}
