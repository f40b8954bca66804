package lease

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// A gateway ends no lease whose renewal it has in hand, but the firm's other gateways know nothing of that.
// So one whose renewals are late names all their leases in a single write, a notice. That lies among the terms, which all gateways watch,
// and each then counts those leases' whole terms again.

const (
	noticeInfix = "late/" // between the prefix of the terms and the gateway's ID
	idBytes     = 8
	// A renewal is late once it has waited for one part in lateAfter of its term. It is named again as often.
	lateAfter, lookForLateEvery = 5, 100 * time.Millisecond
)

// inHand is what a gateway knows of the renewals of one lease that it has yet to answer.
type inHand struct {
	count int
	since time.Duration // when the first came, or the last notice named it, by the timer
}

// Hold notes that a holder has asked for a renewal which must wait. The lease does not end until release is called, which must happen once.
func (b *Book) Hold(id ID) (release func(hasFailed bool)) {
	b.changeCount(func(c *countdown) {
		c.beginRenewal(id, b.timer())
		if c.mayBeResting() {
			b.rouse()
		}
	})
	return func(hasFailed bool) {
		b.changeCount(func(c *countdown) { c.endRenewal(id, hasFailed, b.timer()) })
	}
}

// tellOfLate writes notices until ctx ends.
func (b *Book) tellOfLate(ctx context.Context, e Expiry) {
	key := fmt.Append(nil, b.terms, noticeInfix, uint64(b.self.ID))
	for looks := time.Tick(lookForLateEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-looks:
		}
		var late map[ID]uint64
		b.changeCount(func(c *countdown) { late = c.takeLate(b.timer()) })
		if len(late) == 0 {
			continue
		}
		writing, cancel := context.WithTimeout(ctx, patience)
		_, err := b.client.Do(writing, session.Urgent(client.Op{Kind: client.Put, Key: key, Value: noticeOf(late)}))
		if errors.Is(err, client.ErrDenied) && b.needsBeacon() {
			b.stampLate(writing, late)
		} else if err != nil {
			e.Logger.Debug("cannot tell the firm's other gateways of late renewals", "error", err)
		}
		cancel()
	}
}

// mayBeResting reports whether the gateway knows of no lease. It may then have no watch, and hears of a new one only by its next listing.
func (c *countdown) mayBeResting() bool { return len(c.leases) == 0 }

// takeLate returns the leases whose renewals are late, with the revisions of their records or 0 if those are unknown, and takes them to be named in a notice.
func (c *countdown) takeLate(now time.Duration) map[ID]uint64 {
	late := map[ID]uint64{}
	for id, waiting := range c.renewing {
		l := c.leases[id]
		if l == nil && c.mayBeResting() { // another gateway may only just have granted it, for the shortest term
			l = &count{term: MinTerm * time.Second}
		}
		if l != nil && l.term > 0 && now-waiting.since >= l.term/lateAfter && len(late) < reference.MaxValue/idBytes {
			late[id], waiting.since = l.revision, now
		}
	}
	return late
}

func noticeOf(late map[ID]uint64) (notice []byte) {
	for id := range late {
		notice = binary.BigEndian.AppendUint64(notice, uint64(id))
	}
	return notice
}

// dropNotices deletes the notices that have been heeded. It is for when the firm has no lease, so that none is left of those that they name.
// It waits for nothing, since a new lease must be followed before its renewals can be late.
func (b *Book) dropNotices(ctx context.Context, e Expiry) {
	var spent map[string]uint64
	b.changeCount(func(c *countdown) { spent, c.notices = c.notices, nil })
	for key, revision := range spent {
		b.expiring.Go(func() {
			deleting, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			if _, err := b.client.Do(deleting, client.Op{Kind: client.Delete, Key: []byte(key), If: true, Expect: revision}); err != nil {
				e.Logger.Debug("cannot delete a notice of late renewals yet", "error", err)
				if !errors.Is(err, client.ErrDenied) {
					b.changeCount(func(c *countdown) { c.noteNotice(key, revision) }) // a gateway that goes on watching would not see it again
				}
			}
		})
	}
}

// noteNotice remembers a notice that has been heeded, unless a later one of its gateway has.
func (c *countdown) noteNotice(key string, revision uint64) {
	if c.notices == nil {
		c.notices = map[string]uint64{}
	}
	c.notices[key] = max(c.notices[key], revision)
}

// heed counts the leases in a notice again, unless that has been heeded before.
func (c *countdown) heed(notice *client.Record) {
	if notice.Deleted() {
		delete(c.notices, string(notice.Key))
		return
	}
	if c.notices == nil {
		c.notices = map[string]uint64{}
	}
	if c.notices[string(notice.Key)] == notice.Revision {
		return
	}
	c.notices[string(notice.Key)] = notice.Revision
	for id := range slices.Chunk(notice.Value[:len(notice.Value)/idBytes*idBytes], idBytes) {
		if l := c.leases[ID(binary.BigEndian.Uint64(id))]; l != nil {
			l.endsAt = max(l.endsAt, c.counted+padded(l.term))
		}
	}
}
