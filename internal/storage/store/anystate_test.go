package store_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// Whatever state a copy is given to fill from, and whatever follows, the verifier refutes nothing that its server would sign, and the Store does not fail.
// Each seed stands for one step, so that rapid can leave out those that a failure does not need.
func TestNoStateFramesOrFailsTheServerThatFillsFromIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		salt := rapid.Uint64().Draw(t, "salt") // rapid prefers small numbers, which would make the same few steps
		tryFalseState(t, rapid.SampledFrom([]uint16{reference.NewestRules, charter.FirstRules}).Draw(t, "rules"), func(name string, least, most int) []uint64 {
			return rapid.SliceOfN(rapid.Map(rapid.Uint64(), func(seed uint64) uint64 { return seed ^ salt<<20 }), least, most).Draw(t, name)
		})
	})
}

// K34. The same with tries that meet A1700, A1701 and A1702 if their fixes are taken out, which a hundred random ones often do not.
func TestTheFalseStatesThatOnceFramedAServerDoSoNoMore(t *testing.T) {
	for _, seed := range []uint64{346, 1280, 2021, 19, 66, 87, 45, 68, 166} { // three for each
		t.Run(fmt.Sprint(seed), func(t *testing.T) { tryFalseState(t, charter.FirstRules, drawFrom(seed)) })
	}
}

// K18.
func TestNoFalseStateFramesAServerThatForgetsSessions(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { tryFalseState(t, charter.FourthRules, drawFrom(seed), (*scheme).outlastSessions) })
	}
}

func drawFrom(seed uint64) func(string, int, int) []uint64 {
	chance := rand.New(rand.NewPCG(seed, 0))
	return func(_ string, least, most int) (seeds []uint64) {
		for range least + chance.IntN(most-least+1) {
			seeds = append(seeds, chance.Uint64())
		}
		return seeds
	}
}

func tryFalseState(t failer, rules uint16, draw func(name string, least, most int) []uint64, then ...func(*scheme, store.Final)) {
	trySchemes(func(past []uint64) *scheme { return newScheme(t, rules).live(past) }, draw, then...)
}

// trySchemes takes a function that gives the same scheme for the same past.
func trySchemes(after func(past []uint64) *scheme, draw func(name string, least, most int) []uint64, then ...func(*scheme, store.Final)) {
	past, edits, future := draw("past", 12, 30), draw("edits", 1, 5), draw("future", 12, 30)
	s, twin := after(past), after(past)
	twin.Wait(time.Minute)
	for _, seed := range future {
		twin.move(seed)
	}
	s.foreseen = twin.changes()
	maps.Copy(s.Values, twin.Values)

	s.replay(int(draw("quarters of the ledger in the old copy", 1, 1)[0]%4) * len(s.shard.Outcomes) / 4)
	final := s.falsify(func(state []trie.Item) []trie.Item { return s.edit(state, edits) })
	switch way := draw("way", 1, 1)[0] % 6; {
	case way == 3:
		s.fillAndGiveUp(final)
	case way > 3: // one root after another, of which the first may never be whole, and the second may be true
		if way == 4 {
			s.fill(final)
		} else {
			s.fillInPart(final)
		}
		for _, seed := range draw("between", 1, 4) {
			s.move(seed)
		}
		more := draw("more edits", 0, 2)
		final = s.falsify(func(state []trie.Item) []trie.Item { return s.edit(state, more) })
		fallthrough
	default:
		if !s.fillAndGoOn(final) {
			return
		}
	}
	for _, seed := range future {
		if !s.move(seed) {
			return
		}
		s.follow(seed, final)
		s.tryAll()
	}
	for _, step := range then {
		step(s, final)
	}
}

// outlastSessions goes on until idle sessions are forgotten. A longer step than an hour would not count.
func (s *scheme) outlastSessions(filled store.Final) { s.passHours(15*24, filled) }

// outlastVersions fetches the old versions, and goes on until they and the idempotency records have expired.
func (s *scheme) outlastVersions(filled store.Final) {
	s.giveVersions(filled)
	s.passHours(30, filled)
}

func (s *scheme) passHours(hours uint64, filled store.Final) {
	for hour := range hours {
		if !s.passHour(hour, filled) {
			return
		}
	}
	s.tryAll()
}

// passHour also shows the shard, by its members' timers, that it has aged. It reports whether the reference could run all that.
func (s *scheme) passHour(seed uint64, filled store.Final) bool {
	var shown []reference.Receipt
	ask := func(receipts ...reference.Receipt) bool {
		if s.shard.Machine.Pace() == 0 {
			return true
		}
		if !s.run(referencetest.Call{Request: (*reference.Txn)(nil).Ask(s.Charter.Home(0)[0], 0, receipts...)}) {
			return false
		}
		s.follow(seed, filled)
		shown = append(shown, s.lastReceipt())
		return true
	}
	if !ask() {
		return false
	}
	if s.Pass(time.Hour); !ask() || !ask(shown...) || !s.run() {
		return false
	}
	s.follow(seed, filled)
	return true
}

// lastReceipt returns that of the first request in the newest entry.
func (s *scheme) lastReceipt() reference.Receipt {
	o := s.shard.Outcomes[len(s.shard.Outcomes)-1]
	return epoch.Carry(s.shard.Epoch, &s.shard.Final(o).Vouches, o.Encoded(0), o.Path(0))
}

// A scheme is a plot that goes by chance.
type scheme struct {
	*plot
	*rand.Rand
	keys     []string
	votes    []reference.Receipt // of the other shard, on each of the transactions
	unasked  []int               // the transactions whose outcomes are still to be brought
	foreseen []reference.Change  // all that the true ledger has and will have
	upheaval func()              // comes before each move, unless it is nil

	aim func(*scheme, []trie.Item) []trie.Item // takes the place of the random edits, unless it is nil
}

func newScheme(t failer, rules uint16) *scheme {
	s := &scheme{plot: newPlotUnder(t, rules)}
	s.keys = []string{s.key, s.ghost, s.key[:len(s.key)-1] + "1", s.key[:len(s.key)-1] + "2"}
	s.Union.Run(0, s.client.Put(s.key, "1", referencetest.Idempotent("first")))
	return s
}

func (s *scheme) live(past []uint64) *scheme {
	for _, seed := range past {
		s.move(seed)
	}
	return s
}

func pick[T any](s *scheme, list ...T) T { return list[s.IntN(len(list))] }

// move adds an entry to the ledger, and reports whether the reference could run it.
func (s *scheme) move(seed uint64) (hasRun bool) {
	s.Rand = rand.New(rand.NewPCG(seed, s.shard.Machine.Point().Index))
	if s.upheaval != nil {
		s.upheaval()
	}
	key := pick(s, s.keys[:1+s.IntN(len(s.keys))]...)
	switch kind := s.IntN(14); {
	case kind < 2:
		return s.run(s.client.Put(key, "5"), s.client.Put(pick(s, s.keys...), "6"), s.client.Get(key))
	case kind < 3:
		return s.run(s.client.Put(key, "7", referencetest.Idempotent(fmt.Sprint(s.IntN(2)))))
	case kind < 4:
		return s.run(s.client.Delete(pick(s, s.keys...)))
	case kind < 7:
		add := evidencetest.Add(key, 1, 0)
		return s.prepare(pick(s, add, add, add, add, s.Put(key, "8"), reference.Action{Op: pick(s, reference.Get, reference.Delete), Key: []byte(key)}))
	case kind < 12 && len(s.unasked) > 0:
		i := pick(s, s.unasked...)
		s.unasked = slices.DeleteFunc(s.unasked, func(j int) bool { return j == i && s.IntN(8) > 0 })
		return s.run(referencetest.Call{Request: s.txns[i].Ask(s.Charter.Home(0)[0], 0, s.votes[i])})
	}
	s.Now += reference.Time(pick(s, time.Millisecond, time.Millisecond, time.Minute, time.Minute, history*3/4, 2*history, 25*time.Hour))
	return s.run()
}

func (s *scheme) prepare(a reference.Action) (hasRun bool) {
	txn := s.Sign("c1", reference.Txn{Actions: []reference.Action{a, {Op: reference.Get, Key: []byte(referencetest.Key(s.Charter, 1, "other"))}}})
	if !s.run(s.Preparation(txn, 0)) {
		return false
	}
	vote := s.lastReceipt()
	s.unasked = append(s.unasked, len(s.txns))
	s.txns, s.votes = append(s.txns, txn), append(s.votes, s.Prepare(txn, 1, vote).Receipt())
	return true
}

// run gives the honest server even an entry that the reference cannot run.
func (s *scheme) run(calls ...referencetest.Call) (hasRun bool) {
	ledger := referencetest.Ledger{Charter: s.Charter, Head: s.shard.Machine.Point()}
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case runtime.Error:
			panic(failure)
		default:
			s.pass()
			s.honest.Append(ledger.Append(s.Now, calls...), store.Note{})
			if s.honest.Run() != nil {
				s.Fatalf("it has a result where the reference says: %v", failure)
			}
			s.honest.commit()
		}
	}()
	s.Union.Run(0, calls...)
	return true
}

// replay gives the honest server the first entries of the true ledger.
func (s *scheme) replay(count int) {
	for _, o := range s.shard.Outcomes[:count] {
		s.honest.Append(s.shard.Find(o.Point), store.Note{})
		s.honest.runAll()
		s.honest.Settle(store.Final{Point: o.Point, Checkpoint: o.Checkpoint})
	}
}

// fillAndGoOn reports whether the ledger can go on from a false root.
func (s *scheme) fillAndGoOn(final store.Final) bool {
	s.fill(final)
	s.honest.Records()
	s.honest.commit()
	var err error
	s.shard.Machine, err = reference.Open(s.shard.Checker, 0, s.shard.State, final.Checkpoint, epoch.Notarize)
	return err == nil && s.shard.Machine.Point() == final.Point
}

// follow has the honest server run what is new, and do some of the things that a server may do at any time.
func (s *scheme) follow(seed uint64, filled store.Final) {
	s.Rand = rand.New(rand.NewPCG(s.shard.Machine.Point().Index, seed))
	want := s.shard.Outcomes[len(s.shard.Outcomes)-1]
	s.honest.Append(s.shard.Find(want.Point), store.Note{})
	if o := s.honest.Run(); o != nil && !evidence.Agrees(new(s.shard.Vouch(o)), s.shard.Replay(s.since, o.Point)) {
		s.Fatalf("its vouch for entry %d is wrong", o.Point.Index)
	}
	if s.IntN(3) > 0 {
		s.honest.Settle(s.final())
	}
	if s.IntN(5) == 0 {
		s.giveVersions(filled)
	}
	if s.IntN(2) == 0 {
		s.honest.tidy()
	}
	if s.honest.commit(); s.IntN(12) == 0 {
		s.honest.crash()
		s.pass()
	}
}

// tryAll asks of the copy all that a member does, and holds against it all that it would sign.
func (s *scheme) tryAll() {
	defer s.honest.commit()
	if s.honest.Diverged() || s.honest.Ran() != s.honest.Head() || s.honest.Records() == nil {
		return
	}
	if err := s.honest.CheckIndex(s.Version); err != nil {
		s.Fatalf("%v", err)
	}
	for _, key := range s.keys {
		s.tryAnswers(key)
	}
	s.tryClaims()
	records := s.honest.Records()
	records.Unreported(4)
	for _, u := range records.Unfinished() {
		s.honest.Txn(u.Proposal)
	}
	for _, key := range s.keys { // a history is not signed, but checked by its hashes
		record, _ := records.Lookup([]byte(key))
		s.honest.History([]byte(key), record.Link(), 100)
		s.honest.VersionAfter([]byte(key), 0, record.Link())
		s.honest.Value(&record)
	}
}

// tryClaims tries the two kinds of query of which old reads, listings, watches and exports are made, at the oldest revision that a claim answers for, the newest, and one between.
func (s *scheme) tryClaims() {
	settled, all := s.honest.Settled(), reference.Spans{reference.Prefix(nil)}
	if settled == 0 || settled < s.honest.Compacted() {
		return
	}
	revisions := []uint64{s.honest.Compacted()}
	for _, change := range s.changes() {
		if r := change.Record.Revision; revisions[0] < r && r <= settled {
			revisions = append(revisions, r-1)
		}
	}
	s.tryClaim(&reference.Query{Spans: all, After: revisions[0], Through: settled, Changes: true})
	for _, through := range []uint64{revisions[0], revisions[len(revisions)*3/4], settled} {
		s.tryClaim(&reference.Query{Spans: all, Through: through})
		s.tryClaim(&reference.Query{Spans: all, Through: through, Live: true})
	}
	for _, key := range s.keys {
		only := reference.Spans{reference.Only([]byte(key))}
		if further := s.honest.SettledIn(only); further > settled {
			s.tryClaim(&reference.Query{Spans: only, Through: further})
			s.tryClaim(&reference.Query{Spans: only, After: revisions[0], Through: further, Changes: true})
		}
	}
}

// edit returns the items of a state after some random changes.
func (s *scheme) edit(items []trie.Item, seeds []uint64) (edited []trie.Item) {
	if s.aim != nil && len(seeds) > 0 {
		s.Rand = rand.New(rand.NewPCG(seeds[0], 0))
		return s.aim(s, items)
	}
	state, newest := map[wire.Hash][]byte{}, s.shard.Machine.Newest()
	var kinds [][]wire.Hash
	for i, item := range items {
		if state[item.Key] = item.Value; i == 0 || trie.Nibble(&item.Key, 0) != trie.Nibble(&items[i-1].Key, 0) {
			kinds = append(kinds, nil)
		}
		kinds[len(kinds)-1] = append(kinds[len(kinds)-1], item.Key)
	}
	for i, seed := range seeds {
		s.Rand = rand.New(rand.NewPCG(seed, uint64(i)))
		item, other, record := pick(s, pick(s, kinds...)...), pick(s, items...).Key, reference.RecordKey([]byte(pick(s, s.keys...)))
		switch header := items[0].Key; s.IntN(12) {
		case 0:
			state[pick(s, item, record)] = pick(s, nil, state[other], state[record])
		case 1:
			state[record] = wire.AppendUint(append(slices.Clone(state[record]), byte(s.IntN(4)), byte(s.IntN(3))), s.revision())
		case 2, 3:
			state[record] = s.anyVersion(2).Append(nil)
		case 4, 5:
			link := s.anyVersion(2).Link()
			state[header], newest = bytes.Replace(state[header], newest.Append(nil), link.Append(nil), 1), link
		case 6: // whatever names an item names another
			for _, named := range items {
				state[item] = bytes.ReplaceAll(state[item], named.Key[:], pick(s, record[:], record[:], other[:]))
			}
		case 7:
			state[item] = bytes.ReplaceAll(state[item], []byte(s.key), []byte(pick(s, s.keys...)))
		case 8, 9:
			state[item] = s.withOtherTime(state[item])
		default:
			value := state[item]
			at := s.IntN(len(value) + 1)
			state[item] = slices.Concat(value[:at], []byte{byte(s.IntN(pick(s, 4, 256)))}, value[min(len(value), at+pick(s, 1, 1, 1, 1, 0, trie.MaxValue)):])
		}
	}
	for key, value := range state {
		edited = append(edited, trie.Item{Key: key, Value: value[:min(len(value), trie.MaxValue)]})
	}
	return edited
}

// revision returns one that the true ledger has or will have, or one near that.
func (s *scheme) revision() uint64 {
	return pick(s, s.foreseen...).Record.Revision + uint64(pick(s, 0, 0, 0, 1, -1, time.Hour, -time.Hour))
}

// withOtherTime replaces one of the numbers in a value that look like times or revisions.
func (s *scheme) withOtherTime(value []byte) []byte {
	choices := [][]byte{value}
	for at := range value {
		if n, size := binary.Uvarint(value[at:]); uint64(founding) <= n && n < uint64(2*founding) {
			choices = append(choices, slices.Concat(value[:at], wire.AppendUint(nil, pick(s, s.revision(), s.revision(), s.revision(), 0, uint64(forEver))), value[at+size:]))
		}
	}
	return pick(s, choices[min(1, len(choices)-1):]...)
}

// anyVersion invents one from parts of true ones, with chains of invented ones behind it.
func (s *scheme) anyVersion(depth int) *reference.Record {
	v := must(reference.ParseVersion(pick(s, s.foreseen...).Version))
	if s.IntN(2) == 0 && v.Part == nil {
		v.Write.Key = []byte(pick(s, s.keys...))
	}
	if s.IntN(4) == 0 {
		v.Revision = s.revision()
	}
	if depth > 0 && s.IntN(4) > 0 {
		before := s.anyVersion(depth - 1)
		if v.OfKey = before.Link(); s.IntN(4) > 0 && v.Part == nil {
			v.Write.Key = s.invented[len(s.invented)-1].Key
		}
	}
	if depth > 0 && s.IntN(2) == 0 {
		v.OfShard = s.anyVersion(depth - 1).Link()
	}
	v.Revision, v.Index = max(v.Revision, v.OfKey.Revision+1), max(v.Index, v.OfShard.Index)
	return s.invent(v)
}
