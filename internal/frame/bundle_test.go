package frame_test

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
)

func TestEachPartOfABundleEndsWhereTheNextBegins(t *testing.T) {
	union, _ := chartertest.New(4, 4, 1, 1)
	stamps, sent := []uint64{0, 0, 7, 0, 1 << 63, 255, 0}, new(frame.Bundle)
	for _, stamp := range stamps {
		sent.Parts = append(sent.Parts, &frame.Supply{Stamp: stamp})
	}
	b, _ := frame.Encode(sent)
	f, err := frame.Decode(charter.NewChecker(union), union.Servers()[0], b)
	if err != nil {
		t.Fatal(err)
	}
	var got []uint64
	for _, part := range f.(*frame.Bundle).Parts {
		got = append(got, part.(*frame.Supply).Stamp)
	}
	if !slices.Equal(got, stamps) {
		t.Errorf("the stamps are %v, and were %v", got, stamps)
	}
}
