package archive

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// imagesReach is how far before a window images are looked for, since those in it build on them. It leaves room for days on which a server was down.
const imagesReach = longestChain * imageEvery * 3 / 2

// imageFingerprint begins the keys of each part of an image, so that an index names the files with those too.
var imageFingerprint = []byte("image\n")

// A window is the time from which files are read, by their servers' clocks. A zero bound is none.
type window struct{ since, until time.Time }

// Within has [Archives.Load] read only the files from one time up to another, and the images on which theirs build. A zero time is no bound.
// Each shard has an image every day, so two days are as a rule enough to rebuild it, however long the archive is.
func (a *Archives) Within(since, until time.Time) { a.window = window{since, until} }

// LoadEnough is [Archives.Load] for a reader that needs the shards' records. It reads from earlier on if the window is too late for that,
// as when it begins after a shard's last image. Otherwise the entries in between would pass for lost.
func (a *Archives) LoadEnough(only []charter.Shard) {
	for step := imageEvery; ; step *= 2 {
		if a.Load(only); a.window.since.IsZero() || !a.mayBeginTooLate(only) {
			return
		}
		a.window.since = a.window.since.Add(-step)
		if !slices.ContainsFunc(a.each, func(one *archive) bool { return a.window.isBefore(one.volumes[0].began) }) {
			a.window.since = time.Time{}
		}
	}
}

func (a *Archives) mayBeginTooLate(only []charter.Shard) bool {
	hasEndedBefore := slices.ContainsFunc(a.each, func(one *archive) bool { return one.files == 0 })
	for shard := range charter.Shard(a.Charter().Shards()) {
		s := a.shards[shard]
		if isWanted := len(only) == 0 || slices.Contains(only, shard); isWanted && (s == nil && hasEndedBefore || s != nil && !s.joinsAnImage()) {
			return true
		}
	}
	return false
}

// joinsAnImage reports whether what the window has of a shard begins no later than its newest image ends, or than its first entry.
func (s *shelf) joinsAnImage() bool {
	var imaged spot
	if len(s.images) > 0 {
		imaged = spot{s.images[0].parts[0].era, s.images[0].point().Index}
	}
	if len(s.sections) > 0 {
		return s.sections[0].from.Index <= imaged.index
	}
	for at := range s.settled {
		if at.compare(imaged) > 0 {
			return false
		}
	}
	return len(s.settled) > 0
}

func (w window) isBefore(t time.Time) bool { return t.Before(w.since) }
func (w window) isAfter(t time.Time) bool  { return !w.until.IsZero() && !t.Before(w.until) }

// placesIn returns those of the files to read in one of an archive's volumes.
func (w window) placesIn(volumes []volume, i int) ([]int, error) {
	v, isOver := volumes[i], i+1 < len(volumes)
	switch {
	case w.isAfter(v.began), isOver && w.isBefore(volumes[i+1].began.Add(imagesReach)):
		return nil, nil
	case isOver && w.isBefore(volumes[i+1].began):
		return v.find(imageFingerprint)
	}
	return v.places()
}

// overlaps reports whether a volume may have files in the window.
func (w window) overlaps(volumes []volume, i int) bool {
	return !w.isAfter(volumes[i].began) && (i+1 == len(volumes) || !w.isBefore(volumes[i+1].began))
}

// longestChain is how many images may build on each other in an archive of ead48d02.
const longestChain = 30
