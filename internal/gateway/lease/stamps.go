package lease

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strconv"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// From rules 6 on a renewal only stamps a lease, and leaves no version: see [reference.RenewSuffix]. No watch tells of that.
// So a gateway whose count runs out seals the lease before it ends it. If that finds a newer stamp, it counts from there.
//
// A term is stamped only if it is written with a plus, so gateways agree on that even while some have yet to hear of those rules.
// The exception is one whose quota denies that write. A gateway that has not heard of them ends no lease then, and the others seal every lease.
const stampedMark = "+"

func isStamped(term []byte) bool { return bytes.HasPrefix(term, []byte(stampedMark)) }

// termValue returns what to write for a term.
func (b *Book) termValue(seconds int64) (value []byte) {
	if reference.StampsLeases(b.client.Charter()) {
		value = []byte(stampedMark)
	}
	return strconv.AppendInt(value, seconds, 10)
}

// aboutStamp returns a request about a record's stamp. If the shard heeds it, the result is Repeated, and its Index is the stamp.
func aboutStamp(record []byte, suffix string, expect uint64) client.Op {
	return client.Op{Kind: client.Delete, Key: slices.Concat(record, []byte(suffix)), If: true, Expect: expect, IdempotencyKey: rand.Text()}
}

// noStamp is one that no lease has.
const noStamp = 1

var (
	errRenewed  = errors.New("the lease has been renewed")
	errUnsealed = errors.New("the lease's record is being changed")
)

// seal keeps a lease from being stamped again, if it has some stamp. Otherwise it counts the lease from the one that it has.
func (b *Book) seal(ctx context.Context, id ID, revision, stamp uint64) error {
	found, err := b.client.Do(ctx, session.Urgent(aboutStamp(keyOf(b.terms, id), reference.SealSuffix, stamp)))
	switch {
	case err != nil:
		return err
	case !found.Repeated:
		return errUnsealed
	case found.Index == stamp:
		return nil
	}
	b.noteStamp(id, revision, found.Index)
	return errRenewed
}

// hearOfRenewals asks for a lease's stamp, since those at other gateways show nowhere else. Without that it seems to have less left.
// It takes a write, so it is done at most once a second for each lease, and is shed like any other call.
func (b *Book) hearOfRenewals(ctx context.Context, id ID, revision uint64) {
	isDue := false
	b.changeCount(func(c *countdown) {
		if l := c.leases[id]; l != nil && b.timer() >= l.askAt {
			isDue, l.askAt = true, b.timer()+time.Second
		}
	})
	if !isDue {
		return
	}
	if found, err := b.client.Do(ctx, aboutStamp(keyOf(b.terms, id), reference.SealSuffix, noStamp)); err == nil && found.Repeated {
		b.noteStamp(id, revision, found.Index)
	}
}

func (b *Book) noteStamp(id ID, revision, stamp uint64) {
	b.changeCount(func(c *countdown) { c.restamp(id, revision, stamp, b.timer()) })
}

// ruleOutRenewals returns why a lease that has run out by this gateway's count must not be ended yet.
func (b *Book) ruleOutRenewals(ctx context.Context, id ID, l count) error {
	if l.term == 0 {
		return nil
	}
	if !l.isStamped && b.client.Charter().Limits().Quota != 0 { // which denies its renewals, and allows its end
		_, err := b.client.Do(ctx, session.Urgent(client.Op{Kind: client.Put, Key: []byte(b.trial)}))
		if errors.Is(err, client.ErrDenied) && reference.StampsLeases(b.client.Charter()) {
			b.changeCount(func(c *countdown) { c.beginStamps(id, l.revision, b.timer()) })
			return errRenewed
		} else if err != nil {
			return err
		}
	}
	if !l.isStamped && !reference.StampsLeases(b.client.Charter()) {
		return nil
	}
	if err := b.heedBeacon(ctx, id); err != nil {
		return err
	}
	return b.seal(ctx, id, l.revision, l.stamp)
}
