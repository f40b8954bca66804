package session

import (
	"bytes"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/wire"
)

// A bundle's content is the hash of the rest, and then a list of receipts. Each has its authenticator and
// entry, what its witnesses have said so far, and its signers. The signatures were checked when they came, and are not again.

// receiptBytes is more than most receipts take in a bundle.
const receiptBytes = 704

func appendBundle(b []byte, list []heldReceipt) []byte {
	start, size := len(b), len(wire.Hash{})
	b = wire.AppendList(append(b, make([]byte, size)...), list, (*heldReceipt).append)
	sum := wire.Sum(b[start+size:])
	copy(b[start:], sum[:])
	return b
}

func (h *heldReceipt) append(b []byte) []byte {
	a := h.parcel.seal.Authenticator(h.point)
	b = wire.AppendBytes(a.Append(b), h.entry)
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, uint64(h.at)), h.cameUnder()), h.confirmedBy)
	b = h.appendAfter(b)
	for _, flag := range [...]bool{h.awaits[0], h.awaits[1], h.foundBy(0), h.foundBy(1), h.missed, h.parcel.earlier} {
		b = wire.AppendBool(b, flag)
	}
	return h.signers.append(b)
}

// parseBundle returns a bundle's receipts, or nil if the content is not that of a bundle.
func parseBundle(content []byte, b *bundle) []*heldReceipt {
	r := wire.NewReader(content)
	if sum, want := r.Hash(), wire.Sum(r.Rest()); sum != want {
		return nil
	}
	list := wire.ReadList(r, maxBundle, func(each **heldReceipt, r *wire.Reader) {
		var a chain.Authenticator
		if a.Read(r); r.Err() != nil {
			return
		}
		h := &heldReceipt{parcel: &heldParcel{seal: a.Parcel(), bundle: b, left: 1}, position: a.Position, accepted: true}
		h.hash, h.entry = h.parcel.seal.Hash(0), bytes.Clone(r.Bytes(evidence.MaxReply))
		h.at, h.roster, h.confirmedBy = time.Duration(r.Uint()), r.Uint(), charter.ID(r.Uint32())
		h.readAfter(r)
		h.awaits = [...]bool{r.Bool(), r.Bool()}
		for which := range h.by {
			if r.Bool() {
				h.by[which].state = found
			}
		}
		h.missed = r.Bool()
		if h.parcel.earlier = r.Bool() || b.earlier; b.earlier { // whose clock means nothing now
			h.at = b.oldest
		}
		h.signers.read(r)
		for _, awaits := range h.awaits {
			if awaits {
				h.left++
			}
		}
		*each = h
	})
	if r.Done() != nil || len(list) != b.Receipts {
		return nil
	}
	return list
}
