package frame

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/wire"
)

// A LeaseAsk is how a server renews its lease with a councillor.
type LeaseAsk struct {
	Incarnation chain.Incarnation
	At          time.Duration // by that process's own timer. A lease runs from then
}

func (*LeaseAsk) kind() kind { return kindLeaseAsk }

func (f *LeaseAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendUint(append(b, f.Incarnation[:]...), uint64(f.At))
}

func (f *LeaseAsk) read(r *wire.Reader, _ *coder) {
	r.Fill(f.Incarnation[:])
	f.At = time.Duration(r.UintBelow(1 << 63))
}

// A Lease answers a [LeaseAsk]. It counts only for a server that knows the councillor's version of the charter.
type Lease struct {
	Ask     LeaseAsk
	Charter int // the newest version that the councillor has synced
	// Oldest is a version that it has had for so long that its grants to servers which lack it have run out.
	Oldest int
}

func (*Lease) kind() kind { return kindLease }

func (f *Lease) append(b []byte, c *coder) []byte {
	return wire.AppendCount(wire.AppendCount(f.Ask.append(b, c), f.Charter), f.Oldest)
}

func (f *Lease) read(r *wire.Reader, c *coder) {
	f.Ask.read(r, c)
	f.Charter, f.Oldest = readVersion(r), readVersion(r)
}
