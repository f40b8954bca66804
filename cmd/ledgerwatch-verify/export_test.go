package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/export/exporttest"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
)

// exports adds those of a union in which one shard has taken a root, and a key is replaced while the export runs.
func (s *suite) exports() {
	u := exporttest.New(s.t, s.Union)
	h := u.Shards[s.ID]
	key := func(i int) string { return string(h.Key(i, 0)) }
	for i := range 18 {
		u.Put(key(i), fmt.Sprint("trade ", i))
	}
	u.Put(key(1), disputedValue)
	u.Delete(key(2))
	for range replica.RootEvery {
		u.Delete(key(2)) // which takes an index, and makes no version
	}
	u.Put(key(3), "after the root")
	overtaken := false
	blocks, newest := u.Export(new(export.Header), func(at *export.Section) bool {
		if ask := at.Want(); ask != nil && ask.Part == export.Records && !overtaken {
			u.Put(key(4), "during the export")
			overtaken = true
		}
		return false
	})
	// The shard's blocks are heads, changes, records, earlier versions, heads and changes.
	heads := slices.IndexFunc(blocks, func(b export.Block) bool { return b.Shard == s.ID })
	records, earlier := heads+2, heads+3
	file := exporttest.File(blocks)
	edited := func(i int, change func(*export.Page)) []byte {
		return exporttest.File(exporttest.Edit(blocks, i, change))
	}
	without := func(from, to int) []byte { return exporttest.File(slices.Delete(slices.Clone(blocks), from, to)) }
	genuine := func(says string) outcome { return outcome{"genuine", "", says} }

	s.add("export", file, genuine("17 records and 1 deleted keys, in 22 versions"), "four shards, of which one has a branch, earlier versions, and a value that was replaced during the walk")
	s.add("export-cut", file[:len(file)-1], invalid("cut short"), "its last byte is missing")
	s.add("export-format-1", bytes.Replace(exporttest.File(blocks[:1]), []byte("export 2"), []byte("export 1"), 1), none("another format"), "the beginning of one in an earlier format")
	s.add("export-damaged", bytes.Replace(file, []byte("trade 7"), []byte("trade 8"), 1), invalid("checksum"), "a byte has changed")
	s.add("export-value-changed", edited(heads+1, func(p *export.Page) { p.Entries[0].Value[0]++ }), invalid("not the one that was put"), "a value has changed, and the checksums with it")
	s.add("export-record-removed", edited(records, func(p *export.Page) { p.Entries = p.Entries[1:] }), invalid("missing, out of place or changed"), "without one record")
	s.add("export-still-owed", without(earlier+1, earlier+3), invalid("values of shard 1 are missing"), "without the change that excuses a missing value")
	s.add("export-shard-removed", without(heads, earlier+3), invalid("shard 1 is missing"), "without one shard")
	s.add("export-history-expired", edited(earlier, func(p *export.Page) { p.Entries = nil }), genuine("2 keys had earlier versions"), "without the earlier versions, which it shows")
	lone := u.Heads(0)
	lone.Ack = nil
	s.add("export-one-signature", exporttest.File(slices.Replace(slices.Clone(blocks), 2, 3, export.Block{Kind: export.KindHeads, Body: s.file(lone)})), invalid("two firms"), "only its leader has signed for shard 0")

	u.Delete(key(5))
	blocks, _ = u.Export(&export.Header{Since: newest}, nil)
	s.add("export-since", exporttest.File(blocks), genuine("0 records and 1 deleted keys"), "the changes since the first")
	s.again("export", founding, genuine("only what changed"), "with the export that continues it").Answer = "export-since.evidence"
	s.again("export-since", founding, invalid("does not continue"), "the two in the wrong order").Answer = "export.evidence"

	history := h.History([]byte(key(1)))
	versions := history.Versions
	proof := must(export.NewProof(s.c, s.file(history), versions[0]))
	past := func(change func(*export.Past)) []byte {
		p := export.PastOf(s.c, versions...)
		p.Versions[0].Proof = proof
		return export.Imported{*changed(&p, change)}.File()
	}
	s.add("imported", past(func(*export.Past) {}), genuine("Two firms have signed that they took effect"), "a key's two versions, as an import keeps them")
	s.add("imported-format-1", []byte(export.ImportedTitle+"1\n\x00"), none("another format"), "in an earlier format")
	s.add("imported-reordered", past(func(p *export.Past) { slices.Reverse(p.Versions) }), invalid("before the first"), "they have changed places")
	s.add("imported-renamed", past(func(p *export.Past) { p.Versions[0].Writer = "c2" }), invalid("false name"), "another client is named as a writer")
	s.add("imported-unproven", past(func(p *export.Past) { p.Versions = p.Versions[1:] }), invalid("no server has signed"), "the older version alone, with no proof")
	s.add("imported-revision-changed", past(func(p *export.Past) {
		p.Versions[0].Version = changed(new(*versions[0]), func(v *replica.Version) { v.Revision++ })
	}), invalid("does not lead back"), "the newer version is at another revision")
	s.add("imported-after-a-gap", past(func(p *export.Past) {
		p.Versions[1].Version = changed(new(*versions[1]), func(v *replica.Version) { v.Revision, v.OfShard = 1, replica.Link{} })
	}), invalid("no server has signed"), "the older version is at a lower revision, as if some between had expired")
	s.add("imported-one-signature", past(func(p *export.Past) {
		alone := changed(new(*history.Receipt), func(r *evidence.Receipt) { r.Ack = nil })
		p.Versions[0].Proof = s.file(&evidence.History{Receipt: alone})
	}), invalid("two firms"), "only the leader has signed the proof")

	blocks, _ = u.Export(&export.Header{Since: newest}, nil)
	changes := slices.IndexFunc(blocks, func(b export.Block) bool { return b.Kind == export.KindPage })
	proving := func(proof []byte) []byte {
		return exporttest.File(slices.Insert(slices.Clone(blocks), changes, export.Proofs(s.ID, [][]byte{proof})))
	}
	deleted := h.History([]byte(key(5)))
	s.add("export-with-proof", proving(must(export.NewProof(s.c, s.file(deleted), deleted.Versions[0]))), genuine("1 deleted keys"), "one change, and its key's proof")
	s.add("export-with-other-proof", proving(proof), invalid("its key's heads"), "the proof is of another key")
}

func TestAValueIsFoundInAnExport(t *testing.T) {
	value := filepath.Join(t.TempDir(), "value")
	must(0, os.WriteFile(value, []byte(disputedValue), 0o600))
	key := string(replicatest.NewUnion("Test vectors", 4).New(t, 1).Key(1, 0))
	for key, says := range map[string]string{key: "was put at revision", "other": "never been written"} {
		var out bytes.Buffer
		exit := run([]string{"--charter", filepath.Join(vectorsDir, founding), "--key", key, "--value", value, filepath.Join(vectorsDir, "export.evidence")}, &out, &out)
		if exit != exitGenuine || !strings.Contains(out.String(), says) {
			t.Errorf("key %q: exit %d and %s", key, exit, &out)
		}
	}
}
