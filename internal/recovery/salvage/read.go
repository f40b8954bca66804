package salvage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Why a file is refused.
var (
	ErrNotSalvage = errors.New("this is not a salvage file")
	ErrNewer      = errors.New("this salvage file has a format that this program does not know: use the release that wrote it")
	ErrOtherUnion = errors.New("this salvage file is from no server of the charter's union: check --charter, or fetch the newest")
	ErrDamaged    = errors.New("this salvage file is damaged, or was changed after its server signed it: copy it from the server again")
	ErrForged     = errors.New("this salvage file is forged: its server has signed it, but it has")
)

// A File is a salvage file that has been checked.
type File struct {
	Header
	Writes []Lost // in the ledger's order
	// Unnamed are the records of which only hashes are left.
	Unnamed []reference.Record
	// IsWhole says that it has every entry from the cut to its last, and no rival ones.
	IsWhole bool
	// End is the newest time in its ledger and its records.
	End reference.Time
	// IsUndeleted is the caller's word that no client has deleted or reverted its keys since they were lost. It counts only where the shard has kept no trace of that.
	IsUndeleted bool
}

// A Lost write is one that its shard may have given up.
type Lost struct {
	Index uint64 // of its entry
	Era   int
	// Charter is the least version by which the shard may have judged it.
	Charter int
	// Request is the client's. For a transaction it has only the client, the key and what was done to that, which may be an Add.
	Request reference.Request
	Value   []byte    // of a put, or the sum that an add left
	By      int64     // what an add adds
	Txn     wire.Hash // zero unless it is part of one
	// IsConfirmed says that a receipt shows that its entry was final. Any other may have been acknowledged too, as a server stores receipts late.
	IsConfirmed bool
	// Version is set if the server had run it, and it left the key's newest version.
	Version *reference.Version
}

// Read checks a file: the server's signature, each receipt, each client's signature, and each value.
// A request in an entry that its client has not signed had no effect, and is left out.
func Read(c *charter.Checker, file []byte) (*File, error) {
	switch {
	case !bytes.HasPrefix(file, []byte(magicPrefix)):
		return nil, ErrNotSalvage
	case len(file) < len(magic)+len(keys.Signature{}):
		return nil, ErrDamaged
	case !bytes.HasPrefix(file, []byte(magic)):
		return nil, ErrNewer
	}
	end := len(file) - len(keys.Signature{})
	in, p := wire.NewReader(file[len(magic):end]), &parser{final: map[reference.Point]bool{}}
	kind, header := in.Byte(), wire.NewReader(in.Bytes(end))
	if p.Header.read(header); kind != partHeader || header.Done() != nil {
		return nil, ErrDamaged
	}
	union := c.Charter().Of(p.Union)
	if union == nil || !union.Is(p.Server, charter.Server) || int(p.Shard) >= union.Shards() {
		return nil, ErrOtherUnion
	}
	if p.checker = charter.NewChecker(union); !p.checker.Signed(p.Server, keys.ForSalvage, wire.Sum(file[:end]), keys.Signature(file[end:])) {
		return nil, ErrDamaged
	}
	for len(in.Rest()) > 0 {
		if err := p.part(in.Byte(), in.Bytes(end)); err != nil {
			return nil, fmt.Errorf("%w %w", ErrForged, err)
		}
	}
	p.listEntries()
	p.listRecords()
	slices.SortStableFunc(p.Writes, func(a, b Lost) int { return cmp.Compare(a.Index, b.Index) })
	return &p.File, nil
}

type parser struct {
	File
	checker   *charter.Checker
	entries   []*reference.Entry
	records   []Lost
	final     map[reference.Point]bool
	lastFinal uint64
}

func (p *parser) part(kind byte, body []byte) error {
	r := wire.NewReader(body)
	switch kind {
	case partReceipt:
		f, err := ranking.OpenFinal(p.checker, body)
		if err != nil || f.Epoch.Shard != p.Shard {
			return errors.New("a false receipt")
		}
		point := f.Vouches[0].Point
		p.final[point], p.lastFinal = true, max(p.lastFinal, point.Index)
		return nil
	case partEntry:
		e := new(reference.Entry)
		e.ReadWhole(r)
		for i := range e.Requests {
			if r.Err() == nil && !e.Requests[i].Carries(e.Values[i]) {
				return errors.New("a value that its request does not name")
			}
		}
		p.entries = append(p.entries, e)
	case partRecord:
		if err := p.record(r.Bytes(len(body)), r.Bytes(len(body))); err != nil {
			return err
		}
	case partUnnamed:
		var record reference.Record
		record.Read(r)
		p.Unnamed = append(p.Unnamed, record)
	default:
		r.Fail("an unknown kind")
	}
	if r.Done() != nil {
		return errors.New("a malformed part")
	}
	return nil
}

func (p *parser) record(encoded []byte, value reference.Value) error {
	v, err := reference.ParseVersion(encoded)
	if err != nil || !v.Signed(p.checker) || !p.isOwn(v.Write.Key) {
		return errors.New("a record that no client has signed for this shard")
	}
	w := Lost{Index: v.Index, Era: v.Write.Era, Request: v.Write, Version: v}
	if record := v.Record(); record.Exists() {
		if !record.Holds(value) {
			return errors.New("a value that its record does not name")
		}
		w.Value = value.Data()
	}
	if v.Part != nil {
		w.Txn, w.Request.Op, w.By = v.Transaction(), v.Part.Action.Op, v.Part.Action.By
	}
	p.records, p.End = append(p.records, w), max(p.End, reference.Time(v.Revision))
	return nil
}

func (p *parser) isOwn(key []byte) bool { return p.checker.Charter().ShardOf(key) == p.Shard }

func (p *parser) listEntries() {
	slices.SortStableFunc(p.entries, func(a, b *reference.Entry) int { return cmp.Compare(a.Index, b.Index) })
	for _, e := range slices.Backward(p.entries) {
		if p.final[e.Point()] {
			p.final[e.Before()] = true
		}
	}
	p.IsWhole = true
	listed := map[wire.Hash]bool{} // a transaction takes several steps
	for n, e := range p.entries {
		p.IsWhole, p.End = p.IsWhole && e.Index == p.Kept+1+uint64(n), max(p.End, e.Time)
		for i, q := range e.Requests {
			w := Lost{Index: e.Index, Era: q.Era, Request: q, IsConfirmed: p.final[e.Point()]}
			if e.Time != 0 {
				w.Charter = e.Charter
			}
			switch {
			case writtenKeys(&q) == nil:
			case q.Op == reference.Transact:
				if txn := q.Step.Txn; !listed[txn.ID()] && p.isSigned(txn.Signed) {
					listed[txn.ID()] = true
					p.listActions(w, e.Values[i])
				}
			case p.isOwn(q.Key) && p.isSigned(q.Signed):
				if q.Op == reference.Put {
					w.Value = e.Values[i].Data()
				}
				p.Writes = append(p.Writes, w)
			}
		}
	}
}

// isSigned allows for a ledger from a union that the file's succeeds.
func (p *parser) isSigned(isSignedIn func(*charter.Checker) bool) bool {
	for c := p.checker; !isSignedIn(c); c = c.Beside(c.Charter().Predecessor()) {
		if c.Charter().Predecessor() == nil {
			return false
		}
	}
	return true
}

// listActions lists what either branch of a step's transaction writes in this shard.
func (p *parser) listActions(step Lost, beside reference.Value) {
	txn, values := step.Request.Step.Txn, map[wire.Hash][]byte{}
	for a, value := range step.Request.Step.Values(beside) {
		values[a.Value] = value.Data()
	}
	for _, a := range txn.Actions {
		if a.Op != reference.Get && p.isOwn(a.Key) {
			w := step
			w.Request, w.Txn, w.Value, w.By = reference.Request{Op: a.Op, Client: txn.Client, Key: a.Key}, txn.ID(), values[a.Value], a.By
			p.Writes = append(p.Writes, w)
		}
	}
}

// listRecords puts each record in the place of the request that left it.
func (p *parser) listRecords() {
	type name struct {
		key    string
		signed wire.Hash
	}
	nameOf := func(w *Lost) name {
		if w.IsInTxn() {
			return name{string(w.Request.Key), w.Txn}
		}
		return name{string(w.Request.Key), w.Request.Digest()}
	}
	recorded := map[name]bool{}
	for i := range p.records {
		w := &p.records[i]
		w.IsConfirmed, recorded[nameOf(w)] = w.Index <= p.lastFinal, true
	}
	p.Writes = append(slices.DeleteFunc(p.Writes, func(w Lost) bool { return recorded[nameOf(&w)] }), p.records...)
}

// IsInTxn reports whether the write is part of a transaction.
func (w *Lost) IsInTxn() bool { return w.Txn != wire.Hash{} }
