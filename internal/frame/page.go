package frame

import (
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A PageAsk asks a member to sign a claim about a range of keys. Decoding checks the query's receipt.
type PageAsk struct {
	ID    uint64
	Query export.Query
	// Seconds says that another member has given a page that ends at To. This one is to sign for the same keys, and send no rows.
	Seconds bool
	To      []byte

	At export.Moment // set by decoding
}

func (*PageAsk) kind() kind { return kindPageAsk }

func (f *PageAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendBytes(wire.AppendBool(f.Query.Append(wire.AppendUint(b, f.ID)), f.Seconds), f.To)
}

func (f *PageAsk) read(r *wire.Reader, c *coder) {
	f.ID = r.Uint()
	f.Query.Read(r)
	f.Seconds, f.To = r.Bool(), r.Bytes(reference.MaxKey+1)
	c.must(r, func() (err error) {
		f.At, err = f.Query.Open(c.checker)
		return err
	})
}

// A Page answers the [PageAsk] with its ID. The signature is zero if the member refuses. The asker checks it.
type Page struct {
	ID        uint64
	Page      export.Page
	Signature keys.Signature
}

func (*Page) kind() kind { return kindPage }

func (f *Page) size() (n int) {
	for _, row := range f.Page.Rows {
		n += 512 + len(row.Write.Key) + len(row.Value)
	}
	return n
}

func (f *Page) append(b []byte, _ *coder) []byte {
	return append(f.Page.Append(wire.AppendUint(b, f.ID)), f.Signature[:]...)
}

func (f *Page) read(r *wire.Reader, _ *coder) {
	f.ID = r.Uint()
	f.Page.Read(r)
	r.Fill(f.Signature[:])
}
