package frame

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// An Approval is the pending amendment that one firm has last signed. A client sends its own firm's for a councillor to keep,
// or sends none to ask for any firm's. The councillor answers either with what it then keeps, which may be none.
type Approval struct {
	Firm   charter.Firm
	Signed []byte // as [charter.Amendment.Encode] returns it. Decoding does not check it
}

func (*Approval) kind() kind  { return kindApproval }
func (f *Approval) size() int { return len(f.Signed) }

func (f *Approval) append(b []byte, _ *coder) []byte {
	return wire.AppendBytes(wire.AppendCount(b, int(f.Firm)), f.Signed)
}

func (f *Approval) read(r *wire.Reader, _ *coder) {
	f.Firm, f.Signed = charter.Firm(r.UintBelow(1<<15)), r.Bytes(charter.MaxAmendment)
}
