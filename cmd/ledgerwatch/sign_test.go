package main

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
)

// A3440.
func TestOfRivalAmendmentsThatAreSignedAtOnceOnlyOneIs(t *testing.T) {
	sh := newShell(t)
	sh.foundOffline()
	var rivals [8][]byte
	for i := range rivals {
		sh.write("rival.json", sh.read("union.json"))
		sh.ok("charter amend rival.json set-term patience %ds", 6+i)
		rivals[i] = sh.read("rival.json")
	}
	for try := range 5 { // each begins with no record
		sh.write(fmt.Sprint(try, ".key"), sh.read("f1.key"))
		for i, draft := range rivals {
			sh.write(fmt.Sprint(i, ".json"), draft)
		}
		var signings sync.WaitGroup
		var signed atomic.Int32
		for i := range rivals {
			signings.Go(func() {
				if exit, _, _ := sh.try(fmt.Sprintf("charter sign %d.json --key %d.key", i, try)); exit == 0 {
					signed.Add(1)
				}
			})
		}
		if signings.Wait(); signed.Load() != 1 {
			t.Fatalf("the firm has signed %d amendments with one number", signed.Load())
		}
	}
}
