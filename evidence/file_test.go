package evidence_test

import (
	"bytes"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/wire"
)

const (
	titleSize = len("ledgerwatch evidence 3\n")
	itemStart = titleSize + len(wire.Hash{}) + 1
	checkSize = 4
)

func rechecked(file []byte) []byte {
	end := len(file) - checkSize
	sum := wire.Sum(file[titleSize:end])
	return slices.Concat(file[:end], sum[:checkSize])
}

func TestDamageIsInvalidAndNeverUndecided(t *testing.T) {
	s := newScene()
	file := evidence.File(union, s.Receipt(s.line[2], 0))
	for i := range file {
		flipped := slices.Clone(file)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, file[:i]} {
			if _, err := evidence.Judge(union, damaged); err == nil || evidence.IsUndecided(err) {
				t.Fatalf("at byte %d: %v", i, err)
			}
		}
	}
}

func TestAnOlderCharterOrProgramGivesNoVerdict(t *testing.T) {
	s := newScene()
	lies := s.lies()
	later := evidence.File(union, lies["false results"])
	later[itemStart-1] = '?'
	for i, file := range [][]byte{
		rechecked(later), evidence.File(union, s.Receipt(s.line[2], 0)),
		evidence.File(union, lies["false results"]), evidence.File(union, lies["a base that no amendment names"]),
	} {
		if _, err := evidence.Judge(founded, file); !evidence.IsUndecided(err) {
			t.Errorf("file %d: %v", i, err)
		}
	}
}

func FuzzJudge(f *testing.F) {
	s := newScene()
	for _, p := range s.lies() {
		f.Add(evidence.File(union, p))
	}
	v := s.vouch(s.line[3])
	challenge := proving.NewChallenge(s.client.Signer, v)
	for _, item := range []evidence.Item{s.history(), s.Receipt(s.line[3], 0), challenge, s.replayed(v, s.line[1].Checkpoint), s.loss(v)} {
		f.Add(evidence.File(union, item))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if len(file) < itemStart+checkSize {
			return
		}
		file = rechecked(file)
		item, err := evidence.Decode(union.Union(), file)
		if err != nil {
			return
		}
		if _, isHistory := item.(*evidence.History); evidence.KindOf(file) != item.Kind() || !isHistory && !bytes.Equal(evidence.File(union, item), file) {
			t.Fatal("a second encoding was accepted")
		}
		for _, items := range [][]evidence.Item{{item}, {challenge, item}} {
			if v, err := judge(items[0], items[1:]...); err == nil && v.Guilt != nil && v.Server != s.accused.Server {
				t.Fatal(v.Text)
			}
		}
	})
}
