package archive

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/reference"
)

// imageEvery is how often a shard gets an image, so that to rebuild it takes no more than a day's entries.
const imageEvery = 24 * time.Hour

// progress is a writer's knowledge of one shard. The feed's sections are written as they come, even if the archive lacks
// something before them. The newest run of those is ahead, and counts once the mender has reached it.
type progress struct {
	position
	ahead   *run
	retryAt time.Time // of a job that did not succeed
	// wasAway says that the shard has had its home elsewhere since the archive was last current on it here.
	wasAway bool
}

// A run is sections that follow each other.
type run struct {
	from uint64
	to   ranking.Rank
}

func (p *parcel) passesThrough(point reference.Point) bool {
	return p.from == point || slices.Contains(p.points, point)
}

// takeFed takes a section of the feed's, and reports whether the archive may lack any of it.
func (g *progress) takeFed(p *parcel) (isNew bool) {
	switch {
	case p.era == g.whole.Era && p.to.Index <= g.whole.Index:
		return p.from.Index < g.image.Index // an image may have overtaken the feed, and has no history
	case p.passesThrough(g.whole.Point):
		g.whole, g.ahead = p.end(), nil
	case g.ahead != nil && p.passesThrough(g.ahead.to.Point):
		g.ahead.to = p.end()
	default:
		g.ahead = &run{p.from.Index, p.end()}
	}
	return true
}

// takeMended takes what the mender has made of a job. That continues the archive, unless the feed has done so meanwhile.
func (g *progress) takeMended(j *job, p *parcel, now time.Time) {
	if p.kind == kindImage && !p.isLastPart {
		return
	}
	if p.kind == kindImage {
		if p.from.Index == 0 {
			g.depth = 0
		}
		g.image, g.imagedAt, g.depth = p.end(), now, g.depth+1
	}
	if !j.isMending() || g.whole != j.reached {
		return
	}
	if p.kind == kindImage && !j.isBeforeUpgrade && g.whole.Index > 0 && g.whole.Index < p.to.Index {
		g.gaps++
	}
	g.whole, j.reached = p.end(), p.end()
	if g.ahead != nil && g.ahead.from <= g.whole.Index {
		if g.ahead.to.Compare(g.whole) > 0 && g.ahead.to.Index >= g.whole.Index {
			g.whole = g.ahead.to
		}
		g.ahead = nil
	}
}

func (g *progress) isBehind(m mark) bool {
	return g.ahead != nil || m.era > g.whole.Era || m.era == g.whole.Era && m.index > g.whole.Index
}

// mending returns the job for a shard that is behind.
func (g *progress) mending(m mark) *job {
	j := &job{shard: g.shard, from: g.whole.Point, until: m.index, reached: g.whole}
	if g.ahead != nil {
		j.until = g.ahead.from
	}
	j.until = max(j.until, 1)
	return j
}

func (g *progress) needsImage(now time.Time) bool {
	return g.whole.Index > 0 && now.Sub(g.imagedAt).Abs() >= imageEvery // a wrong clock may have dated the last
}

// imaging returns the job for a shard's daily image. It builds on no other, so that the last two days of an archive are enough by themselves.
func (g *progress) imaging(asEarlier bool) *job {
	j := &job{shard: g.shard}
	if asEarlier && g.image.Era == g.whole.Era {
		j.from = g.image.Point
	}
	return j
}
