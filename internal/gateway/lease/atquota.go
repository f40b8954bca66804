package lease

import (
	"context"
	"sync"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// The quota denies a notice (late.go), but no stamp. So a gateway at the quota stamps the late leases itself, ahead of the renewals that wait.
// If they are many, it stamps one record in their place, the beacon. That stands for a notice which names every lease, and a gateway asks for it before it ends one.
// Before rules 6 there are no stamps, and no lease ends at the quota.

// mostStamps bounds the writes that stand for one notice.
const mostStamps = 64

func (b *Book) needsBeacon() bool {
	union := b.client.Charter()
	return union.Limits().Quota != 0 && reference.StampsLeases(union)
}

// keepBeacon learns the beacon's revision, and writes it if it is absent. That must happen while the quota has room. If it fails, it is tried again later.
func (b *Book) keepBeacon(ctx context.Context) {
	if b.beaconAt.Load() != 0 || !b.needsBeacon() {
		return
	}
	found, err := b.get(ctx, b.beacon)
	if err == nil && !found.Found {
		found, err = b.client.Do(ctx, client.Op{Kind: client.Put, Key: b.beacon, If: true})
	}
	switch {
	case err != nil:
	case found.Found:
		b.beaconAt.Store(found.Revision)
	default:
		b.beaconAt.Store(found.Index)
	}
}

// tendBeacon is for leases that were granted elsewhere, or before there was a quota. It ends with ctx.
func (b *Book) tendBeacon(ctx context.Context) {
	for looks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-looks:
		}
		hasLeases := false
		if b.changeCount(func(c *countdown) { hasLeases = len(c.leases) > 0 }); hasLeases {
			keeping, cancel := context.WithTimeout(ctx, patience)
			b.keepBeacon(keeping)
			cancel()
		}
	}
}

// stampLate does what a notice would. It is given the revision of each lease's record.
func (b *Book) stampLate(ctx context.Context, late map[ID]uint64) {
	if len(late) > mostStamps && b.stampBeacon(ctx) {
		return
	}
	var stamping sync.WaitGroup
	for id, revision := range late {
		if revision != 0 {
			stamping.Go(func() { b.stamp(ctx, keyOf(b.terms, id), revision) })
		}
	}
	stamping.Wait()
}

func (b *Book) stampBeacon(ctx context.Context) (isStamped bool) {
	revision := b.beaconAt.Load()
	if isStamped = revision != 0 && b.stamp(ctx, b.beacon, revision); !isStamped {
		b.beaconAt.Store(0) // a restore may have lost it
	}
	return isStamped
}

func (b *Book) stamp(ctx context.Context, record []byte, revision uint64) (isStamped bool) {
	result, err := b.client.Do(ctx, session.Urgent(aboutStamp(record, reference.RenewSuffix, revision)))
	return err == nil && result.Repeated
}

// heedBeacon counts every lease from the beacon's stamp. It returns errRenewed if that gives one of them more time.
func (b *Book) heedBeacon(ctx context.Context, id ID) error {
	if !b.needsBeacon() {
		return nil
	}
	found, err := b.client.Do(ctx, session.Urgent(aboutStamp(b.beacon, reference.SealSuffix, noStamp)))
	if err != nil || !found.Repeated {
		return err
	}
	b.changeCount(func(c *countdown) {
		c.countAllFrom(found.Index, b.timer())
		if l := c.leases[id]; l != nil && l.endsAt > c.counted {
			err = errRenewed
		}
	})
	return err
}

func (c *countdown) countAllFrom(stamp uint64, now time.Duration) {
	if stamp == c.beaconStamp {
		return
	}
	c.beaconStamp = stamp
	since := c.countedAt(stamp, now)
	for _, l := range c.leases {
		if l.term > 0 {
			l.endsAt = max(l.endsAt, since+padded(l.term))
		}
	}
}
