package dispute

import (
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/transport"
)

// A Host gives a member its clock, its randomness and its workers.
type Host interface {
	// Now is a monotonic clock, above zero. Jobs may read it too.
	Now() time.Duration
	// Random returns bits that nobody else can predict.
	Random() uint64
	// Go runs job on any goroutine, and then what it returns on the owner's.
	Go(payer loop.Payer, job func() (then func()))
}

// A World is a Host with a way to the other members. Frames may be lost.
type World interface {
	Host
	Send(to transport.Peer, f frame.Frame)
}
