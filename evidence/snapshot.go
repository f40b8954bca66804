package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Snapshot is the receipt of a transaction that only reads, and that no ledger has. All three members of each key's shard
// say what the key was at its revision, which is its deadline. Its branch follows from that.
//
//	snapshot = transaction, list of (key page claim salt[16])
type Snapshot struct {
	Txn  *reference.Txn
	Keys []KeyPage // in order
}

// A KeyPage answers [QueryAt], from its key on. It has no row if the key is absent, and never a value.
type KeyPage struct {
	Key []byte
	Page
	Third BackedClaim // of the member that has not signed the page
	Salt  Salt        // of the value, if the holder gives it
}

// QueryAt returns the query for a key as it is at a revision.
func QueryAt(key []byte, revision uint64) reference.Query {
	return reference.Query{Spans: reference.Spans{reference.Only(key)}, Through: revision, Live: true}
}

// Kind returns KindReceipt.
func (*Snapshot) Kind() Kind { return KindReceipt }

// Append appends the snapshot's encoding.
func (p *Snapshot) Append(b []byte) []byte {
	return wire.AppendList(p.Txn.Append(b), p.Keys, func(k *KeyPage, b []byte) []byte {
		return append(k.Third.appendToPage(k.Page.Append(wire.AppendBytes(b, k.Key))), k.Salt[:]...)
	})
}

// Read decodes the snapshot.
func (p *Snapshot) Read(r *wire.Reader) {
	p.Txn = new(reference.Txn)
	p.Txn.Read(r)
	p.Keys = wire.ReadList(r, reference.MaxTxnKeys, func(k *KeyPage, r *wire.Reader) {
		k.Key = r.Bytes(reference.MaxKey)
		q := new(QueryAt(k.Key, uint64(p.Txn.Deadline)))
		k.Page.Read(r, q)
		k.Third.readFromPage(r, q)
		r.Fill(k.Salt[:])
	})
}

// Open returns the receipts of the ledgers that the claims are about. It fails unless three members have signed for each key of the transaction.
func (p *Snapshot) Open(c *charter.Checker) (ledgers []*epoch.Final, err error) {
	switch t := p.Txn; {
	case slices.ContainsFunc(t.Actions, func(a reference.Action) bool { return a.Op != reference.Get }):
		return nil, errors.New("the transaction does more than read")
	case len(t.Consents) > 0: // which no shard has checked
		return nil, errors.New("a transaction that no shard has seen has consents")
	case !slices.EqualFunc(p.Keys, t.Keys(), func(k KeyPage, key []byte) bool { return bytes.Equal(k.Key, key) }):
		return nil, errors.New("the keys are not those of the transaction")
	case c.Charter().Member(t.Client) == nil:
		return nil, charter.ErrEarly
	case !t.Signed(c):
		return nil, errors.New("the transaction is not signed by its client")
	}
	for i := range p.Keys {
		k := &p.Keys[i]
		if err := k.check(c); err != nil {
			return nil, err
		}
		ledgers = append(ledgers, &epoch.Final{Epoch: k.Epoch, Vouches: *k.Claims[0].Receipt})
	}
	return ledgers, nil
}

func (k *KeyPage) check(c *charter.Checker) error {
	if k.Third.By.Seal.Server == k.Claims[1].By.Seal.Server {
		return errors.New("a key is not signed for by three members of its shard")
	}
	shard, other := c.Charter().ShardOf(k.Key), k.Page
	other.Claims[1] = k.Third
	if err := k.Check(c, shard, string(k.Key), reference.WithVersions); err != nil {
		return err
	}
	return other.Check(c, shard, string(k.Key), reference.WithVersions)
}

// finding returns a key of the transaction as it was.
func (p *Snapshot) finding(key []byte) (f reference.Finding, salt Salt) {
	k := &p.Keys[slices.IndexFunc(p.Keys, func(k KeyPage) bool { return bytes.Equal(k.Key, key) })]
	if f.Key = key; len(k.Rows) > 0 {
		f.Record = k.Rows[0].Record
	}
	return f, k.Salt
}

func (j judge) snapshot(p *Snapshot) (*Verdict, error) {
	if _, err := p.Open(j.Checker); err != nil {
		return nil, err
	}
	outcome := reference.Verdict{State: reference.Committed, Revision: uint64(p.Txn.Deadline)}
	outcome.Else = slices.ContainsFunc(p.Txn.If, func(c reference.Comparison) bool {
		f, _ := p.finding(c.Key)
		return !c.Holds(&f.Record)
	})
	v, lines := &Verdict{Kind: KindReceipt, Server: p.Keys[0].Epoch.Leader()}, j.describeTxn(p.Txn, &outcome)
	for i := range p.Keys {
		f, salt := p.finding(p.Keys[i].Key)
		if lines = append(lines, "  found:   "+describeFinding(&f)); f.Record.Exists() {
			v.Values = append(v.Values, StoredValue{Revision: f.Record.Revision, Digest: f.Record.Value, Salt: salt})
		}
	}
	for i := range p.Keys {
		e := p.Keys[i].Epoch
		names := describeSeats(j.Charter(), &e.Seats)
		line := fmt.Sprintf("Servers %s, %s and %s signed what was found in shard %d, epoch %d. It only read, so no ledger has it.", names[0], names[1], names[2], e.Shard, e.Number)
		if !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	v.Text = strings.Join(lines, "\n")
	return v, nil
}
