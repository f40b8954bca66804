// Package salvage keeps the writes that a recovery, a restore or a succession may have given up, and brings them back on request.
//
// A server calls [Write] before it drops anything that is not shown to be kept. [Read] checks such a file, and [Apply] repeats
// the writes that are safe to repeat. In the shapes of package wire, a file is
//
//	file    = "ledgerwatch salvage 1\n", a header, any number of other parts, signature[64]
//	part    = kind, and its body as a string
//	header  = 'H': union[32] server shard era kept ran time
//	entry   = 'E': a ledger entry with its values
//	receipt = 'F': an epoch.Final, which confirms each entry that hashes lead back to
//	record  = 'R': a key's newest version as a string, and its value as a string
//	unnamed = 'U': a reference.Record whose version, and so whose key, the server no longer had
//
// The signature is the server's, for keys.ForSalvage, on the SHA-256 of all before it.
package salvage

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

const (
	magicPrefix = "ledgerwatch salvage "
	magic       = magicPrefix + "1\n"
)

const (
	partHeader  = 'H'
	partEntry   = 'E'
	partReceipt = 'F'
	partRecord  = 'R'
	partUnnamed = 'U'
)

// A Cut says which part of a copy is salvaged.
type Cut struct {
	Shard charter.Shard
	Era   int    // the one in which the shard has gone on
	Kept  uint64 // the last entry that is shown to be kept; 0 salvages the whole copy
}

// A Header says where a file comes from.
type Header struct {
	Union  wire.Hash
	Server charter.ID
	Cut
	// Ran is the last entry that the server had run. The file's records show what the requests up to there did.
	Ran  uint64
	Time reference.Time
}

func (h *Header) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(append(b, h.Union[:]...), h.Server), h.Shard)
	b = wire.AppendUint(wire.AppendCount(b, h.Era), h.Kept)
	return wire.AppendUint(wire.AppendUint(b, h.Ran), h.Time)
}

func (h *Header) read(r *wire.Reader) {
	h.Union, h.Server = r.Hash(), charter.ID(r.Uint32())
	h.Cut = Cut{charter.Shard(r.Uint32()), int(r.Uint32()), r.Uint()}
	h.Ran, h.Time = r.Uint(), reference.Time(r.UintBelow(reference.EndOfTime))
}

// writtenKeys returns the keys, of any shard, that a request may change.
func writtenKeys(q *reference.Request) (keys [][]byte) {
	switch {
	case q.IsRead():
	case q.Op != reference.Transact:
		keys = append(keys, q.Key)
	case q.Step.Txn != nil:
		for _, a := range q.Step.Txn.Actions {
			if a.Op != reference.Get {
				keys = append(keys, a.Key)
			}
		}
	}
	return keys
}
