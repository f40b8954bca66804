package storage

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/wire"
)

// A received message's signature is kept beside its entry, for the self-contained segment.
// Written out, with its Merkle path, it is five times the size of the entry. So a
// seal is stored once, with its leaves, and entries of any shard point into it.
//
// Seals are dropped in order of age, and an idle shard's last segment is never
// dropped. So the first few messages of each segment, which are all that a
// checkpoint itself causes, have their signatures written out after all.
const wholeSenders = 16

// maxStoredLeaves bounds what one message can make a server store, and hash again
// for each self-contained segment.
const maxStoredLeaves = 256

const (
	besideWhole = iota
	besidePointer
)

// Beside returns what to keep beside the entry that logs point i of a checked
// parcel. It is valid until the log is next used.
func (s *ShardLog) Beside(p *chain.Parcel, i int) []byte {
	if !chain.Accountable {
		return nil
	}
	if s.received++; s.received <= wholeSenders || len(p.Points) > maxStoredLeaves {
		return BesideWhole(evidence.SenderOf(p.Authenticator(i)))
	}
	l := s.log
	if p != l.lastSeal {
		l.seals = (&evidence.Sender{Path: p.Path, Signature: p.Signature}).Append(wire.AppendHashes(l.seals, p.Leaves()))
		l.lastSeal = p
		l.sealCount++
	}
	l.scratch = wire.AppendCount(wire.AppendUint(wire.AppendUint(append(l.scratch[:0], besidePointer), l.batch), l.sealCount-1), i)
	return l.scratch
}

// BesideWhole is Beside for a message that came with its own authenticator.
func BesideWhole(sender *evidence.Sender) []byte { return sender.Append([]byte{besideWhole}) }

// Refers reports whether the open segment points into stored seals, which it
// keeps alive until a checkpoint ends it.
func (s *ShardLog) Refers() bool { return s.received > wholeSenders }

// A sealPointer is what is beside an entry whose signature is in a stored seal.
type sealPointer struct {
	batch, seal, leaf uint64
	sender            int // its place in the result
}

// maxSkipped is how many rows of seals are read in passing, rather than seek the next.
const maxSkipped = 8

// ReadSenders turns what ReadSegment found beside entries into their senders' signatures.
func ReadSenders(disk Reader, beside [][]byte) ([]evidence.Sender, error) {
	var senders []evidence.Sender
	var pointers []sealPointer // in order of batch, as the entries are
	for _, b := range beside {
		if len(b) == 0 {
			continue
		}
		var sender evidence.Sender
		r := wire.NewReader(b[1:])
		if b[0] == besideWhole {
			sender.Read(r)
		} else {
			pointers = append(pointers, sealPointer{batch: r.Uint(), seal: r.Uint(), leaf: r.Uint(), sender: len(senders)})
		}
		if senders = append(senders, sender); r.Done() != nil {
			return nil, errHole
		}
	}
	for len(pointers) > 0 {
		n := 1
		for n < len(pointers) && pointers[n].batch-pointers[n-1].batch <= maxSkipped {
			n++
		}
		if err := followPointers(disk, pointers[:n], senders); err != nil {
			return nil, err
		}
		pointers = pointers[n:]
	}
	return senders, nil
}

// followPointers fills in senders from one stretch of rows.
func followPointers(disk Reader, pointers []sealPointer, senders []evidence.Sender) error {
	from, to := sealsRow(pointers[0].batch), sealsRow(pointers[len(pointers)-1].batch+1)
	err := each(disk, from, to, func(key, row []byte) error {
		var leaves []wire.Hash
		var seal evidence.Sender
		for r, read := wire.NewReader(row), uint64(0); len(pointers) > 0 && pointers[0].batch == lastNumber(key); pointers = pointers[1:] {
			p := pointers[0]
			for ; read <= p.seal && r.Err() == nil; read++ {
				leaves = r.Hashes(chain.MaxPoints)
				seal.Read(r)
			}
			if r.Err() != nil || read != p.seal+1 || p.leaf >= uint64(len(leaves)) {
				return errHole
			}
			path := chain.NewTree(leaves).Path(int(p.leaf))
			senders[p.sender] = evidence.Sender{Path: path.Then(seal.Path), Signature: seal.Signature}
		}
		return nil
	})
	if err == nil && len(pointers) > 0 {
		return errHole
	}
	return err
}
