package storage

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPiecesUnpack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 3))
		var p packer
		var want, records []byte
		for range rapid.IntRange(1, 100).Draw(t, "pieces") {
			if s.IntN(30) == 0 {
				p.restart()
				want, records = nil, nil
			}
			before := len(want)
			for range 1 + s.IntN(4) {
				from, size, copies := s.IntN(len(want)+1), 1+s.IntN([...]int{10, 100, 5000}[s.IntN(3)]), s.IntN(2) == 0
				for i := range size {
					if copies && from+i < len(want) {
						want = append(want, want[from+i])
					} else {
						want = append(want, byte(s.Uint32()))
					}
				}
			}
			p.entries = append(p.entries, want[before:]...)
			piece, ok := p.pack(nil), false
			unpack(slices.Clip(records), piece[:s.IntN(len(piece))]) // must not panic
			if records, ok = unpack(records, piece); !ok || !bytes.Equal(records, want) {
				t.Fatalf("the piece at %d unpacks to something else", before)
			}
		}
	})
}
