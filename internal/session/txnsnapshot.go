package session

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// A snapshot carries out a transaction that only reads. It reads each key at one fresh revision, and so takes no lock.
// Each has a round to itself, as a claim about one key waits for no transaction on another.
//
// Every answer about the present needs three firms. If a third member gives no claim, as a stand-in cannot, the shards vote on it as on any transaction.
type snapshot struct {
	*reading
	txn     Txn
	end     func(*TxnResult)
	done    func(*TxnResult, error)
	at      uint64 // its revision
	receipt evidence.Snapshot
	cancels []func() // of the keys' readings
	awaited int

	isCancelled bool // the keys' readings are being given up
}

// isSnapshot reports whether a transaction changes nothing, and its client may read all its keys. Any other gets its answer from the shards.
func (s *Session) isSnapshot(t *Txn) bool {
	if t.LeavesTrace() || len(t.Consents) > 0 {
		return false
	}
	for key := range t.Keys {
		if !s.charter().May(s.signer.Member, charter.Read, key) {
			return false
		}
	}
	return true
}

func (s *Session) startSnapshot(txn Txn, timeout time.Duration, done func(*TxnResult, error)) {
	p := &snapshot{txn: txn, done: done}
	stop := func(r *TxnResult, err error) {
		p.cancel()
		done(r, err)
	}
	readUnbounded(s, timeout, stop, func(r *reading, end func(*TxnResult)) error {
		for key := range txn.Keys {
			if err := s.bars(&s.shards[s.charter().ShardOf(key)]); err != nil {
				return err
			}
		}
		p.reading, p.end = r, end
		r.unfinished = p.whyUnfinished
		r.fresh(p.readAt)
		return nil
	})
}

func (p *snapshot) cancel() {
	p.isCancelled = true
	for _, cancel := range p.cancels {
		cancel()
	}
	p.cancels, p.isCancelled = nil, false
}

func (p *snapshot) readAt(revision uint64) {
	if p.txn.outlastsFence(reference.Time(revision)) {
		p.fail(ErrFenceEnded)
		return
	}
	keys := slices.CompactFunc(slices.SortedFunc(p.txn.Keys, bytes.Compare), bytes.Equal)
	pages := make([]evidence.KeyPage, len(keys))
	p.at, p.receipt, p.awaited = revision, evidence.Snapshot{Keys: pages}, len(keys)
	for i, key := range keys {
		if pages[i].Key = key; !p.hasEnded() {
			p.readKey(&pages[i])
		}
	}
}

func (p *snapshot) readKey(k *evidence.KeyPage) {
	s := p.s
	one := &part{Part: frame.Part{Shard: s.charter().ShardOf(k.Key), Start: string(k.Key), Detail: reference.WithVersions, Lines: 1, Advances: true}}
	if isGot := func(a Action) bool { return bytes.Equal(a.Key, k.Key) }; slices.ContainsFunc(p.txn.Then, isGot) || slices.ContainsFunc(p.txn.Else, isGot) {
		one.Detail = reference.WithValues
	}
	ended := func(page evidence.Page, err error) {
		switch {
		case p.isCancelled:
		case err != nil:
			p.fail(err)
		default:
			k.Page, k.Third = page, one.third().Signed()
			if p.awaited--; p.awaited == 0 {
				p.conclude()
			}
		}
	}
	p.cancels = append(p.cancels, readUnbounded(s, p.deadline-s.host.Now(), ended, func(r *reading, end func(evidence.Page)) error {
		r.waits, r.retake = true, p.startAgain
		ask := frame.ClaimsAsk{Query: evidence.QueryAt(k.Key, p.at), Stop: reference.EndOfKeys, Receipts: true}
		(&round{reading: r, ClaimsAsk: ask, parts: []*part{one}, lacksThird: p.putToVote, done: func() { end(one.page()) }}).begin()
		return nil
	}))
}

// whyUnfinished names a shard that is still awaited.
func (p *snapshot) whyUnfinished() error {
	for _, k := range p.receipt.Keys {
		if k.Epoch == nil {
			return p.s.unsignedBy(p.s.charter().ShardOf(k.Key))
		}
	}
	return nil
}

// startAgain takes another revision, as a shard has inherited a higher one.
func (p *snapshot) startAgain() {
	p.cancel()
	p.fresh(p.readAt)
}

// putToVote gives the snapshot up, and has the transaction coordinated in the time that is left.
func (p *snapshot) putToVote() {
	p.cancel()
	p.reading.end()
	p.s.coordinate(p.txn, p.deadline-p.s.host.Now(), func(r *TxnResult, err error) {
		if errors.Is(err, ErrTooLarge) { // only for a vote, so it is sound, and will pass later
			err = errTooLargeForAVote
		}
		p.done(r, err)
	})
}

var errTooLargeForAVote = fmt.Errorf("%w (until a shard has three full members again, a transaction can get only %d bytes from it: get the keys one by one, at a revision)", ErrRefused, reference.MaxValues)

// sign gives the receipt its transaction. That has no decider, so no shard would ever prepare it.
func (p *snapshot) sign() error {
	body, _ := p.s.draftTxn(&p.txn, false)
	body.Time, body.Deadline, body.Tentative = reference.TimeOf(p.s.host.Wall()), reference.Time(p.at), false
	if err := body.Close(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	p.receipt.Txn = &body
	reference.SignTxns(p.s.signer, []*reference.Txn{&body})
	return nil
}

func (p *snapshot) conclude() {
	if err := p.sign(); err != nil {
		p.fail(err)
		return
	}
	r := &TxnResult{Revision: p.at, charter: p.s.charter(), txn: &p.txn, snapshot: &p.receipt}
	for i := range p.receipt.Keys {
		k := &p.receipt.Keys[i]
		r.learn(k.Key, Effect{})
		if len(k.Rows) > 0 {
			row := k.Rows[0]
			r.learn(k.Key, Effect{true, slices.Clip(row.Value.Data()), row.Record.Revision, row.Record.Created, row.Record.Version, LeaseIn(row.Value.Salt())})
			k.Salt, row.Value = row.Value.Salt(), nil
			k.Rows = []reference.Row{row}
		}
	}
	if slices.ContainsFunc(p.txn.If, func(c Compare) bool { return !c.Holds(new(r.before[string(c.Key)])) }) {
		r.Branch = Else
	}
	r.deriveEffects()
	p.end(r)
}
