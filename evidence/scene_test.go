package evidence_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

const hour = reference.Time(time.Hour)

var founded, _ = chartertest.New(4, 8, 1, 1)

// In union, the firms have let epoch 1 end with an empty base in era 1, and by a survivor in era 2.
var union = chartertest.Amended(
	chartertest.Amended(founded, charter.Change{Kind: charter.Recover, Epoch: 1, Seats: []string{"s1", "s2", "s3"}, Base: "empty", Term: "2027-01-01T00:00:00Z"}),
	charter.Change{Kind: charter.Recover, Epoch: 1, Name: "s1", Term: "2027-01-01T00:00:00Z"})

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A scene is a ledger of four entries, of which the first and the last are checkpoints, and a rival branch from the second on.
type scene struct {
	*evidencetest.Shard
	accused     *evidencetest.Process // a follower
	client      *referencetest.Client
	line, rival [5]*reference.Outcome // by index
}

func newScene() *scene {
	s := &scene{Shard: evidencetest.NewShard(union, 0), client: referencetest.NewClient(union, "c1", 0)}
	s.accused = s.Members[2]
	var puts []referencetest.Call
	for i := range 20 {
		puts = append(puts, s.client.Put(fmt.Sprint("trade/", i), "SECRET", referencetest.Alone))
	}
	first := s.Run(reference.Point{}, hour, puts...)
	for _, branch := range []*[5]*reference.Outcome{&s.line, &s.rival} {
		branch[1] = first
		branch[2] = s.Run(first.Point, 0, s.client.Put("trade/17", "SECRET", referencetest.Alone), s.client.Get("earlier read"))
		branch[3] = s.Run(branch[2].Point, 0, s.client.Get("trade/17"), s.client.Get("trade/3"))
		branch[4] = s.Run(branch[3].Point, 2*hour, s.client.Delete("trade/17"))
	}
	return s
}

func (s *scene) vouch(o *reference.Outcome, edits ...func(*epoch.Vouch)) *epoch.SignedVouch {
	v := s.Vouch(o)
	for _, edit := range edits {
		edit(&v)
	}
	return s.accused.Sign(v)
}

func falseResults(v *epoch.Vouch) { v.Results[0]++ }
func falseRoot(v *epoch.Vouch)    { v.Checkpoint.Root[0]++ }
func asStandIn(v *epoch.Vouch)    { v.Results, v.Checkpoint = wire.Hash{}, reference.Checkpoint{} }

// invented returns the first checkpoint, less a record.
func (s *scene) invented() reference.Checkpoint {
	root := must(s.State.Advance(s.line[1].Checkpoint.Root, []trie.Item{{Key: reference.RecordKey([]byte("trade/3"))}}))
	return reference.Checkpoint{Index: 1, Root: root}
}

// excuse has the two other members vouch for an entry.
func (s *scene) excuse(o *reference.Outcome) *epoch.Excuse {
	return &epoch.Excuse{*s.Members[0].Sign(s.Vouch(o)), *s.Members[1].Sign(s.Vouch(o))}
}

func judge(item evidence.Item, more ...evidence.Item) (*evidence.Verdict, error) {
	var files [][]byte
	for _, item := range more {
		files = append(files, evidence.File(union, item))
	}
	return evidence.Judge(union, evidence.File(union, item), files...)
}

// wantText checks that the verdict, or "INVALID: " and the error, has some words.
func wantText(t *testing.T, want string, item evidence.Item, more ...evidence.Item) *evidence.Verdict {
	t.Helper()
	v, err := judge(item, more...)
	if err != nil {
		v = &evidence.Verdict{Text: fmt.Sprint("INVALID: ", err)}
	}
	if !strings.Contains(v.Text, want) {
		t.Errorf("want %q in:\n%s", want, v.Text)
	}
	return v
}
