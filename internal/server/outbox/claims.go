package outbox

import (
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// Claim seals a frame's claims, and sends it without waiting for the sync, since they speak only of what is final.
func (o *Outbox) Claim(to transport.Peer, f *frame.Claims) {
	if len(f.Claims) == 0 {
		o.declines = append(o.declines, frame.Outgoing{To: to, Frame: f})
		return
	}
	l := &list{address: address{when: atOnce}, number: len(o.lists), reader: to, claims: f}
	for i := range f.Claims {
		l.statements = append(l.statements, f.Claims[i].Statement())
	}
	o.lists, o.hasEarly = append(o.lists, l), true
}
