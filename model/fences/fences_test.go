package fences_test

import (
	"testing"

	"quayside.example/ledgerwatch/model/fences"
)

var all = fences.Rules{HoldsWrites: true, HoldsTransactions: true, Drains: true, EndsInTime: true, LiftsAbove: true}

func TestADeleteBehindAFenceMissesNoKey(t *testing.T) {
	wrong, states := fences.Search(all)
	if t.Log(states, "states"); wrong != nil {
		t.Errorf("it misses one: %+v", *wrong)
	}
}

func TestEachRuleOfFencesIsNeeded(t *testing.T) {
	var r fences.Rules
	for _, rule := range []*bool{&r.HoldsWrites, &r.HoldsTransactions, &r.Drains, &r.EndsInTime, &r.LiftsAbove} {
		r = all
		*rule = false
		if wrong, _ := fences.Search(r); wrong == nil {
			t.Errorf("no key is missed under %+v", r)
		}
	}
}
