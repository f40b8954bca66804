package archive

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// A Finding is something that is wrong with an archive.
type Finding struct {
	Archive string `json:"archive,omitempty"` // its directory, or none for all together
	Kind    string `json:"kind"`
	Text    string `json:"text"`
}

// The kinds of finding.
const (
	Damaged = "damaged" // a file is not as its server signed it
	Forged  = "forged"  // its server has signed what the receipts contradict
	Missing = "missing" // files have been taken out
	Gap     = "gap"     // it lacks entries between others
	Short   = "short"   // it ends before writes for which its server has vouched
)

func (a *Archives) note(one *archive, kind, format string, args ...any) {
	f := Finding{Kind: kind, Text: fmt.Sprintf(format, args...)}
	if one != nil {
		f.Archive = one.dir
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.findings[f] = true
}

func (a *Archives) noteFile(f *file, why error) { a.note(f.archive, Damaged, "%s: %v", f.path, why) }

func (a *Archives) noteBlock(k *stored, why error) {
	if _, is := errors.AsType[forgery](why); !is {
		a.noteFile(k.file, why)
		return
	}
	a.note(k.file.archive, Forged, "%s, which its server has signed, is false about shard %d at entry %d: %v", k.file.path, k.shard, k.to.Index, why)
}

// Findings returns what has been found wrong so far, in order.
func (a *Archives) Findings() []Finding {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.SortedFunc(maps.Keys(a.findings), func(x, y Finding) int {
		return cmp.Or(cmp.Compare(x.Archive, y.Archive), cmp.Compare(x.Kind, y.Kind), cmp.Compare(x.Text, y.Text))
	})
}
