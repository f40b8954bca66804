package lease

import "time"

const (
	// longestGap is the most time between two batches of a watch that counts. One comes each second, so a longer gap is an outage or a pause.
	longestGap = 3 * time.Second
	// grace is how long each lease lasts at least after that, unless its term is shorter, so that its holder can reconnect.
	grace = 15 * time.Second
	// A term is lengthened by slack, and by one part in drift, which is far more than an honest timer runs fast.
	slack, drift = 500 * time.Millisecond, 100
	// forever keeps sums of durations from overflowing.
	forever = 100 * 365 * 24 * time.Hour
)

// A countdown knows when leases have run out. It counts only the time in which their shard was heard from, and only from when it saw a renewal,
// which is after the holder asked for that. So neither a clock nor a delay can shorten a lease.
type countdown struct {
	heardAt  time.Duration // by the timer
	counted  time.Duration
	hearings hearings
	era      int // that of the newest recovery of their shard
	leases   map[ID]*count
	renewing map[ID]*inHand
	notices  map[string]uint64 // the revision of each gateway's that was last heeded

	beaconStamp uint64 // likewise
}

type count struct {
	revision      uint64 // of its record
	stamp         uint64 // of the last renewal that is known
	isStamped     bool
	term, endsAt  time.Duration
	askAt         time.Duration // when its stamp may next be asked for, by the timer
	hasFailed     bool          // to end, at some try
	isEnding      bool
	awaitsCharter int // the least version that may free its frozen keys
}

// hear notes that the shard has told of its changes through a revision, at a time.
func (c *countdown) hear(through uint64, now time.Duration) {
	gap := now - c.heardAt
	if c.heardAt = now; 0 <= gap && gap <= longestGap {
		c.counted += gap
	} else {
		for _, l := range c.leases {
			c.reprieve(l)
		}
	}
	c.hearings.add(through, c.counted)
}

// enterEra counts each whole term again after a recovery, which may have lost renewals that this gateway had not heard of.
func (c *countdown) enterEra(era int) {
	if era == c.era {
		return
	}
	c.era = era
	for _, l := range c.leases {
		l.endsAt = max(l.endsAt, c.counted+padded(l.term))
	}
}

func (c *countdown) reprieve(l *count) {
	l.endsAt = max(l.endsAt, c.counted+padded(min(l.term, grace)))
}

func padded(term time.Duration) time.Duration {
	if term == 0 { // it is closing
		return 0
	}
	return term + term/drift + slack
}

// see notes a lease's record, which the last hearing has brought.
func (c *countdown) see(id ID, revision uint64, value []byte) {
	if c.leases == nil {
		c.leases = map[ID]*count{}
	}
	if known := c.leases[id]; known == nil || known.revision != revision {
		term := min(time.Duration(termIn(value))*time.Second, forever)
		c.leases[id] = &count{revision: revision, stamp: revision, isStamped: isStamped(value), term: term, endsAt: c.counted + padded(term)}
	}
}

// restamp counts a lease from a renewal that has left no version.
func (c *countdown) restamp(id ID, revision, stamp uint64, now time.Duration) {
	l := c.leases[id]
	if l == nil || l.revision != revision || l.stamp == stamp {
		return
	}
	l.isStamped = true // even if the quota has kept its record from being marked
	l.stamp, l.endsAt = stamp, max(l.endsAt, c.countedAt(stamp, now)+padded(l.term))
}

// beginStamps counts the whole term of a lease whose holder may only just have become able to renew it, by a stamp.
func (c *countdown) beginStamps(id ID, revision uint64, now time.Duration) {
	if l := c.leases[id]; l != nil && l.revision == revision {
		l.isStamped, l.endsAt = true, max(l.endsAt, c.countedBy(now)+padded(l.term))
	}
}

// countedAt returns the most that had been counted when a stamp was made.
func (c *countdown) countedAt(stamp uint64, now time.Duration) time.Duration {
	if since, isKnown := c.hearings.passed(stamp); isKnown {
		return since
	}
	return c.countedBy(now)
}

// countedBy returns the most that a hearing would have counted by a time.
func (c *countdown) countedBy(now time.Duration) time.Duration {
	return c.counted + min(now-c.heardAt, longestGap)
}

func (c *countdown) beginRenewal(id ID, now time.Duration) {
	if c.renewing == nil {
		c.renewing = map[ID]*inHand{}
	}
	if c.renewing[id] == nil {
		c.renewing[id] = &inHand{since: now}
	}
	c.renewing[id].count++
}

// endRenewal counts a renewal that has failed as if it had not. The watch tells of any other.
func (c *countdown) endRenewal(id ID, hasFailed bool, now time.Duration) {
	waiting := c.renewing[id]
	if waiting.count--; waiting.count == 0 {
		delete(c.renewing, id)
	}
	if l := c.leases[id]; l != nil && hasFailed && l.term > 0 {
		l.endsAt = max(l.endsAt, c.countedBy(now)+padded(l.term))
	}
}

func (c *countdown) isDue(id ID) bool {
	l := c.leases[id]
	return !l.isEnding && l.endsAt <= c.counted && (c.renewing[id] == nil || l.term == 0)
}

// left returns how long a lease has by this count, without its padding.
func (c *countdown) left(l *count, now time.Duration) time.Duration {
	return max(0, l.endsAt-(padded(l.term)-l.term)-c.countedBy(now))
}
