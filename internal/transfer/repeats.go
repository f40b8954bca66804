package transfer

import (
	"bufio"
	"bytes"
	"container/heap"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"

	"quayside.example/ledgerwatch/wire"
)

// A keyHash is the beginning of a key's hash.
type keyHash [16]byte

func hashOf(key []byte) keyHash {
	hash := wire.Sum(key)
	return keyHash(hash[:])
}

// A sighting is a keyHash, and then the place in the spool of the batch that has the key.
type sighting [len(keyHash{}) + 8]byte

func (s *sighting) hash() keyHash { return keyHash(s[:]) }
func (s *sighting) place() int64  { return int64(binary.BigEndian.Uint64(s[len(keyHash{}):])) }

const (
	// runKeys is how many keys are remembered in memory.
	runKeys = 1 << 18
	// mergeBytes is shared by the buffers of all runs.
	mergeBytes = 16 << 20
)

// A keySet finds a key that comes twice, among more than fit in memory. It keeps the latest in a map,
// writes the others to a file in sorted runs of equal length, and merges those at the end.
type keySet struct {
	file    tempFile
	runKeys int
	runs    int
	recent  map[keyHash]int64
}

func (k *keySet) isEmpty() bool { return k.runs == 0 && len(k.recent) == 0 }

// add notes a key, unless it is among the latest already.
func (k *keySet) add(key []byte, place int64) (isRepeated bool, err error) {
	hash := hashOf(key)
	if _, isRepeated = k.recent[hash]; isRepeated {
		return true, nil
	}
	if k.recent[hash] = place; len(k.recent) == k.runKeys {
		err = k.endRun()
	}
	return false, err
}

func (k *keySet) endRun() error {
	out := bufio.NewWriter(k.file)
	for _, hash := range slices.SortedFunc(maps.Keys(k.recent), func(a, b keyHash) int { return bytes.Compare(a[:], b[:]) }) {
		_, _ = out.Write(binary.BigEndian.AppendUint64(append(out.AvailableBuffer(), hash[:]...), uint64(k.recent[hash]))) // Flush reports a failure
	}
	clear(k.recent)
	k.runs++
	return out.Flush()
}

// repeated returns a key that add took twice, or nil. No key may be added afterwards.
func (k *keySet) repeated() (*sighting, error) {
	if k.runs == 0 {
		return nil, nil
	}
	if err := k.endRun(); err != nil {
		return nil, err
	}
	var open runs
	size := int64(k.runKeys * len(sighting{}))
	for i := range int64(k.runs) {
		r := &run{in: bufio.NewReaderSize(io.NewSectionReader(k.file, i*size, size), min(mergeBytes/k.runs, 64<<10))}
		if more, err := r.advance(); err != nil {
			return nil, err
		} else if more {
			heap.Push(&open, r)
		}
	}
	for len(open) > 1 {
		least := open[0].head
		if more, err := open[0].advance(); err != nil {
			return nil, err
		} else if more {
			heap.Fix(&open, 0)
		} else {
			heap.Pop(&open)
		}
		if open[0].head.hash() == least.hash() {
			return &least, nil
		}
	}
	return nil, nil
}

type run struct {
	in   *bufio.Reader
	head sighting
}

func (r *run) advance() (more bool, err error) {
	if _, err = io.ReadFull(r.in, r.head[:]); errors.Is(err, io.EOF) {
		return false, nil
	}
	return err == nil, err
}

// runs are a heap, by their heads.
type runs []*run

func (h runs) Len() int           { return len(h) }
func (h runs) Less(i, j int) bool { return bytes.Compare(h[i].head[:], h[j].head[:]) < 0 }
func (h runs) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runs) Push(r any)        { *h = append(*h, r.(*run)) }

func (h *runs) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
