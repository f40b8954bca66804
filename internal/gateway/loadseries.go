package gateway

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A series of imports is named by its union and then its prefix, and a key belongs to the series whose mark its newest version has.
// Series of one union can overlap. If an import does not report a key, no older changes of another series may undo it afterwards.
// So it takes the key over, or else holds the other series back.

// These are the parts of a bookmark that a gateway goes by. Package transfer has the whole format.
const (
	BookmarkInfix = export.Reserved + "bookmark " // in its key, between the prefix and the union
	NotBegun      = "none"                        // in place of an export, until the series' full one has been imported
	UnderWay      = "the unfinished "
	UpTo          = " up to revision "
	AfterRestore  = " after restore "
	WithMarks     = " with marks"
	HeldTo        = " and held to revision " // changes that end before that are refused
)

// ReachKey returns the key of a second record beside a bookmark. After [UpTo] it has the newest write of any full import that the series has begun,
// since one that is interrupted or has conflicts writes keys and leaves the bookmark alone.
func ReachKey(bookmark []byte) []byte {
	end := bytes.LastIndex(bookmark, []byte(BookmarkInfix)) + len(BookmarkInfix)
	return fmt.Append(slices.Clone(bookmark[:end]), wire.Sum(bookmark[end:]))
}

// NumberIn returns the number that follows some words in a bookmark's text.
func NumberIn(text, words string, otherwise uint64) (n uint64) {
	_, rest, _ := strings.Cut(text, words)
	if _, err := fmt.Sscan(rest, &n); err != nil {
		return otherwise
	}
	return n
}

var placeOfHold = regexp.MustCompile(WithMarks + "(" + HeldTo + "[0-9]+)?")

// Held returns a bookmark's text with a revision after [HeldTo], unless that is 0.
func Held(text string, revision uint64) string {
	if revision == 0 {
		return text
	}
	return placeOfHold.ReplaceAllLiteralString(text, fmt.Sprint(WithMarks, HeldTo, revision))
}

// mark returns the idempotency key of a write that has a condition. No caller of a gateway can give it.
func mark(series string, expect uint64) string {
	return fmt.Sprint("import\n", expect, " ", wire.Sum([]byte(series)))
}

func hasMark(q *reference.Request, series string) bool {
	return q.Idempotency.IsSet() && q.Idempotency == reference.NewIdempotency(mark(series, q.Expect), q.Key)
}

// isOwn knows a write of this series by its key or its mark.
func (c *loading) isOwn(q *reference.Request) bool {
	return export.IsBookkeeping(q.Key, q.Size) || hasMark(q, c.series)
}

// otherBookmark returns the key of the bookmark of the series that made a write, if that is of the same union. Otherwise it returns nil.
func (c *loading) otherBookmark(q *reference.Request) []byte {
	end := bytes.LastIndex(c.bookmark, []byte(BookmarkInfix))
	if end < 0 || c.newest == 0 {
		return nil
	}
	union := c.series[:min(len(c.series), len(c.bookmark)-end-len(BookmarkInfix))] // a part's bookmark has a hash of the same length in its place
	for n := range min(len(q.Key), export.MaxPrefix) + 1 {
		if hasMark(q, union+string(q.Key[:n])) {
			return slices.Concat(q.Key[:n], []byte(BookmarkInfix+union))
		}
	}
	return nil
}

// mayTakeOver reports whether a bookmark is that of a series with a longer prefix, which is no further on than this one.
func (c *loading) mayTakeOver(bookmark []byte) (bool, *Problem) {
	if len(bookmark) <= len(c.bookmark) {
		return false, nil
	}
	var texts [2]string
	for i, key := range [...][]byte{bookmark, ReachKey(bookmark)} {
		got, problem := c.do(client.Op{Kind: client.Get, Key: key})
		if problem != nil {
			return false, problem
		}
		texts[i] = string(got.Value)
	}
	text, reach := texts[0], texts[1]
	furthest := max(NumberIn(text, UpTo, math.MaxUint64), NumberIn(text, HeldTo, 0), NumberIn(reach, UpTo, math.MaxUint64))
	return furthest <= c.newest && !c.isAcrossARestore(text), nil
}

func (c *loading) isAcrossARestore(text string) bool {
	return NumberIn(text, AfterRestore, 0) != NumberIn(c.holds, AfterRestore, 0)
}

// holdBack has another series, if there is one, take no changes that are older than this import. It returns the fate of that series' key, which is the same.
func (c *loading) holdBack(bookmark []byte) (Fate, *Problem) {
	if bookmark == nil {
		return Same, nil
	}
	may := func(right charter.Right) bool { return c.client.Charter().May(c.self.ID, right, bookmark) }
	const mostTries = 4
	for try := 0; try < mostTries && may(charter.Read); try++ {
		other, problem := c.do(client.Op{Kind: client.Get, Key: bookmark})
		if problem != nil {
			return 0, problem
		}
		text, restores := string(other.Value), NumberIn(c.holds, AfterRestore, 0)
		if !other.Found {
			other.Revision = 0
		}
		if !other.Found || strings.Contains(text, WithMarks) && NumberIn(text, AfterRestore, 0) < restores {
			text = Held(fmt.Sprint(NotBegun, AfterRestore, restores, WithMarks), NumberIn(text, HeldTo, 0))
		}
		switch {
		case NumberIn(text, HeldTo, 0) >= c.newest, NumberIn(text, UpTo, 0) >= c.newest:
			return Same, nil
		case strings.HasPrefix(text, UnderWay), Held(text, c.newest) == text, !may(charter.Write):
			return Differs, nil
		}
		if _, problem := c.do(c.write(&Item{Key: bookmark, Value: []byte(Held(text, c.newest))}, other.Revision)); problem != nil {
			return 0, problem
		}
	}
	return Differs, nil
}
