package main

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// archivedHistories are of a key with two versions, which the receipt of a later write to another key proves.
func (s *suite) archivedHistories() {
	c := chartertest.Amended(s.c, charter.Change{Kind: charter.SetTerm, Name: "rules", Term: "5"})
	s.Shard, s.c, s.client, s.charter = evidencetest.NewShard(c, 1), c, referencetest.NewClient(c, "c2", 0), "charter-archived.json"
	s.files[s.charter] = c.File()
	first := s.Run(reference.Point{}, reference.Time(time.Hour), s.client.Put(s.key, "100"))
	second := s.Run(first.Point, reference.Time(time.Hour), s.client.Put(s.key, "200"))
	last := s.Run(second.Point, reference.Time(time.Hour), s.client.Put(referencetest.Key(c, 1, "other"), "300"))
	versions := []*reference.Version{must(reference.ParseVersion(second.Changes[0].Version)), must(reference.ParseVersion(first.Changes[0].Version))}
	edited := func(name, want string, edit func(*evidence.ArchivedHistory)) {
		h := &evidence.ArchivedHistory{
			Final: *s.Final(last), Clock: last.Clock, Running: second.RunningBefore, Key: []byte(s.key), Newest: versions[0].Link(),
			Later: []wire.Hash{last.Changes[0].Record.History}, Path: last.SummaryPath(), Page: evidence.History{Versions: versions},
		}
		edit(h)
		s.add("archived-"+name, want, h)
	}
	edited("history", "genuine: \nCOMPLETE", func(*evidence.ArchivedHistory) {})
	edited("later-dropped", "invalid: not among", func(h *evidence.ArchivedHistory) { h.Later = nil })
	edited("newest-dropped", "invalid: removed", func(h *evidence.ArchivedHistory) { h.Page.Versions = versions[1:] })
	edited("other-key", "invalid: another key", func(h *evidence.ArchivedHistory) { h.Key = last.Changes[0].Key })
	edited("unsigned", "invalid: signature is wrong", func(h *evidence.ArchivedHistory) { h.Final.Vouches[2].By.Seal.Signature[40]++ })
}
