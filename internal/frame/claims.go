package frame

import (
	"cmp"
	"errors"
	"math/bits"
	"strings"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Bounds on a [ClaimsAsk].
const (
	MaxParts     = 1024
	MaxPartBytes = 2 << 20
)

// A ClaimsAsk asks a server for a claim about one query in each of some shards. It answers once they are settled through the query's revision.
type ClaimsAsk struct {
	ID    uint64
	Query reference.Query
	Stop  string // no line is wanted at or beyond this position
	// Quiet says that the query's revision is some way ahead, as the client expects no change. It wants to hear [Stirred] if there is one.
	Quiet bool
	// Receipts asks for that of each claim's ledger. Only a client that keeps the claims needs them, and they would be most of a watcher's work.
	Receipts bool
	// Fresh says that the query's revision was chosen to lie above every answered write. The client wants to hear [Stale] if it may not.
	Fresh bool
	// MayShare says that a watermark will do, which takes a little longer than one entry, and far less than many.
	MayShare bool
	Parts    []Part
	Detour   Detour
}

// A Part is what a [ClaimsAsk] wants of one shard.
type Part struct {
	Shard        charter.Shard
	Epoch        uint64
	Start        string
	Detail       reference.Detail
	Lines, Bytes int  // bound the claim and its rows
	Advances     bool // the first line is wanted whatever its size
}

func (*ClaimsAsk) kind() kind { return kindClaimsAsk }

func (f *ClaimsAsk) append(b []byte, _ *coder) []byte {
	b = wire.AppendBool(reference.AppendBound(f.Query.Append(wire.AppendUint(f.Detour.append(b), f.ID)), f.Stop), f.Quiet)
	return wire.AppendList(wire.AppendBool(wire.AppendBool(wire.AppendBool(b, f.Receipts), f.Fresh), f.MayShare), f.Parts, func(p *Part, b []byte) []byte {
		b = wire.AppendBytes(wire.AppendUint(wire.AppendUint(b, p.Shard), p.Epoch), []byte(p.Start))
		return wire.AppendBool(wire.AppendCount(wire.AppendCount(append(b, byte(p.Detail)), p.Lines), p.Bytes), p.Advances)
	})
}

func (f *ClaimsAsk) read(r *wire.Reader, c *coder) {
	if f.Detour.read(r); f.Detour.isBetweenServers() != c.checker.Charter().Is(c.from, charter.Server) {
		r.Fail("a server asks for claims only for a client, and a client only for itself")
	}
	f.ID = r.Uint()
	f.Query.Read(r)
	f.Stop, f.Quiet, f.Receipts, f.Fresh, f.MayShare = reference.ReadBound(r), r.Bool(), r.Bool(), r.Bool(), r.Bool()
	f.Parts = wire.ReadList(r, MaxParts, func(p *Part, r *wire.Reader) {
		p.Shard, p.Epoch, p.Start, p.Detail = c.readShard(r), r.Uint(), string(r.Bytes(reference.MaxPosition)), readDetail(r)
		p.Lines, p.Bytes, p.Advances = int(r.UintBelow(evidence.MaxLines+1)), int(r.UintBelow(MaxPartBytes+1)), r.Bool()
		if p.Start >= reference.EndOfKeys {
			r.Fail("a start beyond all keys")
		}
	})
}

func readDetail(r *wire.Reader) reference.Detail {
	return reference.Detail(r.UintBelow(uint64(reference.WithPrevious) + 1))
}

// Claims answer some parts of the [ClaimsAsk] with their ID. Decoding checks the seal, that each claim is in order,
// and that its rows are those of its lines. The statements are not sent, since the claims give them.
type Claims struct {
	ID       uint64
	Query    *reference.Query
	Claims   []Claim
	Parcel   *sealing.Parcel // of the claims' statements, if there are any
	Declines []Decline
	Detour   Detour
}

// A Claim is one with what a reader needs beside it.
type Claim struct {
	export.Claim        // with no authenticator, which [Claim.Signed] adds, and with a receipt only if that was asked for
	Settled      uint64 // how far that ledger is, by the member's unsigned word
	Detail       reference.Detail
	Rows         []reference.Row

	parcel *sealing.Parcel
	place  int
}

// A Decline says why a member makes no claim. It is unsigned.
type Decline struct {
	Shard    charter.Shard
	Why      Reason
	Revision uint64
}

// A Reason is that of a [Decline].
type Reason uint8

// The reasons.
const (
	Unable    Reason = 1 + iota // it has no seat in that epoch, lacks records or old versions, or has no room
	Denied                      // by the access rules
	Compacted                   // the revision is the oldest that it has
	Future                      // the query's revision is too far ahead of its clock
	Stirred                     // there may be a change at the revision
	Stale                       // the shard has inherited the revision, which is above the query's
)

func (*Claims) kind() kind { return kindClaims }

// Size returns about the length of the claim's encoding.
func (m *Claim) Size() int {
	size := 128 + len(m.Start) + len(strings.TrimPrefix(m.End, reference.EndOfKeys)) + m.RowBytes() + 12*len(m.Rows)
	if m.Receipt != nil {
		size += VouchesSize
	}
	for i := range m.Lines {
		size += 48 + len(m.Lines[i].Key)
	}
	return size
}

// RowBytes returns the sum of the rows' sizes.
func (m *Claim) RowBytes() (size int) {
	for i := range m.Rows {
		size += m.Rows[i].Size()
	}
	return size
}

func (f *Claims) size() (size int) {
	for i := range f.Claims {
		size += f.Claims[i].Size()
	}
	return size
}

func (f *Claims) append(b []byte, c *coder) []byte {
	b = wire.AppendList(f.Query.Append(wire.AppendUint(f.Detour.append(b), f.ID)), f.Declines, func(d *Decline, b []byte) []byte {
		return wire.AppendUint(append(wire.AppendUint(b, d.Shard), byte(d.Why)), d.Revision)
	})
	b = wire.AppendList(b, f.Claims, func(m *Claim, b []byte) []byte {
		b = wire.AppendOptional(m.AppendLedger(b), m.Receipt, func(v *epoch.Vouches, b []byte) []byte { return v.Append(b, &c.seals) })
		b = append(wire.AppendUint(m.Extract.Append(b), m.Settled), byte(m.Detail))
		return wire.AppendList(b, m.Rows, (*reference.Row).Append)
	})
	start := len(b)
	if len(f.Claims) > 0 {
		b = f.Parcel.Path.Append(f.Parcel.Seal.Append(b))
	}
	c.tally.Commitment += uint64(len(b) - start)
	return b
}

func (f *Claims) read(r *wire.Reader, c *coder) {
	f.Detour.read(r)
	f.ID, f.Query = r.Uint(), new(reference.Query)
	f.Query.Read(r)
	f.Declines = wire.ReadList(r, MaxParts, func(d *Decline, r *wire.Reader) {
		if *d = (Decline{c.readShard(r), Reason(r.Byte()), r.UintBelow(reference.EndOfTime)}); d.Why < Unable || d.Why > Stale {
			r.Fail("an unknown reason")
		}
	})
	f.Claims = wire.ReadList(r, MaxParts, func(m *Claim, r *wire.Reader) {
		if m.ReadLedger(r); r.Bool() {
			m.Receipt = c.readVouches(r)
		}
		m.Extract.Read(r)
		m.Query, m.Settled, m.Detail = f.Query, r.UintBelow(reference.EndOfTime), readDetail(r)
		if rows := r.Count(len(m.Lines)); rows > 0 { // so many lines have really come
			m.Rows = make([]reference.Row, rows)
		}
		for i := 0; i < len(m.Rows) && r.Err() == nil; i++ {
			m.Rows[i].Read(r)
		}
		c.must(r, m.check)
	})
	if len(f.Claims) > 0 {
		f.Parcel = &sealing.Parcel{Seal: new(chain.Seal)}
		f.Parcel.Seal.Read(r)
		f.Parcel.Path.Read(r)
		c.must(r, func() error { return f.open(c) })
	}
}

func (m *Claim) check() error {
	switch {
	case !m.IsInOrder() || m.Receipt != nil && !m.IsBacked():
		return errors.New("a claim that is out of order, or whose receipt is not of its ledger")
	case m.Detail == reference.NoRows:
		return evidence.CheckRows(nil, m.Rows, m.Detail)
	}
	return evidence.CheckRows(m.Lines, m.Rows, m.Detail)
}

func (f *Claims) open(c *coder) error {
	if f.Parcel.Seal.Server != cmp.Or(f.Detour.Server, c.from) || len(f.Parcel.Path.Siblings)+bits.Len(MaxParts) > merkle.MaxPath {
		return errors.New("claims that their maker has not sealed, or that lie too deep to be shown")
	}
	f.Parcel.Statements = make([][]byte, len(f.Claims))
	for i := range f.Claims {
		f.Parcel.Statements[i], f.Claims[i].parcel, f.Claims[i].place = f.Claims[i].Statement(), f.Parcel, i
	}
	return f.Parcel.Check(c.checker)
}

// Signer returns the process that has sealed a decoded claim.
func (m *Claim) Signer() chain.Process { return m.parcel.Seal.Process }

// Signed returns a decoded claim with its authenticator.
func (m *Claim) Signed() export.Claim {
	signed := m.Claim
	signed.By = m.parcel.Authenticator(m.place)
	return signed
}

// A Dispute hands a member a claim that another contradicts at a line. Decoding checks that it is genuine.
type Dispute struct {
	Claim evidence.Claim
	Line  evidence.Line
}

// ID names the signed claim, as [Judged] does.
func (f *Dispute) ID() wire.Hash { return wire.Sum(f.Claim.By.Append(f.Claim.Statement(), nil)) }

func (*Dispute) kind() kind { return kindDispute }

func (f *Dispute) append(b []byte, _ *coder) []byte { return f.Line.Append(f.Claim.Append(b)) }

func (f *Dispute) read(r *wire.Reader, c *coder) {
	f.Claim.Read(r)
	f.Line.Read(r)
	c.checkShard(r, f.Claim.Shard)
	c.must(r, func() error { return f.Claim.Check(c.checker) })
}
