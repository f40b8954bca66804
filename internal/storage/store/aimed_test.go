package store_test

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
)

var aimedTries = flag.Uint64("aimed", 24, "how many false states are aimed at each defence")

// Edits that go wholly by chance meet some defences once in thousands of tries. These are aimed, and all that follows them goes by chance.
func TestNoStateThatIsAimedAtOneDefenceFramesAServer(t *testing.T) {
	for name, aim := range map[string]func(*scheme, []trie.Item) []trie.Item{
		"checkpoints":  (*scheme).lengthenHeader,
		"edits":        (*scheme).nameRecordEverywhere,
		"filing":       (*scheme).takeAnothersPlace,
		"expiry":       (*scheme).reviveRecord,
		"direct-reads": (*scheme).lockRecord,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *aimedTries {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					trySchemes(func(past []uint64) *scheme {
						s := newScheme(t, []uint16{charter.FourthRules, reference.NewestRules}[seed%2])
						s.aim = aim
						return s.live(past)
					}, drawFrom(seed), (*scheme).outlastVersions)
				})
			}
		})
	}
}

// lengthenHeader adds fields that the header's encoding may leave out again.
func (s *scheme) lengthenHeader(state []trie.Item) []trie.Item {
	return []trie.Item{{Key: state[0].Key, Value: slices.Concat(state[0].Value, make([]byte, pick(s, 1, 1, 2, s.IntN(8))), []byte{byte(1 + s.IntN(40))})}}
}

// nameRecordEverywhere has all that names an item name one record.
func (s *scheme) nameRecordEverywhere(state []trie.Item) (edited []trie.Item) {
	record := reference.RecordKey([]byte(pick(s, s.keys[:2]...)))
	for _, item := range state[1:] {
		for _, named := range state[1:] {
			item.Value = bytes.ReplaceAll(item.Value, named.Key[:], record[:])
		}
		edited = append(edited, item)
	}
	return edited
}

// takeAnothersPlace invents a record with the revision, entry and position of a true version.
func (s *scheme) takeAnothersPlace([]trie.Item) []trie.Item {
	key, other := pick(s, s.keys[1:]...), must(s.shard.Machine.Lookup([]byte(s.key)))
	if other.Revision == 0 || s.IntN(4) == 0 {
		other = pick(s, s.foreseen...).Record
	}
	return []trie.Item{recordItem(key, s.invent(s.lookalike(key, other.Link())).Append(nil))}
}

// reviveRecord gives a key any record that it has had.
func (s *scheme) reviveRecord([]trie.Item) []trie.Item {
	old := pick(s, s.changes()...)
	return []trie.Item{recordItem(string(old.Key), old.Record.Append(nil))}
}

// lockRecord gives a key a lock that no transaction holds.
func (s *scheme) lockRecord([]trie.Item) []trie.Item {
	key := pick(s, s.keys[:2]...)
	record := must(s.shard.Machine.Lookup([]byte(key)))
	return []trie.Item{recordItem(key, withHolder(record.Append(nil), pick(s, reference.Free, reference.Adding, reference.Exclusive)))}
}
