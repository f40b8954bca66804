package storage

import (
	"cmp"
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// trieGarbage lists whole subtrees, under the ordinal of the last root that needs them.
const trieGarbage = 'w'

// Reset starts the shard again from the empty root at index 0, with no values, versions or strides,
// and abandons its Fetch. The roots kept so far can be read until they are
// dropped, as by DropRoots(Ordinal(0)). The versions and prints stay, as a spare.
func (s *State) Reset() error {
	s.abandonFetch()
	s.discard(s.volume, s.latest)
	if s.lastVersion() == 0 {
		s.discardVersions(s.volume)
	} else if err := s.turnToNew(); err != nil {
		return err
	}
	return s.startFrom(keptRoot{}, replica.Link{}, 0)
}

// discardVersions deletes what a spare has.
func (s *State) discardVersions(volume charter.Shard) {
	for _, prefix := range [...][]byte{Row(rowVersion, volume), Row(rowPrints, volume)} {
		s.disk.DeleteRange(prefix, beyond(prefix))
	}
	s.disk.Delete(gapsKey(volume))
}

func (s *State) abandonFetch() {
	if s.fetch != nil {
		s.fetch.Abandon()
	}
}

// discard deletes the rows of one volume but for its versions, their gaps and its prints, and lists its trie as garbage.
func (s *State) discard(volume charter.Shard, latest keptRoot) {
	for _, prefix := range [...][]byte{
		Row(rowValue, volume), Row(rowGarbage, volume, valueGarbage), Row(rowGarbage, volume, versionGarbage),
		Row(rowStride, volume),
	} {
		s.disk.DeleteRange(prefix, beyond(prefix))
	}
	s.addSubtree(latest.ordinal, latest.Ref)
}

// startFrom begins another history, from a root whose rows are those of the present volume.
func (s *State) startFrom(root keptRoot, newest replica.Link, high uint64) error {
	if s.latest.ordinal >= 1<<63 {
		return fmt.Errorf("shard %d has used up its ordinals; keep the data directory, and report this", s.shard)
	}
	s.high, s.versioned = high, 0
	s.staleValues, s.staleVersions = backlog{kind: valueGarbage}, backlog{kind: versionGarbage}
	root.ordinal = s.latest.ordinal + 1
	s.setLatest(root, newest, nil)
	s.beginLife()
	s.Return()
	return errors.Join(s.loadGaps(), s.loadPrintedTo(), s.pruneSteps())
}

func (s *State) addSubtree(ordinal uint64, ref trie.Ref) {
	if !ref.IsEmpty() {
		s.disk.Set(numbered(s.garbageKey(trieGarbage, ordinal), ref.Place), ref.Hash[:])
		s.staleTries = true
	}
}

// maxFelled bounds the nodes that one call reads in order to delete them.
const maxFelled = 1024

// collectTries deletes the top of a dropped subtree, and lists what is left of it.
func (s *State) collectTries() error {
	if !s.staleTries {
		return nil
	}
	var failed error
	budget, prefix := maxFelled, Row(rowGarbage, s.shard, trieGarbage)
	s.staleTries = false
	err := s.disk.Scan(prefix, beyond(prefix), func(key, hash []byte) bool {
		ordinal := lastNumber(key[:len(key)-8])
		if budget == 0 || ordinal >= s.staleNodes.due {
			s.staleTries = true
			return false
		}
		s.disk.Delete(key)
		todo := []trie.Ref{{Hash: wire.NewReader(hash).Hash(), Place: lastNumber(key)}}
		for ; len(todo) > 0 && budget > 0; budget-- {
			ref := todo[len(todo)-1]
			todo = todo[:len(todo)-1]
			var n *trie.Node
			if n, failed = readNode(s.disk, ref); failed != nil {
				return false
			}
			s.store.deleteNode(ref.Place)
			for i := 0; n.Children != nil && i < trie.Fanout; i++ {
				if child := n.Children[i]; child.Count > trie.LeafSize {
					todo = append(todo, child)
				} else if !child.IsEmpty() {
					s.store.deleteNode(child.Place)
				}
			}
		}
		for _, ref := range todo {
			s.addSubtree(ordinal, ref)
		}
		return true
	})
	return cmp.Or(err, failed)
}
