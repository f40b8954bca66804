package frame

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/wire"
)

// A PageAsk asks a replica for a page of a shard, for a listing or an export.
type PageAsk struct {
	ID    uint64 // the asker's name for it
	Shard charter.Shard
	Ask   export.Ask
}

func (*PageAsk) kind() kind { return kindPageAsk }

func (f *PageAsk) append(b []byte, _ *coder) []byte {
	return f.Ask.Append(wire.AppendUint(wire.AppendUint(b, f.ID), f.Shard))
}

func (f *PageAsk) read(r *wire.Reader, c *coder) {
	f.ID, f.Shard = r.Uint(), readShard(r, c)
	f.Ask.Read(r)
}

// A Page answers a PageAsk with the encoding of an [export.Page], which whoever waits for it checks.
type Page struct {
	ID   uint64
	Page []byte
}

func (*Page) kind() kind  { return kindPage }
func (f *Page) size() int { return len(f.Page) }

func (f *Page) append(b []byte, _ *coder) []byte {
	return wire.AppendBytes(wire.AppendUint(b, f.ID), f.Page)
}

func (f *Page) read(r *wire.Reader, _ *coder) { f.ID, f.Page = r.Uint(), r.Bytes(export.MaxPage) }
