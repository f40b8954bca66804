package checking

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// The shelf has one file, which is a list of encoded frames. Each is a [frame.Dispute], or a [frame.Sightings] of one vouch.
// There, AreKept marks a vouch that was contradicted. Earlier releases read the same file, and pass over the disputes.

// mostShelved is more than all lanes can keep.
const mostShelved = 3 * charter.MaxFirms * mostAnswers

// decode returns the hand-in for an encoded frame, or nil if its statement is not genuine. It shares no memory with any frame or call.
func (q *Queue) decode(encoded []byte, now time.Duration) *handIn {
	decoded, _ := frame.Decode(q.checker, q.self, encoded)
	h := &handIn{frame: decoded, encoded: encoded, keptAt: now, sentAt: now}
	switch f := decoded.(type) {
	case *frame.Dispute:
		h.id, h.shard, h.signer, h.ground = f.ID(), f.Claim.Shard, f.Claim.By.Seal.Server, disputed
	case *frame.Sightings:
		if len(f.Statements) != 1 {
			return nil
		}
		seen := &f.Statements[0]
		v, ok := seen.Said.(*epoch.Vouch)
		if !ok {
			return nil
		}
		if f.AreKept {
			h.ground = contradicted
		}
		h.id, h.shard, h.signer, f.AreKept = seen.ID(), v.Shard, seen.By.Seal.Server, true
	default:
		return nil
	}
	h.firm = q.firmOf(h.signer)
	return h
}

func (q *Queue) shelve() {
	var frames [][]byte
	for _, h := range q.handIns.inOrder {
		if h.isShelved {
			frames = append(frames, h.encoded)
		}
	}
	if len(frames) == 0 {
		q.shelf.Drop(docket.Unjudged)
	} else {
		q.shelf.Keep(docket.Label{Name: docket.Unjudged, Since: q.client.Wall()}, wire.AppendStrings(nil, frames))
	}
}

func (q *Queue) restore() {
	for _, encoded := range wire.NewReader(q.shelf.Load(docket.Unjudged)).Strings(mostShelved, transport.MaxFrame) {
		if h := q.decode(encoded, q.client.Now()); h != nil {
			h.isShelved, h.isUnsent = true, true
			q.keep(h)
		}
	}
}
