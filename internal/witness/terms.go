package witness

import (
	"encoding/binary"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A client may accept an acknowledgement that no replica has verified, at a position that the follower's log never
// reaches. So each run of a record keeps the first message of its highest term, or its farewell, to show that the
// follower had left the term before it signed.

func (r *run) termRow() []byte { return binary.BigEndian.AppendUint32([]byte{storage.RowTerm}, r.id) }

// noteTerm is called with each verified message, in the batch that acts on it.
func (a *audit) noteTerm(c *pendingAuth) {
	m, tip := c.message.Input.Message, a.record.tip()
	if m.ShowsTerm() && m.Term > tip.term && !m.Type.Joins() || m.Type == replica.FarewellNotice {
		tip.term = m.Term
		a.w.Disk.Set(tip.termRow(), (&evidence.Ack{Authenticator: c.authenticator(), Entry: c.entry}).Append(nil))
	}
}

// compareTerm proves a regression, if an entry that a client has handed over is one.
func (a *audit) compareTerm(signed evidence.Ack, payer *allowance) {
	ack, err := replica.ParseMessage(signed.Entry)
	now := a.w.World.Now()
	if err != nil || len(signed.Entry) > evidence.MaxAck || a.provingFork() || !payer.has(0, now) {
		return
	}
	for _, r := range a.record.runs {
		if r.last.stream != signed.Authenticator.Stream {
			continue
		}
		row, err := a.w.Disk.Get(r.termRow())
		if payer.spend(rowCost+len(row)/32, now); err != nil {
			a.w.Fail(err)
		}
		proof := &evidence.Regression{Ack: signed}
		proof.Left.Read(wire.NewReader(row), replica.MaxEntry)
		left, err := replica.ParseMessage(proof.Left.Entry)
		if err == nil && proof.Left.Authenticator.Position < signed.Authenticator.Position && evidence.Regresses(left, ack) {
			a.forkAt = now + accuseEvery
			a.w.Disputes.Accuse(proof)
			return
		}
	}
}
