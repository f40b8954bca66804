package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/audit"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// An Audit is the result, or the progress so far, of replaying the ledger that a server retains for one shard.
type Audit struct {
	// Verdict is "clean", "proof" or "open", and empty until the audit ends. It is "none" if
	// nothing could be replayed, or not the receipt's own entry, or if Withheld, Unproven or Result is set.
	Verdict string        `json:"verdict"`
	File    []byte        `json:"-"`      // the proof, or the open challenge
	Server  string        `json:"server"` // that was audited, or that File is about
	Shard   charter.Shard `json:"shard"`

	Segments int  `json:"segments"`
	Entries  int  `json:"entries"`
	Released bool `json:"released"` // the replay began after the first entry, as it does once the ledger is truncated
	Lost     bool `json:"lost"`     // the server did not supply some later part
	// Withheld says that the server did not supply entries that it has run, and that `retention` does not yet let it drop.
	Withheld bool `json:"withheld,omitempty"`
	// Unproven is the index of an entry whose receipt is wrong, if that convicts nobody.
	Unproven uint64 `json:"unproven_entry,omitempty"`
	// Result is "false" if the key's history shows that a write's receipt has the result of another write, as rules before 4 allow.
	// It is "unconfirmed" if it may have, and the history is no longer kept, or a recovery may have lost the write.
	Result string `json:"result,omitempty"`
	// Others are the audits of a transaction's other shards. None has a graver verdict than this one.
	Others []Audit `json:"others,omitempty"`
}

// A Span is a run of a shard's entries, both ends included.
type Span struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// AuditReceipt replays a receipt's entry, and the ledger before it, as one of the receipt's signers supplies them.
// For a transaction it does so in each shard whose vote the receipt has, until one gives a proof, and returns the gravest verdict.
// The client must have the right to read every key. progress may be nil.
func (c *Client) AuditReceipt(ctx context.Context, receiptFile []byte, progress func(Audit)) (*Audit, error) {
	item, err := evidence.Decode(c.Charter().Union(), receiptFile)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	finals, read, err := c.openReceipt(item)
	if err != nil {
		return nil, fmt.Errorf("%w: the file is not a genuine receipt: %w", ErrInvalid, err)
	}
	var audits []Audit
	for _, f := range finals {
		a, err := c.auditBySigners(ctx, f, read, progress)
		if err != nil {
			return nil, err
		}
		if p, ok := item.(*evidence.Receipt); ok && a.File == nil {
			if err := a.confirm(ctx, p); err != nil {
				return nil, fmt.Errorf("the audit did not finish: %w", err)
			}
		}
		if audits = append(audits, a.Audit); a.Verdict == "proof" {
			break
		}
	}
	slices.SortStableFunc(audits, func(a, b Audit) int { return slices.Index(verdicts, a.Verdict) - slices.Index(verdicts, b.Verdict) })
	audits[0].Others = audits[1:]
	return &audits[0], nil
}

// auditBySigners has those that have run a receipt's entry supply the ledger in turn, until one has all that it should. Those that the shard has left come last.
func (c *Client) auditBySigners(ctx context.Context, f *epoch.Final, read *reference.Request, progress func(Audit)) (first *auditor, err error) {
	var stayed, left []charter.ID
	for _, v := range f.Vouches {
		switch id := v.By.Seal.Server; {
		case !v.HasRun():
		case c.isHome(id, v.Shard):
			stayed = append(stayed, id)
		default:
			left = append(left, id)
		}
	}
	for _, id := range slices.Concat(stayed, left) {
		a := &auditor{client: c, server: id, progress: progress, read: read}
		if _, err := a.run(ctx, f.Epoch.Shard, &f.Vouches); err != nil {
			return nil, err
		}
		if a.Verdict != "none" || a.Unproven != 0 {
			return a, nil
		}
		first = cmp.Or(first, a)
	}
	return first, nil
}

func (c *Client) isHome(server charter.ID, s charter.Shard) bool {
	home := c.Charter().Home(s)
	return slices.Contains(home[:], server)
}

// verdicts are those of an audit, the gravest first.
var verdicts = []string{"proof", "open", "none", "clean"}

// openReceipt checks a receipt of any kind. It returns what each shard has signed, and the get if the receipt is a direct one.
func (c *Client) openReceipt(item evidence.Item) (finals []*epoch.Final, read *reference.Request, err error) {
	switch p := item.(type) {
	case *evidence.TxnReceipt:
		_, finals, err = p.Open(c.loop.Checker)
	case *evidence.PartialReceipt:
		finals = make([]*epoch.Final, 1)
		finals[0], _, err = p.Open(c.loop.Checker)
	case *evidence.Snapshot:
		finals, err = p.Open(c.loop.Checker)
	case *evidence.Receipt:
		finals = []*epoch.Final{{Epoch: p.Epoch, Vouches: *p.Vouches}}
		if _, err = p.Open(c.loop.Checker); p.Direct {
			read = &p.Request
		}
	default:
		err = fmt.Errorf("it is a %s", item.Kind())
	}
	return finals, read, err
}

// AuditShard replays all that a server retains of a shard. The client must have the right to read every key. progress may be nil.
func (c *Client) AuditShard(ctx context.Context, server string, shard charter.Shard, progress func(Audit)) (*Audit, error) {
	id, err := c.serverCalled(server)
	if err != nil {
		return nil, err
	}
	return (&auditor{client: c, server: id, progress: progress}).run(ctx, shard, nil)
}

func (c *Client) serverCalled(name string) (charter.ID, error) {
	m := c.Charter().ServerCalled(name)
	if m == nil {
		return 0, fmt.Errorf("%w: the charter has no server %q", ErrInvalid, name)
	}
	return m.ID, nil
}

// An auditor is one audit of one server, on its caller's goroutine.
type auditor struct {
	Trace
	client   *Client
	server   charter.ID
	walked   charter.ID // whose ledger was asked for, which a direct read's other signers' is not
	progress func(Audit)
	key      []byte               // whose writes are listed, if any
	read     *reference.Request   // that the receipt answers, if it is a direct one
	limit    int                  // on those
	reached  reference.Checkpoint // the newest that the replay has worked out
	recalled bool                 // the last entry that was replayed has [reference.Outcome.Recalled] results
}

var errSilent = errors.New("the server supplies no ledger")

// run audits the ledger up to a receipt, or all of it if that is nil.
func (a *auditor) run(ctx context.Context, shard charter.Shard, receipt *epoch.Vouches) (*Audit, error) {
	union, signer := a.client.Charter(), a.client.session.Signer()
	switch {
	case uint64(shard) >= uint64(union.Shards()):
		return nil, fmt.Errorf("%w: there is no shard %d: choose from 0 to %d", ErrInvalid, shard, union.Shards()-1)
	case !docket.MaySee(union, signer.Member, shard):
		return nil, fmt.Errorf("%w: a ledger is shown only to a client that may read every key; ask for a key's history instead", ErrDenied)
	}
	a.Server, a.Shard = union.Member(a.server).Name, shard
	a.walked = a.server
	err := a.walk(ctx, receipt)
	if errors.Is(err, errSilent) {
		var nonce [16]byte
		_, _ = rand.Read(nonce[:]) // it never fails
		a.Lost = true
		err = a.challenge(ctx, proving.NewSummons(signer, a.server, shard, nonce), union.Limits().Patience)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("the audit did not finish: %w", err)
	case a.Verdict != "":
	case a.Entries == 0 || a.Withheld:
		a.Verdict = "none"
	default:
		a.Verdict = "clean"
	}
	return &a.Audit, nil
}

// walk replays from each receipt that the server keeps to the next, and last to the given one. It stops at a verdict.
func (a *auditor) walk(ctx context.Context, receipt *epoch.Vouches) error {
	for after, newest := uint64(0), uint64(math.MaxUint64); after < newest; {
		x, err := a.fetch(ctx, frame.ExcerptAsk{Shard: a.Shard, After: after})
		if err != nil {
			return err
		}
		if x.End == nil || x.End.Vouches[0].Point.Index <= after {
			break
		}
		after, newest = x.End.Vouches[0].Point.Index, min(newest, x.Newest)
		if receipt != nil {
			if after >= receipt[0].Point.Index && a.reached == receipt.Agreed().Checkpoint {
				break
			}
			newest = max(newest, receipt[0].Point.Index) // the server may learn of the receipt only during the walk
		}
		if audit.CheckReceipt(a.client.loop.Checker, a.Shard, x.End) != nil || !a.replay(x, x.End.Vouches.Agreed(), &x.End.Vouches) {
			a.Lost = a.Entries > 0
		}
		if a.Verdict != "" {
			return nil
		}
	}
	if receipt == nil {
		return nil
	}
	return a.bearOut(ctx, receipt)
}

// bearOut replays a receipt's own entry, or each of its answers. Any copy can bear an answer out, so the audited server is asked
// for one that its signer lacks. If neither supplies it, the signer is challenged.
func (a *auditor) bearOut(ctx context.Context, receipt *epoch.Vouches) error {
	for i := range receipt {
		v := &receipt[i]
		signer := v.By.Seal.Server
		if !v.HasRun() || a.read == nil && signer != a.walked {
			continue
		}
		var isReplayed bool
		var err error
		if signer == a.walked || a.client.isHome(signer, a.Shard) {
			isReplayed, err = a.replayFrom(ctx, signer, v, receipt)
		}
		if !isReplayed && signer != a.walked {
			isReplayed, err = a.replayFrom(ctx, a.walked, v, receipt)
		}
		if isReplayed || a.Verdict != "" {
			continue
		}
		if err != nil {
			return err
		}
		a.Server = a.client.Charter().Member(signer).Name
		return a.challenge(ctx, proving.NewReadChallenge(a.client.session.Signer(), v, a.read), 4*a.client.Charter().Limits().Patience)
	}
	return nil
}

func (a *auditor) replayFrom(ctx context.Context, supplier charter.ID, v *epoch.SignedVouch, receipt *epoch.Vouches) (ok bool, err error) {
	a.server = supplier
	x, err := a.fetch(ctx, frame.ExcerptAsk{Shard: a.Shard, Target: &v.Vouch, Read: a.read})
	return err == nil && a.replay(x, &v.Vouch, receipt), err
}

// confirm holds a write's result against its key's history, unless the rules or the replay have shown that it is that write's own.
func (a *auditor) confirm(ctx context.Context, p *evidence.Receipt) error {
	result, err := reference.ParseResult(p.Result)
	if err != nil || !p.MayBeAnothers(result) || !result.Status.Succeeded() || a.Verdict == "clean" && !a.recalled {
		return err
	}
	v, err := a.client.versionAt(ctx, p.Request.Key, uint64(result.Clock))
	switch {
	case errors.Is(err, ErrNotKept):
		a.Result = audit.Unconfirmed
	case err != nil:
		return err
	default:
		a.Result = audit.Confirm(a.client.Charter(), p, result, v)
	}
	if a.Result != "" && a.Verdict == "clean" {
		a.Verdict = "none"
	}
	return nil
}

// versionAt returns the version that a key had at a revision, or nil if it had none yet.
func (c *Client) versionAt(ctx context.Context, key []byte, revision uint64) (*reference.Version, error) {
	for options := (HistoryOptions{}); ; {
		page, err := c.History(ctx, key, options)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(page.Versions, func(v *reference.Version) bool { return v.Revision <= revision }); i >= 0 {
			return page.Versions[i], nil
		}
		if options.From = page.Next(); options.From.Revision == 0 {
			return nil, nil
		}
	}
}

// replay adds what an excerpt shows of some genuine vouches, and reports whether it shows anything.
func (a *auditor) replay(x *frame.Excerpt, target *epoch.Vouch, vouches *epoch.Vouches) bool {
	var writes []Write
	c := a.client
	proofs, err := audit.Replay(c.loop.Checker, x, target, vouches, func(e *reference.Entry, o *reference.Outcome) {
		writes, a.recalled = append(writes, a.writesIn(e, o, vouches)...), len(o.Recalled) > 0
	})
	switch {
	case len(proofs) > 0:
		a.Verdict, a.File, a.Server = "proof", evidence.File(c.Charter(), proofs[0]), c.Charter().Member(proofs[0].Accused()).Name
		for _, p := range proofs {
			c.call(func() { c.session.Docket().Submit(p, nil) })
		}
	case errors.Is(err, audit.ErrWrong) && a.Verdict == "":
		a.Verdict, a.Unproven = "none", vouches[0].Point.Index
	case err != nil:
		return false
	default:
		a.Count, a.Writes = a.Count+len(writes), append(a.Writes, writes...)
		a.Writes = a.Writes[max(0, len(a.Writes)-a.limit):]
		a.Withheld = a.Withheld || a.skipsWhatIsOwed(x)
		a.cover(x.Segment.From, target)
	}
	return true
}

// skipsWhatIsOwed reports whether an excerpt begins beyond entries that the audited server must still have. Clocks may differ by the charter's patience.
func (a *auditor) skipsWhatIsOwed(x *frame.Excerpt) bool {
	c := a.client.loop.Checker
	if x.Segment.From.Index <= a.last() || a.server != a.walked {
		return false
	}
	var now time.Time
	a.client.call(func() { now = a.client.session.Docket().Present() })
	return audit.OwedUntil(c, a.server, x).Sub(now) > c.Charter().Limits().Patience
}

// last returns the index of the newest entry that has been replayed.
func (a *auditor) last() uint64 {
	if len(a.Seen) == 0 {
		return 0
	}
	return a.Seen[len(a.Seen)-1].Last
}

// cover notes a clean replay. It goes on from the one before only if it began at the very root which that gave.
func (a *auditor) cover(from reference.Checkpoint, to *epoch.Vouch) {
	first, last := max(from.Index, a.last())+1, to.Point.Index
	switch {
	case last < first:
		return
	case len(a.Seen) > 0 && from == a.reached:
		a.Seen[len(a.Seen)-1].Last = last
	default:
		a.Seen = append(a.Seen, Span{first, last})
	}
	a.Segments++
	a.Entries += int(last + 1 - first)
	a.reached, a.Released, a.Lost = to.Checkpoint, a.Seen[0].First > 1, len(a.Seen) > 1
	if a.progress != nil {
		a.progress(a.Audit)
	}
}

// challenge ends an audit that lacks what it needs. The verdict is "open" if the server does not answer the demand either.
// One that the firms have retired may have been stopped for good, and is not challenged.
func (a *auditor) challenge(ctx context.Context, d evidence.Demand, patience time.Duration) error {
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if a.Verdict = "none"; a.client.Charter().Member(d.Accused()).Standing != charter.Active {
		return ctx.Err()
	}
	file := evidence.File(a.client.Charter(), d)
	if _, err := a.client.Retry(waiting, file); err != nil && waiting.Err() != nil {
		a.Verdict, a.File = "open", file
	}
	return ctx.Err()
}

// fetch asks twice, since any frame may be lost.
func (a *auditor) fetch(ctx context.Context, ask frame.ExcerptAsk) (*frame.Excerpt, error) {
	const tries = 2
	c, answers := a.client, make(chan *frame.Excerpt, tries)
	for range tries {
		var forget func()
		if !c.call(func() { forget = c.session.AskExcerpt(a.server, ask, func(x *frame.Excerpt) { answers <- x }) }) {
			return nil, session.ErrClosed
		}
		defer c.call(forget) // a late answer to the first will do
		select {
		case x := <-answers:
			return x, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(c.Charter().Limits().Patience):
		}
	}
	return nil, errSilent
}
