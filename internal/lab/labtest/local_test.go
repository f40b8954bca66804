package labtest_test

import (
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

func TestAUnionInOneProcessServesThroughAStopAndAnAmendment(t *testing.T) {
	u := labtest.InProcess(t, 4, 4, 1, 1)
	u.Stop("s1", "council-f1")
	if _, err := u.Client("c1").Put(labtest.Context(t), []byte("k"), []byte("v")); err != nil {
		t.Fatal(err)
	}
	u.Start("s1", "council-f1")
	u.Amend(chartertest.AddClient("c2", "f2"))
	u.AwaitHome()
	if r, err := u.Client("c2").Get(labtest.Context(t), []byte("k")); err != nil || string(r.Value) != "v" {
		t.Errorf("got %+v, %v", r, err)
	}
}
