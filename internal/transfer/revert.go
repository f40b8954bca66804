package transfer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// RevertOptions say which keys to set back, and to what.
type RevertOptions struct {
	Prefix []byte
	// Export is the file whose records the keys are to hold. If it is nil, they are to be as they were at Revision.
	Export   io.Reader
	Revision uint64
	// AsOf is the revision at which the keys are compared with that, or 0 for a fresh one.
	AsOf uint64
}

// A Reversal is the writes that set some keys back. Each applies only if its key is still as it was at AsOf.
type Reversal struct {
	AsOf    uint64   `json:"as_of,string"`
	Same    int      `json:"same"`             // records that need no write
	Limits  string   `json:"limits,omitempty"` // which keys it is of, if the access rules have left out any
	Changes []Change `json:"changes"`          // in order of keys

	prefix []byte
}

// A Change is one key's.
type Change struct {
	// Record is the key at AsOf, without its value. Its Revision is 0 if it was absent.
	gateway.Record
	Op string        `json:"op"` // put or delete
	To gateway.Value `json:"to,omitzero"`
	// LeftAlone says why it is not made, and IsDone that it has been.
	LeftAlone string `json:"left_alone,omitempty"`
	IsDone    bool   `json:"done,omitempty"`

	isRepeat bool // its write was told the outcome of an earlier one
}

// A present record has the digest of its value in place of that.
type present struct {
	gateway.Record
	digest wire.Hash
}

// holds reports whether the record has a value, with a lease or without one. A lease decides whether the record stays.
func (p *present) holds(value []byte, isLeased bool) bool {
	return p.digest == wire.Sum(value) && p.Leased == isLeased
}

// A planner compares the present records with those that are wanted, as those come.
type planner struct {
	*Gateway
	RevertOptions
	Reversal
	unmatched map[string]present
	isWanted  map[string]bool
	// mayLack says that the export may have left out a record, which then is not deleted.
	mayLack func(*gateway.Record) bool
	// mayOmitLeases says that the file is JSON lines, whose earlier programs and authors do not say which keys had a lease.
	mayOmitLeases bool
}

// PlanRevert works out a reversal, and writes nothing. It holds each key in memory, and the values that are to be put.
func (g *Gateway) PlanRevert(ctx context.Context, o RevertOptions) (*Reversal, error) {
	p := &planner{Gateway: g, RevertOptions: o, isWanted: map[string]bool{}, mayLack: func(*gateway.Record) bool { return false }}
	p.prefix = o.Prefix
	if err := p.listPresent(ctx); err != nil {
		return nil, err
	}
	var err error
	if o.Export != nil {
		err = p.readExport(bufio.NewReaderSize(o.Export, 64<<10))
	} else {
		err = p.listEarlier(ctx)
	}
	if err != nil {
		return nil, err
	}
	for _, now := range p.unmatched {
		p.add(Change{Record: now.Record, Op: "delete"})
	}
	slices.SortFunc(p.Changes, func(a, b Change) int { return bytes.Compare(a.Key(), b.Key()) })
	return &p.Reversal, nil
}

func (p *planner) listPresent(ctx context.Context) (err error) {
	if p.Reversal.AsOf, p.Changes = p.RevertOptions.AsOf, []Change{}; p.Reversal.AsOf == 0 {
		cut, err := p.Snapshot(ctx)
		if p.Reversal.AsOf = cut.Revision; err != nil {
			return err
		}
	}
	if p.Revision > p.Reversal.AsOf {
		return fmt.Errorf("revision %d is later than %d, from which the keys are to go back", p.Revision, p.Reversal.AsOf)
	}
	p.unmatched, p.Limits, err = p.listAt(ctx, p.Prefix, p.Reversal.AsOf)
	return err
}

// listAt returns the records with a prefix at a revision, or at a fresh one if that is 0.
func (g *Gateway) listAt(ctx context.Context, prefix []byte, revision uint64) (all map[string]present, limits string, err error) {
	all = map[string]present{}
	limits, err = g.List(ctx, &Listing{Prefix: prefix, Revision: revision, Values: true}, func(records []gateway.Record) error {
		for _, r := range records {
			digest := wire.Sum(r.Bytes())
			r.Value = gateway.Value{}
			all[string(r.Key())] = present{r, digest}
		}
		return nil
	})
	return all, limits, err
}

func (p *planner) listEarlier(ctx context.Context) error {
	hadKeys := false
	limits, err := p.List(ctx, &Listing{Prefix: p.Prefix, Revision: p.Revision, Values: true}, func(records []gateway.Record) error {
		for _, r := range records {
			hadKeys = true
			p.want(r.Key(), r.Bytes(), r.Leased, r.Revision)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("%w\nFor a revision that the union no longer keeps, give an export from `ledgerwatch archive export`", err)
	} else if limits != p.Limits {
		return errors.New("an amendment has changed what this gateway may read: run this again")
	} else if !hadKeys && reference.Time(p.Reversal.AsOf).Sub(reference.Time(p.Revision)) > p.charter().Limits().History {
		return fmt.Errorf("revision %d is older than the union keeps any, and has no key with the prefix: check its digits, or delete every key with `ledgerwatch clear`", p.Revision)
	}
	return nil
}

func (p *planner) readExport(in *bufio.Reader) (err error) {
	var newest uint64
	isDeleted, readers := map[string]bool{}, allReaders(p.charter())
	take := func(l *line) error {
		readers.saw(l.key())
		var revision uint64
		if l.Past != nil && len(l.Past.Versions) > 0 {
			revision = l.Past.Versions[0].Revision
		}
		newest = max(newest, revision)
		switch key := l.key(); {
		case !l.hasValue() && !l.Deleted || !bytes.HasPrefix(key, p.Prefix) || export.IsReserved(key):
		case p.isWanted[string(key)] || isDeleted[string(key)]:
			return fmt.Errorf("the file has %q twice", key)
		case l.Deleted:
			isDeleted[string(key)] = true
		default:
			p.want(key, l.value(), l.Leased, revision)
		}
		return nil
	}
	var origin export.Origin
	title, _ := in.Peek(len(export.Title))
	if p.mayOmitLeases = string(title) != export.Title; !p.mayOmitLeases {
		origin, err = p.readSigned(in, take)
	} else if origin, err = readLines(in, take); origin.ID != "" { // it was exported, and not written by hand
		isOwn := origin.Union == p.charter().Union().String()
		isKnown := knowsRulesOf(p.charter(), origin.Union)
		p.mayLack = func(r *gateway.Record) bool {
			isOlder := isOwn && r.Created <= newest // and so would be in the file, unless its line was taken out
			mayBeHidden := !strings.HasPrefix(origin.ID, archivesID) && (!isKnown || readers.mayLack(r.Key()))
			return !isDeleted[string(r.Key())] && (isOlder || mayBeHidden)
		}
	}
	switch {
	case err != nil:
		return err
	case !origin.Part.IsWhole():
		return fmt.Errorf("the export has only part %s of the shards: give a whole one", origin.Part)
	case origin.Since != "":
		return errors.New("the export has only what changed since another: give a full one")
	case !bytes.HasPrefix(p.Prefix, origin.Prefix):
		return fmt.Errorf("the export has only the keys that begin with %q: give that as the prefix, or a longer one", origin.Prefix)
	}
	return nil
}

func (p *planner) readSigned(in io.Reader, take func(*line) error) (origin export.Origin, err error) {
	r, err := openExport(in, p.charter())
	if err != nil {
		return origin, err
	}
	report, err := r.ReadAll(takingLines(r, take))
	if err != nil {
		return origin, err
	}
	p.mayLack = func(now *gateway.Record) bool { return !r.Has(r.Union(), now.Key()) }
	return report.Origin, nil
}

// want takes a record that a key is to hold. One that had a lease is not put back, since nothing would ever end it: a lock would stay held.
func (p *planner) want(key, value []byte, isLeased bool, revision uint64) {
	now, exists := p.unmatched[string(key)]
	delete(p.unmatched, string(key))
	p.isWanted[string(key)] = true
	if exists && (now.holds(value, isLeased) || now.holds(value, !isLeased) && now.Revision == revision) {
		p.Same++
		return
	}
	now.KeyText, now.KeyOther = spell(key)
	c := Change{Record: now.Record, Op: "put", To: gateway.SpellValue(value)}
	if isLeased {
		c.LeftAlone = "it had a lease, and would come back without one"
	} else if now.Leased && p.mayOmitLeases {
		c.LeftAlone = "it is held with a lease, and the file may not say whether it had one"
	}
	p.add(c)
}

// add leaves out the records of leases. To delete one would end its lease early, and leave its keys for ever.
func (p *planner) add(c Change) {
	if p.charter().IsLeaseRecord(c.Key()) {
		return
	}
	may := func(right charter.Right) bool { return p.charter().May(p.client, right, c.Key()) }
	switch isAbsent := c.Revision == 0; {
	case p.charter().IsInBooks(c.Key()) && (!isAbsent || string(c.To.Bytes()) != "0"):
		c.LeftAlone = "it belongs to balanced books, which only payments change"
	case !may(charter.Read) || !may(charter.Write) && !(isAbsent && may(charter.Create)):
		c.LeftAlone = "this gateway may not write it"
	case c.Op == "delete" && p.mayLack(&c.Record):
		c.LeftAlone = "the export's reader may not have seen it"
	}
	p.Changes = append(p.Changes, c)
}

// Revert makes a reversal's changes, and notes in each what became of it. It is safe to run again.
func (g *Gateway) Revert(ctx context.Context, r *Reversal) error {
	if err := g.noteEmptying(ctx, r.prefix); err != nil {
		return err
	}
	g.Progress.begin("set back", 0, "")
	err := each(ctx, len(r.Changes), g.Parallel, func(ctx context.Context, i int) error {
		c := &r.Changes[i]
		if c.LeftAlone != "" || ctx.Err() != nil {
			return context.Cause(ctx)
		}
		err := retry(ctx, g.Patience, func() error { return g.write(ctx, c, r.AsOf) })
		problem, _ := errors.AsType[*gateway.Problem](err)
		switch g.Progress.add(1, 0); {
		case err == nil:
			c.IsDone = true
		case is(err, gateway.Conflict) || is(err, gateway.Absent):
			c.LeftAlone = writtenSince
		case is(err, gateway.Denied):
			c.LeftAlone = problem.Reason
		default:
			return fmt.Errorf("key %q: %w", c.Key(), err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return g.checkReverted(ctx, r)
}

const writtenSince = "it has been written since"

// checkReverted counts a repeated write as done only if its key shows it, since that is told its first outcome, whatever has come since.
// Any other has set its key back just now, and later writes build on that.
func (g *Gateway) checkReverted(ctx context.Context, r *Reversal) error {
	if !slices.ContainsFunc(r.Changes, func(c Change) bool { return c.isRepeat }) {
		return nil
	}
	all, _, err := g.listAt(ctx, r.prefix, 0)
	if err != nil {
		return fmt.Errorf("cannot check the keys: %w", err)
	}
	for i := range r.Changes {
		c := &r.Changes[i]
		now, exists := all[string(c.Key())]
		if isRight := exists == (c.Op == "put") && (!exists || now.holds(c.To.Bytes(), false)); c.isRepeat && !isRight {
			c.IsDone, c.LeftAlone = false, writtenSince
		}
	}
	return nil
}

// write has an idempotency key, so that a repeat is told the first outcome, and a late one undoes no later delete.
func (g *Gateway) write(ctx context.Context, c *Change, asOf uint64) error {
	name := wire.Sum(wire.AppendBytes(wire.AppendBytes(wire.AppendUint([]byte(c.Op), asOf), c.Key()), c.To.Bytes()))
	method, header := http.MethodPut, http.Header{gateway.IdempotencyHeader: {"revert-" + name.String()}}
	if c.Op == "delete" {
		method = http.MethodDelete
	}
	if c.Revision == 0 {
		deleted, err := g.revisionAt(ctx, c.Key(), asOf)
		if err != nil {
			return err
		}
		header.Set("If-Match", front.ETag(reference.StillAbsent+deleted)) // plain absence would undo a later delete
	} else {
		header.Set("If-Match", front.ETag(c.Revision))
	}
	_, answer, err := g.tryWith(ctx, method, gateway.KeyURL(gateway.KeyPath, string(c.Key()), nil), header, c.To.Bytes())
	c.isRepeat = answer.Get(gateway.RepeatedHeader) != ""
	return err
}

// revisionAt returns that of a key's newest version at a revision, or 0 if it had none.
func (g *Gateway) revisionAt(ctx context.Context, key []byte, asOf uint64) (uint64, error) {
	for query := (url.Values{"format": {"json"}, "limit": {"16"}}); ; {
		var page gateway.Page
		body, err := g.try(ctx, gateway.KeyURL(gateway.HistoryPath, string(key), query), nil)
		if err != nil {
			return 0, err
		} else if err := json.Unmarshal(body, &page); err != nil {
			return 0, fmt.Errorf("the gateway's history: %w", err)
		}
		for _, v := range page.Writes {
			if v.Revision <= asOf {
				return v.Revision, nil
			}
		}
		if query.Set("from", page.Next); page.Next == "" {
			return 0, nil
		}
	}
}
