package outbox

import (
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/transport"
)

// mostDirect bounds the bytes of one batch's direct answers, values included. One connection gets at most a frame of them.
const mostDirect = 16 << 20

// MayAnswer reports whether the batch has room for another direct answer to a client.
func (s *statements) MayAnswer(client transport.Peer) bool {
	l := s.openTo(address{client: client, when: atOnce})
	return s.direct < mostDirect && (l == nil || l.bytes < frameBytes && len(l.statements) < frame.MaxCalls)
}

// Direct sends a client an answer under the next seal, without waiting for a sync.
func (s *statements) Direct(client transport.Peer, answer epoch.Vouch, shown *frame.Shown) {
	encoded, size := s.keep(answer.Append(s.room())), 0
	if shown != nil {
		size = len(shown.Value)
	}
	l := s.add(address{client: client, when: atOnce}, encoded, size)
	l.shown, s.direct = append(l.shown, shown), s.direct+len(encoded)+size
}

// Logged yields the parcels that the server's log keeps, of which there is at least one, for the seal. It needs a leader's vouch
// only once, and no direct answers: their clients hold them, and any full member can check them.
func (b *Batch) Logged(yield func(*sealing.Parcel) bool) {
	hasSeal := false
	for i, l := range b.lists {
		if l.shown != nil || l.when == withEntry && !l.isKept {
			continue
		}
		if hasSeal = true; !yield(&b.Parcels[i]) {
			return
		}
	}
	if !hasSeal {
		yield(&b.Parcels[0])
	}
}
