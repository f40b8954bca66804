package export

import (
	"slices"
	"sort"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A restore, a waiver or a fork can undo versions that have been exported, and the shard then gives out their revisions again.
// A history follows one branch: that of the export which was imported last, unless that is known to be the undone one.

// Waiver returns the last waiver or restore that the shard knew of when it was read, or 0.
func (s *Summary) Waiver() uint32 { return s.waiver }

// Undone reports whether some of a key's versions, newest first, are undone if they are above its newest in this section.
// They are unless they may have come after the section was read, which their proof and their revision tell.
func (s *Summary) Undone(c *charter.Charter, versions []PastVersion) bool {
	if len(versions) == 0 {
		return false
	}
	if waiver, proven := waiverOf(c.Union(), versions[0]); proven && waiver != s.waiver {
		return waiver < s.waiver
	}
	return versions[0].Revision <= s.AsOf
}

// Predates reports whether one of a key's versions was proven after a waiver or a restore that came after this section was read.
func (s *Summary) Predates(c *charter.Charter, versions []PastVersion) bool {
	return slices.ContainsFunc(versions, func(v PastVersion) bool {
		waiver, _ := waiverOf(c.Union(), v)
		return waiver > s.waiver
	})
}

// waiverOf returns the last waiver that a version's shard knew of when it gave its proof, if it has one.
func waiverOf(union wire.Hash, v PastVersion) (waiver uint32, proven bool) {
	item, _ := evidence.Decode(union, v.Proof)
	if page, ok := item.(*evidence.History); ok && page.Receipt != nil {
		if reply, err := replica.ParseReply(page.Receipt.Entry); err == nil {
			return reply.Waiver, true
		}
	}
	return 0, false
}

// provenEarlier reports whether one proof of a version is from before a waiver that another knew of.
func provenEarlier(union wire.Hash, v, than PastVersion) bool {
	earlier, _ := waiverOf(union, v)
	later, _ := waiverOf(union, than)
	return earlier < later
}

// OnBranch returns the history without the versions of the union source that are above a revision, or cannot be on one branch with some true ones.
// With them go those that follow them, and those that only they had proven.
func (h Imported) OnBranch(source wire.Hash, known []Past, upTo uint64) Imported {
	var branch []PastVersion
	for _, p := range known {
		branch = append(branch, Imported{p}.Of(source)...)
	}
	i := slices.IndexFunc(h, func(p Past) bool { return p.Union == source })
	if i < 0 {
		return h
	}
	branch = newestFirst(source, branch)
	undone := map[replica.Link]bool{}
	for _, v := range slices.Backward(h[i].Versions) {
		undone[v.Link()] = v.Revision > upTo || undone[v.OfKey] || contradicts(v.Version, branch)
	}
	named, orphaned := map[replica.Link]bool{}, map[replica.Link]bool{}
	for _, v := range branch {
		named[v.Link()], named[v.OfKey] = true, true
	}
	kept := slices.Clone(h)
	kept[i].Versions = nil
	for _, v := range h[i].Versions {
		if link := v.Link(); undone[link] || orphaned[link] && !named[link] && len(v.Proof) == 0 {
			orphaned[v.OfKey] = true
		} else {
			kept[i].Versions, named[v.OfKey] = append(kept[i].Versions, v), true
		}
	}
	return kept
}

// contradicts reports whether a version cannot be on one branch with others of its key, which are newest first.
// Each version says that there was none between it and the one that it names.
func contradicts(v *replica.Version, branch []PastVersion) bool {
	i := sort.Search(len(branch), func(i int) bool { return branch[i].Revision <= v.Revision })
	if i < len(branch) && branch[i].Revision == v.Revision {
		return branch[i].Link() != v.Link()
	}
	passesOver := func(later, earlier *replica.Version) bool {
		return later.OfKey.Revision <= earlier.Revision && later.OfKey != earlier.Link()
	}
	return i > 0 && passesOver(branch[i-1].Version, v) || i < len(branch) && passesOver(v, branch[i].Version)
}
