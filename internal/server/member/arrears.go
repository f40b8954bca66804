package member

import "time"

// workOffArrears does a piece of filling or catching up, unless the present batch has had its share of those.
// So the shards that serve wait for a few milliseconds at most, however far others are behind.
func (m *Member) workOffArrears(work func()) {
	if m.srv.Slice <= 0 {
		m.isPutOff = true
		return
	}
	began := m.srv.Now()
	work()
	m.srv.Slice -= max(m.srv.Now()-began, time.Microsecond) // a clock may be too coarse to show it
}

// IsPutOff reports whether the last Step has left work for want of [Server.Slice]. Another should then follow soon.
func (m *Member) IsPutOff() bool { return m.isPutOff }

func (m *Member) takeKept() {
	m.filler.fetch.TakeKept()
	m.standing.hasNews = true
}
