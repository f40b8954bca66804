package policy

import (
	"math/bits"
	"time"
)

// A Mark is one server's memory that its pair with another has failed. Both ends keep one, or a rogue could forget its own slander.
// The zero Mark has never been struck.
type Mark struct {
	epoch   uint64
	until   time.Duration
	strikes int
}

// Strike notes a complaint in an epoch. While the mark stands that only renews it. After it has lapsed, that doubles its life, up to a limit,
// but only if the pair was tried again. A server that stalls while it catches up, with no seat, has cost the shard nothing.
func (m *Mark) Strike(now time.Duration, epoch uint64, wasTried bool) {
	if quiet := now - m.until; quiet >= 0 {
		m.strikes = max(m.strikes-int(quiet/strikeLasts), 0)
		if wasTried || m.strikes == 0 {
			m.strikes++
		}
		m.strikes = min(m.strikes, mostStrikes)
	}
	m.epoch, m.until = epoch, now+firstMark<<(m.strikes-1)
}

// ForSlowness gives a standing mark the life that is due to a slow server, in a union of so many servers.
// A large union always has some, and each recovers as soon as it has lost its seats. If all came straight back, their shards would never settle.
func (m *Mark) ForSlowness(now time.Duration, servers int) {
	if least := min(bits.Len(uint(servers/serversEachMark)), mostSlowStrikes); now < m.until && m.strikes < least {
		m.strikes, m.until = least, now+firstMark<<(least-1)
	}
}

// Epoch returns that of the last complaint while the mark stands, and otherwise 0.
func (m *Mark) Epoch(now time.Duration) uint64 {
	if now >= m.until {
		return 0
	}
	return m.epoch
}
