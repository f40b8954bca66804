package evidence_test

import (
	"bytes"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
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

// To a verifier from before rules 6, the digit is a tag that it does not know. It would take the item itself for damaged.
func TestAnItemWithAPartOfRules6SaysSoBeforeItsTag(t *testing.T) {
	step := func(txn reference.Txn) []reference.Request {
		txn.Birth, txn.Actions = 1, []reference.Action{{Op: reference.Get, Key: []byte("k")}}
		if err := txn.Close(); err != nil {
			t.Fatal(err)
		}
		return []reference.Request{{Op: reference.Transact, Step: &reference.Step{Txn: &txn, Prepare: true}}}
	}
	for name, c := range map[string]struct {
		entry reference.Entry
		want  byte
	}{
		"a decider":   {reference.Entry{Requests: step(reference.Txn{})}, '5'},
		"a roll":      {reference.Entry{Roll: make([]byte, 96)}, '6'},
		"Blind":       {reference.Entry{Requests: step(reference.Txn{Blind: true})}, '6'},
		"AbsentSince": {reference.Entry{Requests: step(reference.Txn{If: []reference.Comparison{{Key: []byte("k"), Relation: reference.AbsentSince}}})}, '6'},
	} {
		c.entry.Index, c.entry.Time = 1, 1
		file := evidence.File(union, &evidence.Answer{Entry: &c.entry})
		if _, err := evidence.Decode(union.Union(), file); err != nil || file[itemStart-1] != c.want {
			t.Errorf("with %s the file has %q: %v", name, file[itemStart-1], err)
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
