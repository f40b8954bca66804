package store_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// In a plot, colluders edit the state of shard 0, have an honest server fill from that, and go on with the ledger from there.
// They then try to convict it by what it says (A1542).
type plot struct {
	failer
	*evidencetest.Union
	shard      *evidencetest.Participant
	client     *referencetest.Client
	honest     *server
	key, ghost string // of shard 0, and equally long
	txns       []*reference.Txn
	since      reference.Checkpoint // the oldest that the honest server may have signed
	invented   []reference.Change   // by the colluders, or of entries that are yet to come
}

func newPlot(t failer) *plot { return newPlotUnder(t, charter.FirstRules) }

func newPlotUnder(t failer, rules uint16) *plot {
	c, _ := chartertest.New(4, 4, 1, 2, func(d *charter.Draft) { d.Limits.History, d.Rules = charter.Duration(history), rules })
	union, tag := evidencetest.NewUnion(c), referencetest.Key(c, 0, "")
	p := &plot{failer: t, Union: union, shard: union.Shards[0], client: referencetest.NewClient(c, "c1", 1), key: tag + "money", ghost: tag + "ghost"}
	p.honest = (&truth{checker: p.shard.Checker}).newServer()
	return p
}

// put returns the record that it leaves, as the trie has it.
func (p *plot) put(key, data string) []byte {
	return p.Union.Run(0, p.client.Put(key, data)).Changes[0].Record.Append(nil)
}

func recordItem(key string, value []byte) trie.Item {
	return trie.Item{Key: reference.RecordKey([]byte(key)), Value: value}
}

// falsify takes a checkpoint, and returns a receipt for a root in which the items that edit returns are changed.
func (p *plot) falsify(edit func(state []trie.Item) []trie.Item) store.Final {
	final := p.nextCheckpoint()
	var state []trie.Item
	p.visit(trie.Ref{Hash: final.Checkpoint.Root}, func(n *trie.Node) { state = append(state, n.Items...) })
	final.Checkpoint.Root = must(p.shard.State.Advance(final.Checkpoint.Root, slices.SortedFunc(slices.Values(edit(state)), trie.Compare)))
	return final
}

func (p *plot) final() store.Final {
	return store.Final{Point: p.shard.Machine.Point(), Checkpoint: p.shard.Machine.Checkpoint()}
}

// forge has the honest server fill from a false root, and the colluders go on from there.
func (p *plot) forge(edit func(state []trie.Item) []trie.Item) {
	final := p.falsify(edit)
	p.fill(final)
	p.giveVersions(final)
	p.goOn(final)
}

func (p *plot) goOn(final store.Final) {
	p.shard.Machine = must(reference.Open(p.shard.Checker, 0, p.shard.State, final.Checkpoint, epoch.Notarize))
	p.Wait(time.Nanosecond)
	p.settle()
}

// fill gives the honest server all that it can use of a root.
func (p *plot) fill(final store.Final) {
	p.honest.Skip(final.Point)
	p.honest.Settle(final)
	p.giveRecords(final)
	p.since = final.Checkpoint
}

// fillInPart has the honest server take the records under a false root, but for one that never comes.
// It forgets the false receipt, since that lies between two true ones for the same checkpoint.
func (p *plot) fillInPart(final store.Final) {
	withheld := trie.Item{Key: reference.RecordKey(nil), Value: (&reference.Record{Revision: 1}).Append(nil)}
	withheld.Key[0], withheld.Key[1] = withheld.Key[0]|15, 255 // so that it is asked for last
	final.Checkpoint.Root = must(p.shard.State.Advance(final.Checkpoint.Root, []trie.Item{withheld}))
	p.honest.Skip(final.Point)
	p.honest.Settle(p.final())
	p.honest.Settle(final)
	p.giveRecords(final)
	p.honest.Settle(p.final())
}

// fillAndGiveUp is fillInPart, and then has it run the true ledger after all.
func (p *plot) fillAndGiveUp(final store.Final) {
	p.fillInPart(final)
	for after, _, hasGap := p.honest.Gap(); hasGap; after, _, hasGap = p.honest.Gap() {
		p.honest.Insert(p.shard.Find(p.shard.Outcomes[after.Index].Point))
	}
	p.pass()
	p.since = p.final().Checkpoint
}

func (p *plot) giveRecords(final store.Final) {
	everything := p.supplyAll(final.Checkpoint.Root)
	p.honest.FillTo(final)
	for replies, misses := 0, 0; p.honest.FillWant() != nil && misses < 4; replies++ {
		if replies == 100 {
			p.Fatalf("the fill takes reply after reply, and does not end")
		}
		if p.honest.FillTake(everything) != nil {
			misses++
		}
	}
}

func (p *plot) giveVersions(final store.Final) {
	for more := true; more; {
		more = p.honest.VersionsWant() != nil && p.honest.VersionsTake(p.supplyAll(final.Checkpoint.Root), store.NoSecondOpinion) == nil
	}
}

func only(items ...trie.Item) func([]trie.Item) []trie.Item {
	return func([]trie.Item) []trie.Item { return items }
}

func (p *plot) visit(ref trie.Ref, each func(*trie.Node)) {
	n := must(p.shard.Nodes(reference.Checkpoint{}).Load(ref))
	each(n)
	for i := 0; n.Children != nil && i < trie.Fanout; i++ {
		if !n.Children[i].IsEmpty() {
			p.visit(n.Children[i], each)
		}
	}
}

// supplyAll returns a reply with every piece that a fill could want.
func (p *plot) supplyAll(root wire.Hash) []byte {
	reply := []byte{1}
	add := func(isVersion bool, piece []byte) { reply = wire.AppendBytes(wire.AppendBool(reply, isVersion), piece) }
	p.visit(trie.Ref{Hash: root}, func(n *trie.Node) { add(false, n.Append(nil)) })
	for _, change := range p.changes() {
		add(true, append(make([]byte, reference.SaltSize), change.Version...))
	}
	for _, value := range p.Values {
		add(false, value)
	}
	for _, txn := range p.txns {
		add(false, txn.Append(nil))
	}
	return reply
}

// changes returns those of the ledger, and then the invented ones.
func (p *plot) changes() (list []reference.Change) {
	for _, o := range p.shard.Outcomes {
		list = append(list, o.Changes...)
	}
	return append(list, p.invented...)
}

// invent adds a version to those that the colluders supply, and returns the record that it would leave.
func (p *plot) invent(v *reference.Version) *reference.Record {
	p.invented = append(p.invented, reference.Change{Key: v.Write.Key, Record: v.Record(), Version: v.Append(nil)})
	return new(v.Record())
}

// pass has the honest server run the entries that it lacks.
func (p *plot) pass() {
	for _, o := range p.shard.Outcomes[p.honest.Head().Index:] {
		p.honest.Append(p.shard.Find(o.Point), store.Note{})
	}
	p.honest.runAll()
	p.honest.commit()
}

// settle is pass, with a receipt.
func (p *plot) settle() {
	p.pass()
	p.honest.Settle(p.final())
}

// expire lets all that has been replaced go.
func (p *plot) expire() {
	p.Wait(2 * history)
	p.settle()
	p.honest.tidy()
}

// tryListing holds against the honest server its listing of all keys, and of all the changes that it has.
func (p *plot) tryListing() {
	all, oldest, settled := reference.Spans{reference.Prefix(nil)}, p.honest.Compacted(), p.honest.Settled()
	if settled == 0 {
		p.Fatalf("the honest server has not run the ledger")
	} else if settled >= oldest {
		p.tryClaim(&reference.Query{Spans: all, Through: settled})
		p.tryClaim(&reference.Query{Spans: all, Through: settled, Live: true})
		p.honest.tidy() // which finds runs of deleted keys
		p.tryClaim(&reference.Query{Spans: all, Through: settled, Live: true})
		p.tryClaim(&reference.Query{Spans: all, After: oldest, Through: settled, Changes: true})
	}
}

// tryClaim disputes each line that the claim has, and each that it could lack.
func (p *plot) tryClaim(q *reference.Query) {
	extract, _, ok := p.honest.Walk(store.Walk{Query: q, Stop: reference.EndOfKeys, Lines: evidence.MaxLines, IsLate: func() bool { return false }})
	if !ok {
		return
	}
	final, since := p.honest.Final(), &epoch.SignedVouch{Vouch: epoch.Vouch{Checkpoint: p.since}}
	claim, disputed := &evidence.Claim{Point: final.Point, Checkpoint: final.Checkpoint, Query: q, Extract: extract}, map[string]bool{}
	p.shard.Members[2].SignClaim(claim)
	for _, change := range p.changes() {
		line := evidence.Line{Key: change.Key, Revision: change.Record.Revision}
		position := q.Position(line.Key, line.Revision)
		if disputed[position] || !q.Spans.Has(line.Key) || line.Revision <= q.After || line.Revision > q.Through {
			continue
		}
		disputed[position] = true
		if _, err := proving.NewFalseClaim(p.shard.Checker, claim, line, since, p); err == nil {
			p.Fatalf("the honest server is guilty: its claim from %d through %d (changes: %v) is false about %q at %d", q.After, q.Through, q.Changes, line.Key, line.Revision)
		}
	}
}

// Find, Nodes, Prepared and Version make a plot a [proving.Past].
func (p *plot) Find(at reference.Point) *reference.Entry { return p.shard.Find(at) }

func (p *plot) Nodes(at reference.Checkpoint) trie.Source { return p.shard.Nodes(at) }

func (p *plot) Prepared(proposal uint64) *reference.Txn { return p.shard.Prepared(proposal) }

func (p *plot) Version(l reference.Link) []byte {
	for _, change := range p.changes() {
		if change.Record.Link() == l {
			return change.Version
		}
	}
	return nil
}

// tryAnswer holds against it an answer that a key has a record at a point. It declines if that is nil.
func (p *plot) tryAnswer(key string, at reference.Point, record *store.Current) {
	if record == nil {
		return
	}
	read := p.client.Get(key).Request
	answer := &epoch.Answer{Request: read.Digest(), Record: record.Hash}
	v := p.shard.Members[2].Sign(epoch.Vouch{Epoch: 1, Point: at, Checkpoint: p.honest.CheckpointOf(at), Answer: answer})
	p.expectNoGuilt(must(proving.NewWrongResult(p.shard.Checker, v, nil, proving.Asked{Entries: p.shard, Read: &read}, p.shard.Nodes)))
}

// tryAnswers tries the newest answer, and each to which it could step back.
func (p *plot) tryAnswers(key string) {
	for at, record := p.honest.Ran(), p.honest.Current([]byte(key)); record != nil; at, record = p.honest.Before(record) {
		p.tryAnswer(key, at, record)
	}
}

func (p *plot) expectNoGuilt(proof evidence.Proof) {
	if guilt, err := proof.Convict(p.shard.Checker); err == nil {
		p.Fatalf("the honest server is guilty. It signed %s, and the rules required %s", guilt.Signed, guilt.Required)
	}
}

func TestARecordUnderAnotherKeyFramesNobody(t *testing.T) {
	p := newPlot(t)
	p.forge(only(recordItem(p.key, p.put(p.ghost, "1")), recordItem("elsewhere", p.put(p.key, "1")), recordItem(p.ghost, nil)))
	p.tryListing()
}

func TestARecordThatIsSaidToBeReplacedFramesNobody(t *testing.T) {
	p := newPlot(t)
	old := p.put(p.key, "1")
	p.put(p.key, "2")
	p.forge(only(recordItem(p.key, old)))
	p.expire()
	p.tryListing()
}

func TestAWaitingAddToAnotherKeyFramesNobody(t *testing.T) {
	p := newPlot(t)
	p.put(p.key, "1")
	var outcomes []reference.Receipt
	for range 2 {
		elsewhere := reference.Action{Op: reference.Get, Key: []byte(referencetest.Key(p.Charter, 1, "other"))}
		txn := p.Sign("c1", reference.Txn{Actions: []reference.Action{evidencetest.Add(p.key, 1, 0), elsewhere}})
		p.txns, outcomes = append(p.txns, txn), append(outcomes, p.Prepare(txn, 1, p.Prepare(txn, 0).Receipt()).Receipt())
	}
	p.Ask(p.txns[1], 0, outcomes[1])
	p.forge(func(state []trie.Item) []trie.Item {
		waiting := state[slices.IndexFunc(state, func(item trie.Item) bool { return bytes.Contains(item.Value, []byte(p.key)) })]
		return []trie.Item{{Key: waiting.Key, Value: bytes.ReplaceAll(waiting.Value, []byte(p.key), []byte(p.ghost))}}
	})
	p.Ask(p.txns[0], 0, outcomes[0])
	p.Wait(time.Second)
	p.settle()
	p.tryListing()
}

// withHolder gives a record a lock that no transaction holds.
func withHolder(record []byte, mode reference.Mode) []byte { return append(record, byte(mode), 1, 0) }

func TestALockThatAWriteIgnoresFramesNobody(t *testing.T) {
	p := newPlot(t)
	p.forge(only(recordItem(p.key, withHolder(p.put(p.key, "1"), reference.Exclusive))))
	p.put(p.key, "2")
	p.pass()
	p.tryAnswers(p.key)
}

func TestALockThatOutlivesItsTransactionFramesNobody(t *testing.T) {
	p := newPlot(t)
	p.forge(only(recordItem(p.key, withHolder(p.put(p.key, "1"), reference.Free))))
	if p.honest.Current([]byte(p.key)) == nil {
		t.Fatal("the key cannot be read before the transaction")
	}
	p.Commit(p.Sign("c1", reference.Txn{Actions: []reference.Action{{Else: true, Op: reference.Delete, Key: []byte(p.key)}}}))
	p.settle()
	p.tryAnswer(p.key, p.honest.Head(), p.honest.Current([]byte(p.key)))
}

func TestARecordThatNamesAnotherKeysNextVersionFramesNobody(t *testing.T) {
	p := newPlot(t)
	next := p.client.Put(p.ghost, "1")
	p.forge(func([]trie.Item) []trie.Item {
		o := p.shard.Run(p.shard.Run(p.shard.Machine.Point(), p.Now+1).Point, p.Now+1, next)
		p.invented, p.Values[next.Value] = o.Changes, next.Beside
		return []trie.Item{recordItem(p.key, o.Changes[0].Record.Append(nil))}
	})
	p.Union.Run(0, next)
	p.pass()
	p.tryAnswers(p.key)
}

// The false root names a version that the old copy has replaced, and would drop while it fills.
func TestAVersionThatIsDueToExpireDuringAFillFramesNobody(t *testing.T) {
	p := newPlot(t)
	old := p.put(p.key, "1")
	p.put(p.key, "2")
	p.Wait(history * 3 / 4)
	p.settle()
	p.honest.tidy() // the value goes first
	p.Wait(history)
	p.settle()
	elsewhere := reference.Action{Op: reference.Get, Key: []byte(referencetest.Key(p.Charter, 1, "other"))}
	txn := p.Sign("c1", reference.Txn{Actions: []reference.Action{p.Put(p.ghost, "1"), elsewhere}})
	p.Prepare(txn, 0)
	final := p.falsify(only(recordItem(p.key, old)))
	p.fill(final) // which waits for the transaction
	p.honest.tidy()
	p.txns = append(p.txns, txn)
	p.giveRecords(final)
	p.goOn(final)
	p.Commit(txn)
	p.expire()
	p.tryListing()
}

// A1700
func TestARecordThatIsQueuedAsAMemoFramesNobody(t *testing.T) {
	p := newPlot(t)
	p.Union.Run(0, p.client.Put(p.ghost, "1", referencetest.Idempotent("once")))
	p.forge(func(state []trie.Item) []trie.Item {
		queued, record := state[len(state)-1], reference.RecordKey([]byte(p.key))
		return []trie.Item{{Key: queued.Key, Value: slices.Concat(queued.Value[:len(queued.Value)-len(record)], record[:])}}
	})
	p.put(p.key, "1")
	p.settle()
	p.tryAnswers(p.key)
	p.Wait(25 * time.Hour)
	p.Wait(time.Second)
	p.settle()
	p.tryAnswers(p.key)
	p.tryListing()
}

// lookalike invents a version of a key, in the place of a record's.
func (p *plot) lookalike(key string, of reference.Link) *reference.Version {
	return &reference.Version{Revision: of.Revision, Index: of.Index, Position: of.Position, Write: p.client.Delete(key).Request}
}

// nextPut returns the link, but for its hash, of a put that follows so many entries, at a time that is so much later.
func (p *plot) nextPut(entries uint64, later time.Duration) reference.Link {
	return reference.Link{Revision: uint64(p.Now) + uint64(later) + uint64(p.Charter.Shards()), Index: p.shard.Machine.Point().Index + entries + 1}
}

func (p *plot) putAsForeseen(key string, want reference.Link) {
	if got := must(reference.ParseRecord(p.put(key, "1"))); got.Revision != want.Revision || got.Index != want.Index {
		p.Fatalf("the put has left %+v, and the colluders foresaw %+v", got, want)
	}
}

// A1701
func TestAnOldVersionThatReplacesALaterWriteFramesNobody(t *testing.T) {
	p := newPlot(t)
	p.put(p.ghost, "1")
	next := p.nextPut(2, time.Minute)
	replacing := p.lookalike(p.key, reference.Link{Revision: next.Revision + 1, Index: 1})
	replacing.OfKey = p.invent(p.lookalike(p.key, next)).Link()
	final := p.falsify(func(state []trie.Item) []trie.Item {
		return []trie.Item{{Key: state[0].Key, Value: bytes.Replace(state[0].Value, p.shard.Machine.Newest().Append(nil), p.invent(replacing).Link().Append(nil), 1)}}
	})
	p.fill(final)
	p.goOn(final)
	p.putAsForeseen(p.key, next)
	p.Wait(time.Minute)
	p.settle()
	p.giveVersions(final)
	p.expire()
	p.tryListing()
}

// A1702
func TestAFalseFillThatIsGivenUpFramesNobody(t *testing.T) {
	t.Run("it has brought a change that is yet to come", func(t *testing.T) {
		p := newPlot(t)
		p.fillAndGiveUp(p.falsify(only(recordItem(p.ghost, p.invent(p.lookalike(p.ghost, p.nextPut(0, time.Minute))).Append(nil)))))
		p.Wait(time.Minute)
		p.settle()
		p.tryListing()
	})
	t.Run("it has replaced a true record", func(t *testing.T) {
		p := newPlot(t)
		p.put(p.key, "1")
		p.settle()
		p.fillInPart(p.falsify(only(recordItem(p.key, p.invent(p.lookalike(p.key, reference.Link{Revision: 1})).Append(nil)))))
		p.fillAndGiveUp(p.falsify(only(recordItem(p.key, p.invent(p.lookalike(p.key, reference.Link{Revision: 1, Index: 1})).Append(nil)))))
		p.expire()
		p.tryListing()
	})
	t.Run("it has taken the place of a true version", func(t *testing.T) {
		p := newPlot(t)
		record := must(reference.ParseRecord(p.put(p.key, "1")))
		p.fillAndGiveUp(p.falsify(only(recordItem(p.key, nil), recordItem(p.ghost, p.invent(p.lookalike(p.ghost, record.Link())).Append(nil)))))
		p.Wait(time.Minute)
		p.settle()
		p.tryListing()
	})
}

// C1703
func TestAMalformedStateStopsOnlyItsCopy(t *testing.T) {
	for kind, name := range []string{"header", "record", "session"} {
		t.Run(name, func(t *testing.T) {
			p := newPlot(t)
			p.put(p.key, "1")
			p.fill(p.falsify(func(state []trie.Item) []trie.Item { return []trie.Item{{Key: state[kind].Key, Value: []byte{0xff}}} }))
			p.put(p.key, "2")
			for restarts := range 2 {
				if p.pass(); !p.honest.Diverged() {
					t.Fatal("the copy goes on")
				}
				if restarts == 0 && p.honest.TakeDivergence() == nil || p.honest.TakeDivergence() != nil {
					t.Fatal("the reason is not given just once")
				}
				p.honest.crash()
			}
			other := p.honest.store.Copy(1)
			if other.Append(p.Shards[1].Find(p.Shards[1].Outcomes[0].Point), store.Note{}); other.Run() == nil {
				t.Fatalf("another shard does not run: %v", p.honest.store.Err())
			}
		})
	}
}

// C1703. It does so whether or not it has the ledger that leads there, which it cannot run.
func TestACopyThatHasRunIntoAMalformedRecordFillsAgain(t *testing.T) {
	for way := range 12 {
		item, hasLedger, restarts := way%3, way/3%2 == 1, way >= 6
		p := newPlot(t)
		p.put(p.key, "1")
		p.fill(p.falsify(func(state []trie.Item) []trie.Item { return []trie.Item{{Key: state[item].Key, Value: []byte{0xff}}} }))
		p.put(p.key, "2")
		p.pass()
		sound := p.falsify(only())
		if hasLedger {
			p.settle()
		} else {
			p.honest.Skip(sound.Point)
			p.honest.Settle(sound)
		}
		if p.honest.commit(); restarts {
			p.honest.crash()
		}
		p.honest.FillTo(sound)
		p.honest.runAll()
		p.giveRecords(sound)
		p.put(p.key, "3")
		if p.settle(); p.honest.Diverged() || p.honest.Ran() != p.final().Point {
			t.Errorf("with item %d malformed, the ledger: %v, and a restart: %v, the copy waits for an operator", item, hasLedger, restarts)
		}
	}
}

// C1703.
func TestACopyThatWasGivenAMalformedStateFillsAgain(t *testing.T) {
	p := newPlot(t)
	p.put(p.key, "1")
	p.fill(p.falsify(func(state []trie.Item) []trie.Item { return []trie.Item{{Key: state[0].Key, Value: []byte{0xff}}} }))
	p.honest.commit()
	if p.honest.crash(); !p.honest.AwaitsLaterRoot() {
		t.Fatal("the copy has taken that state, or has given up")
	}
	p.put(p.key, "2")
	sound := p.falsify(only())
	if p.fill(sound); p.honest.Ran() != sound.Point || p.honest.Diverged() {
		t.Error("the copy waits for an operator")
	}
}

// C1703. The old copy has the child, so it does not ask for that and count its items.
func TestAFalseCountInTheTrieStopsOnlyItsCopy(t *testing.T) {
	p := newPlot(t)
	for i := range trie.LeafSize {
		p.put(p.key+keyOf(i), "1")
	}
	p.Wait(time.Minute)
	p.settle()
	final := p.falsify(only())
	top := must(p.Nodes(final.Checkpoint).Load(trie.Ref{Hash: final.Checkpoint.Root}))
	miscounted := trie.Node{Children: new(*top.Children)}
	miscounted.Children[1].Count++
	reply := wire.AppendBytes(wire.AppendBool(p.supplyAll(final.Checkpoint.Root), false), miscounted.Append(nil))
	final.Checkpoint.Root = miscounted.Hash()
	for p.honest.FillTo(final); p.honest.FillWant() != nil; {
		orPanic(p.honest.FillTake(reply))
	}
	if p.honest.commit(); !p.honest.Diverged() {
		t.Fatal("the copy goes on")
	}
}

// C1704
func TestTwoTransactionsWithOneProposalEndAFill(t *testing.T) {
	p := newPlot(t)
	elsewhere := reference.Action{Op: reference.Get, Key: []byte(referencetest.Key(p.shard.Checker.Charter(), 1, "other"))}
	for _, key := range []string{p.key, p.ghost} {
		txn := p.Sign("c1", reference.Txn{Actions: []reference.Action{p.Put(key, "new"), elsewhere}})
		p.Prepare(txn, 0)
		p.txns = append(p.txns, txn)
	}
	unfinished := p.shard.Machine.Unfinished()
	unfinished[1].Proposal = unfinished[0].Proposal
	if p.fill(p.falsify(only())); p.honest.FillWant() != nil || !p.honest.Diverged() {
		t.Fatal("the fill goes on")
	}
}

// A3503. The header names a restore, but no time at which its era opened. A machine would go by that, and leave it out of the next root.
func TestAHeaderThatIsNotWrittenBackAsItWasReadFramesNobody(t *testing.T) {
	p := newPlotUnder(t, charter.FourthRules)
	p.put(p.key, "1")
	final := p.falsify(func(state []trie.Item) []trie.Item {
		return []trie.Item{{Key: state[0].Key, Value: slices.Concat(state[0].Value, []byte{0, 0, 0, 0, 0, 0, 2})}}
	})
	if p.fill(final); p.honest.Diverged() {
		return // it has refused the state
	}
	p.goOn(final)
	p.Wait(time.Minute)
	p.settle()
	p.honest.commit()
	p.honest.crash()
	p.pass()
	p.put(p.key, "2")
	p.honest.Append(p.shard.Find(p.final().Point), store.Note{})
	if o := p.honest.Run(); !evidence.Agrees(new(p.shard.Vouch(o)), p.shard.Replay(p.since, o.Point)) {
		t.Error("after a restart, its vouch is wrong")
	}
}

// nextCheckpoint ends the ledger in one, or nothing could follow a false root. A shard whose clock is far ahead has none.
func (p *plot) nextCheckpoint() store.Final {
	for minutes := 1; ; minutes++ {
		p.Pass(time.Minute)
		for shard := range charter.Shard(len(p.Shards)) {
			p.Union.Run(shard)
		}
		if final := p.final(); final.Checkpoint.Index == final.Index {
			return final
		} else if minutes == 3 {
			if p.shard.Machine.Clock() <= p.Now {
				p.Fatalf("no checkpoint comes")
			}
			return final
		}
	}
}
