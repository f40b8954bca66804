package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"quayside.example/ledgerwatch/reference"
)

// After seekAfter versions of one key, a walk seeks past the rest.
const seekAfter = 64

// walkKeys merges the index by key with the versions in memory.
func (w *walker) walkKeys() {
	recent := slices.DeleteFunc(w.unstored(0), func(v *version) bool { return string(v.key) < w.Start || w.isLeapt(v.key) })
	slices.SortFunc(recent, func(a, b *version) int {
		return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(b.Revision, a.Revision))
	})
	recent = slices.CompactFunc(recent, func(a, b *version) bool { return bytes.Equal(a.key, b.key) })
	addRecent := func(through []byte) (last []byte) {
		for ; len(recent) > 0 && (through == nil || bytes.Compare(recent[0].key, through) <= 0) && !w.hasEnded(); recent = recent[1:] {
			w.addCandidate(recent[0])
			last = recent[0].key
		}
		return last
	}
	for _, span := range w.Query.Spans.From(w.Start) {
		for from := max(span.From, w.Start); from < span.To && !w.hasEnded(); {
			var to string
			if from, to = w.nextStretch(from, span.To); from >= to {
				break
			}
			from = w.scanKeys(from, to, func(v *version) {
				if !bytes.Equal(addRecent(v.key), v.key) {
					w.addCandidate(v)
				}
			})
		}
	}
	addRecent(nil)
	w.visitCandidates()
}

// scanKeys gives each key in the index its newest version through the query's revision, or none if it sees no such. It returns
// where to go on, if it has met a key with many versions.
func (w *walker) scanKeys(from, to string, each func(*version)) (next string) {
	const revisionSize, endSize = 8, 2
	var v version
	var escaped []byte
	start, count := len(w.prefix(rowByKey)), 0
	w.store.scanKeys(bytes.Clone(w.byKey([]byte(from), 0)), bytes.Clone(w.byKey([]byte(to), 0)), func(row, slot []byte) bool {
		if key := row[start : len(row)-revisionSize-endSize]; !bytes.Equal(key, escaped) {
			if count > 0 {
				each(&v)
			}
			escaped, count = append(escaped[:0], key...), 0
			v = version{name: name{key: bytes.ReplaceAll(key, []byte{0, 0xff}, []byte{0})}}
		}
		w.steps, count = w.steps+1, count+1
		switch revision := binary.BigEndian.Uint64(row[len(row)-revisionSize:]); {
		case revision > w.Query.Through:
		case count == seekAfter:
			v.Revision = 0
		default:
			v.Revision = revision
			v.slot, _ = binary.Uvarint(slot)
		}
		return count < seekAfter && !w.hasEnded()
	})
	if count > 0 {
		each(&v)
	}
	if count == seekAfter {
		return reference.Only(v.key).To
	}
	return to
}

// addCandidate visits the candidates once they are many, or the walk may end at the last.
func (w *walker) addCandidate(v *version) {
	w.candidates = append(w.candidates, *v)
	if len(w.candidates) > w.groupSize() || string(v.key) >= w.Stop || w.steps >= mostSteps {
		w.visitCandidates()
	}
}

// visitCandidates takes each key's version, if the query picks one. An index is believed only about what this copy has run itself. For the rest the trie decides.
func (w *walker) visitCandidates() {
	list := w.candidates
	if w.candidates = list[:0]; w.hasEnded() {
		return
	}
	if w.extract.Lines == nil && len(list) > mostTogether {
		w.expect(w.Lines)
	}
	isPicked := func(i int) bool { return list[i].Revision > max(w.fetchedClock, w.Query.After) }
	isLikely := func(i int) bool { return list[i].Revision > w.Query.After }
	stored := w.readTogether(rowVersion, len(list), func(i int) (uint64, bool) { return list[i].slot, isLikely(i) && list[i].encoded == nil })
	values := w.readTogether(rowValue, len(list), func(i int) (uint64, bool) { return list[i].slot, isLikely(i) })
	for i := 0; i < len(list) && w.enter(string(list[i].key)); i++ {
		if v := &list[i]; isPicked(i) {
			w.take(string(v.key), w.openRead(v, stored.at(i)), v.slot, values.at(i))
		} else if v.Revision <= w.fetchedClock {
			w.visitByTrie(v, stored.at(i), values.at(i))
		}
		w.hasMoved = true
	}
	w.checkEffort()
}

// visitByTrie takes the version that the trie names. That is nearly always the index's, whose rows may have been read already. They are checked by hash.
func (w *walker) visitByTrie(v *version, stored versionRow, value reference.Value) {
	link := w.linkOf(v.key)
	if link.Revision > w.Query.After {
		row, err := reference.NewRow(stored.encoded())
		slot, needsValue := v.slot, w.Detail >= reference.WithValues && row.Record.Exists()
		if err != nil || row.Record.Link() != link || needsValue && !row.Record.Holds(value) {
			row, slot = w.follow(link)
			value = nil
		}
		w.lacks = w.lacks || !bytes.Equal(row.Key, v.key) // as under a false state root
		w.take(string(v.key), row, slot, value)
	}
	w.checkEffort()
}

// linkOf returns the link to a key's version at the query's revision, which is zero if it had none yet.
// Among versions that have not been traced it follows the key's chain, unless that is long.
func (w *walker) linkOf(key []byte) reference.Link {
	through := w.Query.Through
	link := w.indexedLink(key, max(through, w.traced()))
	for steps := 0; link.Revision > through && !w.lacks; steps++ {
		if steps == seekAfter {
			w.lacks = !w.believes(through)
			return w.indexedLink(key, through)
		}
		row, _ := w.follow(link)
		link = row.Replaces
	}
	return link
}

// indexedLink is linkOf for a revision above which the index is believed. It never takes the absence of a row for an
// answer: the trie names the newest version, and the first version after that revision names the one before.
func (w *walker) indexedLink(key []byte, through uint64) reference.Link {
	record, err := w.machine.Lookup(key)
	w.lacks = !w.succeeded(err) || w.lacks
	link := record.Link()
	for link.Revision > through && link.Index > w.final.Index && !w.lacks { // back to the record that the claim answers for
		row, _ := w.follow(link)
		link = row.Replaces
	}
	if link.Revision <= through {
		return link
	}
	if revision, slot := w.seekByKey(key, through+1, reference.EndOfTime); slot != 0 {
		link = w.open(&version{name: name{Link: reference.Link{Revision: revision}, slot: slot}}).Replaces
	}
	for link.Revision > through && w.newVersions[link.Hash] != nil {
		link = w.newVersions[link.Hash].replaces.Link()
	}
	w.lacks = w.lacks || link.Revision > through
	return link
}
