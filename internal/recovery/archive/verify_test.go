package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/wire"
)

// rewrite has a server sign its files again, with other bodies, and with their times moved by its misdating.
func (s *server) rewrite(edit func(k *stored, body []byte) []byte) {
	var previous wire.Hash
	for _, path := range must(filepath.Glob(filepath.Join(s.dir, "*", "*", "*.archive"))) {
		h := must(readHead(path, nil))
		var parcels []*parcel
		for _, k := range h.storedIn(&file{path: path}) {
			if body := edit(k, must(k.readBody())); body != nil {
				parcels = append(parcels, &parcel{block: k.block, body: [2][]byte{body}, keys: must(k.readKeys())})
			}
		}
		h.blocks, h.previous, h.time = nil, previous, h.time.Add(s.misdating)
		previous = must(writeFile(path, &h.head, parcels, s.signer(), new(yielder)))
	}
}

// withoutVersions returns a section's body as if its entries had left none. Its receipt still fits.
func withoutVersions(k *stored) []byte {
	s := must(k.readSection())
	after := s.runningAt(k.to.Index)
	body := s.path.Append(append(wire.AppendUint(wire.AppendBytes(nil, s.Proof), s.clock), after[:]...))
	for _, e := range s.Entries {
		body = wire.AppendCount(e.AppendWhole(body), 0)
	}
	return body
}

func replacing(old, with string) func(*stored, []byte) []byte {
	return func(_ *stored, body []byte) []byte { return bytes.ReplaceAll(body, []byte(old), []byte(with)) }
}

func TestOneFirmsForgedOrShortenedArchiveIsFoundOut(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*server)
		kinds []string
	}{
		"a value": {func(s *server) { s.rewrite(replacing("value 2", "value 9")) }, []string{Forged, Gap}},
		"a key":   {func(s *server) { s.rewrite(replacing("k/account", "k/acc0unt")) }, []string{Forged, Short}},
		"versions left out": {func(s *server) {
			second := s.sections()[1]
			s.rewrite(func(k *stored, body []byte) []byte {
				if k.file.path == second {
					return withoutVersions(k)
				}
				return body
			})
		}, []string{Forged, Damaged, Gap}},
		"a shard left out": {func(s *server) {
			s.rewrite(func(k *stored, body []byte) []byte { return map[bool][]byte{true: body}[k.shard == 0] })
		}, []string{Short}},
		"the first file": {func(s *server) { must(0, os.Remove(s.sections()[0])) }, []string{Missing, Gap}},
		"a middle file":  {func(s *server) { must(0, os.Remove(s.sections()[1])) }, []string{Missing, Gap}},
		"the last files": {func(s *server) {
			from := s.sections()[2]
			for _, path := range must(filepath.Glob(filepath.Join(filepath.Dir(from), "*.archive"))) {
				if path >= from {
					must(0, os.Remove(path))
				}
			}
		}, []string{Short}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.archived(4)
			for _, s := range r.servers {
				s.ahead.Add(int64(2 * slack))
				must(0, s.writer.End(s.now))
				s.kill()
			}
			rogue := r.servers[0]
			c.spoil(rogue)
			a := r.open(r.servers...)
			r.expectFindings(a, rogue, c.kinds...)
			r.expectHistories(a)
			r.expectRestored(a)
			r.expectRecords(a, must(a.Settled(a.Shards())))
		})
	}
}

func TestAnyChangedByteIsFoundAndMisleadsNobody(t *testing.T) {
	r := newRig(t, 2)
	r.archived(2)
	s := r.servers[0]
	s.kill()
	s.start() // which gives the first volume its index
	r.archived(1)
	r.open(r.servers...)
	damaged := s.sections()[1]
	for _, path := range []string{damaged, filepath.Join(filepath.Dir(damaged), indexName)} {
		sound := must(os.ReadFile(path))
		for at := 0; at < len(sound); at += 1 + at/3 {
			changed := bytes.Clone(sound)
			changed[at] ^= 1
			for _, content := range [][]byte{changed, sound[:at]} {
				must(0, os.WriteFile(path, content, 0o600))
				a := r.open(r.servers...)
				if findings := a.Verify(nil).Findings; len(findings) == 0 || findings[0].Kind != Damaged || findings[0].Archive != s.dir {
					t.Fatalf("with byte %d of %s, the findings are %+v", at, path, findings)
				}
				r.expectHistories(a)
			}
		}
		must(0, os.WriteFile(path, sound, 0o600))
	}
}

func TestOnlyAShardsHomeOwesAllItsEntries(t *testing.T) {
	r := newRig(t, 4)
	r.archived(3)
	for _, s := range r.servers {
		s.kill()
		second := s.sections()[1]
		s.rewrite(func(k *stored, body []byte) []byte {
			return map[bool][]byte{true: body}[k.shard != 0 || k.file.path != second]
		})
		home := r.Charter.Home(0)
		if report := r.open(s).Verify(nil); (len(report.Findings) > 0) != slices.Contains(home[:], s.signer().Member) {
			t.Errorf("shard 0 is at home on %v, and %s has the findings %+v", home, s.name, report.Findings)
		}
	}
}

// A server that has left a shard owes it all but its last seconds. Those are counted by the ledger's clock, which it cannot forge.
func TestAServerThatHasLeftCannotShortenItsArchiveByMisdatingIt(t *testing.T) {
	r := newRig(t, 2)
	r.archived(4)
	for _, s := range r.servers {
		must(0, s.writer.End(s.now))
		s.kill()
	}
	rogue := r.servers[0]
	first := rogue.sections()[0]
	rogue.misdating = time.Hour
	rogue.rewrite(func(k *stored, body []byte) []byte { return map[bool][]byte{true: body}[k.file.path <= first] })
	drained := chartertest.Amended(r.Charter, chartertest.AddServer("s5", "f1"), charter.Change{Kind: charter.DrainServer, Name: rogue.name})
	r.expectFindings(must(Open(drained, rogue.dir, r.servers[1].dir)), rogue, Short)
}

func TestAnImageIsSettledByTheMarksBeforeIt(t *testing.T) {
	s := shelf{settled: map[spot]uint64{{1, 5}: 50, {1, 7}: 70, {1, 10}: 100, {0, 8}: 80}}
	if got := s.settledBy(spot{1, 9}); got != 70 {
		t.Errorf("it is settled through %d", got)
	}
}
