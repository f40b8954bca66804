package server

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/wire"
)

// Fates lists, for each fate, the shards whose copies have met it.
type Fates map[member.Fate][]charter.Shard

// Lacking returns the shards in which the successor lacks writes that may have been acknowledged.
func (f Fates) Lacking() []charter.Shard { return f.either(member.Overruled, member.LeftBehind) }

// Frozen returns the shards whose copies keep such writes.
func (f Fates) Frozen() []charter.Shard { return f[member.LeftBehind] }

// SetAside returns the shards whose copies have given up any write.
func (f Fates) SetAside() []charter.Shard { return f.either(member.Trimmed, member.Overruled) }

func (f Fates) either(a, b member.Fate) []charter.Shard {
	return slices.Sorted(slices.Values(slices.Concat(f[a], f[b])))
}

// Adopt moves the disk into a successor union, or within its union to its server's new key. A retired server can get none, so its disk passes to any server of its firm.
//
// A disk with no incarnations keeps its owner, which may still be draining, since a later key can take it anyway ([rows.checkOwner]).
//
// A later disk may show that a successor must be founded again. So until this one has had an epoch there, it can be adopted into a rival.
func (o *Offline) Adopt(c *charter.Charter) (_ Fates, err error) {
	old := c.Of(o.Union)
	isOfRival := old == nil
	if isOfRival {
		if old, o.Server, err = o.origin(c); err != nil {
			return nil, err
		}
	}
	if old == nil || old.Member(o.Server) == nil {
		return nil, errors.New("this data directory belongs to no server of the charter's union, or of one that it succeeds: check --data and --charter")
	}
	var fates Fates
	named := c.Named(old.Member(o.Server).Name)
	heir, isRetired := named.ID, named.Standing != charter.Active
	switch {
	case old != c:
		fates, err = o.changeUnion(old, c, isOfRival)
	case heir != o.Server && len(o.rows.newest) > 0:
		o.release()
		o.Server = heir
	case c.Predecessor() == nil && !hasEarlierKey(c, heir) && !isRetired:
		err = errors.New("this charter is not that of a successor union, and gives the server no new key, nor retires it: fetch the newest, or put the succession in force with `ledgerwatch charter found`")
	}
	if isRetired && old == c && len(o.rows.newest) > 0 {
		o.release()
	}
	o.Union = c.Union()
	o.rows.disk.Set([]byte{rowOwner}, ownerRow(o.Union, o.Server))
	return fates, err
}

// release notes that the disk's owner has ended, so that another server may take over from it.
func (o *Offline) release() {
	o.rows.disk.Set(numbered(rowEarlierKey, uint32(o.Server)), []byte{1})
	o.rows.earlierKeys[o.Server] = true
}

func hasEarlierKey(c *charter.Charter, server charter.ID) bool {
	return slices.ContainsFunc(c.Servers(), func(id charter.ID) bool { return c.Replaces(server, id) })
}

// origin returns the version of a predecessor, and the server there, from which the disk was adopted into a rival of this successor, or nil.
func (o *Offline) origin(successor *charter.Charter) (*charter.Charter, charter.ID, error) {
	row, err := o.rows.disk.Get([]byte{rowOrigin})
	r := wire.NewReader(row)
	hash, version, server := r.Hash(), int(r.Uint32()), charter.ID(r.Uint32())
	if r.Done() != nil || version >= successor.Founding().Version() || successor.At(version).Hash() != hash {
		return nil, 0, err
	}
	return successor.At(version), server, err
}

// changeUnion keeps the proofs, the copies, and what shows how far they were vouched for, since the successor may never serve.
// It erases all else, so that no process of the old union can go on from the disk.
func (o *Offline) changeUnion(old, successor *charter.Charter, isOfRival bool) (Fates, error) {
	amendments, badAmendments := o.Amendments()
	remains, badShards := o.Remains()
	proofs, badProofs := o.proofRows()
	if err := errors.Join(badAmendments, badShards, badProofs); err != nil {
		return nil, err
	}
	for _, a := range amendments { // its ledgers name them
		if same, _ := old.Amend(a); same != old {
			return nil, errors.New("this disk has an amendment that the successor lacks, and so may have later writes too: describe it with `ledgerwatch backup --keep-disk` " +
				"and propose the successor again; only if the successor serves already, keep the disk, and start the server on an empty directory")
		}
	}
	o.rows.disk.DeleteRange([]byte{'A'}, []byte{rowShard})
	o.rows.disk.DeleteRange([]byte{rowShard + 1}, []byte{'Z' + 1})
	o.rows.disk.Set([]byte{rowNextSeal}, wire.AppendUint(nil, o.rows.nextSeal))
	origin := old.Hash()
	o.rows.disk.Set([]byte{rowOrigin}, wire.AppendUint(wire.AppendCount(origin[:], old.Version()), o.Server))
	o.store.TruncateLog(o.rows.nextSeal)
	for _, row := range proofs {
		o.rows.disk.Set(row[0], row[1])
	}
	fates := Fates{}
	return fates, o.rows.eachShard(func(s charter.Shard, row []byte) (err error) {
		if isOfRival {
			if row, err = member.Withdraw(s, o.store.Copy(s), row); err != nil {
				return err
			}
		}
		vouched, _ := json.Marshal(remains[s].Vouched) // it holds nothing that JSON cannot
		o.rows.disk.Set(numbered(rowVouched, uint32(s)), vouched)
		row, fate, err := member.Adopt(successor, s, o.store.Copy(s), row, remains[s].Vouched)
		o.rows.keepShard(s, row)
		fates[fate] = append(fates[fate], s)
		return err
	})
}

// proofRows returns the keys and values of the rows that hold proofs of guilt.
func (o *Offline) proofRows() (rows [][2][]byte, err error) {
	err = o.rows.each(rowHeldSince, func(name, since []byte) error {
		key := named(rowEvidence, string(name))
		file, err := o.rows.disk.Get(key)
		if kind := evidence.KindOf(file); kind == evidence.KindFork || kind == evidence.KindDeviation {
			rows = append(rows, [2][]byte{key, bytes.Clone(file)}, [2][]byte{named(rowHeldSince, string(name)), bytes.Clone(since)})
		}
		return err
	})
	return rows, err
}

func (o *Offline) vouchedBeforeAdoption(s charter.Shard) (v member.Vouched, err error) {
	row, err := o.rows.disk.Get(numbered(rowVouched, uint32(s)))
	if err == nil && row != nil {
		err = json.Unmarshal(row, &v)
	}
	return v, err
}
