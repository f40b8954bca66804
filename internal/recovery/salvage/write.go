package salvage

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/storage/triewalk"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// Name returns the name for the file of a copy, or "" if the copy has no write beyond the cut.
// The same writes get the same name, so a server that starts again after a crash makes no second file.
// Other writes get another, also if they end at the same entry: a copy may have a gap, where a later one has the entries or the records.
func Name(c *store.Copy, cut Cut) string {
	var last uint64
	contents := sha256.New()
	add := func(p reference.Point) {
		last = max(last, p.Index)
		contents.Write(p.Hash[:])
	}
	for e := range c.EntriesAbove(cut.Kept) {
		if slices.ContainsFunc(e.Requests, func(q reference.Request) bool { return writtenKeys(&q) != nil }) {
			add(e.Point())
		}
	}
	if hasExpired(c, cut) {
		add(c.Ran())
	}
	if last == 0 {
		return ""
	}
	return fmt.Sprintf("shard-%d-entries-%d-%d-%x%s", cut.Shard, cut.Kept+1, last, contents.Sum(nil)[:8], Extension)
}

// hasExpired reports whether the records reflect entries beyond the cut that the copy no longer has.
func hasExpired(c *store.Copy, cut Cut) bool {
	next := cut.Kept + 1
	for e := range c.EntriesAbove(cut.Kept) {
		if e.Index != next || next > c.Ran().Index {
			break
		}
		next++
	}
	return next <= c.Ran().Index
}

// Write writes the file of all that a copy holds beyond a cut. It does not change the copy, whose store must have a charter.
func Write(to io.Writer, by charter.Signer, c *store.Copy, cut Cut, now reference.Time) error {
	digest := sha256.New()
	w := &writer{out: bufio.NewWriterSize(io.MultiWriter(to, digest), 1<<20), copy: c, cut: cut, seen: map[string]bool{}}
	_, _ = w.out.WriteString(magic) // Flush reports any error
	header := Header{by.Union, by.Member, cut, c.Ran().Index, now}
	if header.Ran > cut.Kept {
		if w.records = c.Records(); w.records == nil {
			return errors.Join(errors.New("the copy's records cannot be read"), c.Err())
		}
	}
	w.part(partHeader, header.append(nil))
	err := w.ledger()
	if err == nil && hasExpired(c, cut) {
		err = w.checkpoint()
	}
	if err = errors.Join(err, c.Err(), w.out.Flush()); err != nil {
		return err
	}
	signature := by.Sign(keys.ForSalvage, wire.Hash(digest.Sum(nil)))
	_, err = to.Write(signature[:])
	return err
}

type writer struct {
	out     *bufio.Writer
	copy    *store.Copy
	records store.Records // nil unless they go beyond the cut
	cut     Cut
	seen    map[string]bool // the keys that the ledger names
}

func (w *writer) part(kind byte, body []byte) {
	_, _ = w.out.Write(wire.AppendBytes([]byte{kind}, body)) // Flush reports any error
}

// ledger writes the entries, the records of the keys that they name, and the receipts.
func (w *writer) ledger() error {
	for bare := range w.copy.EntriesAbove(w.cut.Kept) {
		e := w.copy.Find(bare.Point())
		if e == nil {
			return fmt.Errorf("entry %d cannot be read", bare.Index)
		}
		w.part(partEntry, e.AppendWhole(nil))
		for i := range e.Requests {
			for _, key := range writtenKeys(&e.Requests[i]) {
				if err := w.recordOf(key); err != nil {
					return err
				}
			}
		}
	}
	for f, ok := w.copy.FinalAfter(w.cut.Kept); ok; f, ok = w.copy.FinalAfter(f.Index) {
		w.part(partReceipt, f.Proof)
	}
	return nil
}

func (w *writer) recordOf(key []byte) error {
	if w.records == nil || w.seen[string(key)] {
		return nil
	}
	r, err := w.records.Lookup(key)
	w.record(r)
	w.seen[string(key)] = true
	return err
}

// checkpoint writes the records whose entries have expired. A key that has changed since the checkpoint is in the ledger.
func (w *writer) checkpoint() error {
	at := w.records.Checkpoint()
	nodes := w.copy.Nodes(at)
	if nodes == nil {
		return fmt.Errorf("the checkpoint at entry %d cannot be read", at.Index)
	}
	var malformed error
	_, err := triewalk.From(nodes, trie.Ref{Hash: at.Root}, wire.Hash{}, func(item *trie.Item) bool {
		if reference.IsRecordKey(item.Key) {
			var state reference.KeyState
			state, malformed = reference.ParseKeyState(item.Value)
			w.record(state.Record)
		}
		return malformed == nil
	})
	return errors.Join(err, malformed)
}

func (w *writer) record(r reference.Record) {
	if r.Index <= w.cut.Kept {
		return
	}
	encoded := store.Bare{Copy: w.copy}.Version(r.Link())
	if v, err := reference.ParseVersion(encoded); err != nil {
		w.part(partUnnamed, r.Append(nil))
	} else if !w.seen[string(v.Write.Key)] {
		w.part(partRecord, wire.AppendBytes(wire.AppendBytes(nil, encoded), w.copy.Value(&r)))
	}
}
