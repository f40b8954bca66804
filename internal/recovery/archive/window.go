package archive

import "time"

// imagesReach is how far before a window images are looked for, since those in it build on them. It leaves room for days on which a server was down.
const imagesReach = mostDepth * imageEvery * 3 / 2

// imageFingerprint begins the keys of each part of an image, so that an index names the files with those too.
var imageFingerprint = []byte("image\n")

// A window is the time from which files are read, by their servers' clocks. A zero bound is none.
type window struct{ since, until time.Time }

// Within has [Archives.Load] read only the files from one time up to another, and the images on which theirs build. A zero time is no bound.
// Each shard has an image every day, so two days are enough to rebuild it, however long the archive is.
func (a *Archives) Within(since, until time.Time) { a.window = window{since, until} }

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
