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
	"quayside.example/ledgerwatch/internal/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// In a plot, colluders edit the state of shard 0, have an honest server fill from that, and go on with the ledger from there.
// They then try to convict it by what it says (A1542).
type plot struct {
	*testing.T
	*evidencetest.Union
	shard      *evidencetest.Participant
	client     *referencetest.Client
	honest     *server
	key, ghost string // of shard 0, and equally long
	txns       []*reference.Txn
	foreseen   []*reference.Outcome // of entries that are yet to come
}

func newPlot(t *testing.T) *plot {
	c, _ := chartertest.New(4, 4, 1, 2, func(d *charter.Draft) { d.Limits.History = charter.Duration(history) })
	union, tag := evidencetest.NewUnion(c), referencetest.Key(c, 0, "")
	p := &plot{T: t, Union: union, shard: union.Shards[0], client: referencetest.NewClient(c, "c1", 1), key: tag + "money", ghost: tag + "ghost"}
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

// forge takes a checkpoint, changes the items that edit returns, and has the honest server fill from that.
func (p *plot) forge(edit func(state []trie.Item) []trie.Item) {
	p.Wait(time.Minute)
	s, final := p.shard, store.Final{Point: p.shard.Machine.Point(), Checkpoint: p.shard.Machine.Checkpoint()}
	var state []trie.Item
	p.visit(trie.Ref{Hash: final.Checkpoint.Root}, func(n *trie.Node) { state = append(state, n.Items...) })
	final.Checkpoint.Root = must(s.State.Advance(final.Checkpoint.Root, slices.SortedFunc(slices.Values(edit(state)), trie.Compare)))
	s.Machine = must(reference.Open(s.Checker, 0, s.State, final.Checkpoint, epoch.Notarize))

	p.honest.Skip(final.Point)
	p.honest.Settle(final)
	everything := p.supplyAll(final.Checkpoint.Root)
	for p.honest.FillTo(final); p.honest.FillWant() != nil; {
		orPanic(p.honest.FillTake(everything))
	}
	for p.honest.VersionsWant() != nil {
		orPanic(p.honest.VersionsTake(everything))
	}
	p.Wait(time.Nanosecond)
	p.settle()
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
	for _, o := range slices.Concat(p.shard.Outcomes, p.foreseen) {
		for _, change := range o.Changes {
			add(true, append(make([]byte, reference.SaltSize), change.Version...))
			add(false, p.Values[change.Record.Value])
		}
	}
	for _, txn := range p.txns {
		add(false, txn.Append(nil))
	}
	return reply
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
	p.honest.Settle(store.Final{Point: p.shard.Machine.Point(), Checkpoint: p.shard.Machine.Checkpoint()})
}

// tryListing holds the honest server's listing of all keys against it.
func (p *plot) tryListing() {
	q, final := &reference.Query{Spans: reference.Spans{reference.Prefix(nil)}, Through: p.honest.Settled()}, p.honest.Final()
	extract, _, ok := p.honest.Walk(store.Walk{Query: q, Stop: reference.EndOfKeys, Lines: 10, IsLate: func() bool { return false }})
	if q.Through == 0 {
		p.Fatal("the honest server has not run the ledger")
	} else if !ok || q.Through < p.honest.Compacted() {
		return // it declines
	}
	claim := &evidence.Claim{Epoch: 1, Point: final.Point, Checkpoint: final.Checkpoint, Query: q, Extract: extract}
	p.shard.Members[2].SignClaim(claim)
	for _, key := range []string{p.key, p.ghost} {
		if proof, err := proving.NewFalseClaim(p.shard.Checker, claim, evidence.Line{Key: []byte(key), Revision: 1}, nil, p.shard); err == nil {
			p.expectNoGuilt(proof)
		}
	}
}

// tryAnswer holds against it an answer that the key has a record at a point. It declines if that is nil.
func (p *plot) tryAnswer(at reference.Point, record *store.Current) {
	if record == nil {
		return
	}
	read := p.client.Get(p.key).Request
	answer := &epoch.Answer{Request: read.Digest(), Record: record.Hash}
	v := p.shard.Members[2].Sign(epoch.Vouch{Epoch: 1, Point: at, Checkpoint: p.honest.CheckpointOf(at), Answer: answer})
	p.expectNoGuilt(must(proving.NewWrongResult(p.shard.Checker, v, nil, proving.Asked{Entries: p.shard, Read: &read}, p.shard.Nodes)))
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
	p.Wait(2 * history)
	p.settle()
	p.honest.tidy()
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
	p.tryAnswer(p.honest.Before(p.honest.Current([]byte(p.key))))
}

func TestALockThatOutlivesItsTransactionFramesNobody(t *testing.T) {
	p := newPlot(t)
	p.forge(only(recordItem(p.key, withHolder(p.put(p.key, "1"), reference.Free))))
	if p.honest.Current([]byte(p.key)) == nil {
		t.Fatal("the key cannot be read before the transaction")
	}
	p.Commit(p.Sign("c1", reference.Txn{Actions: []reference.Action{{Else: true, Op: reference.Delete, Key: []byte(p.key)}}}))
	p.settle()
	p.tryAnswer(p.honest.Head(), p.honest.Current([]byte(p.key)))
}

func TestARecordThatNamesAnotherKeysNextVersionFramesNobody(t *testing.T) {
	p := newPlot(t)
	next := p.client.Put(p.ghost, "1")
	p.forge(func([]trie.Item) []trie.Item {
		o := p.shard.Run(p.shard.Run(p.shard.Machine.Point(), p.Now+1).Point, p.Now+1, next)
		p.foreseen, p.Values[next.Value] = append(p.foreseen, o), next.Beside
		return []trie.Item{recordItem(p.key, o.Changes[0].Record.Append(nil))}
	})
	p.Union.Run(0, next)
	p.pass()
	p.tryAnswer(p.honest.Before(p.honest.Current([]byte(p.key))))
}
