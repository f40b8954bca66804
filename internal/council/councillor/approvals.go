package councillor

import (
	"bytes"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// onApproval keeps one pending amendment for each firm, outside the log, so that firms need pass no file round.
// Only a firm's own client can replace it. Nothing rests on this: whoever fetches it checks the signatures.
func (n *Node) onApproval(from transport.Peer, f *frame.Approval) {
	sender, key := n.account(from), numbered(approvalRow, uint64(f.Firm))
	if sender.role != charter.Client || sender.isOut || !n.canAfford(from) {
		return
	}
	n.charge(from, signaturePrice)
	kept, err := n.disk.Get(key)
	if err != nil { // the next commit fails too, and stops the councillor
		return
	}
	if sender.firm == f.Firm && len(f.Signed) > 0 && !bytes.Equal(f.Signed, kept) {
		n.charge(from, amendmentPrice)
		if _, err := n.newest.Charter().ApprovalOf(f.Firm, f.Signed); err == nil {
			kept = f.Signed
			n.disk.Set(key, kept)
		}
	}
	n.answer(from, &frame.Approval{Firm: f.Firm, Signed: kept})
}
