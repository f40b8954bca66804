package clock

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/reference"
)

// mayJoin reports whether the keeper is on a list, and has yet to start under it.
func (k *Keeper) mayJoin(l list) bool {
	return (k.record.State == Joining || l.version > k.record.List) && slices.Contains(l.members, k.self)
}

// ownList returns the list that the keeper last started under, or the nearest that it knows.
func (k *Keeper) ownList() list {
	for _, l := range k.lists {
		if l.version >= k.record.List && k.record.State != Joining {
			return l
		}
	}
	return k.lists[len(k.lists)-1]
}

// listsToHear returns the keeper's own list, and those that can hand over to one that it may join.
func (k *Keeper) listsToHear() []list {
	lists := []list{k.ownList()}
	if i := slices.IndexFunc(k.lists, k.mayJoin); i >= 0 {
		lists = append(lists, k.lists[max(i-1, 0):]...)
	}
	return lists
}

// join raises the number for the newest list that the keeper can start under, and returns the record of that, or nil.
// It joins even a list that is outdated, since the next may be waiting for a quorum to leave that one.
func (k *Keeper) join(now time.Duration, wall time.Time) *Record {
	for i, l := range slices.Backward(k.lists) {
		if !k.mayJoin(l) {
			continue
		}
		if start, ok := k.handover(now, wall, i); ok {
			k.base = max(k.base, start)
			return &Record{Resuming, l.version, k.base}
		}
	}
	return nil
}

// handover returns a time that no earliest under the lists before the i-th can pass. It goes by a quorum that has left the list before,
// or one that has started under this or a later list. So two lists never serve at once.
func (k *Keeper) handover(now time.Duration, wall time.Time, i int) (start reference.Time, ok bool) {
	first := max(i-1, 0)
	if k.record == Lost {
		first = i
	} else if i == 0 {
		return 0, true
	}
	for _, l := range k.lists[first:] {
		var numbers []reference.Time
		for _, s := range k.lately(now, wall, l) {
			if s.hasLeft(l) || l.version >= k.lists[i].version && s.serves(l) {
				numbers = append(numbers, s.Number)
			}
		}
		if start, ok = l.above(numbers); ok && start <= l.below(numbers)+span {
			return start, true
		}
	}
	return 0, false
}

func (r *Reply) serves(l list) bool { return r.State == Serving && r.List == l.version }

func (r *Reply) hasLeft(l list) bool {
	return r.State == Left && r.List >= l.version || r.State == Serving && r.List > l.version
}
