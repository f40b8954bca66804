package frame

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// The frames of this file pass only between councillors. Decoding checks no signature in them.

// Consensus is a message of the consensus library.
type Consensus struct{ Message []byte }

func (*Consensus) kind() kind                         { return kindConsensus }
func (f *Consensus) size() int                        { return len(f.Message) }
func (f *Consensus) append(b []byte, _ *coder) []byte { return wire.AppendBytes(b, f.Message) }
func (f *Consensus) read(r *wire.Reader, _ *coder)    { f.Message = r.Bytes(128 << 10) }

// A Tip says how far a councillor has come. It is sent at each change, and each second.
type Tip struct {
	Asks        bool                 // for the receiver's at once, because the sender has just started
	Abstains    bool                 // until the others have made their next decision
	Term        uint64               // that follows its newest certified block
	Certificate *charter.Certificate // of that block, or nil if there is none
	Endorsement *keys.Signature      // for the block after that, if it has applied one
}

func (*Tip) kind() kind { return kindTip }

func (f *Tip) append(b []byte, _ *coder) []byte {
	b = wire.AppendUint(wire.AppendBool(wire.AppendBool(b, f.Asks), f.Abstains), f.Term)
	if b = wire.AppendBool(b, f.Certificate != nil); f.Certificate != nil {
		b = f.Certificate.Append(b)
	}
	if b = wire.AppendBool(b, f.Endorsement != nil); f.Endorsement != nil {
		b = append(b, f.Endorsement[:]...)
	}
	return b
}

func (f *Tip) read(r *wire.Reader, _ *coder) {
	f.Asks, f.Abstains, f.Term = r.Bool(), r.Bool(), r.Uint()
	if r.Bool() {
		f.Certificate = new(charter.Certificate)
		f.Certificate.Read(r)
	}
	if r.Bool() {
		f.Endorsement = new(keys.Signature)
		r.Fill(f.Endorsement[:])
	}
}

// A TableAsk asks for the rows of the council's table that were decided after a height.
type TableAsk struct {
	Charter int // the newest version that the asker knows
	Since   uint64
}

func (*TableAsk) kind() kind { return kindTableAsk }

func (f *TableAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendUint(wire.AppendCount(b, f.Charter), f.Since)
}

func (f *TableAsk) read(r *wire.Reader, _ *coder) { f.Charter, f.Since = readVersion(r), r.Uint() }

// A TablePage answers a [TableAsk]. It is the last if its rows reach the height of the summary.
type TablePage struct {
	Since    uint64
	Rows     Decisions
	Former   [][charter.Seats]charter.ID // for each epoch, the servers of the one before
	Summary  []byte                      // of the whole table, as package councillor encodes it
	Decision charter.Decision            // on the summary
}

func (*TablePage) kind() kind   { return kindTablePage }
func (*TablePage) isBulk() bool { return true }
func (f *TablePage) size() int  { return f.Rows.size() }

func (f *TablePage) append(b []byte, c *coder) []byte {
	b = f.Rows.append(wire.AppendUint(b, f.Since), c)
	for _, servers := range f.Former {
		for _, id := range servers {
			b = wire.AppendUint(b, id)
		}
	}
	return f.Decision.Append(wire.AppendBytes(b, f.Summary))
}

func (f *TablePage) read(r *wire.Reader, c *coder) {
	f.Since = r.Uint()
	f.Rows.read(r, c)
	for range f.Rows.Epochs {
		f.Former = append(f.Former, [...]charter.ID{charter.ID(r.Uint32()), charter.ID(r.Uint32()), charter.ID(r.Uint32())})
	}
	f.Summary = r.Bytes(256)
	f.Decision.Read(r)
}

// A Split is two certificates with different roots for one height. A councillor that checks them halts.
type Split [2]charter.Certificate

func (*Split) kind() kind                         { return kindSplit }
func (f *Split) append(b []byte, _ *coder) []byte { return f[1].Append(f[0].Append(b)) }

func (f *Split) read(r *wire.Reader, _ *coder) {
	f[0].Read(r)
	f[1].Read(r)
}
