package frame

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A Detour names the two ends of a [ClaimsAsk], or of its [Claims], that go by way of another member. It is zero in those that go directly.
type Detour struct {
	Server charter.ID     // which makes the claims
	Reader transport.Peer // the client, as the member between knows it; zero between those two
}

// IsTaken reports whether the frame goes by way of another member.
func (d Detour) IsTaken() bool { return d.Server != 0 }

func (d Detour) isBetweenServers() bool { return d.Reader.Member != 0 }

func (f *ClaimsAsk) isBulk() bool { return f.Detour.isBetweenServers() }
func (f *Claims) isBulk() bool    { return f.Detour.isBetweenServers() }

func (d Detour) append(b []byte) []byte {
	if b = wire.AppendUint(b, d.Server); !d.IsTaken() {
		return b
	}
	return wire.AppendUint(wire.AppendUint(b, d.Reader.Member), d.Reader.Conn)
}

func (d *Detour) read(r *wire.Reader) {
	if d.Server = charter.ID(r.UintBelow(1 << 32)); !d.IsTaken() {
		return
	}
	d.Reader = transport.Peer{Member: charter.ID(r.UintBelow(1 << 32)), Conn: r.Uint()}
}

// IsKnownTo reports whether it is between a client and a server of a charter, or is not taken. Decoding must not ask that:
// an honest member passes on names that its peer has yet to learn, and would lose its connection.
func (d Detour) IsKnownTo(terms *charter.Charter) bool {
	return !d.IsTaken() || terms.Is(d.Server, charter.Server) && (!d.isBetweenServers() || terms.Is(d.Reader.Member, charter.Client))
}
