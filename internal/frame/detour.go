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

func (d *Detour) read(r *wire.Reader, c *coder) {
	if d.Server = charter.ID(r.UintBelow(1 << 32)); !d.IsTaken() {
		return
	}
	d.Reader = transport.Peer{Member: charter.ID(r.UintBelow(1 << 32)), Conn: r.Uint()}
	if terms := c.checker.Charter(); !terms.Is(d.Server, charter.Server) || d.isBetweenServers() && !terms.Is(d.Reader.Member, charter.Client) {
		r.Fail("a detour that is not between a client and a server")
	}
}
