package councillor

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// The kinds of row on the disk, each with the rest of its key and its value. Numbers in keys are eight bytes, big-endian.
const (
	unionRow       = 'U' // the union's hash
	haltRow        = 'H' // why the councillor has halted
	amendmentRow   = 'A' // number: the certified amendment
	summaryRow     = 'T' // the summary, and the decision on it
	certificateRow = 'C' // height: the certificate
	epochRow       = 'E' // shard: the row, and its path
	approvalRow    = 'P' // firm: the pending amendment that it has last signed
	depositRow     = 'S' // process: order, head
)

func numbered(kind byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kind}, number)
}

// Served returns the union in which a councillor has run on a disk, or the zero hash, and whether it has certified any epoch there.
func Served(d disk.Disk) (union wire.Hash, hasEpoch bool, err error) {
	row, err := d.Get([]byte{unionRow})
	copy(union[:], row)
	badScan := d.Scan([]byte{epochRow}, []byte{epochRow + 1}, func(_, _ []byte) bool {
		hasEpoch = true
		return false
	})
	return union, hasEpoch, cmp.Or(err, badScan)
}

func (n *Node) storeAmendments(c *charter.Charter, after int) {
	for i, certified := range c.Amendments(after) {
		n.disk.Set(numbered(amendmentRow, uint64(after+i+1)), certified)
	}
}

// storeTable changes the table, in memory and in the disk's next batch.
func (n *Node) storeTable(s summary, d charter.Decision, rows []*row) {
	var value []byte
	for _, w := range rows {
		if n.table.blocks[w.height] == nil {
			n.disk.Set(numbered(certificateRow, w.height), w.Decision.Certificate.Append(nil))
		}
		if old := n.table.put(w); old != nil && n.table.blocks[old.height] == nil {
			n.disk.Delete(numbered(certificateRow, old.height))
		}
		value = w.Decision.Path.Append(w.append(value[:0]))
		n.disk.Set(numbered(epochRow, uint64(w.Shard)), value)
	}
	n.table.summary, n.table.decision = s, d
	n.disk.Set([]byte{summaryRow}, d.Append(s.append(nil)))
	n.goByTable()
}

func (n *Node) goByTable() {
	n.inForce, n.isStale = n.newest.Beside(n.newest.Charter().At(n.table.version)), n.table.hasStale()
}

func (n *Node) load(key *keys.Private) error {
	c, stored := n.newest.Charter(), n.table.version
	union := c.Union()
	var err error
	each := func(kind byte, take func(value []byte) error) {
		if err == nil {
			err = disk.Each(n.disk, kind, func(_, value []byte) error { return take(bytes.Clone(value)) })
		}
	}
	each(unionRow, func(value []byte) error {
		if !bytes.Equal(value, union[:]) {
			return errors.New("the data folder is that of a councillor of another union: check that it and the charter belong together")
		}
		return nil
	})
	each(haltRow, func(value []byte) error { return halted(string(value)) })
	each(amendmentRow, func(value []byte) (err error) {
		stored++
		c, err = c.Amend(value)
		return err
	})
	each(summaryRow, n.loadSummary)
	each(certificateRow, n.loadCertificate)
	each(epochRow, n.loadRow)
	each(depositRow, n.loadDeposit)
	if err != nil {
		return err
	}
	if err := reference.Knows(c.Rules()); err != nil {
		return err
	}
	if t := n.table; t.version > c.Version() || t.height > 0 && t.hashWith(nil) != t.table {
		return disk.Damage("the council's table is not the one that was certified")
	}
	if n.signer = charter.NewSigner(c, key); !c.Is(n.signer.Member, charter.Councillor) {
		return fmt.Errorf("no councillor of union %q has the key %s: use a charter that has the amendment which names it", c.Name(), key.Public())
	}
	n.newest.Learn(c)
	n.goByTable()
	n.disk.Set([]byte{unionRow}, union[:])
	n.storeAmendments(c, stored)
	return disk.CommitAndSync(n.disk)
}

func (n *Node) loadSummary(value []byte) error {
	r := wire.NewReader(value)
	n.table.read(r)
	n.table.decision.Read(r)
	return r.Done()
}

func (n *Node) loadCertificate(value []byte) error {
	c, r := new(charter.Certificate), wire.NewReader(value)
	c.Read(r)
	n.table.blocks[c.Height] = &use{certificate: c}
	return r.Done()
}

func (n *Node) loadRow(value []byte) error {
	w, r := new(row), wire.NewReader(value)
	w.read(r)
	w.Decision.Path.Read(r)
	w.Decision.Certificate = n.table.certificate(w.height)
	if w.Decision.Certificate == nil || int(w.Shard) >= len(n.table.rows) {
		return disk.Damage("the epoch of shard %d has no certificate", w.Shard)
	}
	n.table.put(w)
	return r.Done()
}

func (n *Node) loadDeposit(value []byte) error {
	r := wire.NewReader(value)
	d := deposit{order: r.Uint()}
	d.head.Read(r)
	server := d.head.Seal.Server
	n.deposits[server] = append(n.deposits[server], d)
	slices.SortFunc(n.deposits[server], func(a, b deposit) int { return cmp.Compare(a.order, b.order) })
	return r.Done()
}
