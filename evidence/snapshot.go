package evidence

import (
	"errors"
	"fmt"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Snapshot is the receipt of a transaction that only reads. No ledger has such a one, so this shows each of its keys at its revision.
//
//	snapshot = revision, list of (key page salt[16])
type Snapshot struct {
	Revision uint64
	Keys     []KeyPage
}

// A KeyPage answers [QueryAt], from its key on. It has no row if the key is absent, and never a value.
type KeyPage struct {
	Key []byte
	Page
	Salt Salt // of the value, if the holder gives it
}

// QueryAt returns the query for a key as it is at a revision.
func QueryAt(key []byte, revision uint64) reference.Query {
	return reference.Query{Spans: reference.Spans{reference.Only(key)}, Through: revision, Live: true}
}

// Kind returns KindReceipt.
func (*Snapshot) Kind() Kind { return KindReceipt }

// Append appends the snapshot's encoding.
func (p *Snapshot) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendUint(b, p.Revision), p.Keys, func(k *KeyPage, b []byte) []byte {
		return append(k.Page.Append(wire.AppendBytes(b, k.Key)), k.Salt[:]...)
	})
}

// Read decodes the snapshot.
func (p *Snapshot) Read(r *wire.Reader) {
	p.Revision = r.UintBelow(reference.EndOfTime)
	p.Keys = wire.ReadList(r, reference.MaxTxnKeys, func(k *KeyPage, r *wire.Reader) {
		k.Key = r.Bytes(reference.MaxKey)
		k.Page.Read(r, new(QueryAt(k.Key, p.Revision)))
		r.Fill(k.Salt[:])
	})
}

// Open returns the receipts of the ledgers that the claims are about. It fails unless every page counts.
func (p *Snapshot) Open(c *charter.Checker) (ledgers []*epoch.Final, err error) {
	if len(p.Keys) == 0 {
		return nil, errors.New("the snapshot has no key")
	}
	for i := range p.Keys {
		k := &p.Keys[i]
		if err := k.Check(c, c.Charter().ShardOf(k.Key), string(k.Key), reference.WithVersions); err != nil {
			return nil, err
		}
		ledgers = append(ledgers, &epoch.Final{Epoch: k.Epoch, Vouches: *k.Claims[0].Receipt})
	}
	return ledgers, nil
}

func (j judge) snapshot(p *Snapshot) (*Verdict, error) {
	if _, err := p.Open(j.Checker); err != nil {
		return nil, err
	}
	v := &Verdict{Kind: KindReceipt, Server: p.Keys[0].Epoch.Leader()}
	lines := []string{
		"A genuine receipt for a transaction that only read, which proves no guilt.",
		fmt.Sprintf("FINAL: its keys at revision %d. It shows no branch, which follows from them.", p.Revision),
	}
	for i := range p.Keys {
		k := &p.Keys[i]
		f := reference.Finding{Key: k.Key}
		for _, row := range k.Rows {
			f.Record = row.Record
			v.Values = append(v.Values, StoredValue{Revision: f.Record.Revision, Digest: f.Record.Value, Salt: k.Salt})
		}
		lines = append(lines, fmt.Sprintf("  found:   %s, signed by %s and %s",
			describeFinding(&f), j.name(k.Claims[0].By.Seal.Server), j.name(k.Claims[1].By.Seal.Server)))
	}
	v.Text = strings.Join(lines, "\n")
	return v, nil
}
