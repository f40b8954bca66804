package formattest

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

const hour = reference.Time(time.Hour)

var founded, _ = chartertest.New(4, 8, 2, 1, func(d *charter.Draft) {
	d.Access = []charter.Rule{
		{Prefix: "own/", Read: []string{"f1"}, Write: []string{"f1"}},
		{Prefix: "settled/", Read: []string{charter.Everyone}, Write: []string{"c1"}, Create: []string{charter.Everyone}},
	}
})

var amended = chartertest.Amended(chartertest.Amended(founded, chartertest.AddClient("c3", "f3"), chartertest.RotateKey(founded, "s8")),
	charter.Change{Kind: charter.Recover, Epoch: 1, Name: "s1", Term: "2026-01-03T00:00:00Z"})

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Package charter pins the shards' homes, package trie its root, and docs/vectors the verdicts on evidence.
func TestFormatsArePinned(t *testing.T) {
	samples := signedSamples()
	samples["places"], samples["candidates"] = placement()
	samples["entries"], samples["results"], samples["versions"], samples["roots"] = longLedger()
	samples["steps"], samples["votes"] = transactions()
	pinned := map[string]string{}
	for line := range strings.Lines(string(must(os.ReadFile("testdata/formats.txt")))) {
		name, digest, _ := strings.Cut(strings.TrimSpace(line), " ")
		if pinned[name] = digest; len(samples[name]) == 0 {
			t.Errorf("%s has no sample", name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(samples)) {
		if got := wire.Sum(samples[name]).String(); pinned[name] == "" {
			t.Errorf("add to testdata/formats.txt: %s %s", name, got)
		} else if got != pinned[name] {
			t.Errorf("%s has changed, to %s: see the package comment", name, got)
		}
	}
}

func placement() (places, candidates []byte) {
	c, _ := chartertest.New(7, 20, 1, 37)
	for i := range 100 {
		for _, form := range []string{"%d", "{%d}a", "a{}{%d}", "{%d", "a{{%d}}{b}"} {
			key := fmt.Appendf(nil, form, i)
			places = fmt.Appendf(places, "%d %d\n", charter.Place(key), c.ShardOf(key))
		}
	}
	for _, c := range []*charter.Charter{c, chartertest.Amended(c, chartertest.AddServer("s21", "f1"))} {
		for shard := range charter.Shard(c.Shards()) {
			candidates = fmt.Appendf(candidates, "%d\n", c.Candidates(shard))
		}
	}
	return places, candidates
}

// longLedger runs a mix of every request, with repeats and refusals, across amendments, a recovery and the expiry of what shards remember.
func longLedger() (entries, results, versions, roots []byte) {
	shard := evidencetest.NewShard(amended, 0)
	machine := must(reference.Open(shard.Checker, 0, shard.State, reference.Checkpoint{}, epoch.Notarize))
	ledger := referencetest.Ledger{Charter: founded}
	clients := []*referencetest.Client{referencetest.NewClient(founded, "c1", 1), referencetest.NewClient(founded, "c2", 2)}
	var now reference.Time
	var earlier []referencetest.Call
	revisions := map[string]uint64{}
	for i := range 600 {
		dice := wire.Sum(fmt.Append(nil, i))
		if i == 400 {
			ledger.Charter, ledger.Era, clients[0].Era = amended, 2, 2
			now = 48 * hour
		}
		if now += reference.Time(time.Second); i%150 == 149 {
			now += 2 * hour
		}
		c, key := clients[dice[0]%2], fmt.Sprint([]string{"open/", "own/", "settled/"}[dice[1]%3], dice[2]%8)
		var call referencetest.Call
		switch dice[3] % 8 {
		case 0:
			call = c.Get(key)
		case 1:
			call = c.Heads(key)
		case 2:
			call = c.Delete(key)
		case 3:
			call = c.Put(key, "conditional", referencetest.If(revisions[key]))
		case 4:
			call = c.Put(key, "once", referencetest.If(0), referencetest.Idempotent(key))
		case 5:
			call = c.Delete(key, referencetest.Idempotent(key), referencetest.Alone)
		default:
			call = c.Put(key, fmt.Sprint(i))
		}
		earlier = append(earlier, call)
		e := ledger.Append(now, call, earlier[max(0, i-int(dice[4]%16))])
		o := must(machine.Run(e))
		revisions[key] = o.Results[0].Revision
		entries, results, roots = e.AppendWhole(entries), slices.Concat(results, o.Encoded(0), o.Encoded(1)), o.Checkpoint.Append(append(roots, o.Root[:]...))
		for _, change := range o.Changes {
			versions = append(versions, change.Version...)
		}
	}
	return entries, results, versions, roots
}

// transactions runs payments whose steps overlap, through checkpoints at which some are unfinished, until the shards have forgotten most.
func transactions() (entries, roots []byte) {
	c, _ := chartertest.New(4, 4, 1, 2)
	u, keys := evidencetest.NewUnion(c), []string{referencetest.Key(c, 0, "a"), referencetest.Key(c, 1, "b")}
	u.Commit(u.Sign("c1", reference.Txn{Actions: []reference.Action{u.Put(keys[0], "300"), u.Put(keys[1], "300")}}))
	var open []*reference.Txn
	for i := range 120 {
		dice := wire.Sum(fmt.Append(nil, i))
		record := fmt.Sprint("paid/", dice[0]%64)
		t := u.Sign("c1", reference.Txn{
			If: []reference.Comparison{{Key: []byte(record), Field: reference.FieldCreated}}, Idempotency: reference.NewIdempotency(fmt.Sprint(dice[1])),
			Actions: []reference.Action{
				evidencetest.Add(keys[dice[2]%2], -int64(dice[3]), 0), evidencetest.Add(keys[1-dice[2]%2], int64(dice[3]), reference.NoFloor),
				u.Put(record, "paid"), {Else: true, Op: reference.Get, Key: []byte(record)}, {Else: true, Op: reference.Delete, Key: []byte(record)},
			},
		})
		u.Prepare(t, 0)
		if open = append(open, t); len(open) == 3 {
			u.Commit(open[dice[4]%3])
			open = slices.Delete(open, int(dice[4]%3), int(dice[4]%3)+1)
		}
		if i%20 == 19 {
			u.Ask(nil, 0, u.Ask(nil, 1).Receipt())
			u.Wait(time.Minute)
		}
	}
	for _, s := range u.Shards {
		for _, o := range s.Outcomes {
			entries, roots = s.Find(o.Point).AppendWhole(entries), append(roots, o.Root[:]...)
		}
	}
	return entries, roots
}

// signedSamples have their signatures, which pin what is signed too.
func signedSamples() map[string][]byte {
	s, c := evidencetest.NewShard(founded, 0), referencetest.NewClient(founded, "c1", 7)
	first := s.Run(reference.Point{}, hour, c.Put("a", "100"), c.Put("b", "200"), c.Get("a"))
	second, rival := s.Run(first.Point, 0, c.Heads("a")), s.Run(first.Point, 0, c.Delete("a"))
	third := s.Run(second.Point, 0, c.Get("b"))
	server, lie := s.Members[2], s.Vouch(third)
	lie.Results[0]++
	vouch, version, receipt := server.Sign(s.Vouch(third)), must(reference.ParseVersion(first.Changes[0].Version)), s.Receipt(second, 0)
	successor := s.Successor(first.Point)
	successor.Excuse = &epoch.Excuse{*s.Members[0].Sign(s.Vouch(rival)), *s.Members[1].Sign(s.Vouch(rival))}
	closed := evidence.Closing{Vouch: *vouch, Successor: successor, By: server.Say(&successor)}
	summons := proving.NewSummons(c.Signer, server.Server, 0, [16]byte{3})
	summons.AddTried(s.Members[0].Signer, summons.ID())
	said := func(statement epoch.Statement) []byte {
		by := evidencetest.NewProcess(founded, server.Server, 1).Say(statement)
		return by.Append(statement.Append(nil), nil)
	}
	file := func(item evidence.Item) []byte { return evidence.File(founded, item) }
	union, hash := founded.Union(), amended.Hash()
	samples := map[string][]byte{
		"charter":    union[:],
		"amendments": slices.Concat(append(amended.Amendments(0), hash[:])...),
		"epoch":      s.Epoch.Append(nil),
		"vouch":      said(&vouch.Vouch),
		"successor":  said(&successor),
		"consent":    said(&closing.Consent{Shard: 1, Number: 2}),
		"report": said(&closing.Report{
			Shard: 1, Epoch: 2, Flags: 3, End: third.Point, Complains: []charter.ID{4}, Asks: []charter.ID{5},
			Marks: []closing.Mark{{Server: 6, Epoch: 7}}, Wishes: []epoch.Seats{s.Epoch.Seats},
		}),
		"receipt":         file(s.Receipt(first, 0)),
		"history":         file(&evidence.History{Receipt: receipt, Versions: []*reference.Version{version}}),
		"wrong-result":    file(must(proving.NewWrongResult(s.Checker, server.Sign(lie), nil, s, s.Nodes))),
		"ledger-fork":     file(must(proving.NewLedgerFork(vouch, server.Sign(s.Vouch(rival)), s))),
		"seal-fork":       file(proving.NewSealFork(vouch.By.Head(vouch.Vouch.Append(nil)), closed.By.Head(successor.Append(nil)))),
		"late-vouch":      file(&evidence.LateVouch{Closing: closed}),
		"short-base":      file(must(proving.NewShortBase(closed, s))),
		"challenge":       file(proving.NewChallenge(c.Signer, vouch)),
		"answer":          file(must(proving.NewTruncatedAnswer(s.Checker, s.Final(first), s.Nodes(first.Checkpoint)))),
		"loss":            file(proving.NewLoss(server.Signer, chain.Incarnation{2}, vouch)),
		"summons":         file(summons),
		"acknowledgement": file(proving.NewAcknowledgement(server.Signer, summons, s.Epoch)),
	}
	query := reference.Query{Spans: reference.Spans{reference.Only([]byte("a")), {From: "b", To: reference.EndOfKeys}}, After: 5, Through: uint64(first.Clock)}
	claim, left := s.Claim(server, third, query, first.Changes[0]), first.Changes[1]
	backed := export.Claim{Claim: *claim, Receipt: &s.Final(third).Vouches}
	page := export.Page{Epoch: s.Epoch, Claims: [2]export.Claim{backed, backed}, Rows: []reference.Row{{Version: first.Changes[0].Version, Value: s.Find(first.Point).Values[0]}}}
	samples["claim"], samples["page"] = claim.Append(nil), page.Append(nil)
	samples["false-claim"] = file(must(proving.NewFalseClaim(s.Checker, claim, evidence.Line{Key: left.Key, Revision: left.Record.Revision}, nil, s)))
	return samples
}
