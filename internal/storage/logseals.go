package storage

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/wire"
)

// A received message's signature is kept beside its entry, for the full form.
// Written out, with its Merkle path, it is five times the size of the entry. So a
// seal is stored once, with its leaves, and entries of any shard point into it.
//
// Seals are dropped in order of age, and an idle shard's last segment is never
// dropped. So the first few messages of each segment, which are all that a
// checkpoint itself causes, have their signatures written out after all.
const wholeSenders = 16

// maxStoredLeaves bounds what one message can make a server store, and hash again
// for each full form.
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

type storedSeal struct {
	leaves []wire.Hash
	sender evidence.Sender
}

// ReadSenders turns what ReadSegment found beside entries into their senders' signatures.
func ReadSenders(disk Reader, beside [][]byte) ([]evidence.Sender, error) {
	var senders []evidence.Sender
	var seals []storedSeal
	var loaded uint64
	for _, b := range beside {
		if len(b) == 0 {
			continue
		}
		var sender evidence.Sender
		r := wire.NewReader(b[1:])
		if b[0] == besideWhole {
			sender.Read(r)
		} else {
			if batch := r.Uint(); seals == nil || batch != loaded {
				var err error
				if seals, err = readSeals(disk, batch); err != nil {
					return nil, err
				}
				loaded = batch
			}
			seal := seals[r.UintBelow(uint64(len(seals)))]
			path := chain.NewTree(seal.leaves).Path(int(r.UintBelow(uint64(len(seal.leaves)))))
			sender = evidence.Sender{Path: path.Then(seal.sender.Path), Signature: seal.sender.Signature}
		}
		if r.Done() != nil {
			return nil, errHole
		}
		senders = append(senders, sender)
	}
	return senders, nil
}

func readSeals(disk Reader, batch uint64) (seals []storedSeal, err error) {
	row, err := disk.Get(batchRow(rowSeals, batch))
	if err != nil {
		return nil, err
	}
	for r := wire.NewReader(row); len(seals) == 0 || len(r.Rest()) > 0; {
		seal := storedSeal{leaves: r.Hashes(chain.MaxPoints)}
		if seal.sender.Read(r); r.Err() != nil || len(seal.leaves) == 0 {
			return nil, errHole
		}
		seals = append(seals, seal)
	}
	return seals, nil
}
